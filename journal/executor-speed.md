# The executor's data layout and speed

## Problem

A one-core node runs about 24 shards of 330,000 accounts, and has about 200 ns per payment for execution.
The tables exceed the cache. A byte on the wire costs about 9 ns and a byte on disk 1 to 2 ns, so
encodings count as much as instructions. Replicas must produce identical bytes whether they executed,
copied or loaded their state, and must serve reads of past blocks.

## Accounts in creation order

The obvious table keeps accounts inline in an open-addressing hash table: one cache miss per lookup. We
chose, without building that one, an array in creation order and a separate index: two misses. Creation
order is equal on all replicas, so an account's array index is a permanent three-byte name, and:

- Effects name accounts by it. Sorted by it, they are canonical and also serve as the before-images.
- A scan cursor is an index. Growth does not disturb it, and it is valid on any replica.
- An account existed at a block if its index is below that block's account count.
- Growth rebuilds only the index, from the array. Nothing is inserted in another table's hash order, which
  is what makes linear probing quadratic.
- Empty slots cost 4 bytes, not 32.

A record has 32 bytes and includes the floor. Ceilings, caps and references take 40 more in a parallel
array whose pages are touched only if used. The index has 16 tagged slots per cache line, which are
compared without branches. While a block is staged, a record points to its usage, so the owner needs no
second hash table.

## Measurements

`cargo run --release -p mergeledger-executor --example execution_benchmark`: 40M accounts, 120 shards on five
threads, 5,000 payments per shard and block. Times cover only calls into the executor, and are medians over
blocks. The machine was a 32-core AMD EPYC VM at a load average of 15 to 40 from other work. Each pair
ran at the same time; differences under about 8 ns are noise.

| Change, under `peak` | Before | After | Kept |
| --- | --- | --- | --- |
| Prefetching (against a build without it) | 412 ns | 219 ns | yes |
| Huge pages (against a build without them) | 292 ns | 219 ns | yes |
| A sparse linear-probing index, inlined, in place of `hashbrown::HashTable` for duplicates and combining | 260 ns | 206 ns | yes |
| Prefetch 64 elements ahead, not 24 | 206 ns | 195 ns | yes |
| Branch-free varints for demand amounts, not a fixed-width column | 10.55 bytes, 210 ns | 8.97 bytes, 208 ns | yes: about 14 ns of wire cost |
| Amounts stored beside each delta's link, with second-pass tiers | 204 ns | 210 ns | yes, for contended blocks |
| Combining without a branch on "new key" | 197 ns | 199 ns | no |
| Prefetching index buckets while decoding messages | 197 ns | 201 ns | no |
| Prefetching into L2, 128 elements ahead | 197 ns | 197 ns | no |
| Twice the slots in the temporary indexes; prefetching records before the commit's sort | | no gain visible at a load average of 70 | no |

| Other change | Before | After | Kept |
| --- | --- | --- | --- |
| Sorting references to account operations, not the operations (with the varint change) | 777 ns per creation | 657 ns | yes |
| Branch-free miss check on insertion; prefetching a whole chunk on load | 678 ns per creation; 30 ms per load | 581 ns; 22 ms | yes |
| A one-word filter before merging a payment's legs; selecting the hottest accounts without a full sort | 1,119 ns per `contended` payment | 1,024 ns | yes |
| Branch-free binary search in before-images | 405 ns per read | 412 ns | no |

### Multi-leg payments

These pairs shared one core at the same time, and count the thread's CPU time: three passes, 1M accounts,
24 shards, 3,333 payments, the mean of three pairs. Times are per `contended` payment.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Merging a payment's legs through the combiner's index, not a search; the leg count in the row | demand 323 ns | 314 ns (`peak`: 61 to 64 ns) | yes |
| Prefetching the targets and usages of releases | residual 45 ns | 25 ns | yes |
| Selecting the hottest accounts in one scan with a rising threshold | commit 96 ns | 82 ns | yes |
| Four inline legs in a `Body`, not one | demand 314 ns | 277 ns | no: each move of a body becomes a `memcpy` call, which also slows building plain transfers |
| Prefetching the combiner's slots, 64 deltas at a time | demand 246 ns | 264 ns | no |
| Pushing a usage without a branch on "new account" | grant 121 ns | 121 ns | no |
| Prefetching bodies and legs; a bit mask for combined demands; a radix sort of records (120 shards) | 550 ns | 538 ns | no: within the noise |

Transfer bodies are encoded in packed fields (`crates/protocol/src/body.rs`), in batches and in history.
Per payment, in batches of 200, with the system allocator, the best of 30 runs:

| Transfer | Postcard: encode / decode / bytes | Packed fields | Packed fields, four inline legs |
| --- | --- | --- | --- |
| 1 to 4 legs | 106 ns / 137 ns / 51.4 | 73 ns / 78 ns / 50.0 | 91 ns / 55 ns |
| One leg, a code and a 128-bit reference | 55 ns / 79 ns / 48.9 | 39 ns / 34 ns / 46.6 | 81 ns / 59 ns |

Two inline legs fit in the 96 bytes that a `Body` has anyway. They took the decoding of 1 to 4 legs from
114 to 97 ns in a separate pair, and changed nothing measurable in the executor.

History pages are in hash order, so encoding each body into its page missed the cache on the body and on
its legs. Encoding all bodies in row order first, and copying their bytes, took `MemoryBlock::encode` from
306 to 74 ns per transfer of 1 to 4 legs (blocks of 3,333, not in the cache). Plain blocks are unchanged.

