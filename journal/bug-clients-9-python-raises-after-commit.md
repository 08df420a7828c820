# clients-9: The Python client raises `ApiError` for a committed payment whose ID is a `uuid.UUID` or an integer

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C11, C8.

**How it shows.** A Python payment has a `uuid.UUID` or an integer as its ID: it commits, and the client raises `ApiError`.

**Suspected cause,** from reading the code. `_encode_fields` in `operations.py` sends `str(id)`. `Client._split_batches` in `client.py` keeps the unconverted `operation.id`, and
`_submit_until` compares it with the reply's string.

**Test.** [`test_committed_payment_with_a_non_string_id_raises_no_error`](../tests/known_bugs/test_python_client.py), an expected failure.
