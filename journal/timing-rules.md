# Timing rules

Timers accumulated one failing seed at a time, and nothing showed which were still needed. So each rule below was switched off alone, in a build of f70632e
that read its durations from the environment: a timeout became 115 days, and a delay or backoff zero. The simulator's 124 scenarios, the sequencer's 66 and
the client's 81 all pass with every rule on. A client or sequencer rule ran its own crate's scenarios, and the simulator's if none failed.
Unit tests and tests with real processes were not run. "Failed" counts the scenarios, and the last column names one.

## The five detectors of a slow node

| Detector | Rule | Value | Failed | Scenario |
| --- | --- | --- | --- | --- |
| The leader's judgement of speed | `MIN_SLOW_DURATION` | 1 s | 14 | `clients_leave_a_slow_node_that_is_alone_in_its_row` |
| | `MIN_BACKOFF` | 2 s | 2 | `backoff_doubles_for_a_node_that_fails_again` |
| | Report timeout | 750 ms | 9 | `cuts_keep_their_interval_through_a_proxy` |
| The node's judgement of service | `feed_timeout` | Interval + 1.2 s | 5 | `node_without_replicas_rejects_current_block_requests_while_its_reports_are_lost` |
| | `certification_timeout` | Interval + 300 ms | 3 | `idle_node_without_a_majority_rejects_the_first_batch` |
| | `ping_interval` | 800 ms | 5 | `idle_node_whose_majority_needs_a_stalled_disk_rejects_the_first_batch` |
| | `recovering_duration`, after `max_serving_lag` | 3 s | 3 | `new_clients_avoid_a_writer_whose_majority_needs_a_slow_disk` |
| The exchange's timeout | `bypass_timeout` | 90 ms | 13 | `payments_continue_while_the_leader_is_cut_from_two_siblings` |
| The client's silence timeout | `PROBE_TIMEOUT` | 250 ms | 2 | `first_read_detects_a_paused_node_before_it_is_late` |
| | `FREQUENT_PROBE_INTERVAL`, `FREQUENT_PROBE_TIMEOUT` | 40, 150 ms | | `pause_of_one_node_in_sixteen_keeps_the_normal_latency` |
| | A late request starts probes | 1.5 intervals + 100 ms | 11 | `batches_that_a_healthy_looking_node_loses_are_resent` |
| | `MAX_CONGESTION_DELAY` | 1 s | 1 | `delays_that_several_rows_show_cause_no_further_resends` |
| | `MAX_RECOVERY_PROBE_DELAY` | 100 ms | 2 | `suspected_node_gets_no_traffic_while_its_link_stays_slow` |
| | `MIN_RECOVERY_DURATION` | 2 s | 3 | `node_gets_traffic_again_only_after_steady_probes` |
| The leader's commit timer | `SLOW_LEADER_TIMEOUT` | 400 ms | 3 | `a_full_disk_on_a_voter_delays_no_cut` |
| | `LATE_COMMIT_MARGIN` | 50 ms | 1 | `a_leader_that_is_slow_when_it_is_elected_hands_over` |

The client's detector is still more than a silence timeout: it also compares a node's blocks with the others', for lost batches and late reads.

The commit timer replaced a timer for the term's first entry, one for the leader's own disk, and two of its own margins. Its first version ran only after
new proposals. A leader that proposed in every poll then never had a successor with the whole log, and 3 of 5,000 seeds failed.

## Consensus, links and placement

| Rule | Value | Failed | Scenario |
| --- | --- | --- | --- |
| `election_timeout` | 270 ms | 12 | `bounds_the_cut_gap_when_the_leader_fails` |
| The leader's quorum check | The same | 5 | `clean_restarts_need_no_operator_while_another_voter_is_down` |
| `heartbeat_interval` | 110 ms | 2 | `voters_fenced_by_an_abandoned_recovery_rejoin_the_old_group` |
| `keepalive_interval` | 250 ms | 33 | `survives_a_rolling_restart` |
| `retry_interval` | 100 ms | 18 | `a_full_disk_on_a_voter_delays_no_cut` |
| `recovery_timeout` | 1 s | 8 | `keeps_one_history_and_recovers` |
| A voter's disk is stalled | The same | 2 | `recovers_from_a_power_loss_with_one_full_disk` |
| Push timeout | 300 ms | 7 | `node_finds_its_only_reachable_proxy` |
| An overdue request needs a proxy | The same | 1 | `node_behind_a_relay_gets_answers_through_a_proxy` |
| `MIN_PROXY_DURATION` | 10 s | 1 | The same |
| A relay forwards an incomplete group | Before the cut | 5 | `watermark_never_waits_for_a_node_that_cannot_send_to_one_relay` |
| A silent relay is replaced | The report timeout | 1 | `relays_that_cannot_send_to_the_leader_are_replaced_without_a_stall` |
| `request_spread_per_node` | 2 ms | 3 | `cluster_recovers_after_all_voters_restart` |
| `voter_replacement_timeout` | 10 s | 4 | `voter_that_needs_a_proxy_is_replaced` |
| `rereplication_timeout` | 5 min | 1 | `rereplicates_a_node_that_stays_down_and_uses_it_again_when_it_returns` |
| `rebalancing_delay` | 2 s | 1 | `grows_from_12_to_24_nodes_and_back_with_aligned_ranges` |
| `MAX_CLOCK_DEVIATION` | 1 s | 2 | `block_time_ignores_a_clock_jump_of_the_leader` |
| `BACKLOG_CUT_INTERVAL` | 200 ms | 1 | `payments_continue_while_empty_blocks_take_longer_than_the_interval` |

