# rounds-1: The first request for a round's digest goes only to a failed sibling

Status: fixed

**Found by** the tester `rounds`, a model, on real processes. It is a regression of the [comparison of rounds](bug-known-3-tied-replicas-answer.md#rounds-need-two-replicas-to-leave-their-row).

**How it showed.** Of six nodes, one row was down, and the link within another row was cut. At block intervals of 10 and 50 ms, the median latency was 0.30 s, against 0.03 and 0.05 s before the comparison.

**Cause.** The first request skipped the waiting row, so it went only to the failed one. Each round then waited for the bypass timeout of 90 ms, after which the request goes to all siblings.

**Fix.** If all siblings outside the waiting rows are substituted and silent, the first request goes to all siblings (`request_digests` in `node/src/exchange/round_digests.rs`).
Only the recipients change. The condition on which a round leaves its row does not.

**Failed attempt.** The same rule for every substituted sibling also covers followers, which compute no rounds either.
`commits_continue_when_the_sibling_of_an_overloaded_follower_fails` then had a commit gap of 518 ms, above its limit of 500 ms.

**Test.** `bypass_does_not_wait_for_the_round_digests_of_a_failed_row` fails without the fix, with a median of 285 ms in its first seed. With the fix, its eight seeds have 26 to 59 ms.
The tester's script, on a debug build with the fix, had medians of 0.01 and 0.05 s at intervals of 10 and 50 ms, in one run each. The tester's release build without it had 0.29 s at 50 ms.

**Cost.** In that state, a sibling in the waiting row gets a request for each round.

**What remains.** Rounds still wait for the timeout until a failed node is substituted and has been silent for `certification_timeout`.
By the code, so do those whose only sibling outside the waiting row is a running follower. That case was not measured.
