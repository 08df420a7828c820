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