## Replication, flow control and storage

| Rule | Value | Failed | Scenario |
| --- | --- | --- | --- |
| `retransmit_timeout` | 120 ms | 26 | `full_disks_lose_nothing_and_payments_resume_when_space_returns` |
| `fetch_timeout` | 1 s | 46 | `lag_stays_low_also_without_one_replica` |
| `max_execution_lag` | 600 ms | 4 | `follower_executes_on_its_own_timeout` |
| `tie_timeout`, as zero | Interval + 3 s | 2 | `follower_breaks_a_tie_by_executing` |
| `LEASE_DURATION` | 30 s | 1 | `sibling_retains_the_log_after_a_snapshot_that_it_served` |
| `query_timeout` | 1 s | 1 | `queries_with_extreme_arguments_are_answered_or_rejected` |
| `SEQUENCER_DELAY` | 12 ms | 1 | `short_and_long_blocks_take_the_offered_load_from_the_start` |
| `PARTIAL_REPORT_INTERVAL` | 10 ms | 2 | `emptied_node_recovers_under_load_with_one_snapshot_per_shard` |
| The advance flush | Interval / 5 | 3 | `peak_overload_keeps_the_capacity` |
| `credit_lifetime` | 1 s | 3 | `backlog_of_a_halt_drains_at_the_capacity` |
| `shared_block_latency` | 120 ms | 2 | `greedy_credential_does_not_delay_steady_traffic` |
| The client's `MAX_EXTRA_DELAY` | 200 ms | 1 | `lookup_flood_during_an_outage_is_held_in_the_client` |
| The client's `SPACING_PER_READ_KEY` | 1 ms | 1 | `many_readers_share_frames_and_queries` |
| The log's `FULL_DISK_RETRY_INTERVAL` | 500 ms | 2 | `full_disks_lose_nothing_and_payments_resume_when_space_returns` |
| A checkpoint's `FULL_DISK_RETRY_INTERVAL` | 1 s | 0 | Random seed 81 never frees its disk |
| The archive's `takeover_timeout` | 5 s | 9 | `lag_stays_low_also_without_one_replica` |
| The archive's `READ_ERROR_DURATION` | 15 s | 1 | `lost_or_corrupt_objects_are_reported_and_decide_nothing` |

## Rules without a failing scenario

They stay for these reasons, which the scenarios do not check.

| Reason | Rules |
| --- | --- |
| It ends a wait that would otherwise be permanent | The client's attempt timeout and `RECONNECT_TIMEOUT`; `request_timeout` and the node's `REQUEST_TIMEOUT`; the expiry of `tie_timeout`; `DUPLICATE_CHECK_RETRY_INTERVAL`, `FULL_DISK_REOPEN_DELAY`, `RECYCLING_RETRY_INTERVAL`, `FULL_DISK_CHECKPOINT_INTERVAL` |
| It bounds a rate | The client's `MIN_BACKOFF`, `BUDGET_PERIOD` and `CONFIG_REFRESH_INTERVAL`; the election lease; `SLOW_EXECUTION_TIME` |
| It expires stale input | `MAX_SAMPLE_AGE`, `LOSS_DECLARATION_LIFETIME`, `ROUTINE_PROBE_INTERVAL` |
| It is meant to lower latency, and is a candidate for removal after a run on real machines | `max_read_delay`, `MAX_COLD_CHECK_WAIT`, `MAX_RECEIVE_TIME`, `cut_window_duration`, `FIRST_CUT_DELAY` (one relay scenario fails without it, for a cause that was not examined) |

The periods of ticks, probes, checkpoints, scrubs and archive uploads, the upper bounds of backoffs, and the lifetimes of read pins and round-trip samples were not varied.
