# libraries-3: TypeScript calls neither fail over nor time out while they wait for a connection

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** One of two HTTPS gateways is paused, with 3,000 reads in flight. A payment behind them never reaches the healthy gateway, and is `unknown` after 13 s, with a timeout of 6 s.

**Cause**, as read. undici acts on an `AbortSignal` only once the request has a connection. Each expired request still waits for one of the 256 connections.

**Proposed fix**, not tried. Keep the queue in the library, and race each request with its timer.

**Test.** The expected failure `test_typescript_call_fails_over_while_it_waits_for_a_connection`.
