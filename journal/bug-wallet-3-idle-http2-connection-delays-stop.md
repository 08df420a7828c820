# wallet-3: An idle HTTP/2 connection delays the stop of a gateway

Status: fixed

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** A caller kept an HTTP/2 connection open after its response, and did not read its socket. The gateway exited 94 s after SIGTERM, although no request was in progress.
With an idle HTTP/1 connection it took 1 s. A node's stop is not delayed.

**Cause.** The graceful shutdown of HTTP/2 sends GOAWAY and PING, and waits for the acknowledgement. Only the keep-alive timeout ends that wait.

**Fix.** After the graceful shutdown has started, a connection is closed once it has had no request or unwritten response for 1 s.

**Test.** `test_idle_http2_connection_does_not_delay_the_stop_of_a_gateway` fails without the fix.
