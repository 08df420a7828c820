# The cost of a payment

## Problem

CPU time per payment had not fallen since the first working version. The target was 75% of 0.1.0's for `peak`, and 65% for
`contended`. On one-core VMs a wire byte costs about 9 ns, far more than on loopback, so bytes count even where a local profile
shows nothing.

## Result: fewer bytes, and the CPU target is missed

[The figures](single-machine-runs.md#cpu-time-per-payment) are 106% for `peak` and 118% for `contended`. They include rules
version 2 and the pipeline, which add work: a fourth pass, an ID check at the writer, and a set of each block's IDs. Before the
changes below, and before the pipeline, both workloads were at about 116% (one concurrent pair each, on a busy machine).

Medians of three runs, in ns per payment over all nodes, 0.1.0 and then `1b60d19`:

| Threads | `peak`, 3M/s | `contended`, 1M/s |
| --- | --- | --- |
| Execution: the compute and demand lanes | 824, 895 | 2,547, 3,243 |
| ID check at the writer | 0, 24 | 0, 165 |
| Event loop | 285, 306 | 940, 928 |
| History and checkpoints | 140, 104 | 320, 227 |
| Log | 46, 45 | 113, 97 |

## Each change

The idle machine varies by about 10% between runs, so a smaller change has only its share of a profile, or a narrower benchmark.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Legs in bit-packed columns, varint amounts, and references to a batch's repeated accounts | Bytes per payment in batches of 200: plain; 1 to 4 legs; with a fee leg and a reference | 24.2; 52.3; 42.8 | 20.6; 35.4; 28.0 | yes |
| The same | ns to decode one; to encode one | 8, 24, 20; 11, 31, 25 | 13, 38, 28; 23, 58, 47 | |
| The same | Wire bytes per payment, nine nodes at a low rate: `peak`; `contended` | 103; 276 | 92; 227 | |
| Decoding those columns one at a time, not leg by leg | ns to decode: plain; 1 to 4 legs | 14.8; 41.4 | 13.0; 37.9 | yes |
| 60 shards instead of 120 | ns per payment, three runs: `peak`; `contended` | 1,314 to 1,400; 5,083 to 5,688 | 1,312 to 1,494; 4,384 to 4,761 | yes |
| The same at a third of those rates, on a busy machine | One concurrent pair | 2,404; 11,217 | 2,054; 8,947 | |
| 24 shards instead of 60 | One run each | 1,244 to 1,356; 4,757 to 5,240 | 1,316; 4,910 | no: no gain, and a row could not grow past 24 nodes |
| Releases as varints in entry order, not postcard records sorted twice; netting only the accounts on both sides | `execution_benchmark`, `contended`: bytes after the first round; ns of those steps per ns of the first grant step | 10.1; 2.56 | 9.1; 2.27 | yes |
| Searching for background work once per tick, not in every poll | Share of `plan_flush` in a `peak` profile | 0.8% | 0.2% | yes |
| Populating the recent-file cache's mappings | Share of that thread's page faults before the change | 3.2% | not measured alone | yes |
| Hashing only the IDs in the key range of the searched recent blocks | Share of `split_ids` in execution | 1.5% | under 0.1% | yes |
| Applying balances in the scan that checks them; fewer scans of a block's rows | `execution_benchmark`, which omits the history encoder's part | 193; 880 ns | 200; 912 ns | yes, but no measurable gain |
| Finding marked payments without a branch | The selection step of `peak`, per ns of the grant step | 0.16 | 0.21 | no |
| Fat LTO with one code generation unit | One run with thin LTO, and two with fat, one of them profiled | 1,550; 4,665 | 1,244 and 1,356; 4,757 and 5,240 | no: the log thread, which is mostly kernel time, fell as much. The build took three times as long |

The columns trade CPU time for bytes. A plain payment is decoded four times and sent three times, so on loopback it costs about 20 ns
more. At 9 ns per byte it saves about 95 ns, and a `contended` payment about 450 ns. That is an estimate from the unit cost.

## Not built

| Option | Reason |
| --- | --- |
| References to accounts of earlier batches | A batch is resent to other replicas, and is read alone from the log. Within one batch, a frequent account is already short. |
| Only frequent keys through the combiner | A payment's legs merge through the same index, and the bound on a hot account's entries needs every repeat to be found. |
| History that keeps the logged batches | A lookup reads one page, by ID hash. It would need a batch's whole account list, and an index from IDs to rows. |
| Slices of received frames | All copies in the event loop together are about 3%, and a small slice would retain a whole frame. |
| Acknowledgements, digests and reports in shared frames | Digests already travel with entries, and one log write's acknowledgements share a frame. Delaying a vote or a report delays the cut. |
| Another allocator setting | The heap is already in transparent huge pages. |

## Wrong guesses, and what remains

- Profiles at low rates showed the event loop at a third, and the shard count as the largest lever. At 3M/s, execution is two thirds,
  and `peak` gains nothing from fewer shards.
- Branch-free decoding of all columns in one loop was expected to cost nothing. It has too many live values for the registers.
- In `execution_benchmark`, selection and the later passes are 40% of `contended`. An undecided payment releases and demands again all
  its deltas, although usually one was short. Keeping the other reservations is the largest remaining saving, and changes the rules.
