# tools-4: The documented feed saver exits in an outage of over 30 s

Status: fixed

**Found by** the tester `tools`, a model acting as a tester. **Promise:** I11, K9.

It has the cause, the fix and the test of [callers-3](bug-callers-3-follow-exits-in-outage.md).
