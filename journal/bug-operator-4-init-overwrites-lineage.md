# operator-4: A repeated `init` overwrites `lineage.json` of a founded deployment

Status: not reached

**Found by** the tester `operator`, a model acting as a tester. **Promise:** E7.

**How it shows.** `init` is repeated in a directory without `authority.toml`: it overwrites `lineage.json`.

**Suspected cause,** from reading the code. `Deployment::create_cluster` (`crates/cli/src/deployment/mod.rs`) relies on the creation of `authority.toml` as its only guard.
It then calls `write_lineage_file(None)` (`deployment/bootstrap.rs`), which uses `replace_file` instead of `create_file`.

**Test.** [`test_repeated_init_keeps_the_lineage_file`](../tests/known_bugs/test_deployment.py), an expected failure.
