# known-14: Overload alone stops commits

Status: fixed

**Found in** [performance-runs.md](performance-runs.md). **Promise:** F17.

**How it showed.** Three one-core nodes are overloaded: no caller gets a commit for up to 10 s.

**Cause.** `f1ddecf` raised the budget to 1.3 times the capacity and the window to seven shares, and the test's bound of three intervals was then raised to fit. Blocks queued until the cut window closed,
and the loop of [known-18](bug-known-18-collapse-outlasts-stalls.md) followed.

**Fix.** `f1ddecf` is undone, and the [window](bug-stress-4-disk-overload-raises-admission-limit.md) follows what a majority finishes.

**Test.** `overload_settles_at_capacity_from_any_limit` has its bound of three intervals again, and its model calls the product's window. It fails with the constants of `f1ddecf`.

**Runs and cost.** `scripts/benchmark-local.sh --pin -- --accounts 10M --rate 4M --warmup 1s --duration 30s`, on eight cores of a busy machine, before the last changes to the window's growth.
Three runs had gaps of 0.5, 0.9 and 1.0 s, at 1.97M, 1.68M and 1.19M/s. One run of 0.3.0 had a gap of 1.4 s at 2.82M/s, so it did not show the bug there.
The fix was a dev build and 0.3.0 a release build, so the difference overstates the cost.

With the [congestion control](bug-admission-2-saturation-exceeds-the-gap-bound.md), a dev build on six busy cores had gaps of 1.2 and 1.1 s, at 1.43M and 1.60M/s.
The third run was stopped without a result, because each took 10 GB of tmpfs, which exceeded the developer's quota. A run of 6 s had a gap of 0.9 s.

[The saturation runs](bug-admission-2-saturation-exceeds-the-gap-bound.md) cover links and disks too.
