# safety-10: A loss declaration accepts an incomplete list of IDs

Status: fixed

**How it showed.** A history object and the index were lost. `archive declare-lost --ids` accepted an export that ended before the lost blocks, and a confirmed payment committed again.

**Cause.** Nothing outside the lost object said which IDs it had. The command also asked no node if it had no profile of the ledger, and only warned.

**Fix.** Before a node uploads an object, it creates an empty one whose name has the count of the IDs, and the sum of their hashes with their blocks. `--ids` must match both. Asking no node needs `--cluster-lost`.

**Rejected,** by reasoning alone.

| Option | Reason |
| --- | --- |
| Delete `--ids` | One lost object would make a lost cluster's backup unusable, even with a complete export. |
| Upload every object's IDs | Up to 16 more bytes for each payment of 28. |
| Store the digest in the next object | Consecutive objects are often lost together, and the last one has no successor. |

**Tests.** `loss_that_no_replica_can_list_is_declared_only_with_saved_ids` omits, replaces and moves one ID. `test_loss_declaration_needs_every_id_of_the_lost_blocks` fails on 0.4.0.

**Cost.** One more request and one more name per history object, and one hash per payment on the uploading replica. It was not timed.
Objects of earlier releases have no digest, so `--ids` no longer works for them. The scrub could write those digests; that was not built.
