# rows-1: The return of demoted rows exceeds 500 ms

Status: gone, because [changing the rows](changing-rows.md) was withdrawn. Its cause was not fixed.

**Found by** the load model and the fault table, run by a model.

**How it shows.** Five rows of two nodes lose a region, and after its demotion one more node. When all return, the first 5 s have a p99 of 533 ms, or 588 ms with early cuts.
Later windows, the demotion and the promotion keep the bound. On real nodes at `fb3bea5f`, about 4% of the outcomes in the 10 s after the return took over 500 ms.

**Cause.** Two executors per shard carry the load, and also serve three replicas that catch up.

**Fix.** Partial. Learners [get only the guaranteed share](changing-rows.md#latency) after a slow block. That kept the bound at `fb3bea5f`, but gave 634 and 618 ms at `6dd464a1`.
They now also get only that share while any node is substituted, which gives the figures above. Not tried: learners that wait until the voting replicas have caught up, or that copy from each other.

**Test.** `known_bug_latency_of_five_rows_holds_while_demoted_rows_return` is the expected failure.
