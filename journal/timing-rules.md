# Timing rules

Timers accumulated one failing seed at a time, and nothing showed which were still needed. So each rule below was switched off alone, in a build
that read a switch from the environment: a timeout became 115 days, and a delay or backoff zero. The last column names a scenario of the simulator,
the sequencer or the client that passes with every rule on, and fails without this one.

## The five detectors of a slow node

| Detector | Rule | Value | Scenario |
| --- | --- | --- | --- |
| The leader's judgement of speed | `MIN_SLOW_DURATION` | 1 s | `clients_leave_a_slow_node_that_is_alone_in_its_row` |
| | `MIN_BACKOFF` | 2 s | `backoff_doubles_for_a_node_that_fails_again` |
| | Report timeout | 750 ms | `cuts_keep_their_interval_through_a_proxy` |
| The node's judgement of service | `feed_timeout` | Interval + 1.2 s | `node_without_replicas_rejects_current_block_requests_while_its_reports_are_lost` |
| | `certification_timeout` | Interval + 300 ms | `idle_node_without_a_majority_rejects_the_first_batch` |
| | `ping_interval` | 800 ms | `idle_node_whose_majority_needs_a_stalled_disk_rejects_the_first_batch` |
| | `slow_write_time` | 50 ms | `new_clients_avoid_a_row_of_slow_machines` |
| | `recovering_duration`, after `max_serving_lag` | 3 s | `new_clients_avoid_a_writer_whose_majority_needs_a_slow_disk` |
| The exchange's timeout | `bypass_timeout` | 90 ms | `payments_continue_while_the_leader_is_cut_from_two_siblings` |
| The client's silence timeout | `PROBE_TIMEOUT` | 250 ms | `first_read_detects_a_paused_node_before_it_is_late` |
| | `FREQUENT_PROBE_INTERVAL`, `FREQUENT_PROBE_TIMEOUT` | 40, 150 ms | `pause_of_one_node_in_sixteen_keeps_the_normal_latency` |
| | A late request starts probes | 1.5 intervals + 100 ms | `batches_that_a_healthy_looking_node_loses_are_resent` |
| | `ROUTINE_PROBE_INTERVAL` | 3 s | `one_of_many_callers_probes_with_its_first_read_after_an_idle_period` |
| | `RECONNECT_TIMEOUT` | 3 s | `half_open_connections_are_replaced` |
| | `MANY_CALLER_GRACE_PERIOD` | 500 ms | `one_of_many_callers_stays_at_a_node_that_answers_late` |
| | `MAX_CONGESTION_DELAY` | 1 s | `delays_that_several_rows_show_cause_no_further_resends` |
| | `MAX_RECOVERY_PROBE_DELAY` | 100 ms | `suspected_node_gets_no_traffic_while_its_link_stays_slow` |
| | `MIN_RECOVERY_DURATION` | 2 s | `node_gets_traffic_again_only_after_steady_probes` |
| The leader's commit timer | `SLOW_LEADER_TIMEOUT` | 400 ms | `a_full_disk_on_a_voter_delays_no_cut` |
| | `LATE_COMMIT_MARGIN` | 50 ms | `a_leader_that_is_slow_when_it_is_elected_hands_over` |

The client's detector is still more than a silence timeout: it also compares a node's blocks with the others', for lost batches and late reads.

The commit timer replaced a timer for the term's first entry, one for the leader's own disk, and two of its own margins. Its first version ran only after
new proposals. A leader that proposed in every poll then never had a successor with the whole log, and 3 of 5,000 seeds failed.

## Consensus, links and placement

