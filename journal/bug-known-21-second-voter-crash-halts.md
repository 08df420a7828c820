# known-21: A voter's crash and restart halts the ledger while another voter is down

Status: partly fixed

**Found in** [voter-recovery.md](voter-recovery.md). **Promise:** F1, F2.

**How it showed.** A voter crashes and restarts while another of the three is down: the ledger halts until that one returns or is declared lost.

**Cause.** A restarted voter cannot tell an intact disk from an old copy, so a recovery waits for every voter, unless the stop was clean and attested. Separately, a voter whose old log named no current voter probed only one further node per round.

**Fix of the probing.** A node that takes itself for a non-voter returns the probes of other supposed non-voters, as one without a log already did. Probes change nothing, so this is safe. It costs at most one probe per received one.

**Why the wait has no safe fix.** Voter A runs, B has crashed and restarted, and C does not answer. Compare two histories:

1. C failed at time T. B crashed later, and its disk is intact.
2. C was only cut off from A, and the same happened until B's supposed crash. Then A was cut off from B too. B and C elected a leader and confirmed payments. C failed, and B restarted on a copy of its disk from before that election.

A's memory and B's disk are identical in both, and A saw the same silence, so any rule decides alike. Continuing loses confirmed payments in the second history, in which only one disk of three lost data, which is within the promise.

| Attempt | Why it fails |
| --- | --- |
| Trust A if it led | It also led in the second history, until it was cut off. |
| A counter or flag on B's disk | The copy has it too. |
| Continue if B is back within an election timeout | Safety would depend on clock rates, and few restarts take under 270 ms. |
| Remove C from the voters while A and B run | With A as the only voter, the loss of A's disk loses confirmed cuts. With A and B, B's failure halts the ledger even after C has returned, so one halt replaces another. |

Only C's answer, or the operator's `declare-lost`, tells the histories apart.

**Tests.** `supposed_non_voter_with_a_log_returns_probes` for the probing. `a_majority_does_not_recover_without_the_only_intact_copy` shows the loss that the wait prevents.
[`test_crashed_voter_rejoins_while_another_voter_is_down`](../tests/system/test_sequencer.py) stays an expected failure.

**Without the fix.** `supposed_non_voter_with_a_log_returns_probes` fails.
