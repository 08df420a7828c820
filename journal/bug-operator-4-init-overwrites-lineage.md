# operator-4: A repeated `init` overwrites `lineage.json` of a founded deployment

Status: fixed

**Found by** the tester `operator`, a model acting as a tester. **Promise:** E7.

**How it shows.** `init` is repeated in a directory without `authority.toml`: it overwrites `lineage.json`.

**Cause.** `Deployment::create_cluster` (`crates/cli/src/deployment/mod.rs`) relies on the creation of `authority.toml` as its only guard.
It then calls `write_lineage_file(None)` (`deployment/bootstrap.rs`), which uses `replace_file` instead of `create_file`.

**Fix.** `init` checks all its paths before it writes one. `local start` marks a directory as incomplete until `cluster.json` exists, and replaces the files of such an interrupted creation.

**Tests.** `test_repeated_init_keeps_the_lineage_file` and `local_start_replaces_only_the_files_of_its_own_interrupted_creation`. The script fails on be566a7 and passes now.

**Cost.** None. The files of an interrupted `init` must still be deleted by hand, because it overwrites nothing.

**Without the fix.** Both tests fail on be566a7.
