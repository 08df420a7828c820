# restores-5: In a locked ledger, one new ID makes the stored IDs of its batch `unknown`

Status: fixed

**Found by** the restores tester, a model acting as a tester.

**How it showed.** A batch of 40 stored and 10 new IDs got `unknown` for up to all 40, in every attempt.

**Cause.** The [replay lock](bug-known-8-killed-replay-leaves-limits-lifted.md) rejected the whole request. The stored outcomes waited for its first response, or for a read from disk.

**Fix.** The node sends the stored outcomes first, and rejects the request once no part of it awaits a check on disk or in the archive. An import names the lock.
The gauge `mergeledger_locked_for_replay` and its alert show a lock that a killed replay has left.

**Test.** The simulator's `stored_ids_get_their_outcomes_in_a_batch_with_new_ids`. **Script.** It exits with 1 before the fix, and with 0 now.

**Cost.** One map entry per batch during a check on disk. An HTTP caller gets the documented `unknown` for a new ID, without its cause.

**Without the fix.** The scenario gets none of the stored outcomes.
