# Holds and settlements in the executor

## Problem

A hold was a transfer to a holding account, and a settlement a compare-and-swap by the client. One payment took one settlement per block, a
hold never expired, and a hold with its capture cost 160 times a transfer.

A settlement's legs depend on its parent's remainder, which the previous block can change. But a block's first demands are sent before its
predecessor is finished, and no demand can grow later.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Demand an upper bound from the writer's search, and enforce the remainder in the selection | Releases become partial. The selection gets a budget whose amounts vary, also inside its search for commits that fit the ceilings. 1,000 captures of "the remainder" would demand 1,000 times the hold at the payee. |
| Keep the remainder at the payer | An owner's work grows with the holds of a hot account. |
| Admit in one block, and demand from the deferred queue | Every settlement takes two blocks. |
| **A round of their own, after step 0** | Chosen. A block with a hold, a settlement or an expiry takes one more round. Other blocks are unchanged. |

Step 0 carries only a marker, which depends on the block's input alone. So it stays pipelined.

## The remainder

A parent's settlements are taken in order of position. One is *reserved* if it fits after all earlier reserved ones, with legs that do not depend on
which of them commit. Any subset of those can commit, so the selection treats them as ordinary payments. The others *wait*. Once the reserved ones are decided,
a waiting one is refused if it no longer fits, and otherwise deferred. Of 1,000 one-unit captures on a hold of 600, one block commits 600 and refuses 400.

A release needs no grant, so it takes its amount last, and is never deferred.

A waiting settlement behind a refused one would take a block for each refusal, and end as `contended`. So it shares the refusal of an equal request.
Settlements that each want the whole remainder, differ, and are all refused still take one block each, and the sixth is `contended`.

The limit on open holds is one more such budget.

## What failed

A second request with the same key first got `id_conflict` at once, as for a payment. The simulator showed that as a wrong answer: the first request could leave the key
unused, and a resent copy of the second then committed. Now the block skips the second, unless the first gets a record.

For the same reason one ID can be deferred twice, with different requests. A sibling's decisions come in any order, so a deferred settlement takes its result only from the
writer's own verified blocks.

## Expiry

The sequencer decides from the cuts alone that a block has no rounds, so an executor cannot start an expiry by itself.

| Option | Why not |
| --- | --- |
| Every fifth block has rounds | Every idle cluster pays for it, and a backlog drains at a fifth of the rate. |
| A replica submits an operation for each due hold | Three writers submit each, or must agree on one. Each must track what is in flight. |
| **A replica with due holds appends an empty entry, and the executor chooses the holds** | Chosen. It needs no state, and any number of such entries has the effect of one. |

A block releases at most 131,072 holds over all shards, or 2,048 per shard if that is more.

## Memory

A heap by expiry would take 12 bytes per hold, and hashbrown's index up to 23 under churn. Instead the holds are a dense array in pages of 256, each with a lower
bound on its expiries. The index has 4-byte entries, at first in a Robin Hood table and [now in buckets](executor-passes.md), and is 77 to 84% full. The order of the array is replicated, because it selects a block's expiries.

| Hold | Bytes, at most |
| --- | --- |
| Without a payee or a reference | 56 |
| With a bound payee and a 128-bit reference | 80 |

`open_hold_takes_at_most_80_bytes` checks the second row while the table grows. While it shrinks, the index can take 13 bytes per hold instead of 6.

## Cost

`execution_benchmark --accounts 4000000 --shards 60 --threads 4 --payments 4000 --blocks 20`, one run each, in CPU time on a busy 32-core machine:

| `--workload` | Median per operation | Effects per operation | Rounds |
| --- | --- | --- | --- |
| `peak` | 154 ns | 7 bytes | 3.4 |
| `holds`: half holds, and half their captures and voids | 1,557 ns | 70 bytes | 4 |

The profile of `holds` is flat. Effects carry a closed hold whole, so that a backup can rewind a checkpoint.

One table with 641,000 holds, 750 new ones per block, and lifetimes of 20 s and 15 min took 0.2 ms per block to find its due holds. Its checkpoint took 76 ms and 26 bytes per hold,
and its load 337 ms. With postcard instead of columns, that was 79 ms and 45 bytes.

`peak` with 400,000 accounts and 2 threads, in three alternating pairs, took 134, 128 and 98 ns per payment before this change, and 128, 123 and 121 ns after it.
The machine's noise exceeds any difference.

## The design in 0.5.0

A settlement's legs depend on the previous block's outcomes. So a shard with holds, settlements or expiries puts only a marker into its first demands. If any shard
has done so, a *settlement round* follows with their exact demands, and the owners handle both messages as the first pass. Other blocks have no such round.

A remainder is a budget of one shard. In order of position, a settlement is *reserved* if it fits after all earlier reserved ones. Any other waits until those are
decided, and is then refused or deferred. A release of held funds needs no grant, and takes its amount last. The limit on open holds is another such budget.

Some refusals leave a settlement's key unused. So another request with that key gets `id_conflict` only once the first has a record. Until then each block skips it,
and its writer appends it again.

An idle block has no rounds, so a replica with a due hold appends an entry without operations. The block that takes it releases the shard's due holds, as does
every block in which the shard executes a hold or a settlement. A block releases at most 131,072 holds, or 2,048 per shard if that is more.
