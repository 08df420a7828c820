# migration-6: Batches that refund old payments take gigabytes

Status: fixed

**Found by** the tester `migration`, a model, on 0.5.0.

**How it showed.** Four batches of 100,000 refunds of transfers from 0.4.0 raised a node's peak memory to 3.5 GiB, and took up to 34 s.

**Cause.** The client started one task for each refund, with its own lookups and its own second submission. No budget counted them.

**Fix.** [The node checks the old settlements](bug-scopes-1-scoped-certificate-repeats-old-refund.md), and the parents of a batch share their lookups. It reads for at most 8,192 settlements at once,
and queues 32 MiB of encoded ones. Chains of over 8 records are finished one at a time. In one run, the same batches took 720 MiB and 4 s.

**Test.** `parents_of_a_batch_share_their_lookups` and `answer_ends_after_a_long_list`. No test of the project measures the memory.