| Rule | Value | Scenario |
| --- | --- | --- |
| `election_timeout` | 270 ms | `bounds_the_cut_gap_when_the_leader_fails` |
| The leader's quorum check | The same | `clean_restarts_need_no_operator_while_another_voter_is_down` |
| The election lease | Three quarters of it | `a_voter_that_is_cut_from_the_leader_alone_deposes_nobody` |
| `FIRST_CUT_DELAY` | 15 ms | `the_first_cut_of_a_new_leader_has_the_entries_that_waited_for_it` |
| `heartbeat_interval` | 110 ms | `voters_fenced_by_an_abandoned_recovery_rejoin_the_old_group` |
| `keepalive_interval` | 250 ms | `survives_a_rolling_restart` |
| `retry_interval` | 100 ms | `a_full_disk_on_a_voter_delays_no_cut` |
| `recovery_timeout` | 1 s | `keeps_one_history_and_recovers` |
| A voter's disk is stalled | The same | `recovers_from_a_power_loss_with_one_full_disk` |
| `LOSS_DECLARATION_LIFETIME` | 1 h | `loss_declaration_expires_in_a_long_outage` |
| `request_timeout` | 10 s | `expired_requests_have_no_effect_when_a_partition_ends` |
| Push timeout | 300 ms | `node_finds_its_only_reachable_proxy` |
| An overdue request needs a proxy | The same | `node_behind_a_relay_gets_answers_through_a_proxy` |
| `MIN_PROXY_DURATION` | 10 s | The same |
| A relay forwards an incomplete group | Before the cut | `watermark_never_waits_for_a_node_that_cannot_send_to_one_relay` |
| A silent relay is replaced | The report timeout | `relays_that_cannot_send_to_the_leader_are_replaced_without_a_stall` |
| `request_spread_per_node` | 2 ms | `cluster_recovers_after_all_voters_restart` |
| `voter_replacement_timeout` | 10 s | `voter_that_needs_a_proxy_is_replaced` |
| `rereplication_timeout` | 5 min | `rereplicates_a_node_that_stays_down_and_uses_it_again_when_it_returns` |
| `rebalancing_delay` | 2 s | `grows_from_12_to_24_nodes_and_back_with_aligned_ranges` |
| `MAX_CLOCK_DEVIATION` | 1 s | `block_time_ignores_a_clock_jump_of_the_leader` |
| `MAX_SAMPLE_AGE` | 10 s | `block_time_ignores_the_last_clock_sample_of_a_voter_that_stays_down` |
| `cut_window_duration` | 1.6 s | `payments_continue_while_empty_blocks_take_longer_than_the_interval` |
| `BACKLOG_CUT_INTERVAL` | 200 ms | `payments_continue_while_empty_blocks_take_longer_than_the_interval` |

## Replication, flow control and storage

