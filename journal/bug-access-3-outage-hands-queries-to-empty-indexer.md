# access-3: A sequencer outage of over 10 s hands the queries to an indexer that has not caught up

Status: fixed

**Found by** the tester `access`, a model acting as a tester. **Promise:** X9.

**How it showed.** After 15 s without a quorum, a rebuilding indexer was registered for 6 s, although the first one had no fault. Reads got empty pages or `index_behind`.

**Cause.** The fix of [operator-7](bug-operator-7-partitioned-node-serves-revoked-certificate.md) held every query until a quorum confirmed the revocations, also the other indexer's probe. That one took the timeout for a failure.

**Fix.** The probe needs no confirmation, because it reveals only a block number. A certificate that is known to be revoked is still rejected. This also covers a slow barrier and a halted shard.

**Test.** `indexer_answers_the_probe_of_another_indexer_without_a_quorum`, which gets no answer without the fix.

**Scripts.** `reproduce` fails before the fix, and passes with it.

**Cost.** An indexer that missed a revocation tells that certificate its block number.

**Not built.** Checking the quorum before and after a probe would miss an outage between the two checks.
