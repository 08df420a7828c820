# wallet-2: Many refused settlements of one payment stall its shard

Status: fixed

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** One node with one shard got batches of 10,000 captures of one open hold. The payee was frozen, so each was a stored refusal.
The first batch took 0.25 CPU-s of the node. After 60,000 refusals and a pause of 22 s, the next four took 5.7, 7.8, 9.7 and 10.7 CPU-s.
In two runs on a busy machine, unrelated mints then took 2.5 to 4.6 s instead of 0.2 s, and refunds of another payment 4.5 to 8.1 s. Every answer was right.

**Cause.** History indexes a settlement by its family, and refusals have no bound. Once they need a lookup on disk, the ID check split a batch into parts of 64 IDs,
and each part read the whole family. `perf` showed the time in the threads of the cold ID check and of history queries, which include the cross-check.

**Fix.** A cold part has 64 distinct lookup IDs, so a batch reads each family once, also if its IDs are interleaved with others.
A part counts as at most 64 IDs of its connection's share of a job, so a large one does not exclude that connection's other shards.
In three alternating runs of the test on a busy machine, the batch after 60,000 refusals took 4.91, 3.25 and 4.54 CPU-s before, and 0.10, 0.08 and 0.12 after.

**The rest.** One lookup was still linear in its family, until history [indexed settlements by ID and by parent](bug-rules-1-large-family-halts-ledger.md).

**Why refusals have no bound.** A refusal is final for its key, so it must be stored, like that of any payment. Refusing further keys without a record after some count would let anyone who can freeze or fill a payee block that payment's refunds for good.
It would also save nothing, because the same caller can store as many refused transfers. A new refusal no longer adds to the cost of later settlements.

**Not attempted.** A new key still reads the part of its family that 0.5.0 has indexed. That part cannot grow. Removing the cost needs a rebuild of those index runs and archive objects. It has no expected failure.

**Tests.** `test_cost_of_captures_does_not_grow_with_the_refusals_of_their_hold`, `interleaved_ids_of_a_family_share_one_cold_part`.
