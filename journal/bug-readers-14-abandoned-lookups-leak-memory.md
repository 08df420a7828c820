# readers-14: Abandoned lookups of a lost payment keep their memory

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A caller repeats and abandons 450 lookups of 10,000 IDs, one of which is in a lost object. The node's HTTP server keeps 1.5 GB, and that token's other large lookups get 503.

**Cause**, as read. The call never reaches its deadline ([readers-13](bug-readers-13-lookup-of-lost-payment-hangs.md)). Dropping its future does not cancel it, but releases the gateway's memory permit.

**Proposed fix**, not tried. Cancel a read when its receiver is dropped.

**Test.** The expected failure `test_abandoned_lookup_of_a_lost_payment_ends`. It observes the retries of one abandoned lookup, not the memory.
