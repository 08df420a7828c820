# feeds-5: With slow disks, a partitioned node lets a revoked token pay

Status: fixed

**Found by** the tester `feeds`, a model acting as a tester. **Promises:** E3, E4.

**How it showed.** Fsyncs took 400 ms, and a paused gateway resumed on one node's side of a partition. A payment whose body was sent after `token revoke` had returned committed.

**Cause.** After slow fetches, the lease ([access-1](bug-access-1-paused-gateway-sends-revoked-payment.md)) and a request's second check (access-2) trusted the configuration of any one node.

**Fix.** Both read from a majority of the sequencer's voters, which needs no disk write, and a revocation returns only once a majority of them have it (`client/src/client/voter_quorum.rs`).
A voter counts only if it is registered, follows a leader, and names the same set of voters. Without such a majority within 1 s, the lease starts before the barrier, and the second check makes a whole fetch.

**Not built.** A lease that always starts before the barrier is simpler, but no HTTP payment would be sent while a barrier takes 1 s.

**Tests.** Each of these fails without its part of the fix: `quorum_config_has_a_change_that_the_preferred_node_lacks`, `quorum_config_needs_a_majority_of_registered_voters`,
`revocation_of_a_token_waits_for_a_majority_of_the_voters` and `slow_fetch_without_a_quorum_grants_no_lease`. Only the script checks that the gateway calls the quorum read.

**Scripts.** `reproduce.py 400` commits 18 of 18 payments before the fix. With it, all 18 get 401. The scripts of leads-5, clients-12 and operator-2 still pass, in one run each.
In that of leads-5, HTTP payments took 13 to 18 s, within their earlier range.

**Cost.** While fetches take over 1 s, a gateway sends no payments unless a majority of the voters answer it within 1 s. `token revoke` reports an unknown outcome if it cannot reach a majority itself.

## The remainder, and the second fix

**The remainder,** from reading the code. If a voter was replaced during the revocation, the two majorities needed not intersect. Two voters of the old set that lacked both changes could then renew the lease.

**Fix.** The read of a majority existed because a barrier was a log entry. [It no longer is](barriers.md), and a node answers one only once it has the leader's configuration.
So every lease now starts before one barrier (`Client::get_confirmed_config`). The fetch waits for no cut, and asks for the configuration only if the barrier's frame announces a newer one.
The read of a majority, the detection of slow fetches and the revocation's wait for the voters are deleted, with their tests above.

**A mistake on the way.** The client first published the announced version only together with a new block, so a gateway could miss a change. Three cluster tests of tokens failed on it.

**Cost.** A fetch takes one request instead of three. But HTTP payments now need a barrier below 1 s, where a majority's answers in that time sufficed.
A barrier takes up to two round trips between voters, so the limit for those falls from about 1 s to about 0.5 s, by reasoning.
The system tests with fsyncs of 1.5 s and with a gateway 400 ms away passed in one run each, on two cores instead of three.

**Tests.** `confirmed_config_is_not_that_of_an_outdated_majority` and `confirmed_config_has_a_change_that_the_preferred_node_lacks`, on the client's fake cluster. The remainder was never reproduced on processes.

**Expected failure.** `test_gateway_commits_while_a_barrier_outlasts_the_token_lease`. At a round trip of 1.1 s to the only node, the command line commits and the gateway answers reads, but it commits nothing. A distant voter was not run.
