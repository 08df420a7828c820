# clocks-6: With early cuts, stalled block time makes memory grow, and hides the archive's lag

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Early cuts are on, and the voters' clocks are set back by an hour. At 10,000 payments/s, a node used 1,486 MiB instead of 724 after 7 minutes (one run). The archive's lag stayed 0 during an outage, so `MergeledgerArchiveLagging` cannot fire.

**Cause**, as read. `EarlyBlockCounter` measures durations in block time. All blocks of the stall are in one window, so the exchange discards no messages, and `estimate_duration` is 0.

**Proposed fix**, not tried. Feed the counter the monotonic clock.

**Test.** The expected failure `test_archive_lag_grows_while_block_time_is_stalled`. It checks only the lag, because the growth of memory takes minutes to pass a safe threshold.
