# Seeded tests of namespaces and read ranges

Each leak of 0.5.0 got a test of its own, but nothing searched for the next one.

## Namespaces

Three namespaces use the same IDs and keys in random order. A model that knows only the caller's namespace predicts each answer.
The callers have no ranges, because a range would turn a confusion into a plain 404.

| Test | Interfaces | Steps |
| --- | --- | --- |
| `namespace_isolation` in the `cluster` test | Single and batch routes, commands, imports, the Rust client, and at the end the feed and the account routes | 900 |
| `clients/conformance/test_namespaces.py` | Go, TypeScript, Python and asyncio | 300 each |

Both require that each kind of step has met an ID that only another namespace had.

**Found.** Rust's `read_settlements` returned the payment of `global` for an unused own ID ([libraries-1](bug-libraries-1-lookup-returns-another-namespace.md)).

## Read ranges

`scope_isolation` in the `cluster` test starts two ledgers. One random generator, which both share, draws what a scope may read. Each ledger's own draws the rest: hidden accounts, legs and amounts, and whether a hidden operation exists.
The scope's token and certificate then send the same requests to both, and about 6,000 answers must be equal. The test fails if a route, a binary request or a query has no case. `Restore` is exempt.
It ignores what [the manual](../docs/credentials.md#what-read-ranges-hide) lists as not hidden, and makes no funded payment to an account whose limits differ.

**Found.** [scopes-18](bug-scopes-18-settlement-shows-its-hidden-parent.md) and [scopes-19](bug-scopes-19-refusal-confirms-a-hidden-account.md). Seeds 1 and 2 showed scopes-19 and one part of scopes-18. Two of ten further seeds showed the other part.

**Added to the manual's list, without a fix.** A leg's index shows how many precede it, and a refund needs that index. Lists are ordered and paged by the number of a parent's earlier settlements.

## Without the fixes

Each fix was switched off in a temporary build.

| Removed | Result |
| --- | --- |
| The filter of a capture's request (scopes-5) | 47 and 36 answers differ, for the two seeds. |
| The filter of a cancel (scopes-13) | 39 differ in `global`. |
| The filter of a repeated key (clocks-5) | 65 differ in `global`. |
| The order of refusals (scopes-17) | 43 and 54 differ. |
| The mapping of a lookup's ID | `namespace_isolation` fails at step 9. |
| The mapping of a parent's ID | It fails at step 12, and so does the conformance test for all four libraries. |

On two cores of a busy machine, both seeds of `scope_isolation` took 11 to 15 s together, and the conformance test 18 s.
