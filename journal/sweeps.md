# Sweeps

## Problem

A caller swept an account by reading its balance and paying it. With credits and debits in flight, 15 of 30 such sweeps were refused, and none
left 0. The ledger must determine the amount, without fan-in at a hot source or destination.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A demand for a balance that the client has read | It misses the credits between the read and the submission, and needs a read per sweep. |
| A demand for `MAX_AMOUNT` among the payments | An owner reserves every demand in full. Both accounts would be limited for every shard, and a demand cannot grow later. Releases would become partial, and period limits would need a third kind of budget. |
| One shard decides all sweeps | Its work grows with the sweeps. |
| Passes of their own, after the payments | A block with sweeps takes at least two more rounds. |

The chosen passes leave the payments' demands, grants and outcomes unchanged. They also run under earlier rules versions, whose blocks can
hold a sweep between an upgrade and the rise of the version.

## The passes

A shard sends one demand per account and side: the sum of its sweeps' upper bounds, and their lowest `keep`. An owner grants in shard order,
and states the balance and what it has granted to earlier shards. So each shard can keep every sweep's own `keep`.

A first demand is unbounded. In shard order, the first shard would get a destination's whole allowance, and a second pass would be needed even
without a ceiling. So the first pass divides a destination equally. A sweep uses such a share only if it covers all its funds. Otherwise 200
sweeps into a nearly full account would each move a fraction.

A short grant is not final, because an earlier shard's sweep may be refused or limited at its other account. A sweep keeps what it has, and
ends only when an unused allowance shows that nothing is left. It is never deferred: a deferral would need its partial amount in the queue.

| Block, on 16 shards unless stated | Passes |
| --- | --- |
| 200 accounts into one | 1 |
| 5,000 sweeps of one account | 1, with at most 16 demands at its owner |
| Random pairs of 10 to 1,000 sources and as many nearly full destinations, on 60 shards; the worst of 12 blocks | 15 |

The limit is 32 passes. After it a sweep commits with what it has, which the checker would report as `short_sweep`. Only a chain of sweeps whose IDs follow the shards' priority has reached it.
Rules 6 replace that limit with a [serial pass](bug-listed-13-chain-of-sweeps-commits-too-little.md) after the eighth.

## Ending after one pass

On twenty machines, a round took 10 to 25 ms, and `national` had 8 to 10 of them. Nearly every block has two sweeps of one merchant in different shards. The second got a grant
of 0, and took another pass only to learn that the first had used its own.

| Option | Rounds per block in `execution_benchmark --workload national` |
| --- | --- |
| Before | 9.27 |
| Owners state whether a source has funds, and a pass without any omits its demand round ("Encode a checkpoint in pages, ...") | 8.27 |
| **A grant states what all other shards got. A shard asks for a pass only if that leaves it funds, or if it left part of a shared grant.** | 7.27 |

No outcome changes, so the reference model still takes every pass. Owners now [predict a first pass](round-chain.md#changes), which saves its last round.

## What failed

The reference model first ordered a sweep's shards as the block's rules order its payments, which differs under rules 1. The comparison found that.

`bench --workload checkout` still reads and pays. With sweeps its blocks would have more rounds, so its figures would not be comparable with earlier ones.

## The design in 0.5.0

Sweeps have passes of their own, after the payments' last releases, so no payment's outcome depends on a sweep of its block.
A shard sends one demand per account and side, first with the payments' first grants. Allowances only shrink in these passes, and a
sweep accumulates what both of its grants allow. It is never deferred. One pass suffices unless a destination limits or refuses a sweep, or a shard leaves part of a shared grant.
