# wallet-2: Many refused settlements of one payment stall its shard

Status: open

**Found by** a tester of 0.5.0, which is a model.

**How it showed.** One node with one shard got batches of 10,000 captures of one open hold. The payee was frozen, so each was a stored refusal.
The first batch took 0.25 CPU-s of the node. After 60,000 refusals and a pause of 22 s, the next four took 5.7, 7.8, 9.7 and 10.7 CPU-s.
In two runs on a busy machine, unrelated mints then took 2.5 to 4.6 s instead of 0.2 s, and refunds of another payment 4.5 to 8.1 s. Every answer was right.

**Probable cause.** History indexes a settlement by its family, and refusals have no bound. Once they need a lookup on disk, the ID check splits a batch into parts of 64 IDs,
and each part reads the whole family. `perf` shows the time in the threads of the cold ID check and of history queries, which include the cross-check.

**Untried fix.** Keep the IDs of one family in one cold part.

**Test.** `test_cost_of_captures_does_not_grow_with_the_refusals_of_their_hold` is an expected failure.
