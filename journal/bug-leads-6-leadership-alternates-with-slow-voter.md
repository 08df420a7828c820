# leads-6: With one voter down and one slow, the leadership alternates continuously

Status: fixed

**Found by** the tester `leads`, a model acting as a tester. **Promise:** F6.

**How it showed.** One voter is down, and one has a slow disk: the leadership alternates continuously.

**Cause.** A leader compares its commits with its predecessor's fastest. The slow voter handed the leadership back before its first commit, so it never passed on a figure, and the other voter kept comparing with one from before the fault.

**Fix.** A member that has handed over twice without learning a new figure compares only with its own commits (`CommitTimer`). Once would not do: a successor may have crashed, while another is fast.

**Safety.** It only omits transfers, which no guarantee depends on. An overdue entry still causes one.

**Cost.** None.

**Test.** `transfers_end_until_a_successor_passes_on_its_fastest_commit`, a unit test. A simulated cluster with one slow disk did not show the bug, so the cause is from reading the code.

**Script.** It did not show the bug on be566a7 in one run, so the fix is not confirmed on real nodes.

**Without the fix.** The unit test fails in its third term.
