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
32-core AMD EPYC VM. Times are medians of the thread's CPU time. Bytes are exact.

| Workload | ns per payment before | After | Message bytes before | After |
| --- | --- | --- | --- | --- |
| `contended` | 661 | 523 | 27.6 | 21.4 |
| `payroll` | 277 | 177 | 13.1 | 7.1 |
| `pools` | 247 | 221 | 10.0 | 9.8 |
| `refusals` (22% refused) | 323 | 250 | 11.7 | 10.9 |

The last two rows gain from a change that renewals needed: selection scans only the deltas that have a budget, a budget's amounts take 64
bytes instead of 192, and a sweep is repeated only if a grant increased.

## The first pass

After that, no function had more than a sixth of the time. Callgrind counted about 1,500 instructions per `peak` payment. Each pair below
shared one core at the same time, with 60 shards and 0.4M payments unless stated. Rows are not comparable with each other. No change
alters a message.

| Change | Measure, in ns per payment: `peak`; `contended` | Before | After |
| --- | --- | --- | --- |
| One group header per message, not one overwritten per demand; wide sums in the same scan | First step | 54; 214 | 50; 193 |
| A usage of 24 bytes, not 48; no branch on "new account"; hottest accounts found before the usages leave the cache | Grant step and commit | 68; 218 | 56; 175 |
| Equal keys found in rounds of independent stores and loads, not by probing | First step | 50; 137 | 50; 127 |
| The same, with 40,000 payments per shard | First step | 68; 379 | 57; 227 |
| Prefetching the entries that releases and renewals name (128 shards) | Steps after the first selection | 3.6; 53 | 2.7; 42 |

## Result

Medians of three alternating runs on an otherwise idle 32-core VM: `6602b8e` without and with this page's changes and the inbox of
[shard-cost](shard-cost.md). The cluster has twelve local nodes with one worker each, 60 shards and 6M accounts; its figures are per payment
over all nodes.

| Workload | Executor alone, ns | Cluster's rate | User time, ns | System time, ns | Loopback bytes |
| --- | --- | --- | --- | --- | --- |
| `peak` | 166 to 143 | 3M/s | 1,254 to 1,134 | 197 to 162 | 85 to 84 |
| `contended` | 611 to 389 | 1.25M/s | 4,670 to 3,482 | 482 to 466 | 193 to 174 |
| `checkout` | 212 to 188 | 2M/s | 1,917 to 1,807 | 244 to 236 | 109 to 109 |
| `pools` | 211 to 177 | 2M/s | 1,666 to 1,494 | 241 to 244 | 87 to 86 |
| `payroll` | 232 to 154 | | | | |
| `refusals` | 286 to 207 | | | | |

`contended` fell from 3.7 to 3.1 times the user time of `peak`, which is 2.8 times what `peak` took before. It has 2.1 times the bytes.
At 9 ns per byte, the estimate for one-core VMs is 2.7 times.

## Wrong guesses

- A third fewer instructions in the first step saved a tenth of its time or less. It waits for the L2 cache and for new memory.
- Builds that run at the same time on different cores differed by up to 60%, with the load on each core's other hardware thread. The
  first table has that noise. Two builds pinned to one core agree within about 3% on the steps that they share.
