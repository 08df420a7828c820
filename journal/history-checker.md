# The history checker

## Problem

P1 to P6 must be checked from what clients sent and received, for tens of millions of events, by
code that shares no rule with the executor. Some outcomes are unknown, and a check must never
report a violation that did not happen.

## Options

| Option | Verdict |
| --- | --- |
| Search for a valid order, as a linearizability checker does | Not built. Every outcome and read names its block, so the order is given and no search is needed. |
| Execute the payments again and compare outcomes | Not built. It copies the executor's priority and grant rules, and with them their bugs. Clients also do not know a payment's position. |
| Replay the reported outcomes, and test each against the limits | Chosen. It accepts any executor that keeps the promises, so the grant rule can change without a change here. |

The checker was written from the specification alone, without reading the executor.

## Decisions

- **Events are self-contained and unordered.** A submission carries its operation and its result; a
  read carries the newest block that its client had seen. Files from several clients merge by
  concatenation, and need no clock. The tests check each history in both directions.
- **An unknown outcome excludes the accounts that it names.** The alternative, a range of possible
  balances per account, checks more but weakens P6 just the same. Recorders resolve their unknown
  results by a resend, a cancel or a lookup instead, and the report counts what stayed unresolved.
- **Limits are a range.** Two updates of one account in one block apply in an order that no client
  sees. Commits are checked against the loosest result and refusals against the strictest, until a
  read shows the real one.
- **A refusal's reason is checked at both ends of its block.** A payment can be refused in the first
  pass, when less allowance was used than at the end. So a reason is accepted if it holds at the end,
  and no reason that comes before it (by account, then missing, asset, frozen, floor or ceiling,
  cap) held already at the start.
- **A history can start from a scan.** A benchmark on a used cluster records its opening balances,
  so it needs no earlier history.

## Cost

`cargo run --release -p mergeledger-checker --example check_speed`: 30M payments on 4M accounts, one
thread, on a 32-core machine under other load (load average about 30), one run each.

| Version | Time |
| --- | --- |
| A block's payments replayed in ID order (under `perf record`) | 95 s |
| In recording order, which is their order in memory | 78 s, 6.3 GB at the peak |

Files are parsed in parallel; the replay is not.

## Not checked

- Liveness: the report counts unresolved IDs and `contended` refusals, and the caller decides.
- The asset registry: `asset_not_found` is accepted for any asset that has no account yet.
- Roles: an invalid or forbidden attempt only has to leave no trace.

## Tests by guarantee

