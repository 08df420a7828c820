# tools-8: A resumed export repeats rows with `2>&1`, after `copytruncate`, or in an unreadable file

Status: fixed

**Found by** the tester `tools`, a model acting as a tester. **Promise:** I12.

It has the cause, the fix and the tests of [callers-4](bug-callers-4-export-resume-repeats-rows-with-stderr.md).
