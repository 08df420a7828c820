# connectors-16: The import's check holds about 100 bytes per refused row

Status: partly fixed

**Found by** the tester `connectors`, a model acting as a tester. **Promise:** I9.

**How it showed.** A dry run of 20M payments from an unfunded account took 3.2 GB.

**Cause.** Each predicted refusal was an entry of a hash map.

**Fix.** Every prediction takes 4 bytes: its stage, and an index into the file's few distinct verdicts (`import/plan.rs`). That covers missing accounts and accounts files too.

**Test.** The script measures the peak: 123 bytes per further payment on 0.3.0, and 28 with the fix, against its limit of 48. The peak for 20M rows fell from 3.2 GB to 1.1 GB. No test in CI measures memory;
the cluster tests of dry runs check the decoded predictions.

**What remains.** The check still holds 4 bytes per row besides its key. It also keeps 24 bytes, in a hash map, for each account that an earlier window of a payments file changes. That was 16 bytes before
[connectors-14](bug-connectors-14-overlapping-import-refuses-valid-row.md). A prediction needs those balances, so only a temporary file can bound the memory. That was not tried.
`known_bug_memory_grows_with_the_changed_accounts` is the expected failure.
