# readers-13: A lookup, a search or an import that includes a lost payment never ends

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** With `local_history_mib`, a history object is declared lost. A read of one of its payments and of 40 intact archived ones had no reply after 400 s. A read of the lost ID alone gets 503, where the feed gives 410.

**Cause**, as read. Only exports convert a declared loss to `BlocksLost`. The client retries a lookup from its start. Each retry first reads intact IDs, so the node reports `Advanced`, which extends the deadline.

**Proposed fix**, not tried. Answer `BlocksLost`. Extend a deadline only for progress beyond that of earlier attempts.

**Test.** The expected failure `test_lookup_that_includes_a_lost_payment_is_answered`.