| Rule | Value | Scenario |
| --- | --- | --- |
| `retransmit_timeout` | 120 ms | `full_disks_lose_nothing_and_payments_resume_when_space_returns` |
| `fetch_timeout` | 1 s | `lag_stays_low_also_without_one_replica` |
| `max_execution_lag` | 600 ms | `follower_executes_on_its_own_timeout` |
| `tie_timeout`, as zero | Interval + 3 s | `follower_breaks_a_tie_by_executing` |
| `tie_timeout`, as unlimited | The same | `undecided_tie_continues_on_one_chain_when_the_third_replica_returns` |
| `SLOW_EXECUTION_TIME` | 150 ms | `snapshot_transfer_keeps_its_minimum_rate_while_blocks_are_slow` |
| `LEASE_DURATION` | 30 s | `sibling_retains_the_log_after_a_snapshot_that_it_served` |
| `query_timeout` | 1 s | `queries_with_extreme_arguments_are_answered_or_rejected` |
| `max_read_delay` | Interval + 100 ms | `replica_that_is_behind_the_majority_rejects_a_read_at_once` |
| `MAX_COLD_CHECK_WAIT` | 4 ms | `id_that_needs_a_fast_read_makes_the_same_cut_as_its_batch` |
| `MAX_RECEIVE_TIME` | 60 ms | `many_callers_send_early_enough_for_the_next_cut` |
| `SEQUENCER_DELAY` | 12 ms | `short_and_long_blocks_take_the_offered_load_from_the_start` |
| `PARTIAL_REPORT_INTERVAL` | 10 ms | `emptied_node_recovers_under_load_with_one_snapshot_per_shard` |
| The advance flush | Interval / 5 | `late_report_delays_only_the_newest_batches` |
| `max_hold_time` of a response frame | Up to a control period | `slow_node_does_not_multiply_the_frames_of_many_callers` |
| `credit_lifetime` | 1 s | `backlog_of_a_halt_drains_at_the_capacity` |
| `shared_block_latency` | 120 ms | `greedy_credential_does_not_delay_steady_traffic` |
| The client's `MAX_EXTRA_DELAY` | 200 ms | `lookup_flood_during_an_outage_is_held_in_the_client` |
| The client's `SPACING_PER_READ_KEY` | 250 µs | `many_readers_share_frames_and_queries` |
| The client's `SHARED_BARRIER_SPACING` | 3 ms | `concurrent_reads_do_not_run_barriers_back_to_back` |
| `STORAGE_RETRY_INTERVAL` | 500 ms | `full_disks_lose_nothing_and_payments_resume_when_space_returns` |
| `RECYCLING_RETRY_INTERVAL` | 2 s | `full_disk_recycles_its_retained_log_without_a_further_checkpoint` |
| `FULL_DISK_CHECKPOINT_INTERVAL` | 30 s | `nodes_within_their_disk_reserve_free_their_logs_by_early_checkpoints` |
| `MAX_QUEUE_DURATION` of archived IDs | 5 s | `abandoned_id_checks_leave_the_archive_queue` |
| `MAX_QUEUE_DURATION` of archive queries | 30 s | `abandoned_lookups_leave_the_archive_queue` |
| The archive's `takeover_timeout` | 5 s | `lag_stays_low_also_without_one_replica` |
| The archive's `READ_ERROR_DURATION` | 15 s | `lost_or_corrupt_objects_are_reported_and_decide_nothing` |

## The client's retries

| Rule | Value | Scenario |
| --- | --- | --- |
| The attempt timeout | 5 intervals + 2 s | `batch_is_resent_although_no_replica_is_better_than_the_one_that_lost_it` |
| `MIN_BACKOFF` | 25 ms | `request_that_every_node_rejects_backs_off` |
| `BUDGET_PERIOD` | 3 s | `batches_that_every_node_loses_are_resent_within_the_budget` |
| `CONFIG_REFRESH_INTERVAL` | 100 ms | `misrouted_requests_share_configuration_refreshes` |

## What the search found

A first pass left 23 rules without a failing scenario. Four of them were merged: three delays after a full disk or a corrupt file into
`STORAGE_RETRY_INTERVAL`, and the node's copy of `request_timeout`.

We expected to delete the five that only lower latency. Each turned out to have an effect:

| Rule | With it | Without it |
| --- | --- | --- |
| `MAX_RECEIVE_TIME` | 180 clients at 500k/s on three simulated nodes have a p99 of 327 ms | 478 ms. But 90 clients at 300k/s have 257 instead of 306 ms |
| `MAX_COLD_CHECK_WAIT` | No ID that needs a read misses its cut | 9 of 40 do, with links of up to 8 ms |
| `max_read_delay` | A read leaves a late replica within 100 ms | It waits there |
| `FIRST_CUT_DELAY` | A new leader's first cut has the waiting entries | Entries wait for the second |
| `cut_window_duration` | Blocks of 20 ms continue during a backlog | Cuts stop eight blocks above the watermark |

`cut_window_duration` had a scenario all along. The first pass changed only its default, which that scenario overrides.
The advance flush lost its scenario when admission changed. With up to 15 ms of disk jitter, it lowers the p99 from 441 to 272 ms.

The periods of ticks, checkpoints, scrubs, archive uploads and the probes of late nodes, the upper bounds of backoffs, and the lifetimes of read pins and
round-trip samples were not varied.
