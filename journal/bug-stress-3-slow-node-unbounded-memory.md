# stress-3: A slow node's memory and log grow without a bound, while `status` says `healthy`

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F20, F8.

**How it showed.** A node is slower than its load: its memory and log grow without a bound, while `status` says `healthy`.

**Cause.** Nothing applied back-pressure from the `Background` lane, which has the lowest priority. So a follower applied blocks faster than it flushed their history.
Checkpoints share that lane, so the log was not recycled either.

**Fix.** A node sums the history that is due for a flush (`node/src/history_backlog.rs`). From 128 MiB on it admits less, clients prefer its siblings, `status` is `degraded` and names it,
and `mergeledger_history_behind` is 1. At 256 MiB it starts and applies no block. Both sizes grow up to threefold with the cores. The sum omits what only a later block could flush,
so the wait always ends. A node that falls far behind logs no more entries, as before.

**Cost.** Such a node now lags and stops serving. If a majority is that slow, commits follow its flushes.

**Tests.** The two scenarios with `slow_history_flushes` in [overload.rs](../crates/simulator/tests/scenarios/overload.rs) fail without the fix.

**Runs.** The script with its CPU trigger, once each. The slow node of 0.3.0 had 530 and 933 MiB of unflushed history after 30 and 60 s. With the fix, it had 531 and 521 MiB after 40 and 70 s,
and was `recovering`. The script's disk trigger was not run.
