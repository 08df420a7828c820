# known-17: Commits stop when the sibling of a very slow node fails

Status: fixed

**Found in** [followers.md](followers.md). **Promise:** F6, F8.

**How it shows.** A node with too little CPU time to follow loses its sibling: commits stop for seconds.

**Cause.** A majority must receive every payment, and the entries alone saturate the slow node. Admission did not notice that, so the cut window closed.
Separately, a follower counted as the faster sibling of an executor, although its delay is only an estimate, so slow siblings took turns.

**Fix.** The admission window of [stress-4](bug-stress-4-disk-overload-raises-admission-limit.md) and [known-14](bug-known-14-overload-stops-commits.md) admits what a majority finishes. Only an executing sibling can make a node slow (`sequencer/src/routes.rs`).
A failed row now counts too ([replication-1](bug-replication-1-failed-row-never-substituted.md)).

**Cost.** While the slow node is needed, the ledger commits only what that node can receive.

**Tests.** `commits_continue_when_the_sibling_of_an_overloaded_follower_fails` was an expected failure with a gap of 1.4 s, and now stays within 500 ms.
`executor_is_not_slow_if_only_a_follower_is_faster` tests the rule alone. Neither case was run on real processes.

**Restored tests.**

- `commits_continue_when_the_sibling_of_a_distant_node_fails` has its limit of 1 s again. It failed at 1,025 ms, because each lost entry waited for a new timeout after its predecessor.
  After two resends of an entry, the next one now keeps its timer. Doing so after one resend lowered the rate under a CPU overload from 3.17M/s to 2.53M/s in one seed.
- The scenarios of the routes require a substitution within 3 s again.
- Their exact check at a job delay of 60 ms showed [review-4](bug-review-4-needed-node-follows-although-it-keeps-up.md).

**Without the fix.** The unit test fails if a follower counts as a faster sibling.