### One leg array, and thousands of shards

Two problems: `contended` reached a quarter of `peak`'s rate on one-core machines, and the cost per payment
grew with the shard count, because at 2,048 shards a demand message has about two demands.

Three alternating runs of `0b14329` and `7648bf3` on an otherwise idle 32-core AMD EPYC VM. The four
configurations ran at the same time, on four threads each, with 40M accounts (16M at 2,048 shards). The older
build reads the wall clock and the newer one the thread's CPU time; the host took the most time from the first run.

| Workload | Shards | Payments per shard | ns per payment before | After | Demand bytes before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `contended` | 120 | 3,333 | 847, 783, 756 | 670, 725, 707 | 24.8 | 24.4 |
| `peak` | 120 | 5,000 | 244, 243, 224 | 234, 237, 237 | 9.0 | 9.0 |
| `peak` | 512 | 2,000 | 272, 281, 265 | 232, 232, 237 | 12.2 | 10.0 |
| `peak` | 2,048 | 2,000 | 368, 377, 396 | 229, 243, 237 | 16.3 | 11.0 |

So the cost no longer depends on the shard count, and `peak` at 120 shards is unchanged. On the same machine, three
pinned one-core nodes ran `contended` at 400,000 payments/s (8M accounts, 12 s): p99 fell from 369, 369 and
367 ms to 340, 334 and 328 ms, and p50 from 246, 258 and 255 ms to 233, 224 and 210 ms. Those builds also
differ outside the executor.

Each change was measured on the shared machine, at a load average of 35 to 70, as CPU time of builds that ran at
the same time. Differences under 3% are noise, and figures of different rows are not comparable.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| One leg array in `OperationTable`, read through `BodyView` | `contended`, demand step, 24 shards | 285 ns | 227 ns | yes |
| The same | Load generator with its client, whole process (separate runs at 200,000 and 300,000/s) | 1,690 ns | 790 ns | yes |
| Demands as rows with a short group header, encoded by one loop and decoded once for all ranks | `contended`, 120 shards | 606 ns | 615 ns | yes, for many shards |
| Prefetching in that loop, and of excluded payments; updating a usage in a copy; postcard without `memcpy` calls (against the columns) | `contended`, 120 shards | 620 ns | 579 ns | yes |
| Combining without a branch on "new key" | `contended`, demand step | 193 ns | 186 ns | yes |
| The last three together, with prefetching of usages in later passes | `peak`, 512 and 2,048 shards | 254, 327 ns | 197, 213 ns | yes |
| An `Inbox` of non-empty messages in one buffer, not a `Bytes` per shard | `peak`, 2,048 shards | 209 ns | 177 ns | yes |
| Guessing in the next bucket when the first has no match | `contended`, grant step | 133 ns | 124 ns | yes |
| 16-bit slots in the temporary indexes | `contended` | 469 ns | 463 ns | no |
| Hashing and prefetching 128 deltas before looking them up; also with twice the slots | `contended` | 476 ns | 481, 479 ns | no |
| Prefetching whole retained arrays (links, usages, entry numbers) at the start of a step | `contended` | 454 ns | 451 ns | no |
| Choosing a leg's route in the generator without a branch | `generate_leg` | 156 ns | 173 ns | no: it waits for the route table |

The `Inbox` figures exclude filling it, which is now a copy of each message in place of a reference count.
The row format dropped the column's minimum, so account IDs that share high bytes, such as 10^18 + n, now
take their full width in a demand.

## Result

Before the changes of the last two sections:

| Workload | ns per payment | Demand | Grant | Release and residual | Commit | Message bytes | Effects bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 206 | 76 | 71 | 16 | 42 | 9.1 | 7.6 |
| `uniform` | 255 | 82 | 95 | 17 | 61 | 14.0 | 11.8 |
| `single-hot` | 161 | 64 | 55 | 10 | 30 | 7.1 | 6.0 |
| `contended` (two passes, before the multi-leg changes; 2.5 legs; 8M accounts, 3,333 payments) | 1,011 | 428 | 209 | 182 | 174 | 34.0 | 17.3 |

An account takes 44 bytes of memory, before-images included, and 8 bytes of checkpoint. Per shard, a
checkpoint takes 3 to 5 ms to encode and 13 to 24 ms to load. A creation takes about 600 ns, much of it
the kernel clearing new pages, and a mint 170 ns. A read five blocks back takes 350 to 500 ns.

A table is rounded up to a whole huge page. With floors alone it stays under 100 bytes per account at every
size tested, from 2,049 accounts up; with caps on every account, from 100,000 accounts up.

## Roofline

A `peak` payment touches 1.2 cold accounts, each with three misses: the index, the record at the grant,
and the record again at the commit. A loop that does nothing but prefetched random accesses took 6.5 ns
per miss on this machine, which makes 23 ns. In the executor's loops a miss takes about 13 ns, for 46 ns.
The design's estimate from plain library code, which has no messages, effects or refusals, is 158 ns (37 to
find duplicates, 38 to combine, 83 for the table). The executor is within a third of that.

The largest known gaps:

- The commit's second miss, about 16 ns. Writing balances at the grant would remove it, but every
  reader of committed state would then have to undo the staged block.
- A `contended` payment has 2.5 legs and costs three times a `peak` payment, so per leg it is within a fifth,
  later passes included. What remains is spread over many loops: in a node's profile no function takes more than
  an eighth of the compute thread. Half of `peak`'s rate is therefore 1.5 times its executor time per block, over
  twelve rounds instead of four.
