# snapshots-1: A replica asks the source of a stale snapshot again and again

Status: fixed

**Found by** running the scenarios with early cuts.

**How it shows.** A sibling announces a current checkpoint, but serves the snapshot of a separately run copy of the cluster, from a block that no log reaches back to.
The emptied replica stays at that block, and neither votes nor serves. In 60 s it started 385 transfers, all from that sibling. The other two replicas go on committing.
With 200 ms blocks, the scenario passes. Early cuts probably only make the snapshot older in blocks.

**Cause.** The replica never reaches a committed digest, so it finds no mismatch. Only a mismatch or a timeout selects the next sibling.

**Rejected**, by reading. Selecting the next sibling after any transfer that leaves the replica unmatched: the correct sibling's history then differs from the installed one, and that discard selects the wrong sibling again.

**Fix.** Until it matches a committed digest, the replica remembers the source of its last snapshot, or of a transfer that timed out, and prefers any other sibling that offers one. A discard keeps that memory.
A snapshot on top of an unmatched one no longer counts towards the exit as diverged, so a stale source cannot use up the attempts while the other sibling is down.

**Cost.** A replica whose correct snapshot is outdated on arrival continues with the other sibling.

**Test.** `stale_snapshot_is_replaced_by_that_of_the_other_sibling`, on four seeds instead of one.
