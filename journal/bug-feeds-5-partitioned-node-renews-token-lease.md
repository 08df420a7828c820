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

**Outside the fix,** from reading the code. `token revoke` of 0.3.0 does not wait for the majority. And if a voter is replaced during the revocation, the two majorities need not intersect.
In either case, a stale answer needs a majority of voters that have heard a leader recently, and still lack the revocation over 1 s after its commit.
