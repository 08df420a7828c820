# voters-3: A voter with a full disk and no replicas counts as healthy

Status: fixed

**Found by** the tester `voters`, a model acting as a tester. **Promise:** O6, O7.

**How it showed.** Two of five voters had full disks and no replicas. `status` printed `healthy` and `Tolerates 1`, and one SIGKILL halted the ledger. be566a7 has it too.

**Cause.** A node reported a full disk as a reason to wait only if it had replicas, and the sequencer never reported its failed log.

**Fix.** The sequencer reports a failed log, and a node without replicas reports 64 MiB free or less. The advice for a blocked move names the disk too.

**Tests.** `voter_with_a_failed_log_says_so`. The script passes, also with `--sequencer-only`.

**Cost.** None.

**Without the fix.** The test fails if the sequencer does not report its failed log.
