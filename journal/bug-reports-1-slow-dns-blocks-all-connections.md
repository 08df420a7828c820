# reports-1: One silent name server of two blocks all new connections of the Rust client

Status: fixed

**Found by** the tester `reports`, a model acting as a tester. **Promise:** C1, H1, O6.

**How it shows.** One of two name servers is silent: the Rust client and the commands open no new connection.

**Cause.** `connect_socket` (`crates/transport/src/socket.rs`) calls `lookup_host` for every connection, and keeps no result.
`check_probe` (`crates/client/src/core/health.rs`) applies `RECONNECT_TIMEOUT` (3 s) also to a connection that is still resolving.
`Monitor::check_nodes` (`core/monitor.rs`) then drops it, and the next attempt starts another 5 s lookup. `--timeout` does not change this.
A node's gateway has a loopback seed (`create_gateway_profile`, `crates/cli/src/commands/start.rs`), but that does not spare it the lookups.

**Fix.** `resolver.rs` runs one lookup per address on its own thread, which outlives the attempt that started it. Later attempts join it, or use the previous result after 100 ms. The 2 s for one node's answer start after its name is resolved. In the same function, one address's refusal was counted twice, and ended a slow attempt at another address (limit 8 of the leads); a refusing address now leaves the candidates.

**Tests.** `slow_lookup_outlives_its_caller_and_later_callers_use_the_previous_result` and `refusal_of_one_address_does_not_end_the_slow_attempt_at_another`. The script fails on be566a7 and passes now.

**Cost.** While lookups are slow, the first attempt after a change of address goes to the old one. A lookup that fails leaves the previous result in use.

**Without the fix.** The first test hangs if callers do not share a lookup, and if they ignore the previous result. The second fails if refusals are counted.
