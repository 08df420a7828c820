# sheets-3: Queued TypeScript calls did not fail over from a gateway that accepts connections

Status: fixed

**Found by** the tester `sheets` of 0.6.0, a model.

**How it showed.** A paused gateway had plain HTTP, or a proxy before it. Behind 3,000 reads, a payment was `unknown` after 30 s, beside a healthy gateway.

**Cause.** The first fix of [libraries-3](bug-libraries-3-typescript-pool-queue-ignores-timeouts.md) took a new connection for a response, which restarted the waiting requests' timeouts.

**Fix.** Only responses count.

**Test.** `test_typescript_call_fails_over_from_a_paused_gateway_that_accepts_connections`.
