# Clients and connectors at `069100bb`

The tester `connect`, a model, ran these on unchanged release processes, on four shared cores. Each result is one run unless it has a count. No lead was skipped.

## Finds

| ID | Severity | Effect |
| --- | --- | --- |
| connect-1 | High | An import pays a respelled `id` again if the row's memo, reference or order of legs has changed too. So it does after `+49...` loses its sign, or a long `id` is rounded. |
| connect-4 | Medium | With a corrupt `primary.idx` or `.mrk` file, a ClickHouse 18.16 index passes its audit, and returns wrong balances and entries. |
| connect-7 | Low | A namespace's profile with narrower read ranges ignores the settlement log, and pays an edited row again. |
| connect-2 | Low | Python's `refund_payment` commits a key over 255 bytes, which every batch then calls `invalid`. |
| connect-3 | Low | If the asyncio client's own retry task is cancelled, its callers get `CancelledError`. |
| connect-5 | Low | Go tries one silent pooled connection after another, for a minute. |
| connect-6 | Low | No library leaves a gateway that answers 200 with only `unknown`. |

## The recorded load

Three runs of 60 to 90 s had three nodes, a gateway, and an index with one partition in SQLite and one in ClickHouse 18.16. The callers were all four libraries with attempts of 80 to 400 ms,
sliced batches with `Prefer: wait`, two scoped tokens and readers of the index. Two runs also had colliding settlement keys, and tokens that were revoked during a batch.
The 65 faults were pauses, kills and partitions of nodes, pauses of the gateway, and pauses, kills, erased stores, swapped addresses and clock steps on the index's side.

A checker compared 426,320 results, 607 index reads and 3,992 scoped requests with the final feed, and found no violation. With transfers removed from that feed, it reported 131.

## Leads

| Lead | What was tried | Result |
| --- | --- | --- |
| Gateways: 408 after an overload | HTTP/2 with 60,000 concurrent single payments, and with 6,000 concurrent batches of 100. Half of the callers left after 1 s, and the node paused for 4 s. Light load followed on the same connections. | Not shown. No 408 in about 800,000 requests; all 9,694 later ones succeeded. |
| Gateways: hand-built frames with a scoped certificate | About 40 requests each for a namespace and for `global`: foreign payers, actors and IDs, joined batches, an expiry, a forged `parent_state`, a forged scope in a query, filtered exports, admin requests and peer connections. | Not shown. Only the permitted transfer moved money, and no answer had a hidden leg or account. |
| Gateways: ClickHouse with scopes | The recorded load: entries, balances and searches of scoped tokens. | Not shown. |
| Gateways: a symbolic link as `authority.toml` | Two whole rotations and a renewal. | Not shown. The link stayed, and every step used its target. |
| Clients: no failover after a 200 with `unknown` | All four libraries, with a gateway that could not reach half of the shards. | **Shown** with `--timeout 2s` (connect-6). With the default, all committed after 9.2 s. |
| Clients: Python keys over 255 bytes | Keys of 255, 256 and 300 bytes, and ten odd ones, through the single route and then in batches. | **Shown** (connect-2). The other keys were one key in both routes. |
| Clients: stale pooled connections | 40 idle connections became silent behind one URL. | **Shown** for Go (connect-5). asyncio took 15.7 s, and the others 5.5 s. |
| Clients: cancelling one asyncio caller | 300 rounds of 60 mixed calls with about 20 cancelled, by address and by name. Then deferred calls, with `cancel`, `wait_for` and a cancelled `close`. | Not shown: none of 11,798 other callers was cancelled. Cancelling the client's own task is connect-3. |
| Index: stale indexer records | Seven swaps of two partitions' addresses under load; stale records of another partition count; another partition's store. | No wrong answer. A stale record that completes a newer count gives 503 and `degraded` beside a healthy older index, until it is unregistered or replaced. |
| Index: ClickHouse with a wrong clock | 11 steps among offsets of 0, 30 s and one day in both directions, under the recorded load. | Not shown. |
| Index: ClickHouse with a failed writeback | Three thin ext4 volumes whose backing store filled. Then zeroed files and single bit errors, written by hand. | The volumes gave 503, and had 47 to 96 zero-filled files; ClickHouse was not run again after a repair. The zeroed files and bit errors **showed** wrong answers (connect-4). |
| 13. `1,250` in a row that omits a field | Six layouts, each without a total, with the true total, and with the file's own sum. | As documented. Nothing applied without a total or with the true one. With the file's own sum, the four ambiguous layouts paid 1. |
| 16. Clock jumps and restores with holds, period limits and early cuts | Two runs with 36 steps in all: jumps to midnight, by a day, back by 10 hours, of one node, and kills. One run with five sealed restores into other shard counts, across clock steps. 22,775 holds. | Not shown. No early, late or repeated expiry, no second allowance, no exceeded window, and no decrease of block time. |
| 17. An offset back across midnight | At 00:30, offsets of -3,600 s, of -86,399 s, and back and forth; then a kill, and two more days. | Not shown. Each date had one allowance. |
| 19. A failed writeback; lagging or restarted partitions | The recorded load. 25 bit errors in interior pages of a stopped SQLite index. SQLite's failed writeback is in [clocks-13](bug-clocks-13-indexer-stalls-after-failed-writeback.md) and [suspected-bugs](suspected-bugs.md), and was not rerun. | Partitions: not shown. SQLite: 2,500 of 2,500 balances were right. ClickHouse: connect-4. |
| 21. Scoped credentials | The recorded load: settlements, `ledger:UUID`, lookups, lists, feeds and the index, also at paused nodes. 173 scoped commits were checked against the ranges. | Not shown. |
| 22. A payment in another's family | A scoped token in `global` inverted the hash, and stored 300,000 refusals in 300 batches. A namespace's tag was not solved for. | A small effect. The victim's refunds took 21 ms against 16 to 18, lookups 2 to 3 ms, and a list of 340 took 18 ms against 10. |
| 24. A process that misses a step of a rotation | A gateway and an indexer missed all three steps. A node missed one, then two, and was killed. | No lockout. Each step waited for the node. The gateway and the indexer failed after `retire`, and recovered without a restart once their files were copied. |

