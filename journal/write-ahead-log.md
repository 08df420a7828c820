# The write-ahead log

## Problem

Every batch and every block's effects are synced before they count, so the log is on the latency
path and its CPU time is part of each payment's cost. On the one-core test VMs a synced write costs
about 1 ns per byte with direct I/O, 5.5 ns buffered, and 0.4 ms per sync. A torn write must not
damage synced records, recovery must tell a torn tail from corruption, and removing old segments
must not stall appends.

## Format decisions

- **Each append starts on a new 4 KiB page.** Rewriting a partly filled last page would save 2 KiB
  per append on average, but a torn write could then destroy records that were already confirmed.
- **An append is atomic.** Keeping the intact records of a torn append would hand the caller entry
  N + 1 without entry N. The group header holds a digest of its records' checksums, because after a
  retry on a full disk, a torn write could combine intact records of both attempts.
- **Groups are numbered, and name the segment of their predecessor.** "Damage followed by valid data
  is corruption" is wrong after the second restart, when an old torn tail lies in the middle of the
  log. A gap in the numbers is proof, and needs no truncation at recovery, so the log opens on a
  full disk. Damage to the very last appends still looks like a torn tail; replication covers that,
  as it covers a rolled-back disk.
- **Checksums are seeded with the offset and a per-segment salt.** Recovery probes page boundaries
  after damage and in recycled files, where it sees old groups and client-chosen payload bytes. The
  salt is the digest of the preceding group, so it needs no entropy and the simulator stays
  deterministic.
- **Segments are removed oldest first, each with a directory sync,** so a crash cannot resurrect an
  old segment without its successors.
- **A failed sync is fatal even if its error is "no space",** because the kernel may have dropped the
  pages. A failed write for lack of space is retried at the same offset.

## Entries that stay uncut

A writer that fails between sending an entry and reporting it leaves that entry in its siblings' logs.
No checkpoint covers it until the shard's epoch changes, and with one node per row that takes the
writer's return. Segments are removed oldest first, so the siblings recycled nothing for the whole
outage. The random runs missed this, because they are short and do not bound the log's size.

| Option | Verdict |
| --- | --- |
| Drop the entry after a timeout | Unsafe. A paused writer can still report it as certified. |
| Raise the epoch when a node is down | Needs a new kind of sequencer entry, and discards the other replicas' reports. |
| **Log the entry again when its segment is the oldest needed one** | Chosen. It is local, and the rule for recycling stays the same. |

Three node processes on one machine ran `peak` at 1M/s with 24 shards and the default limits, and one was
killed with SIGKILL. 140 s later, each survivor had 56 log segments without the change (one run), and
gained 8 every 20 s. With the change it stayed at 15 or 16 (two runs).

## Recycling and direct I/O

`cargo run --release -p mergeledger-storage --example log_benchmark`, with 32 MiB segments on a
32-core AMD EPYC VM with ext4. The machine and its disk were shared with other jobs, so the table
gives the range of four alternating runs. Each variant is the final code with one feature removed.

| Variant | CPU µs per append: 2 KiB | 128 KiB | 2 MiB | p50 µs at 128 KiB | Longest removal, ms |
| --- | --- | --- | --- | --- | --- |
| Direct I/O, recycled files | 39 to 63 | 56 to 167 | 364 to 958 | 192 to 616 | 0.5 to 6.9 |
| Without recycling | 104 to 192 | 137 to 249 | 432 to 858 | 390 to 864 | 9.4 to 36 |
| Without direct I/O | 61 to 83 | 98 to 170 | 602 to 834 | 248 to 436 | 0.5 to 6.8 |

**Recycling** cuts the CPU time of a small append to between a quarter and 60%, because overwriting
allocated blocks changes no metadata. It also replaces the deletion of a file, 10 ms or more on the
log's thread, with a rename. For 2 MiB appends its gain is below the noise. Up to 16 spare files are
kept, and none is added when the disk is nearly full.

**Direct I/O** gains much less here than the fivefold measured on the one-core VMs: it used less CPU
in only about two comparisons of three. A recycled file's pages are already in the page cache, which
probably removes most of the cost of a buffered write. It stays, because it also keeps the log out
of the page cache of a 4 GiB machine. This comparison was not repeated on the one-core VMs.

Recovery scanned 660 to 980 MB/s from a cold file.

## The design in 0.5.0

- **Log.** One per node, with group commit, holds entries and effects. A segment is recycled only
  when checkpoints cover each of its records. An entry can be logged before a checkpoint and cut
  after it, so a checkpoint stores how far it has consumed each stream. An entry that stays uncut,
  because its writer is down, is logged again so that its segment can be recycled. The newest 1 to 3 GiB, by core count, stay
  for siblings. A request for a snapshot or for blocks leases the blocks after it for 30 s, and a digest for 2 s, within 4 GiB of log.
  Each record takes memory in the log's index, so at most 2^20 records stay for siblings, or 2^22 under a lease.
- **Checkpoints.** Shards take turns, and encode in pages while blocks execute. A checkpoint is written only once the replica has matched a committed
  digest of its block or a later one, so it is always usable.
- **History.** Append-only segments per shard serve the duplicate check, lookups and export. A rename commits each append
  ([why](segment-growth.md)). Random IDs also have an index, whose filters take a bounded share of memory.
  Flushed blocks that lookups often need stay in memory with an exact index, which replaces the search of their files ([why](retained-blocks.md)).
