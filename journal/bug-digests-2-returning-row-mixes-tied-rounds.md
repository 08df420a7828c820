# digests-2: After a tie, the returning correct node exits, and the diverged one stays

Status: fixed

**Found by** the tester `digests`, a model, on real processes. **Promises:** F1, F9.

**How it showed.** Of six nodes, one row was down, and a corrupt balance tied the other two. When the row returned, one of its nodes exited with `malformed input`, and the ledger stayed halted.

**Cause.** The returning nodes subscribed to the tied block's rounds, got them from both tied rows, and executed a mix of two results.

**Fix.** That of [known-3](bug-known-3-tied-replicas-answer.md#rounds-need-two-replicas-to-leave-their-row): a round on which the tied rows differ leaves neither. The returning row computes it itself.

**Replaced attempt.** A follower with a tied replica dropped the rounds of other rows. Its row's other nodes still took them, and so did the follower before it knew of the tie.

**Tests.** `returning_row_uses_no_round_on_which_the_tied_rows_differ` fails without the comparison. On six real nodes, the correct node exited in 1 of 6 runs before the fix, and in 6 of 6 if it alone had been down.
With the fix, only nodes of the diverged row exited, and the ledger continued, in 6 of 6 runs of each case.

**Cost.** A tie stays undecided while the third row lacks a node for whose shards the tied rows have different rounds.
