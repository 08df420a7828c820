# connectors-14: A rerun that overlaps a large import has a valid row refused forever

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I2, I3, I6.

**How it showed.** A second run of a file with four windows started while the first was in its first window. The last row was refused as `insufficient_funds`.

**Cause.** Each window's balances are read at another block. The planner added the effect of the earlier windows' undecided rows to the later balances, so a
row that committed between two reads counted twice.

**Fix.** For each account that a window changes, the planner keeps a `Projection`: the balance in file order, and the block of its read. Later windows use it in place of their own
read, and add only their own rows that were stored after that block. A payments file's accounts are read window by window, so that the blocks never decrease.

**Test.** `any_order_within_stages_gives_the_outcomes_of_file_order` reads each window at another block while other runs commit. It fails with the old planner, and
without `project_stored_operation`.

Two runs could also overwrite each other's rows in one results file. A run now locks that file, and a second one exits before it submits (`results_file_of_a_running_import_is_not_overwritten`).

**Script.** The bug showed in 3 of 3 runs on 0.3.0, and in 0 of 3 with the fix.

**Cost.** The check no longer reads the accounts of several windows of payments at once. It still does so for their IDs.

**Rejected design.** Reading all windows at one pinned block would fail a check that outlasts the pin.
