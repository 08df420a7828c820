# libraries-3: TypeScript calls neither fail over nor time out while they wait for a connection

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** One of two HTTPS gateways is paused, with 3,000 reads in flight. A payment behind them never reaches the healthy gateway, and is `unknown` after 13 s, with a timeout of 6 s.

**Cause.** undici acts on an `AbortSignal` only once the request has a connection. Each expired request still waits for one of the 256 connections.

**Fix.** Requests wait in the library's own queue, and leave it at their timeout. Two simpler versions failed the test:

- A timer from the call on. Requests got a connection just before their timeouts, and each abort cost a new TLS handshake, so 22 of 3,000 reads were answered by the *healthy* gateway. The timeout now starts with the request, and a waiting request fails only once its gateway has been silent for that long.
- That alone answered 24 and 255 reads: 256 handshakes at once blocked the event loop for longer than the timeout. At most 8 connections now open at a time. All 3,000 reads and the payment then took 4.2 to 5.0 s on a loaded machine.

**Cost.** While 8 connections are opening, a request does not use an idle one either.

**Test.** `test_typescript_call_fails_over_while_it_waits_for_a_connection`, which fails without the fix.
