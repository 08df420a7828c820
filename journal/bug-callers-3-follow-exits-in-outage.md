# callers-3: `export payments --follow` exits if the ledger halts for over 30 s

Status: fixed

**Found by** the tester `callers`, a model acting as a tester. **Promise:** I11, K9.

**How it showed.** Two of three nodes paused for 35 s. The command that saves the feed for `backup replay` exited, so later payments were not saved.

**Cause.** The feed reports a timeout, and can be called again. The export ended at its first error.

**Fix.** With `--follow`, a timeout is a warning, and the export continues at the same block. At its start, it also retries while no seed answers. Other errors still end it.

**Test.** `follower_outlasts_an_outage` fails on 0.3.0. A start during an outage was checked by hand.

**Scripts.** Those of callers-3 and tools-4 show the bug on 0.3.0, and not with the fix.

**Cost.** With a wrong address, `--follow` prints warnings instead of exiting.
