# Renewals: later passes without the unchanged deltas

## Problem

In `execution_benchmark`, a `contended` payment of 2.5 legs took 3.6 times the CPU time of a `peak` payment, and 3.1 times its message
bytes. A third of that time and a quarter of the bytes came after the first grants. An undecided payment released all its deltas and
demanded them again, so each wallet was hashed, sent and looked up once per pass, although only a hot account was short.

## Options

| Option | Result |
| --- | --- |
| Omit the deltas that were granted in full | Not built: it changes outcomes. A full grant of an account that is short for another shard must compete again, by tier. The shard cannot tell such an account from a wallet, so the owner needs a new record, and that needs a rules version. |
| Demand the limited accounts again in the old encoding | Not built. Each demand would still have an account ID, a release and a lookup: about 13 bytes against 5. |
| **Renewals.** Reservations stay. A later pass names the first pass's entries of the limited accounts, with their undecided amounts by rank. | Chosen. |

An account without a short grant in the first pass never has one later: its net demands fit together, so each subset fits what the
others leave. A limited account needs both sides renewed, also the side that was granted in full, because the owner must not count
an undecided credit as funds.

Rules version 2 runs through the same selection and division. It differs in one branch, which rebuilds the demands instead of
renewing them. A hash of the messages and effects of 1,200 random blocks pins versions 1 and 2, and the benchmark's final digest is equal
under 2 and 3.

## Measurements

`execution_benchmark --accounts 6000000 --shards 60 --payments 6666 --threads 1 --blocks 15`. Both builds ran at the same time on a busy
32-core AMD EPYC VM. Times are medians of the thread's CPU time, and differences under 5% are noise. Bytes are exact.

| Workload | ns per payment before | After | Message bytes before | After |
| --- | --- | --- | --- | --- |
| `contended` | 661 | 523 | 27.6 | 21.4 |
| `payroll` | 277 | 177 | 13.1 | 7.1 |
| `pools` | 247 | 221 | 10.0 | 9.8 |
| `refusals` (22% refused) | 323 | 250 | 11.7 | 10.9 |

The last two rows gain from a change that renewals needed: selection scans only the deltas that have a budget, a budget's amounts take 64
bytes instead of 192, and a sweep is repeated only if a grant increased.
