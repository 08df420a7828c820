# history-1: `status` names a block that no restore reaches

Status: fixed

**Found by** the tester `history`, a model, on 0.5.0, as an effect of [the dropped actors](bug-history-1-checkpoint-drops-deferred-actors.md).

**How it showed.** `status` called block 4,266 restorable, and two restores reached block 1,069.

**Cause (read).** Replicas with different history stopped the history objects, and wrote overlapping tails that differed. A restore ends before such a conflict,
but the leader read only the tails' directories. It missed a truncated or overwritten tail likewise.

**Fix.** The leader compares overlapping sections, and reports a conflict. It verifies every tail up to 256 KiB and every tail that changes, and the size of the others.
Reading all tails was rejected, because one node would then download every operation of the ledger.

**Cost.** One more read per small tail, and up to 16 MiB per second for overlaps. Beyond that, the reported block follows the history objects.

**What remains.** A tail above 256 KiB that is corrupt at its first listing, with the right size, counts until history covers it. `backup verify` finds it.

**Tests.** `reported_block_precedes_a_conflict_between_tails` and `reported_block_precedes_a_tail_with_a_corrupt_section`.
