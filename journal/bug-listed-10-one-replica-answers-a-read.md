# listed-10: One replica's memory or CPU fault changes a read

Status: open. No fix was attempted, and one is left to try. Found by a model that read the manual.

**How it shows.** In the simulator, one replica flips a bit of a balance after it has checked the account's checksum. The client returns that balance. Lookups, snapshots and repairs have one source too, and no test.

**Cause.** Two replicas compare the digests of each block's execution, but one alone builds an answer.

| Option, compared by reasoning | Result |
| --- | --- |
| The client reads the same block from two replicas, and a third decides a difference | A fix for reads and lookups. It doubles their cost, and each waits for the slower replica. It changes the messages of every client, which was too late for 0.6.0. |
| The answer has each account's checksum, which the client verifies | It covers this test's fault, but not an account or ID that a faulty index misses. |
| The replica answers twice | A wrong bit in an index gives the same answer twice. |

[listed-1](bug-listed-1-wrong-search-pays-twice.md) is the same cause in the duplicate check.

**Test.** The expected failure `known_bug_transient_fault_of_one_replica_changes_no_read`.
