# callers-4b: A command panics if stderr is a full file

Status: fixed

**Found by** a developer, during the fix of callers-4.

**How it showed.** With `2>/dev/full`, a failing command exited with 101, or aborted in a release build, instead of exiting with 1 or 4.

**Cause.** `eprintln!` panics if its write fails. Warnings in the middle of a restore or backup used it too.

**Fix.** Commands print through `print_diagnostic!`, which ignores a failed write.

**Test.** `full_stderr_does_not_change_the_exit_code`. Its command aborts on 0.3.0.

**Cost.** A warning that cannot be written is lost, and the command continues.
