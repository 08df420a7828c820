# clients-9: The Python client raises `ApiError` for a committed payment whose ID is a `uuid.UUID` or an integer

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promises:** C11, C8.

**How it showed.** `submit(Transfer(legs, id=uuid.uuid4()))` paid, and raised `wrong_result`.

**Cause.** The request had `str(id)`, but the reply's ID was compared with the unconverted value.

**Fix.** The client keeps the ID as it was sent, for every type of operation. A result's `id` is that string.

**Tests.** `test_id_that_is_no_string_gets_its_result`, and `test_committed_payment_with_a_non_string_id_raises_no_error` on a real cluster. The script fails on be566a7 and passes now.

**Cost.** None.

**Without the fix.** The first test raises `ApiError` with the client of be566a7.
