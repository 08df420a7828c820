# The execution cost of holds and daily limits

## Problem

In a profile of `national` (three local nodes, 2M accounts, 100,000 writes/s), the compute and demand lanes took 36% of 33 CPU-s per million writes.
That is 3.9 us per write and replica, where a `peak` payment takes 0.2. No function had over 6% of it.

## Method

`execution_benchmark --workload national` has the same mix of writes, without decoding and history. The machine was a 32-core AMD EPYC VM at a load average of 25 to 125.

```sh
cargo run --release -p mergeledger-executor --example execution_benchmark -- \
    --threads 1 --shards 60 --accounts 2000000 --workload national --payments 330 --warmup-blocks 60 --blocks 100
```

One binary took 850 or 1,230 ns, depending on the other thread of its core. So the first change seemed to gain 2.1 times in consecutive runs, and gained 1.6.
Every pair below ran at the same time on one core. Instructions were counted with callgrind, because the VM has no hardware counters.

## Changes

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| The five changes of the next list, which were not measured apart | 1,903 ns | 1,176 ns | yes |
| One checksum per two accounts, not eight, from independent products. It costs 3 bytes per account. | 1,024 ns per read | 523 ns | yes |
| A cached slice in `LargeArray`, and constants for the counters that a daily debit limit lacks | 6,313 instructions | 5,999 | yes |
| Period limits and held amounts as columns in checkpoints | 3.2 ms per shard, 39 bytes per account | 1.7 ms, 18 bytes | yes |
| Prefetching 64 planned operations at a time, not all, with 4,000 writes per shard | 857 ns | 821 ns | yes |
| Varints for netted demands, not postcard (`491209c8` reverts it) | `checkout` 217 ns | 204 ns, with other changes; under 1% of the instructions of `national` | no: a test pins the messages of released rules |
| "Number demands in one pass over a sparse table", and its revert | 1,052 ns; `peak` 150 | 1,046; 150 | no |
| Applying usages in the order of the table, which saves a sort of counters | `contended` 445 ns | 457 ns | no |
| `-C target-cpu=x86-64-v3`, the bound on choosing instructions at run time | 821 ns; `peak` 146; `checkout` 210 | 803; 143; 201 | no |

The first step:

- **Prefetching** of holds, bodies, held amounts, ceilings and checksums. The old loops prefetched 64 elements ahead, and so nothing in a short list.
- **A capture's amount is in its demand**, and is released like any other. Before, each capture of a wallet with a daily cap took a grant record and a held change.
  Now only releases do. Grants and releases fell from 4.1 to 1.6 bytes per write, and the grant step from 234 to 83 ns.
- **A block's only settlement of an open hold is prepared when it is planned.** Its decision reads 24 bytes and its hold change, and its effects name that change instead of repeating the parent's state.
  With hold changes in columns, effects fell from 40 to 26 bytes per write.
- **A new hold takes the slot of a closed one**, and 32 holds share a bound on their expiry, not 256.
- **An inbox joins its messages in one buffer**, not one per source, and a marked inbox is not decoded twice.

## Result

Three pairs, in ns per write. They include the compact encoding of settlements, which the input checksum uses.

| Workload, writes per shard and block | Before | After |
| --- | --- | --- |
| `national`, 6 | 6,642; 5,587; 6,515 | 4,835; 4,311; 4,971 |
| `national`, 330 | 1,753; 1,781; 1,852 | 1,039; 897; 1,119 |
| `national`, 4,000 | 1,013; 1,330; 1,316 | 728; 769; 748 |
| `peak`, 4,000 | 110; 138; 137 | 113; 139; 137 |
| `checkout`, 4,000 | 202; 213; 226 | 200; 213; 221 |
| `contended`, 4,000 | 395; 404; 411 | 399; 429; 414 |
| A read of a past block, after `peak` | 617; 638; 761 | 349; 366; 416 |

In one profile of the cluster after the first two rows of changes, the two lanes took 2.0 us per write and replica. That build also had link-time optimization, and others' changes to history.

40M accounts in 60 shards take 79 bytes each with a daily cap, 89 with a count and a ceiling too, and 98 with held funds as well.

## What is left

[A later round](executor-passes.md) weighed these options.

We expected cache misses to remain the bound. After the first step, time follows instructions, at about 0.14 ns each on a shared core.
A write takes about 5,500, and no function over 400. It has 2.7 demands, and each costs about 500 between its encoding and its reservation.

- A fee makes two netted demands of one merchant. One demand with both sides would remove about a fifth of all demands.
- The settlement marker and the prefix of sweeps go from every shard to every shard. With 6 writes per shard, that is most of the 11 messages per write. A flag per bundle would replace them.
- The columnar first pass of plain transfers is not built. Leaving cold accounts uncombined changes how a limit is divided, so it needs a second combiner for the released rules.
