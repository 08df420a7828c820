# Restored tests

Some checks were weakened before `be566a7`, mostly after they had failed. A model that had written none of those changes compared each with the tests of 0.4.0,
and reviewed the later changes to existing tests. Results are of single runs. Each bug's file says whether its tests fail without the fix.

## Weakened before `be566a7`

| Commits | Check | State |
| --- | --- | --- |
| `ff78805`, `981ab1c` | `overload_settles_at_capacity_from_any_limit` | Has its 3 intervals again ([known-14](bug-known-14-overload-stops-commits.md)). |
| `e97302c` | The wait in `run_divergence` | See [known-5](bug-known-5-diverged-after-catch-up-never-stops.md). |
| `f2d35c0`, `b58892d` | The sibling of a distant node fails | See [simulator-1](bug-simulator-1-gap-beside-distant-node.md). |
| `5225754`, `b58892d` | The substituted nodes at 60 ms | Exact again, and throughout 10 s. The check was right: [review-4](bug-review-4-needed-node-follows-although-it-keeps-up.md). Before the failure, one of two slow siblings follows, as `2f44a1b` intends. |
| `69bdbcd` | Recovery with unscaled snapshot chunks | Back with its one seed. Of 24 seeds, all recover within 60 s, which 3 did not. **Six install one or two snapshots too many**, and would fail the last assertion. [Traced since](cost-per-block.md#a-second-snapshot). |
| `219b20f` | Repeats of `bench` that time out | Resolved and compared again. `repeats_that_time_out_are_resolved_and_compared` is new: its ledger answers repeats late and wrongly. |
| `9ae8ef9` | A short repair of an archive object | The scenario no longer puts the original object back. |
| `a9809b0` | The simulator's check of the archive | `read_chain` also follows the names and hashes without `ChainWalker`. |
| `4e007bc` | The repair after a failed `backup verify` | `failed_verification_causes_the_repair_of_silent_corruption` is back, and fails if the command requests no audit. |
| `ba692a2` | A sample with the product's filter size | `index_with_the_default_filter_size_has_fixed_bytes` is one. |
| `9462bf0` | Two tests of lookups in memory | Both are back. |
| `cfd91b1` | Substitution within 3 s | Back. |
| `5041d0e` | The congestion's workload | Back, as `pauses_that_all_rows_show_cause_no_further_resends`. |
| `5c136c2` | Two saved seeds | Back. |

| Gap | State |
| --- | --- |
| A fenced voter's refusal | `fenced_voter_joins_only_a_group_whose_floor_has_reached_its_promise` fails without the rule. |
| `avoid_slow_sibling` | `replica_that_catches_up_avoids_a_slow_sibling` fails without the call. |
| `assert_audit_passes` repeated | One audit must pass. The cause was [review-5](bug-review-5-audit-skips-slow-node.md). |
| The greedy caller's test repeated | One run must pass. The caller had dropped the outcomes that arrived after the step, and now awaits them. |
| The rolled-back disk on a saturated machine | Unchanged. On one core beside 4 and 8 busy loops, it passed in 160 and 300 s. **Beside 16 and 32 it fails**, because the sequencer loses its quorum every few seconds, and `bench` times out before its load. |
| Four limits in the README, and a withdrawn promise | They are known-4, known-14 to known-16, known-18 and known-19, each with its own file. |
| Understated runs | [Archive](archive.md#summary-of-the-long-runs) now has the p99 of 137 s, the unknown outcomes, and the node that was not seen ready. The halt of 27 s is in known-18. |

## Changed after `be566a7`

| Test | Change | Verdict |
| --- | --- | --- |
| The skipped entry in `id_check.rs` | Three more nodes, without replicas | Needed by the planted bug, which no seed shows on three nodes. The plain scenario skips its entry in 7 of 8 seeds there, so it runs on three nodes again, beside the new one. |
| The drain in `congestion.rs` | From 1,000/s for 25 s to the base rate for 15 s | Stricter. But nothing checked the drain itself: it now needs 97% of the base rate, and no gap over 2 s. |
| The base rate in `congestion.rs` | 90% | Now 97%. The runs give over 99%. No commit had that check. |
| `frames_of_many_callers_do_not_collapse_slow_nodes` | 90% of the offered rate | Now 97%. Its p99 is 0.9 s, against a limit of 3 s. The slower case is an expected failure of known-19. |
| The scenarios with `slow_history_flushes` | No checkpoint by log size | Justified: the model delays jobs, so one checkpoint flushes the whole backlog, and the fault is gone. Both fail with checkpoints. The second passed without any commit, and now needs 5% of the offered rate. **Its longest gap is 12.5 s**, which nothing checks. |
| Two tests in `indexer.rs` | `forge_rows` recomputes the checksums | Justified: the index now repairs a plain change before the comparison with the ledger sees it. `lost_rows_are_indexed_again` gained that case. |
| `random_faults.rs` | One more draw shifts every seed | Harmless: both older tests also pass their 150 seeds without that draw. |
| `audit_reachable_nodes` | Accepts exit code 4 | As strict as before, when such an audit exited with 0. It now also requires that every running node was checked. |
| `walk_reads_the_intact_objects_of_a_declared_range` | Writes the ID list of its loss | Justified: a walk now requires that list. The test still fails if the walk skips the declared range. |
| The two tests of `cli/tests/cluster/scrub.rs` | Find the corrupt file by its bytes, not its name | Both failed once under load, because the node had appended to the segment, and so renamed it, before its scrub. They still require every corrupt byte in the kept file. |
| `check_archive_queue_expiry` | First occupies the other 15 read jobs | Justified: it relied on known-22. Its limits are unchanged. |
| `run_restore_chain` | Waits until `status` has a restorable block | Justified: a leader reports none before its first audit. That block must still restore. |
| `no_object_is_recorded_if_the_nodes_do_not_share_the_archive` | Accepts a missing marker too | Justified: it still requires that no block is archived. |

The tester `versions`, a model that wrote none of these changes, reviewed them by reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `corrupt_segment_that_no_client_reads_is_repaired` | See above | It was slightly weaker, and now also requires the segment's first block in both file names. |
| The divergence scenarios | Inject their faults for a digest after every block | As strict. The exception in `run_divergence` applies only to an added case. The expected failures of known-3 became stricter tests. |
| Two import tests | Their files end with a line break | As strict, but the import now refuses their former files ([known-10](bug-known-10-import-reason-spelling-truncation.md)). |
| `restore_point_of_an_abandoned_restore_discards_no_lost_row` | Its synthetic row has no lineage | Justified: the first ledger's rows have none. |
| `retries_of_archived_ids_take_bounded_memory_while_the_archive_hangs` | Reads the responses | It failed once: after 30 s the archive's timeout answered its batches, and the node closed a connection that read nothing. A slower sender repeated that, and passed with the change. |

`test_status_without_a_quorum_does_not_show_block_0` failed once, and then passed 48 runs. By the code, `status` shows the last logged block, and the test killed the nodes
before one had to be logged. It now first waits for ten blocks. Its assertion is unchanged, it passed 96 runs, and it still fails on be566a7.

## Review of all changes through `04b6ad8f`

The developer `proofs`, a model that wrote none of them, read every change to the tests, simulators and checkers of `be566a7`. No test was deleted or newly ignored, and no seed count fell. Two were renamed.
The table omits changes that only follow an interface or add a check.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_status_without_a_quorum_does_not_show_block_0` | See above | Justified: a node that has stored no block is right to show 0. It failed on be566a7 again. |
| `malformed_operation_is_invalid_alone` | Ran with the role `admin` instead of `pay` | **Weakened.** Its check with `pay` is back. |
| `slow_node_transfers_four_times_as_fast_as_its_log_grows` | Expects 800 instead of 200 | As exact as before. The product's rate has changed. |
| `resent_patch_does_not_undo_a_later_change`, and four other senders of a `PATCH` | Each has a key | Justified by [known-2](bug-known-2-resent-patch-undoes-later-change.md), but their former requests now get 400. |
| `emptied_archive_is_started_again` | Needs `backup recreate` after a marker is written by hand | Justified by [known-1](bug-known-1-outdated-archive-copy-accepted.md). It also requires the refusal before that. |
| `overload_settles_at_capacity_from_any_limit` and the other users of its model | Call the product's window instead of a copy of its old formula | Justified. No bound rose. |
| `any_order_within_stages_gives_the_outcomes_of_file_order` | Rewritten | Stricter: the same rows, with three overlapping runs, and it compares reasons. |
| `stop_machine` in the sequencer's simulation | Waits for the handover | Justified: the server waits too ([voters-2](bug-voters-2-handover-goes-to-stale-leader.md)). |
| `files_have_fixed_bytes` | The test encodes its own log | As strict: the hash is unchanged, and `each_log_has_a_random_salt_and_the_fixed_layout` compares the product's log with that encoder. |
| `revoked_certificate_cannot_declare_a_node_lost_during_a_recovery` | Exit code 4 after a timeout | Justified by [tools-2](bug-tools-2-timed-out-admin-command-applies.md). |
| Tests of the storage's files | Expect the manifest and the list of corrupt files | As strict for every older file. |
| `check` | Omits some violations in an incomplete history | Justified by [known-12](bug-known-12-check-misjudges-incomplete-history.md). The tests of `bench` require a complete one. |

It also disabled each fix whose file did not say that a test fails without it, or ran that test on be566a7. The tests of [leads-2](bug-leads-2-paused-non-voter-consumes-handover.md),
and of one part of [known-4](bug-known-4-follower-votes-unchecked.md), still passed. Both now have a case that fails.

## Later changes

The testers `stalls` and `links`, models that wrote none of them, found no weakened test through `f24ba01`. That includes the test that [stalls-1](bug-stalls-1-export-stays-at-slow-node.md) replaced.
