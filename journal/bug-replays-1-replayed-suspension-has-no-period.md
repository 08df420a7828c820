# replays-1: A replay of a saved suspension lifts limits without a suspension period

Status: fixed

**Found by** the tester `replays`, a model acting as a tester. **Promises:** B3, K9.

**How it showed.** A feed had the updates of an earlier replay's suspension. Its replay was killed, `--skip` was accepted, and an account with the floor -5 paid 1,000,000. A restore of a block within it was unlocked too.

**Cause.** The lock got its hash only for suspensions that the planner made itself. Saved ones were ordinary updates.

**Fix.** A saved start that is pending counts too. The hash covers only payments, so a repeat could also have passed a file without the suspension's end. A run therefore looks up
every suspension that the files show, and ends the open ones.

**Tests.** `replay_of_a_saved_suspension_keeps_the_lock_until_it_has_ended`. The tester's script passes now, in one run of each variant.

**Cost.** None.

**Without the fix.** The test's `--skip` is accepted.
