# listed-1: One replica's wrong search of history pays an ID twice

Status: open. A fix exists, and was too large for this round. Found by a model that read the manual and the code.

**How it shows.** A memory or CPU fault makes the accepting replica miss an old ID. All replicas then execute it again, with equal digests.

**Cause.** That replica alone [searches history](id-check.md) through its block C. The others search only the blocks after C, and a sample.

**The earlier attempt.** Until disk format 2, every replica searched all history during execution, which has no such fault. One batch of 100,000 old IDs then stopped all commits for 4.1 s, and one corrupt page halted the ledger.

**The fix, which was not built.** A sibling repeats the search through C before it acknowledges an entry, and the sequencer cuts only entries that two replicas have checked. After a difference, the third decides.

- A stream is acknowledged in order. So the writer must first send each ID that needs a read to the sibling, and wait for both answers outside the stream, or one old ID delays every caller again.
- The state of a settlement's parent comes from the same search, and needs the same check.
- Every ID is searched twice, and an ID that needs a read waits for one more round trip. A shard would accept no batch unless two replicas have a complete index.

It changes the path of every payment, the peer protocol and the condition for a cut, so it needs seed sweeps and a measured cost.

| Cheaper option, compared by reasoning | Why it is no fix |
| --- | --- |
| The writer searches twice | A wrong bit in a cached filter gives the same answer twice. |
| A larger sample | It finds the second payment only after its outcome has left the cluster. |

**Test.** The expected failure `known_bug_wrong_search_of_the_accepting_replica_pays_no_id_twice`.
