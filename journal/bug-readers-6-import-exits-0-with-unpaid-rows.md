# readers-6: An import exits with 0 although most rows are unpaid

Status: fixed

**Found by** the tester `readers`, a model. **Promise:** I1, I3, I6.

**How it showed.** With early cuts and a capped account, an outage between two stages gave "3 committed, 17 skipped", "Nothing was applied" and exit code 0.

**Cause.** The timeout of the wait for the next cap window was discarded. The exit code ignored skipped rows, and the advice assumed that they mean a failed check.

**Fix.** The report records the timeout, which gives exit code 4 and the advice to run the command again. No report with a skipped row gives 0, and "Nothing was applied" needs a run that submitted nothing.
A window with skipped rows now also stops the later windows, which may depend on them.

**Test.** `timeout_between_stages_exits_with_unknown`.
