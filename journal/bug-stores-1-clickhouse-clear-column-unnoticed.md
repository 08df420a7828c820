# stores-1: ClickHouse's `CLEAR COLUMN` starts no audit

Status: not reached

**Found by** the tester `stores`, a model acting as a tester. **Promise:** X8.

**How it shows.** 10 s after `ALTER TABLE mergeledger.entries CLEAR COLUMN amount IN PARTITION 0`, a balance of 101 is read as 1 with status 200. be566a7 has it too.

**Suspected cause,** from reading the code. `Metadata::fetch` compares only insert numbers, row counts and `system.mutations`, and this statement changes none of them.

**Test.** None yet.
