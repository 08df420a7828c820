# connectors-2: A rerun of an import pays a row that file order refuses, and refuses a row that it pays

Status: fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I2, I3, I6.

**How it showed.** `import payments` was killed with a stage in flight and rerun at once, or two runs overlapped. A row with two legs that file order
refuses was paid, and the row before it was refused.

**Cause.** The planner ordered a refused row only against the first limit that failed. A later row could commit first and make another of its limits fail.
A rerun planned from that state, relied on the other limit, and submitted the row early. A row of the first run, still in flight, then restored that limit.

**Fix.** Until a refused row is decided, each of its limits passes or fails as in file order (`Planner::hold_limits`). A failing limit waits for the rows that
use it up, and holds back those that restore it. A passing limit is held, and a later row that needs the held amount waits. Holds do not add up, so many
refused rows still share a stage. Every intermediate state therefore gives every run the same failing limits, and each run's stages are safe
whatever the others have in flight. No lock is needed, so this also holds between machines.

**Tests.** `later_row_waits_if_it_would_change_the_limit_that_refuses_a_row`, and `any_order_within_stages_gives_the_outcomes_of_file_order`, which now runs three overlapping imports,
kills them at any step, decides rows in flight in any later block, and reads each window at another block. Both fail with the old planner. The property
test finds the cause by comparing reasons: when it compared only commit or refusal in one window, the old planner passed 3,000 cases. The new planner passed 300,000.

**Script.** On 0.3.0, 5 of 5 attempts differ from file order, 5 of 5 with `--overlap`, and 4 of 5 with `--outage`. With the fix, 0 of 5 in each.

On three real nodes, 94 random files were each killed twice and then run twice at once. All outcomes and reasons, with 3,408 refused rows, equalled the first dry run.

**Cost.** A file needs further blocks where a refused row and a later row compete for a limit. IDs are unchanged, so a file that 0.3.0 partly imported pays nothing twice.

**Rejected designs.** Undoing the stored rows to reconstruct the first run's plan is wrong once the file was edited, or another caller has paid in between.
Making a refused row a barrier on all its accounts costs two blocks per refusal in a file whose rows all credit one merchant.
