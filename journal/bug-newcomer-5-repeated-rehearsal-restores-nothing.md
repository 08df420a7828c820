# newcomer-5: A repeated rehearsal succeeds without reading the archive

Status: fixed. Found by the tester `newcomer`, a model.

**How it showed.** A second `local start --restore-from URL --rehearsal` in the same directory exited with 0, although the archive was empty by then. It had restarted the earlier copy.

**Cause.** A directory with a ledger accepted the options of its own restore forever, so that an interrupted one could be repeated.

**Fix.** It accepts them only until the command has recorded the founding. The error names the plain `local start`.

**Test.** `finished_restore_is_not_repeated_in_its_directory`.
