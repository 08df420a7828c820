# clients-15: Python raises `ApiError` after a commit if the connection closes inside the reply's headers

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C9, C11.

**How it shows.** A connection closes inside the reply's headers: the Python client raises `ApiError` for a committed payment.

**Suspected cause,** from reading the code. `http.client` takes the end of the stream as the end of the headers, so the reply is a 200 with an empty body. `_decode_response` in `_transport.py` treats
every body that is not JSON as final.

**Test.** [`test_reply_that_ends_within_its_headers_is_retried`](../tests/known_bugs/test_python_client.py), an expected failure.
