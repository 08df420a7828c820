# relays-1: One token's HTTP/1.1 long polls made a gateway reject every payment

Status: fixed

**Found by** the tester `relays` of 0.6.0, a model.

**How it showed.** A read-only token kept 9,000 feed requests open over HTTP/1.1. All 400 payments of another token got 429, on an idle gateway.

**Cause.** The limit on connections with a request in flight was checked before the token was known, so it had no share per token.

**Fix.** The connection table counts each busy connection for the token that made it busy. As with memory, a token holds at most seven times what is still free. That costs an idle connection's request one more use of the table's lock.

The limit on requests in flight still has no share. By reading, one token reaches it only with over 28,672 pending writes beside its reads, at which point the shedder acts.

**Test.** `one_token_leaves_busy_connections_to_the_others`.