## Recent fixes

| Fix | What was tried | Result |
| --- | --- | --- |
| sheets-1 | 72 pairs of imports with edited or respelled rows, with wide and narrow profiles in `global` and in a namespace. | 70 stopped. Two paid again (connect-7). |
| sheets-2 | 214 exports of 0.5.0, cut at many rows and resumed after the upgrade, with 27 odd memos, in CSV and JSON, with and without `--account`. | Each had every row once. |
| keys-1 | About 600 settlements with colliding keys in the recorded load. | Every `settlement_id` was that of its key. |
| keys-2, keys-3 | 16 files of 50 colliding settlements, each killed twice, run twice at once, rerun and edited. 17 kinds of respelling without collisions. | All 48 totals and all balances were right, and every edit stopped. The respellings found connect-1. |
| waits-1, relays-4 | 18 batches of 10,000 transfers of 16 legs from six callers with one token, with waits and disconnects; the recorded load. | Nothing was stored after seven 429s, and every commit was in its block. Throughput and the archive outage were not rerun. |
| waits-2, libraries-6 | 2,400 merged lookups of lost, archived, new, absent and repeated IDs in all libraries, with attempts of 300 ms. | Only the lost ID failed, and no stored ID was missing. Slow S3 was not rerun. |
| waits-3 | 14 odd values of `Prefer: wait`, on both routes. | No crash, and no wrong answer. |
| leases-2 | An expired, a revoked and two lesser certificates, through a node that had missed the revocation. | Only the valid admin ended the halt. |
| leases-3 | Six rounds under load: a paused or running voter is declared lost, returns and pauses, and another is killed. | Commits resumed each time. None of 1,057 payments was lost. |
| upkeep-1 | Three runs with 60 shards, S3 requests of 200 ms and up to four truncated tails. One was then restored. | `backup create` succeeded in 42 to 44 s. The restored balance covered 71,200 of 72,200 payments, of which 30,000 preceded the backup. |

## Not tried

A recent ClickHouse server; a real power loss under ClickHouse; an `ALTER` together with a clock step; a real spreadsheet program; HTTPS in the recorded load; a real load balancer.