| Promise or failure | What is checked | Layer | Test |
| --- | --- | --- | --- |
| P1 Durability | Every confirmed outcome is found after a crash | Cluster | `confirmed_outcomes_survive_sigkill_of_all_nodes` |
| | A node that lost data can complete a majority again | Cluster | `emptied_data_directory_is_restored`, `rolled_back_data_directory_catches_up`, `corrupted_data_directory_is_repaired` |
| | Unsynced writes are dropped | Simulator | `power_loss_of_all_machines_with_one_old_disk_loses_nothing` |
| | Unread corruption is found | Cluster | `corrupt_segment_that_no_client_reads_is_repaired` |
| | A restore has every outcome through its block | Cluster | `cluster_destroyed_under_load_is_restored_into_another_size` |
| | A restore lacks at most 2 s of blocks | Cluster | `killed_cluster_loses_at_most_two_seconds`, `killed_cluster_with_a_failed_node_loses_at_most_two_seconds` |
| P2 Limits | Floors, ceilings, caps and supply in random blocks | Executor | `execution_equals_the_reference` |
| | A daily cap under a race, a restart, a midnight and restores | Cluster | `daily_cap_is_exact_through_a_race_a_restart_a_midnight_and_restores` |
| | 30,000 of 50,000 holds or counted debits commit | Cluster | `holds_through_all_nodes_reserve_exactly_the_balance`, `daily_count_is_exact_through_a_race_a_restart_and_a_restore` |
| | 600 of 1,000 captures commit, within three blocks | Cluster | `captures_through_all_nodes_take_exactly_the_hold_within_three_blocks` |
| | Concurrent sweeps move a balance once | Cluster | `concurrent_sweeps_through_all_nodes_move_the_whole_balance_once` |
| | Captures race 300,000 expiries | Cluster | `mass_expiry_releases_exactly_what_captures_leave` |
| | Settlements, expiries and freezes under kills and a restore | Cluster | `settlements_and_expiries_keep_every_promise_through_kills_and_a_restore` |
| | Only committed credits count | Simulator | `refused_credit_does_not_fund_a_debit` |
| | A freeze applies from its own block | Cluster | `freeze_under_load_governs_the_block_that_its_reply_names` |
| P3 At most once | Concurrent and late repeats | Cluster | `id_is_applied_once_in_a_batch_across_nodes_and_after_a_restart` |
| | Repeats after every copy was replaced | Simulator | `id_resent_after_every_replica_has_moved_returns_its_first_outcome`, `id_resent_after_power_loss_and_replacement_of_every_disk_returns_its_first_outcome` |
| | A resend resolves `unknown` | Simulator | `dropped_reply_gives_unknown_and_a_resend_returns_the_commit` |
| P4 Consistent reads | One block, at or after the commit | Simulator | `read_through_a_lagging_node_shows_both_sides_of_a_payment` |
| | No stale current block | Sequencer | `a_deposed_leader_answers_no_current_block_request` |
| | An export equals the replay at its block | Cluster | `exports_under_load_are_consistent_gap_free_and_resumable` |
| P5 No divergence | Old data forms no majority | Simulator | `node_with_an_old_disk_and_a_stale_node_form_no_majority` |
| | One sequence of cuts | Sequencer | `keeps_one_history_and_recovers`, `a_majority_does_not_recover_without_the_only_intact_copy` |
| | Executing, copying and reloading give one state | Executor | `replicas_agree_whatever_their_history` |
| P6 No stranded allowance | Each refusal exceeds the unused allowance | Executor | `execution_equals_the_reference` |
| | A refused payment releases its grants | Simulator | `payment_that_exceeds_a_cap_by_one_leaves_the_allowance_to_others`, `payment_that_fails_on_its_second_debit_causes_no_refusal_on_its_first` |
| F1 Overspend race | 30,000 of 50,000 debits commit in one block | Cluster | `overspend_race_on_16_nodes_commits_exactly_the_allowance` |
| | The same, with skewed IDs | Executor | `overspend_race_commits_exactly_the_allowance` |
| F2 Merge fan-in | One byte limit for 1,000 to 100,000 payments | Executor | `exchange_bytes_of_dry_accounts_have_one_limit_for_all_payment_counts` |
| | At most 8 entries per shard | Executor | `owner_load_of_a_hot_account_depends_on_shards_and_not_on_payments` |
| | The nodes' entry counter, with a loose limit | Cluster | `entries_per_hot_account_are_bounded_by_shard_count` |
| F3 Stragglers and crashes | Commits continue | Cluster | `paused_follower_and_leader_do_not_stop_commits`, `killed_leader_does_not_stop_commits` |
| | Latency stays bounded | Simulator | `latency_returns_to_normal_without_a_dead_node`, `payments_continue_without_a_whole_row` |
| | The backlog of a stall drains, also after a failover | Simulator | `backlog_drains_soon_after_a_stall`, `backlog_drains_soon_through_nodes_that_had_no_load` |
| | A failed writer does not stop its siblings' log recycling | Simulator | `uncut_entry_of_a_failed_writer_does_not_stop_log_recycling` |
| | A half-merged block leaves no trace | Executor | `replicas_agree_whatever_their_history` |

## Violations

| Violation | Promise | Meaning |
| --- | --- | --- |
| `lost_outcome` | P1 | A lookup missed an outcome. |
| `limit_broken` | P2 | A commit broke a floor on `available`, a ceiling on `balance`, a cap, a count, a freeze, a bound of a sweep or a limit on holds. |
| `parent_exceeded`, `wrong_settlement` | P2 | A settlement exceeds its parent, or has other legs, another code or another reference than it implies. |
| `early_expiry`, `late_capture` | P2 | A hold was released before its expiry, or captured after it. |
| `supply_mismatch` | P2 | A scan does not sum to the supply. |
| `conflicting_outcomes`, `wrong_id_conflict`, `phantom_outcome` | P3 | An ID or key has two outcomes, a wrong `id_conflict`, or an outcome without a submission. |
| `stale_read`, `wrong_read` | P4 | A read of an account or of remainders is too old, or differs from the replay. |
| `unjustified_refusal`, `wrong_refusal_reason`, `short_sweep` | P6 | The block left enough allowance, or the refusal names another cause. |
| `late_expiry` | P6 | A hold stayed open too long, in blocks that an `expiry_bound` event declares free of faults. |

A history with holds needs a `lookup` event for each expiry. Without a block's `block_time`, the checker accepts any time between its neighbours'.
