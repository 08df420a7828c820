# clocks-6: With early cuts, stalled block time makes memory grow, and hides the archive's lag

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Early cuts are on, and the voters' clocks are set back by an hour. At 10,000 payments/s, a node used 1,486 MiB instead of 724 after 7 minutes (one run). The archive's lag stayed 0 during an outage, so `MergeledgerArchiveLagging` cannot fire.

**Cause.** `EarlyBlockCounter` measures durations in block time. All blocks of the stall are in one window, so the exchange discards no messages, and `estimate_duration` is 0.

The leader also updates its routes and the cluster's load once per window, so it did neither during a stall. The admission window's probes stopped too, also without early cuts.

**Fix.** `BlockClock` follows block time, and adds the monotonic time between cuts that gain only 1 µs. The counter, the leader's controllers and the probes use it.

**Rejected**, without a run: only the monotonic clock. A node that was paused gets all cuts at once, so it would take them for one window, and underestimate its own lag.

**Cost.** None.

**Tests.** `block_clock_counts_monotonic_time_only_while_block_time_stalls`, and the former expected failure `test_archive_lag_grows_while_block_time_is_stalled`.
