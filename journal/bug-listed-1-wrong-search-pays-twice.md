# listed-1: One replica's wrong search of history pays an ID twice

Status: open. A fix is built, and is not fully tested. Found by a model that read the manual and the code.

**How it shows.** A memory or CPU fault makes the accepting replica miss an old ID. All replicas then execute it again, with equal digests.

**Cause.** That replica alone [searches history](id-check.md) through its block C. The others search only the blocks after C, and a sample.

**The earlier attempt.** Until disk format 2, every replica searched all history during execution, which has no such fault. One batch of 100,000 old IDs then stopped all commits for 4.1 s, and one corrupt page halted the ledger.

**The fix, which is built but reverted.** In `9e38e5f1`, no cut takes an entry until a sibling has repeated the search, for its IDs and for the parents of its settlements. A writer that a majority contradicts exits.
In the simulator, a writer that misses an ID or a refund then pays nothing twice. But two latency scenarios failed, and the cluster and system tests have not run.
[The design](id-confirmation.md) has its cost, what passed, and what remains.

| Cheaper option, compared by reasoning | Why it is no fix |
| --- | --- |
| The writer searches twice | A wrong bit in a cached filter gives the same answer twice. |
| A larger sample | It finds the second payment only after its outcome has left the cluster. |

**Test.** The expected failure `known_bug_wrong_search_of_the_accepting_replica_pays_no_id_twice`.
