# reports-1: One silent name server of two blocks all new connections of the Rust client

Status: not reached

**Found by** the tester `reports`, a model acting as a tester. **Promise:** C1, H1, O6.

**How it shows.** One of two name servers is silent: the Rust client and the commands open no new connection.

**Suspected cause,** from reading the code. `connect_socket` (`crates/transport/src/socket.rs`) calls `lookup_host` for every connection, and keeps no result.
`check_probe` (`crates/client/src/core/health.rs`) applies `RECONNECT_TIMEOUT` (3 s) also to a connection that is still resolving.
`Monitor::check_nodes` (`core/monitor.rs`) then drops it, and the next attempt starts another 5 s lookup. `--timeout` does not change this.
A node's gateway has a loopback seed (`create_gateway_profile`, `crates/cli/src/commands/start.rs`), but that does not spare it the lookups.

**Test.** [`test_rust_client_connects_while_one_of_two_name_servers_is_silent`](../tests/known_bugs/test_deployment.py), an expected failure.
