# release-1: One directory of a copy that ran without a voter replaces the ledger

Status: fixed, except for a seat that was vacant before the copy

**Found by** the tester `release` of 0.6.0, a model.

**How it showed.** A copy of a cluster ran on two of three nodes, after `node declare-lost 3`. Node 1 of the real cluster then started on the copy's directory, and node 3 started 5 s late.
Nodes 1 and 2 served the copy's ledger without any command, and a confirmed mint was gone. 0.5.0 waits for node 3, and then refuses, so [the vacant seats](bug-newcomer-3-declared-loss-does-not-prevent-halt.md) caused this.
If the copy was made from the stopped cluster, 0.5.0 accepted it too: that was the first limit of [operator-8](bug-operator-8-one-wrong-directory-halts-ledger-permanently.md).

**Cause.** Recovery believed the vacancies of the newest log, which was the copy's. So it skipped the only voter that contradicted that log. The check for an unknown generation did not count that voter either.

**Fix.** A vacancy is *disputed* if the vacant seats form a majority with voters whose log is of an earlier generation and lacks it. Recovery then awaits the vacant voters, and counts those with only older data as unaware of the generation.
The same rule covers the log of an abandoned recovery, which the tester found by reading. That case has no test of its own.

The tester's suggestion disputed every vacancy beside an older disk. That would have halted a cluster whose old disk already has the vacancy, which `loss_declaration_with_a_quorum_covers_every_later_recovery` requires to recover.

**Cost.** If one of the two remaining voters returns to a disk from before the declaration, or both crash before the second has stored the recovered log, the operator must repeat `node declare-lost`.

**Limit.** A copy of a stopped cluster whose seat was already vacant still equals an old disk beside a current one. No confirmed payment is lost then, but the ledger gets the copy's: `known_bug_directory_of_a_copy_of_a_stopped_cluster_with_a_vacant_seat_is_refused`.

**Tests.** `directory_of_a_copy_that_ran_without_a_voter_is_refused` and `repeated_loss_declaration_accepts_a_disk_from_before_the_first` fail without the fix.
