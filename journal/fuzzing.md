# Fuzzing

Malformed or oversized input must never panic a node or make it allocate without bound. Property
tests edit valid encodings at random; the [fuzz targets](../fuzz/README.md) add coverage guidance.

## Design

- Frames are handled, not only decoded. Each input gets a new cluster of real nodes over memory
  disks, so a crash reproduces from one file. That costs speed: see the input counts below.
- The targets recompute the outer checksums. Without that, `history_file` stalled at a corpus of 11
  inputs and found nothing; with it, the corpus reached 146 and it found two defects.
- `-malloc_limit_mb` depends on a sanitizer's hooks, and sanitizers need nightly Rust. A global
  allocator that fails above 64 MiB replaces it. The RSS limit alone had missed finding 3, because
  zeroed pages are not resident.
- MessagePack has no fixed widths, so byte mutations rarely give an extreme integer. The seeds of `backup_object`
  therefore set each integer of a real node's objects to 0, 2^32 - 1 and 2^64 - 1, and empty each array. Findings 10 and 11
  came from 7 of those 169 seeds, and none from the few hundred mutations before them.
- `json_batch` compares the gateway's scanner with `serde_json`, so a different operation fails too.

## Findings

Each has a regression test. Findings 1 to 4, 10 and 11 need malformed content under a correct checksum or from
an authenticated peer. Findings 5 to 7 are reachable with the `read` role; they need far longer
inputs than libFuzzer generates, and came from reading the request path while writing its target.

| | Source | Defect | Fix |
| --- | --- | --- | --- |
| 1 | `executor` | An account update in a later pass lowered a cap below the granted amount: underflow | The message is malformed |
| 2 | `log_segment` | The sequence number `u64::MAX` overflowed (with overflow checks only) | It wraps |
| 3 | `history_file` | An extent's length was allocated before the read: 256 MiB for a file of a few KiB | Above 4 MiB, it is compared with the file's length |
| 4 | `history_file` | A segment's block without pages panicked a lookup | Opening a segment validates its blocks' bounds |
| 5 | Review | One frame could ask for 262,144 copies of the configuration or the status | 256 per connection and poll; then `Overloaded` |
| 6 | Review | An invalid 18-byte batch decodes into 16,384 rows, and no budget counted it | The same limit |
| 7 | Review | An export's account filter had no limit, and was queued at a fixed cost | It counts towards the key limit |
| 8 | `archive_object` | A malformed block under correct checksums panicked an export | The read fails |
| 9 | Review | Unordered spans under a correct checksum could panic the backup audit | They are discarded |
| 10 | `backup_object` | A tail's section that ends at block 2^32 - 1 took over 1 GiB in `backup verify` | A section must end by the block in its tail's name |
| 11 | `backup_object` | A last cut of `u64::MAX` in a restore point or a tail overflowed a restore's first block and its time | A block of over 12 digits is corruption |

## Runs

After the fixes, each target ran for 75 s on one core of a loaded machine, starting from the corpus
of one to three shorter runs. None failed.

| Target | Inputs | Covered edges |
| --- | ---: | ---: |
| `request_frame` | 22,488 | 12,611 |
| `peer_frame` | 100,985 | 12,893 |
| `sequencer_message` | 3,015 | 13,594 |
| `response_frame` | 70,762 | 3,586 |
| `batch` | 10,419,191 | 1,389 |
| `executor` | 1,715,760 | 3,920 |
| `log_segment` | 5,293,515 | 592 |
| `atomic_file` | 12,580,168 | 290 |
| `history_file` | 650,889 | 2,195 |
| `snapshot` | 2,823,173 | 2,812 |

For 0.3.0, `peer_frame` injects at any point of a block, because a sibling's decisions are ignored before their
entry exists. These runs started from the seeds, except those of the two new targets. None failed after finding 8.

| Target | Seconds | Inputs | Covered edges |
| --- | ---: | ---: | ---: |
| `peer_frame` | 300 | 55,804 | 19,046 |
| `executor` | 240 | 1,599,840 | 4,351 |
| `archive_object` | 180 | 175,965 | 4,138 |
| `saved_outcomes` | 120 | 31,337 | 2,639 |
| `sequencer_message` | 70 | 2,329 | 18,632 |
| `snapshot` | 60 | 627,465 | 5,291 |
| `history_file` | 60 | 105,544 | 2,831 |

For 0.6.0, each target ran twice for 300 s, with a timeout of 25 s per input. They had niceness 19 on a machine with load averages of 100 to 300,
so they got a small part of a core: **the targets with a few thousand inputs or fewer ran little more than their seeds.** The first runs are of `069100bb`,
or for the two new targets of the fixes of findings 10 and 11. The second are of `3e7daa97`, and started from the first ones' corpus. None failed.

| Target | Inputs, first run | Inputs, second run | Covered edges |
| --- | ---: | ---: | ---: |
| `archive_object` | 25,903 | 17,512 | 6,483 |
| `atomic_file` | 1,546,689 | 1,300,684 | 275 |
| `backup_object` | 695 | 450 | 8,281 |
| `batch` | 378,800 | 269,198 | 4,089 |
| `executor` | 33,636 | 20,584 | 7,125 |
| `history_file` | 22,676 | 12,025 | 5,740 |
| `http2_connection` | 13,988 | 33,371 | 2,221 |
| `json_batch` | 1,898,184 | 689,255 | 5,153 |
| `log_segment` | 308,279 | 556,155 | 604 |
| `peer_frame` | 155 | 3,163 | 28,363 |
| `request_frame` | 496 | 575 | 26,579 |
| `response_frame` | 9,111 | 296,509 | 11,113 |
| `sequencer_message` | 127 | 15,752 | 29,908 |
| `snapshot` | 105,161 | 5,806,295 | 6,939 |

A third run of 300 s each, at `fc8a9ffe` and with more idle cores, had no failure either. `backup_object` had 4,939 inputs, `sequencer_message` 14,085, `request_frame` and `peer_frame` 77,000 each, and every other target over 600,000.

## Limits

- These runs are short, above all for the three targets that start a cluster. Those inject into a
  healthy cluster, so they rarely reach catch-up, snapshot transfer or an election.
- Peers are authenticated and trusted not to be Byzantine. A well-formed Raft message that
  contradicts the receiver's state can panic raft-rs, and `sequencer_message` ignores those panics.
  Likewise, only one batch is bounded: the concatenated batches in a peer's entry or an export page
  can each expand from 18 bytes to 16,384 rows.
- The checksums of log records and of history sections are not recomputed, so the decoders behind
  them see mutated content only in the property tests. No target covers the node's log record
  headers or the sequencer's persisted state.
- `backup_object` does not mutate names. A tail whose name, directory and checksum all claim billions of blocks still exhausts the
  memory of its reader. Its fixture has no seal, checkpoint or inherited history.
- No target covers the audit's state, ID filters, S3 listings or an import's settlement log. The node in `peer_frame` is no
  follower and has no archive, so it decodes those messages but takes few of their paths.
