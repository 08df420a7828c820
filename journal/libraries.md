# Libraries

A single HTTP payment cost the servers 40 times a batched one, and only the Rust client merged calls. Callers in Go,
TypeScript and Python needed the same merging, with retries that never report a possible commit as a failure.

## Decisions

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| When is a batch sent? | After 1 ms per batch in flight | A fixed delay slows a lone call. A limit on requests in flight makes every call wait for a paused gateway's timeout. This rule keeps about 20 requests in flight at 200 ms, and about 250 after 30 s without replies. |
| Who gets a 403 of a merged request? | Bisection finds the rows | It needs nothing of the gateway, and also handles a proxy's 413 and a lookup's 400. Its cost is up to two requests per row when every row is forbidden. |
| How do the Python clients share logic? | Coroutines over a backend. The blocking backend never suspends, so `Client` runs each with one `send` | A loop in a background thread would not survive `fork`. Generators of effects lose the types of the methods. |
| Which HTTP version? | HTTP/2 where TLS negotiates it, in Go only | With 20 requests in flight, multiplexing saves little. Prior knowledge would fail behind a plain proxy on loopback. aiohttp and urllib3 have no HTTP/2. TypeScript had it in 6f6b4713, but the source of undici 7 shows that it multiplexes no POST, and destroys the requests in flight at a GOAWAY, which a rolling restart sends. |
| What does `derive_id` hash? | `TIME:KEY` as text, with SHA-256 | Text is easy in a shell or in SQL. Times below 10^11 are errors, because a service that passed seconds would pay a second time. |
| How does npm install from git? | A second `package.json` at the root | npm 11 ignored `#path:clients/typescript`, and failed on the root. |

The Python transport used to turn a 403 after a lost reply into `unknown` for the whole request. With merging, that would have
left every other caller without an outcome. So the submitter bisects first, and each half inherits whether an attempt may apply.

## CPU time per payment

All runs shared a 32-core machine with load averages of 25 to 50, so single figures vary by a third.
The changes of a row were measured together.

| Library | Change | Before | After |
| --- | --- | --- | --- |
| asyncio | Rows as plain tuples, no reference to the operation while it waits, orjson, a direct encoder for transfers, and no dataclass constructor for a plain commit | 40 and 44 µs, 16 of them in the collector | 25, 29 and 25 µs, 10 in the collector |
| asyncio | The application calls `gc.set_threshold(200_000)` | 25 µs | 18 and 15 µs |
| Threads | Waiters pass a lock on, instead of all waking from one event | 1,055 µs | 369 and 373 µs |
| Go | One allocation per call instead of three slices, and none for formatting a UUID | 33 and 46 µs | 31 and 35 µs |

The first guess for Python was JSON. The garbage collector cost more, because every waiting call's objects survive into the
old generation. A library must not change the collector's settings, so that gain is the application's. In Go, a quarter of the
time scans the stacks of 100,000 goroutines. TypeScript met its target without tuning.

## Integrations

The nine reproductions of failures with ordinary infrastructure all fail on 29d8d292, and pass on f3d3e58f: reports-9, 10, 12 to 15 and 17 to 19.
They cover nginx, a rolling restart of gateways, S3 variants, signals, and a Java client from openapi-generator.
