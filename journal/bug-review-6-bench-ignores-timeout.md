# review-6: `bench` ignores `--timeout`

Status: fixed

**Found by** the developer `review`, a model, from reading the code.

**How it shows.** The [fault check](../docs/testing.md#the-fault-check) passes `--timeout 90s`, but its clients keep the default of 30 s.

**Cause.** `bench` created its clients with the default options.

**Fix.** Its Rust clients have the command's timeout.

**Test.** `repeats_that_time_out_are_resolved_and_compared` requires that repeats which take 8 s exceed a timeout of 5 s.

**Cost.** None.

**Without the fix.** The test fails if the workers keep 30 s.
