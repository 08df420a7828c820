# respell-3: A payroll whose 16-digit IDs end in the month stops every October

Status: the message is fixed; the stop remains

**Found by** the tester `respell`, a model, in the fix of [connect-1](bug-connect-1-reformatted-row-pays-again.md). **Promise:** I6, I17.

**How it showed.** One file name had equal salaries under `1000000002202709`, and then under `1000000002202710`. The import stated that October was already paid. It advised other IDs, which a rerun from the payroll system would pay again.

**Cause.** September's ID rounds to October's at 15 digits, and the message stated that suspicion as a fact.

**Fix.** The message asks to check whether the row was paid. For new payments with unaltered IDs, it says to keep the IDs, and names the results files to move away. Only those files lead to another notation of a number, and the checks for edited rows have read them by then.
The message for leading zeros and case had the same flaw, and now states its condition.

**Why the stop remains.** October's file can be byte for byte September's after a program has rounded its IDs. Only truncating was rejected by reading: the rounded IDs would pay again, which is worse than a stop.

**Cost.** None.

**Tests.** `stop_at_a_rounded_number_names_the_results_files_that_cause_it` fails without the fix, and follows the advice. `known_bug_new_id_to_which_a_paid_one_rounds_is_paid` is the expected failure. The tester's script still shows the stop.
