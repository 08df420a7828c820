# clients-7: A forked process hangs in its first call if a thread of its parent was connecting over HTTPS

Status: not reached

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C10, C9.

**How it shows.** A process forks while a thread connects over HTTPS: the child hangs in its first call of the Python client.

**Suspected cause,** from reading the code. Probably a global OpenSSL lock that another thread held at the fork; the native stack was not inspected. `Transport._get_pool` in `_transport.py` only replaces the pool, and nothing keeps a fork from overlapping a handshake.

**Test.** [`test_process_forked_during_a_tls_handshake_does_not_hang`](../tests/known_bugs/test_python_client.py), an expected failure.
