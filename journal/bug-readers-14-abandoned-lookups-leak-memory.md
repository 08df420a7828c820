# readers-14: Abandoned lookups of a lost payment keep their memory

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A caller repeats and abandons 450 lookups of 10,000 IDs, one of which is in a lost object. The node's HTTP server keeps 1.5 GB, and that token's other large lookups get 503.

**Cause**, as read. The call never reaches its deadline ([readers-13](bug-readers-13-lookup-of-lost-payment-hangs.md)). Dropping its future does not cancel it, but releases the gateway's memory permit.

**Fix.** Every 250 ms, the client's driver ends the reads whose receiver was dropped, and removes the queries that no call needs. A query that occupies a node's window stays until its answer, so abandoning reads cannot bypass that window.

**Cost.** Four passes per second over the pending calls.

**Test.** `abandoned_lookup_frees_its_capacity_before_its_deadline`, and `test_abandoned_lookup_of_a_lost_payment_ends`.
