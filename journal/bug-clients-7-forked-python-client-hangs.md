# clients-7: A forked process hangs in its first call if a thread of its parent was connecting over HTTPS

Status: fixed

**Found by** the tester `clients`, a model acting as a tester. **Promise:** C10, C9.

**How it shows.** A process forks while a thread connects over HTTPS: the child hangs in its first call of the Python client.

**Cause.** Probably a global OpenSSL lock that another thread held at the fork; the native stack was not inspected. `Transport._get_pool` in `_transport.py` only replaces the pool, and nothing keeps a fork from overlapping a handshake.

**Fix.** `os.register_at_fork` makes a fork wait until no thread connects over HTTPS or loads certificates, and holds back new ones. The native stack was not inspected, so the OpenSSL lock remains an inference.

**Tests.** `test_fork_waits_for_the_tls_handshake_of_another_thread`, which fails without the fix. The script fails on be566a7 and passes now.

**Cost.** A fork can wait for `attempt_timeout` if another thread connects to a paused node.
