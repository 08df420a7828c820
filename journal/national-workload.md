# The national workload and its serial model

## Problem

`peak` has only plain transfers with time-ordered IDs. A wallet's traffic has holds, daily limits, refunds, its own keys and
more reads than writes. Its benchmark needs a reference for the committed share, because a ledger can look fast by refusing too much.

## Design

The generator and the serial ledger are one crate without I/O, which depends on no other crate of the project. They were written from
the interface's rules, without reading the executor. A caller polls due requests and returns outcomes, so virtual time and a cluster can drive the same code.

| Question | Options | Choice |
| --- | --- | --- |
| Which key does a lookup name? | A stored sample of 1 key in 64 would be looked up 29 times per key, which favours caches. | A key is a function of its sequence number. One counter per millisecond gives a uniform choice of any age. |
| Which payment does a refund name? | Scheduling it at the commit leaves the first 5 minutes short of refunds. | A sample with four times the needed items, from which each refund removes one. |
| Which holds does the set-up open? | The steady state has 26 open holds per write/s, which is 32M at 1.25M writes/s. | Only those that are settled within the run: 5.2 per write/s for 60 s. So a short run understates the memory of open holds. |
| Which merchant does an unscheduled sweep empty? | Any recently paid one would empty the hottest merchant in every block, against its `keep`. | A merchant outside the top 250 that was paid about 1 s earlier. |

A wrong first version offered each payment to both age classes of refunds. Some payments were then refunded twice, which the test of
refusal reasons showed as `ExceedsPayment`. An item now joins one class.

## Results

Each run has a new seed.

| Accounts | Writes/s | Seconds | Committed |
| --- | --- | --- | --- |
| 100,000 | 3,125 | 60 | 99.01% |
| 1M | 31,250 | 60 | 99.00%, 98.99% |
| 8M | 250,000 | 60 | 98.98% |
| 100,000 | 3,125 | 600 | 98.37% |
| 100,000 | 150,000 | 60 | 75.98% |

The share is constant within 0.03 points over a factor of 80 in scale, so a small model can be the reference of a large run. That matters:
the run of 8M accounts took 61 CPU-s and 9.2 GiB, on a busy machine. The last row shows that a high rate on few accounts measures mostly daily limits.

## On a cluster

`bench` sends one generator's requests through each client. Three choices were not obvious.

| Question | Options | Choice |
| --- | --- | --- |
| How is a run verified? | The checker needs 250 bytes per payment. A linear checksum of balances cannot see holds, daily limits or expiries. | The feed's consumer, which the workload needs anyway, replays every block. An order-independent digest ties the feed to the replies. |
| When is midnight? | The offset is part of each wallet's creation, which precedes the run by an unknown time. Updating all wallets later has the same problem. | The merchants have no limits, so they are created first, and their time predicts the start. A late set-up moves midnight earlier in the run. |
| What does an overloaded generator drop? | The first version dropped any write. A repeat of a dropped write was then a payment that no reply accounted for, and the run reported a violation. | After the first drop it sends no repeats. |

## Verification on several machines

One thread replayed the feed beside the step, behind an unbounded queue. After 20 s at 1.25M writes/s on 40M accounts it needed 67 s more, and 1B accounts would not fit its machine.

| Option, compared by reasoning | Result |
| --- | --- |
| Each generator replays its partition of the feed | It sees all settlements of a payment, but not all debits of an account, so no floor or daily limit can be checked. |
| Each generator reads the whole feed during the step | One consumer took about a tenth of the nodes' CPU time, so several would change the workload. |
| The generators exchange postings | They have no connection to each other, and need none otherwise. |
| **Partitions during the step, and a replay afterwards** | Chosen. Each thread of each generator sees every record, and keeps the accounts and purchases of its shards. The closing scan is divided likewise. |
