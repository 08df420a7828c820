# Fewer passes in the executor, and what still stands in the way

## Problem

`national` may take 5 CPU-s per million writes on three nodes, and took 14 to 16. Every replica executes everything, so a write has 1.67 us per replica for all work.
The compute and demand lanes alone took 1.83 us, and 1.26 us with larger blocks.

## Where the time went

`perf record --call-graph dwarf` of `14d9c165`: three one-core nodes, 4M accounts, 160,000 writes/s in blocks of 1 s, which is 2,700 writes per shard and block.
That is near the block size of the target. The table has ns per write and replica, of 3,060 in all.

| Stage | ns |
| --- | --- |
| Decode batches | 120 |
| Duplicates, input checksum, searches of recent history | 96 |
| Combine and encode demands, in both rounds | 136 |
| Plan and decide settlements | 110 |
| Decode and reserve demands | 144 |
| Divide, select, release, sweeps | 101 |
| Commit accounts | 129 |
| Commit holds, outcomes and effects | 161 |
| Encode history | 190 |
| Other | 69 |
| **Both lanes** | **1,256** |

A node seemed to take twice the time of `execution_benchmark`. That benchmark omits decoding and history, and small blocks cost more per write.

## Changes

Each pair ran at the same time on one core of a busy 32-core AMD EPYC VM, whose speed varied by 1.6 times between runs. Each cell is relative to `14d9c165` in the same run, and includes the rows above it.
Differences under 3 points are noise.

```sh
cargo run --release -p mergeledger-executor --example execution_benchmark -- \
    --threads 1 --shards 30 --accounts 3000000 --workload national --payments 3000 --warmup-blocks 50 --blocks 30
```

| Change | `national` | `peak` | `contended` |
| --- | --- | --- | --- |
| A narrow, branch-free view of accounts with only daily debit limits; a commit in the order of the table | 1.00 | 1.01 | 1.05 |
| Limits read once per account, not per demand; demands summed in one pass; varints for netted amounts; later parts appended, not spliced; a prefetch for each usage | 0.86 | 0.99, 1.06 | 1.08, 0.97 |
| Prefetching 96 elements ahead, not 32 | 0.86 | 0.98 | 0.93 |
| Open holds in tagged buckets; holds and captures hashed without encoding them (against the commit before) | 0.97 | 1.00 | |

Refunds and releases on the narrow path, and a table that is sized from its first batches, were not measured apart.

## Result

Three alternating runs on an idle 32-core VM, with `--threads 1 --shards 60 --accounts 8000000`, in ns per write. Seven configurations ran at the same time.

| Workload, writes per shard and block | `14d9c165` | After | Rounds per block |
| --- | --- | --- | --- |
| `national`, 6 | 5,023; 3,431; 3,618 | 3,354; 3,300; 3,295 | 5.7; 5.6 |
| `national`, 330 | 1,147; 1,013; 959 | 1,059; 859; 880 | 8.0; 6.0 |
| `national`, 4,000 | 780; 822; 746 | 642; 635; 626 | 9.8; 7.8 |
| `peak`, 4,000 | 182; 177; 166 | 194; 159; 164 | 3.2 |
| `contended`, 4,000 | 516; 459; 478 | 472; 444; 450 | 9.0 |
| `checkout`, 4,000 | 252; 227; 232 | 226; 208; 210 | 3.2 |

So `national` takes 0.81 times its time, and the others 0.90 to 0.94, which for `peak` is within the noise. **The targets of 5 CPU-s and of 0.55 times are missed.** [The sweeps](sweeps.md#ending-after-one-pass) saved the rounds.

## Large shards

The same runs had one shard of 10.4M accounts with daily limits, which is that of 1B accounts in 96 shards. The last column is extrapolated, for twelve such shards on one core.

| | `14d9c165` | After | 125M accounts |
| --- | --- | --- | --- |
| Memory per account, with holds and before-images | 88 bytes | 88 bytes | 11 GB |
| Checkpoint | 16 bytes per account; 586 to 642 ms | 480 to 503 ms | 2 GB; 6 s |
| Longest pause of the shard for it | all of that time | 4.0 to 4.6 ms | the same |
| Load | 1.9 to 2.0 s | 1.7 to 1.8 s | 21 s |

A checkpoint held the shard's lock, and so stopped its row for longer than the latency target. Now it copies 2,048 accounts at a time, and before-images undo the later blocks.
The open holds are still copied at once, because their order is replicated state and has no before-image. That is the remaining pause, which grows with them.
A copy of all accounts was not built: it would double a shard's memory, and pause it for the copy of 900 MB.

40M accounts in 60 shards take 92 bytes each, and an open hold at most 80 (`open_hold_takes_at_most_80_bytes`).

An account with a daily amount and count got holds, payments, captures and voids in one block. Its owner handled 38 and 41 entries on 4 shards, for 1,500 and 150,000 operations, and 155 for both on 16 shards.

## The limit

| Unit cost on this machine, with prefetching | ns |
| --- | --- |
| Updating one random cache line | 6 |
| An account's four arrays: record, daily limits, held amount, checksum | 19 |
| The same fields in three adjacent lines | 11 to 13 |
| Numbering and summing one delta in C: one pass without a branch; with one; in rounds | 7.5; 9.5; 9.2 |

A write of `national` has about 2.9 deltas and 1.3 accounts. Its random accesses take about 80 ns, and its combining 22, so the executor is at six times that floor.
It takes over 4,000 instructions, and no function has an eighth of them. Halving that needs other data, not other loops:

- **Holds and settlements as rows.** A capture is a large `Body` and a box of over 300 bytes, which ten loops visit. `BodyView::Other` lends a `Body` to every crate, and a new variant would silently escape their patterns.
- **Committing at the grant.** It saves an account's second visit, about 100 ns, but every reader would have to undo the staged block.
- **Three executing rows of five**, which removes 40% of this work and no instruction.

## Not built

| Option | Estimated gain per write of `national` | Why not |
| --- | --- | --- |
| An account's fields in adjacent lines | 18 ns | It needs a second layout for plain ledgers, or doubles their memory. |
| One demand for both sides of a fee | 25 ns | Grants, renewals and releases name one side by its entry. |
| A flag per bundle in place of markers | 2 ns at the target's rate | It matters only for tiny blocks, and changes the exchange. |
| Leaving cold accounts uncombined | none | The test for a hot account costs as much as the probe that combines. |
| Encoding history after a block is reported as finished | about 190 ns less before the next block, and no less CPU time | The ledger and history advance under one lock, and the next block searches that history. |
| Deferring a shard's few undecided payments instead of a second pass | two rounds | Those payments wait a block, and the next block needs its round for deferred demands. |

## Wrong guesses

- The first change removed two of three constructions of a whole account, and gained nothing. Its commit read the usages at random after one burst of prefetches, and waited for
  them as if there had been none. A prefetch works only a short distance ahead of its use.
- The branch-free view was expected to take 150 instructions per account at the commit. It takes about 400, with its prefetches, 128-bit checks and three checksums.
- A first input checksum summed words with odd weights. The new test of its fields found that changes of two highest bits cancel.
- The index of holds first probed the next bucket, and had one overflow count per bucket. The benchmark's table only grows, and its rebuilds hid what churn does: in a simulation
  at a load of 84%, the search for a new ID read 1.8 buckets at first, and 17 later. A step from the tag made that 6.7, and four counts per bucket 2.0, which a test checks.
  The times above are from before that change.
