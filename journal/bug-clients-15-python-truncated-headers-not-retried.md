# clients-15: Python raises `ApiError` after a commit if the connection closes inside the reply's headers

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promises:** C9, C11.

**How it showed.** A proxy passed 30 bytes of a reply. The payment committed, and the client raised `not_json`.

**Cause.** `http.client` takes the end of the stream as the end of the headers, so the reply was a 200 with an empty body, which the client treated as final.

**Fix.** A reply that has neither a length, nor chunks, nor complete JSON counts as lost, and the request is resent. A settlement is `refused` only if the 422 has a `code`.

**Tests.** `test_reply_that_ends_at_any_byte_is_retried` and `test_complete_reply_that_is_no_json_is_no_refusal`. The script fails on be566a7 and passes now.

**Cost.** A proxy's error page without a length is retried until the timeout.

**Without the fix.** Both tests fail with the client of be566a7.
