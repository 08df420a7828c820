# readers-13: A lookup, a search or an import that includes a lost payment never ends

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** With `local_history_mib`, a history object is declared lost. A read of one of its payments and of 40 intact archived ones had no reply after 400 s. A read of the lost ID alone gets 503, where the feed gives 410.

**Cause**, as read. Only exports convert a declared loss to `BlocksLost`. The client retries a lookup from its start. Each retry first reads intact IDs, so the node reports `Advanced`, which extends the deadline.

**Fix.** A search that needs blocks of a declared loss fails with `DeclaredLost`, which the node answers with `BlocksLost`, and the gateway with 410.
For any other unreadable object, the client extends a lookup's deadline only when an attempt has come further than all earlier ones.

**Cost.** A failed search lists the object's repairs once more. A long lookup that moves to another node must reach its earlier position within the timeout.

**Test.** `test_lookup_that_includes_a_lost_payment_is_answered`, and `lookup_whose_attempts_repeat_their_progress_ends_by_its_deadline`.
