# frames-1: Abandoned batches starve their own retries

Status: fixed. No release had it.

**Found by** a model that tested the gateway's slices.

**How it showed.** One Go call with 200,000 transfers of 16 legs returned 40 to 68% as `unknown` on an idle cluster, although all committed.

**Cause.** A token's large batches wait for one lock, and a write keeps running after its caller has left. The library abandons an attempt after 5 s, so each retry waited behind abandoned copies.

**Fix.** A batch whose caller has left stops waiting for the lock, and submits no further slice. A submitted slice still keeps its memory until it has its results.

**Test.** `batch_that_waits_for_another_is_dropped_with_its_connection` fails without either half of the fix.
