# Shortening the chain of rounds

## Problem

On [twenty machines](where-the-time-goes.md#third-table-bd85cb1b), a block of `national` waited eight times for its row's slowest node: for the first demands, the settlements' demands,
the first grants, two rounds of a second pass, the last releases, and two rounds of sweeps. Five of those rounds computed for 1 to 5 ms, and waited for 6 to 20.

## Changes

Neither changes an outcome, an effect or a digest, so both apply under every rules version. The sweeps' messages differ from those of 0.5.0, whose nodes never share a cluster with these.

**The settlement round overlaps with the first.** A shard waited for all first demands only to learn whether the block has that round. A shard with a hold, a settlement or an expiry trigger
knows that already, so it sends the round once its previous block is finished. Any other shard still waits for the markers. In a backlog nothing is gained, because the first demands arrive
during the previous block.

**Owners predict the sweeps.** The sweeps' last round only told the owners what each sweep had taken. A first demand now lists its sweeps' destinations, as at most eight *runs*.
The source's owner computes the same amounts as the requester, with the same function, and sends the credits to the destinations' owners with its grants.
That is right unless a destination limits or refuses a sweep, or part of a grant stays unused. An owner that cannot exclude this tells every shard, and the block takes the round as before.

A destination's owner does not know the sources' balances, and asking would cost the round again. So a source's owner predicts no grant above 2^46, and a destination's owner
checks that it has room for that much per sweep. A block with a sweep into an account with a ceiling or a cap therefore usually takes the round, unless `max_amount` bounds the sweep.

The skipped round remains a local step, so the sweeps' replies still precede the commit of the accounts and the encoding of history.

## Results

`execution_benchmark --threads 1 --shards 60 --accounts 4000000 --workload national --payments 4000 --warmup-blocks 50 --blocks 20` has 7.00 rounds per block instead of 8.00, and the same digest.
It counts the settlement round, so a node waits six times. In one run each, the sweeps' two steps took 29 instead of 26 ns per write, while all steps took 7% longer on the busy machine.

Four one-core nodes formed one row with 60 shards and 1M accounts, behind `delay_router`. They shared their cores with the generator, on a machine with a load of 120.
Cells are the median time in ms from a cut to the end of its block, in three alternating runs of 12 s. All were verified.

| `national` | Before | With the overlap | Also the prediction |
| --- | --- | --- | --- |
| 80,000/s, round trips of 6 ms; a quarter of the blocks has a second pass | 39.9; 38.0; 39.2 | 34.0; 36.1; 37.3 | 33.5; 32.4; 34.6 |
| 150,000/s, 4 ms: when the last round was sent, in blocks with a second pass | 54.4; 56.8; 55.6 | 49.6; 58.0; 55.6 | 44.7; 39.1; 51.4 |

So each change saves about one hop. At the higher rate, the overlap's gain is within the noise. The latencies of writes and reads did not change measurably at 80,000/s.

## What stands in the way

The guess was that waiting dominates at saturation too. A trace of twenty machines that were offered 2.5M/s, before these changes, shows otherwise. These are means in ms, for the two extremes of one row:

| From the staging of a block to its end | Slowest node | Fastest node |
| --- | --- | --- |
| Jobs: staging, grants, first replies, second pass | 40, 29, 10, 4 | 16, 9, 3, 2 |
| Waits for those rounds | 33 | 119 |
| The sweeps' rounds | 12 | 13 |
| The last round and the commit | 63 | 27 |

The fast nodes wait, but for the slow node's jobs and not for hops. That node is short of CPU time, which lookups, the next block's demands and the network share with its rounds.
Without any small round, its block would be at most a sixth shorter. At 1M/s the same machines finished a block in 50 ms.

## Not built

| Option | Why not |
| --- | --- |
| Deferring a shard's few undecided payments instead of a second pass | It saves 4 of 50 ms at 1M/s, and delays those payments and their batches by 200 ms. It changes outcomes. |
| Sweeps' rounds in the next block | A sweep would wait 200 ms, and would no longer follow the payments of its own block. |
| Sweep grants with the second pass's grants | A source's balance is not final while a payment that credits it is undecided. |
| The next block's settlement round in this block's last frame | It needs the requester's half of the state committed before the owner's, and history with it. |
| Encoding history after the block is reported as finished | The ID check, lookups and the next block's refunds need that history at once, so only balance reads would gain. |
| Encoding history during the small rounds | Sweeps' amounts are known last, and lie in many pages. The slowest node has little idle time to fill. |

## Rejected: a shorter bypass timeout

A row waits up to 90 ms for a stalled node before it takes that node's messages from another row. The load model had five rows of four nodes in three regions, and `contended`.
Every node stalled for 5% of the time, 10 to 300 ms at once. Cells are the median, p90 and p99 in ms from a cut to the end of its block, over all nodes of three or four seeds.

| Timeout | 500,000/s | 900,000/s | Frames at 900,000/s |
| --- | --- | --- | --- |
| 90 ms | 82, 182, 352 | 145, 298, 559 | 1.00 |
| 40 ms | 83, 159, 327 | 146, 256, 467 | 1.10 |
| 20 ms | 85, 143, 268 | 151, 267, 458 | 1.17 |
| 90 ms, asking the nearest row first | 82, 189, 378 | | |

The p99 of payments did not change, because the two fastest rows reply, and reads [leave a late row](read-redirects.md). A saturated row would subscribe in most blocks, and
[that has collapsed clusters before](bug-stress-2-network-overload-bypass-storm.md).
