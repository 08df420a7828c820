# snapshots-1: A replica asks the source of a stale snapshot again and again

Status: open

**Found by** running the scenarios with early cuts.

**How it shows.** A sibling announces a current checkpoint, but serves the snapshot of a separately run copy of the cluster, from a block that no log reaches back to.
The emptied replica stays at that block, and neither votes nor serves. In 60 s it started 385 transfers, all from that sibling. The other two replicas go on committing.
With 200 ms blocks, the scenario passes. Early cuts probably only make the snapshot older in blocks.

**Cause.** The replica never reaches a committed digest, so it finds no mismatch. Only a mismatch or a timeout selects the next sibling.

**Not tried.** Selecting the next sibling after any transfer that leaves the replica unmatched. That alone is not enough: the correct sibling's history then differs from the
installed one, and that discard selects the wrong sibling again, until the node exits as diverged. The replica must remember which sibling supplied its files.
