# Are the replaced tests as strict?

A fault test keeps its limits, timing, workload and seed. A wrong one is replaced by one as strict. The [newest review](#after-96e4120c) is last.

A model that wrote none of these changes compared the tests of `29d8d292` with those of `d35f26b5`. The verdicts are model-labelled.

It read the diffs of the system tests, the Python tests, and the simulator's scenarios and checks. Of the other Rust tests, it read only the hunks
that remove an assertion, a test, a constant or a duration. It judged deleted Rust files by their authors' reasons. Later commits are not reviewed.

## Weaker

| Tests | Change | Verdict |
| --- | --- | --- |
| Constant memory with full caches | The 5% apply to any 50 s within 120 s, so a step of up to 25% passes. | Still detects a leak. The original bound is now an expected failure of [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md). |
| Saturated CPU, 12 nodes | Subtracts 1.5 bytes per cached byte, a factor fitted to the product. | The factor 1 is now an expected failure of memory-1. |
| Saturated CPU, 3 nodes | The memory bound applies only with full caches. | The bound on a new cluster is now an expected failure of memory-1. |
| 500 clients | Now an expected failure of known-19, with up to 2,000 clients. | The original load and bound are its second step. Only the simulator guards the partial fix. |
| sweep-4, seeds 62871 and 88443 | Replaced by a passing scenario with the same limit. | The bug is open. A scenario with a longer pause is its expected failure. |
| Seeded runs | Half of the seeds have sweeps, and a fifth have wrong data. | More coverage, but a pinned seed may no longer reach its bug's trigger. Not checked. |
| Divergence in seeded runs | Real miscomputations, only under rules 5. | Earlier rules have no such fault. |
| known-27 | Requires a status without account data, instead of a refused configuration. | The promise is narrower, as the README says. |
| known-10, a padded ID outside the sample | The expected failure became the rule: it is another payment. | The promise is withdrawn. The behavior is unchanged. |
| Removal beside a slow repair under rules 2 | Deleted with the destination's verification. | Restored under current rules as `removal_waits_for_a_slow_repair`, with the same delay and timeout. It timed out because a step verified one object; a step now verifies up to 16, or 8 MiB. |
| Tie scenarios | Require a node that does not serve, instead of no serving replica. The restart has no partition. | Follows from committed digests. A tied node's restart in a partition lost its scenario. |
| `backup list` after `backup create` | Requires that block or a later one. | Follows from tails. |
| Offline backups and restores in system tests | Their helper accepts a reported loss. | A needless refusal passes. The test of confirmed payments accepts none. |

## As strict, or without a mechanism to test

| Tests | Change | Verdict |
| --- | --- | --- |
| Seven `commits_continue_*`, and the needed follower's scenarios | Require a wait, then a resumption. | Promise withdrawn. Four had lost their gap bound, and one its p99 bound. These now apply after the resumption, which may take 60 s. |
| Digest votes, copies of a diverged executor, rejected effects, three planted bugs | Replaced by foreign disks, miscomputations and new planted bugs. | Mechanism deleted. |
| Replay and its lock, keyless creation, wire versions 2 to 4, manifests | Deleted. | Mechanism deleted. |
| `timing_dependent` | Every system test can fail, and every expected failure is strict. | Stricter. |
| The check of moves | Counts only synced writes. | Stricter. |
| known-20, runner-1 | Lower bounds. | Stricter. |
| known-4, sweep-3, manuals-5, tools-6, versions-1, the truncated file of known-10 | No longer expected failures. | Stricter. |
| Bulk batches at a separate gateway | The callers have their own process, and must commit. | Same load and bound. |
| Payments during an archive failure | The fault starts after the first archived block. | Same duration and bounds. |
| Closing recipe, future statements, import totals, host names | Assert the new refusals. | As strict. |
| Node killed during a local deletion | The file name pattern has format 3's version field. | As strict. A pattern that matches nothing times out. |

## From `d35f26b5` to `55302739`

Another model, which wrote none of these changes, read the diffs of the test directories, the simulator, and the audit's unit tests. The verdicts are model-labelled.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `seal_under_load_and_a_restore_into_other_shards_lose_nothing` | One client with one batch in flight replaced `bench`, whose call did not compile. | Restored: `bench --workload contended` runs beside that client, and both must find every outcome. |
| `copy_that_lacks_one_upload_*`, `known_bug_copy_made_during_concurrent_uploads_*` | The copy must now lack a head, so it is 1 s older. The expected failure is deleted. | The promise is narrower: a copy with the current head is extended. Two new tests require that it causes no deletion. |
| `copy_from_before_the_upgrade_of_an_idle_ledger_is_refused` | Deleted with the progress markers. | A copy without heads is refused only after the first head. No test mounts an outdated copy during the upgrade. |
| `outdated_copy_is_extended_once_it_is_recreated` | `status` must name the cause, and `backup create` must only fail. | The error of `backup create` is no longer checked. |
| `verification_reports_the_block_that_a_restore_reaches` | An unconfirmed checkpoint is ignored. A new test corrupts a confirmed one. | The new test accepts any earlier block, instead of the exact one. |
| Corruption and scrub tests of history files | `list_files` omits `own-files`. | The scrub does not read that file. Its corruption is tested at one byte, and makes the node trust its files. |
| `checkpoint_size_includes_unflushed_history`, `empty_blocks_and_checkpoints_create_no_segments` | Allow one more page. | Exactly the page of `own-files`. Other files have the same bound. |
| Seeded runs | Even seeds have period caps and another date. | More coverage, but another workload for half of the seeds. |
| IDs with two outcomes, in seeded runs (a later commit) | Ignores the count of a process that exited as diverged. | Its blocks are wrong by construction. All other processes and the clients' history are still checked. |

### As strict, or without a mechanism to test

| Test | Change | Verdict |
| --- | --- | --- |
| `test_failed_row_beside_a_slow_follower_*`, `known_bug_reads_do_not_wait_*` | Require a wait, then a resumption. | Promise withdrawn. Same fault, load and bounds. The system test needs them in one run of 5 s within 60 s, and has no latency bound during the fault. |
| `known_bug_object_that_is_corrupted_after_its_last_read_*` | Replaced by a system test of the verification age. | Promise withdrawn. The same corruption must be repaired within the maximum age. |
| `known_bug_index_runs_of_another_history_*`, `known_bug_emptied_node_confirms_*`, `known_bug_congestion_*` | No longer expected failures. | Stricter. |
| Three `commits_wait_*` checks in `load.rs`, `removal_waits_for_a_slow_repair` | Regain their gap and p99 bounds, or are restored. | Stricter. |
| `ledger_that_had_an_archive_*`, `secrets_are_not_shown_*`, `index_passes_a_declared_loss_*`, `new_ids_in_the_ranges_of_deleted_blocks_*` | An operator ends the restart's wait for the archive. | Same assertions and durations. |
| `emptied_archive_is_started_again` | Expects the error for a missing head. | As strict. |
| `outdated_copy_of_the_archive_is_neither_*`, `mount_that_is_lost_*` | Compare contents instead of names. The mount is lost after the first head. | As strict or stricter. |
| `idle_cluster_advances_its_archive_*`, `history_is_inherited_over_two_restores_*` | Permit new heads. | Every other object must be unchanged. |
| `cluster_that_restarts_after_a_restore_*`, `cluster_that_was_paused_*` | Restore into the same archive, instead of a rehearsal. | Corrected: a rehearsal fences nothing. |
| `files_have_fixed_bytes`, `convert_files`, `create_final_state`, `start_nodes`, wire samples | Follow the new file, entries and fixture. | As strict. |

## Holds, counts and HTTP/2, through `5c53b2a0`

A model that wrote none of these changes read the diffs of the client, command-line, executor, simulator and Python tests, and of the checker's rules for outcomes, refusals and replay.
It did not read the checker's `account.rs` and `periods.rs`. The verdicts are model-labelled.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `limit_excludes_refusals_and_the_settlement_of_the_remainder` | Deleted with the client's compare-and-swap. Its replacements had no refusals, and no repeat at the limit. | Restored as the executor's `settlement_limit_excludes_refusals_and_repeats`. |
| `concurrent_calls_exceed_no_leg_and_apply_each_key_once` | Deleted with the same mechanism. | Wallet seeds and `racing_settlements_*` check its promises. No test races old and new settlements of one payment with 3,000 cases. |
| The executor's generated scenarios | Two in seven have counts, and so the latest rules. | Older rules get fewer cases. The pinned hashes of released rules are unchanged. |

### As strict, or without a mechanism to test

| Test | Change | Verdict |
| --- | --- | --- |
| `encoding_is_stable` and the client's other tests of old settlements | `legacy_settlements::tests` read what they wrote. | The same stored values and keys. |
| `abandoned_settlement_submits_nothing`, the depth limit, the barrier count | Deleted. | The mechanisms are gone. |
| `settlement_of_a_pay_token_cannot_use_the_id_of_an_account_import` | Replaced by a test of the reserved IDs. | An import's ID has the version 8, and a settlement's 15, so they cannot be equal. |
| `payment_is_not_settled_before_its_outcome` | Waits for one 404, not two. | A 404 now takes a block. The assertions are unchanged. |
| `lower_cap_and_new_offset_*`, `daily_cap_is_exact_*` | Expected a second allowance after an offset moved back. | Corrected. The first also asserts the last microsecond. |
| `known_bug_refund_uses_period_caps`, the audits of the executor and the simulator, the S3 server | More assertions. | Stricter. |
| The checker's rules, `random_runs_*` | New cases for holds and counts. Only new probes are exempt, and wallet seeds must reach them. | As strict for other operations. |
| Python recipes and `DOCUMENTED_ERRORS`; expected CSV rows | Native holds, new fields and columns. | The same cases. |

## After `8e435cfd`

Another model, which wrote neither change, read both. The verdicts are model-labelled.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_node_repairs_a_sector_that_the_scrub_cannot_read` | Fails the twelfth read instead of the fourth, because a start now reads the segment six times. | As strict: it is still a direct read of the scrub's data. |
| `rows_that_were_written_twice_count_once` | Expects the statement's three new columns. | As strict. |

## From `f3d3e58f` to `42cebbfe`

Another model, which wrote none of these changes, read the diffs of the existing files in the test directories, of the simulator's operator and seeds, and of `.ci/run`.
Of the unit tests and the recipes' tests, it read only the hunks that remove an assertion or a test. It ran no old test against new code. The verdicts are model-labelled.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `short_pause_of_the_leader_delays_cuts_by_little_more_than_the_pause` | The pause starts at two fixed phases, instead of one that depended on message sizes. The bounds are 450 ms and 500 ms. | The old bound holds at one phase only. At the old test's timing the gap is now 472 ms. That the earlier code also exceeded 450 ms at its worst phase is inferred, not measured. |
| `known_bug_latency_recovers_within_three_seconds_of_an_outage` | Deleted, because its seed passes after unrelated changes. | [sweep-6](bug-sweep-6-latency-recovers-late.md) is neither traced nor fixed, and now has no test. Sweeps check the same bound, but CI's 5,000 seeds are unlikely to reach 1 case in 100,000. |
| `lagging_indexer_replaces_a_failed_one_only_after_its_catch_up` | Replaced by `reads_leave_a_lagging_indexer`. | The promise is narrower: if only a lagging indexer is left, a read with `min_block=0` gets its older page, with that page's block. |
| Seeded runs | Half of the seeds have early cuts. | More coverage, but half as many runs of the default setting. The pinned seeds are in the unchanged half. |
| `rate_grows_while_execution_is_fast_and_falls_to_the_minimum_when_it_is_slow` | Replaced by three tests of the doubling rate. | They keep the minimum and the halving. The maximum of 256 MiB/s is deleted, so only the link bounds the rate. |
| Truncated bodies in `codecs.rs` | Only the first 1,000 lengths. | A longer body's later truncations are unchecked. |
| `test_openapi.py` | Ignores the requests to `/v1/accounts/null`, which the generator copies from a response. | Only those requests, which violate the document, are unchecked. |

### As strict, or without a mechanism to test

| Tests | Change | Verdict |
| --- | --- | --- |
| The simulated operator, and sweep-5 | It also declares a destroyed node lost that no applied configuration lists. The expected failure became a passing test of three seeds. | As strict: `node declare-lost` has no such filter, only destroyed nodes are declared, and no check, timeout or fault changed. The quorum is still lost until the declaration, as in known-21. Later changes of timing may have ended the seeds' trigger. |
| Foreign history files | Two tests, one of them an expected failure, became one of 81 cases. It accepts a repair as well as a refusal. | Stricter: a repair must yield the whole correct history. |
| `foreign_files_that_the_list_accepts_are_refused_by_the_replayed_log` | The foreign copy forks from the replica's directory. | Same assertion. The earlier input is now rejected sooner. |
| `garbage_files_are_rejected_and_kept`, fixed bytes, wire fixtures | The garbage segment is quarantined too. New digests. | As strict. Those formats are unreleased. |
| Election of an indexer: three unit tests, two system tests, and the nodes' probes | Deleted. | Mechanism deleted. `test_current_reads.py` kills and pauses indexers that have a successor. |
| The second indexer's catch-up, and the read that waits for a paused indexer | They check the list instead of the one address. The successor starts during the read. | As strict. |
| Six real-process fault tests, and five files of scenarios | They also run with early cuts. | Stricter. The default half is unchanged. |
| The simulator's wait for a healthy cluster | The permitted lag uses the highest block rate. | Equal without early cuts. With them, it is more lenient at low load. |
| wallet-1 | No longer an expected failure. | Stricter. |
| `test_openapi.py` | Accepts 400 for the documented rules of `partition`. | As strict for all earlier parameters. |
| Roles, recipes, cursors, one error message, two renamed tests | New types, arguments and names. | Same assertions. |
| Another namespace's ID as a caller's own | Expects 403 instead of a second mapping. | Follows from a stricter rule. |

## One encoding of rounds for all rules

| Tests | Change | Verdict |
| --- | --- | --- |
| `random_blocks_of_released_rules_have_the_released_messages_and_effects` | Became `..._have_the_released_effects`. Its hashes come from `14d9c165`, which passed the old test. | As strict for outcomes, effects and digests. Round messages are never stored, and nodes of two releases never exchange them. |
| `formats_are_stable`, and the `block` fixtures | New bytes for messages. The hashes and samples of effects and checkpoints are unchanged. | As strict |
| `first_uses_are_exact_also_if_all_keys_collide_in_the_first_round` | Deleted with its function. | Mechanism deleted. Every property test uses the combiner's probing. |
| `concurrent_sweeps_move_the_whole_balance_once_in_two_passes` | Expects one pass, with the same amounts. | Stricter |

## Distant rows and slow links

| Tests | Change | Verdict |
| --- | --- | --- |
| `voters_recover_with_a_round_trip_of_1100_ms`, formerly an expected failure | Requires 32 of 50 cuts instead of 45. | Weaker in an assertion that it had never reached. A block reaches the watermark after 2.2 s, so the cut window permits 36. Up to 800 ms, 45 still apply. |
| `page_is_neither_resent_nor_expired_during_a_slow_transfer` | Expects 1 and 2 queries instead of 3 and 4. | Stricter. It had required the copies of links-3. |
| `short_pause_of_the_leader_delays_cuts_by_little_more_than_the_pause` | Both phases have the bound of 450 ms. | Restored |
| The simulator's count of exchange frames | Names the exchange's messages instead of excluding the others. | The same messages count. Timestamps are new. |

## Review of the changes after `14d9c165`

A model that wrote none of these changes read them, up to `50732311`. The verdicts are model-labelled.
[Changing the rows](changing-rows.md) and the marker `intermittent_bug`, which let a test pass with or without its bug, were both removed before a release.

| Tests | Verdict |
| --- | --- |
| `random_blocks_of_released_rules_have_the_released_effects` | As strict for what is stored. The new hashes pass against the earlier executor. |
| `formats_are_stable`, the `block` fixtures, and the test of one sweep pass | As strict, and stricter |
| rounds-2 passes, and moved to `regions.rs` | Same faults and bound |
| `voters_recover_with_a_round_trip_of_1100_ms`, the slow page, the leader's short pause, and the count of frames | As their section states. The 32 cuts follow from the cut window, and no earlier passing case has a lower bound. |
| The scenarios of `regions.rs` | **Weaker** than in `dad28459`, which added them. The p99 is of 5 s instead of 1 s, a fault's exemption is 5 s instead of 4 s, and an outage lasts 15 s instead of 20 s. They remain stricter than the fault table's windows of 10 s. |
| `stalling_nodes_in_four_of_five_rows_cause_no_backlog` | Another workload: half of the stalls, and a slowdown of 2 to 3.75. The bounds are unchanged. |
| `latency_recovers_within_three_seconds_of_an_outage` | Its seed passes after changes of timing, which shows no fix of [sweep-6](bug-sweep-6-latency-recovers-late.md). |
| The client's fake cluster grants credit once per block | It follows the new protocol. No assertion changed. |
| Seventeen more files of scenarios run with early cuts too | Stricter. Each scenario keeps its run without them. [Those left out](early-cuts.md#scenarios-under-both-settings) include a replica that stays at a foreign snapshot's block, which is not traced. |
| The two scenarios that became expected failures with the one window | **Weaker.** Both passed at `14d9c165`, so they are regressions. Their bounds are unchanged. |
| `snapshot_transfer_keeps_its_minimum_rate_while_blocks_are_slow` | The minimum rate is as strict, under slower blocks. The throttling is **weaker**: it is required for 4 s instead of 5 s, and no longer with rounds of 55 ms. |
| The test of the credits' division expects 11 announcements instead of 12 | As strict. It now names the connections, and the credits are the same. |
| The archive outage with early cuts, and the expected failure of snapshots-1 | Stricter. The wrong snapshot's test only moved its steps into a function. |
| The unit tests of the gateway's pacer and its lock | Mechanism deleted. The system tests of bulk batches remain. |

The reviewer itself changed two tests. The feed's test of a crash now reads with the role `read`, and leaves a node after 5 s. The check of moves counts a diverged node's blocks ([sweep-7](bug-sweep-7-move-check-cannot-read-a-diverged-node.md)).

## One window per node

| Tests | Change | Verdict |
| --- | --- | --- |
| The unit tests of the leader's budget, the bounded share and the congestion control | Replaced by `ingest/window/tests.rs`: overload from any rate, latency, group commits, a change of the capacity, and stalls. | Mechanisms deleted. Recurring latency spikes have no unit test now. |
| `snapshot_transfer_keeps_its_minimum_rate_while_blocks_are_slow`, and the throttle's unit tests | Rounds take 250 ms instead of 55 ms, so that a block is always slow. The snapshot must not be installed after 4 s instead of 5 s. | The deadline of 10 s is unchanged. The halved rate is deleted, and the minimum is 5 MiB/s instead of 4. |
| Unit tests of the credits and the flush period | They start periods through the window. The shorter period during slow blocks is deleted. | Same properties otherwise. |
| The client's fake cluster | It grants once per block, less what it has admitted, as a node does. | No assertion changed. |

`capacity_equals_that_of_default_blocks_at_twice_the_load` and `congestion_of_rounds_ends_after_a_burst_in_every_seed` became expected failures, with unchanged bounds: window-1 and ties-1.

## 0.6.0

A model that wrote none of these changes gave the verdicts, which are model-labelled. It compared `50732311` with `69da1aa8`, and ran nothing.
It read every hunk that removes or changes a line of a test, a harness or the simulator, apart from imports. It judged the deleted files of `row add` and `row remove` by their tests' names.

The tests of window-1, window-2 and ties-1 have [changed again](#from-5fbb0534-to-16763ce2) since.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `congestion_of_rounds_ends_after_a_burst` | It began to fail. As `..._within_a_minute_after_a_burst`, it waits 42 s longer, and seed 0 joined the expected failure of [ties-1](bug-ties-1-backlog-drains-slowly.md). | **Weaker:** 58 s instead of 16 s. In 0.5.0, all nine seeds passed the old bound, so this records a regression. The bounds during the burst and the next 15 s are unchanged. |
| `test_http_payments_keep_up_with_commands_while_the_ledger_is_slow` | Requires at least 4 HTTP commits, and at most 2 fewer than commands, instead of as many. It is no longer an expected failure. | **Weaker** bound, by a third of about six payments. The run that showed [leads-5](bug-leads-5-token-fetch-timeout-fails-all-http.md) last, 5 against 6, now passes. With `intermittent_bug`, CI had tolerated any count from 4 to 9. |
| `latency_of_five_rows_holds_through_a_region_and_a_later_crash`, also with early cuts | The outage lasts 15 s instead of 75 s, and has no third failure, which needed a demotion. | **Weaker** in duration. The removal of demotion had also restored 500 ms for the first 5 s of the return. That failed with early cuts, and both cases are back at 2 s. Only the case with early cuts has the expected failure of [listed-26](bug-listed-26-return-of-a-region-exceeds-the-latency.md). |
| `key_from_an_inverted_hash_occupies_no_settlement_of_another_namespace` | Became an expected failure, with the restored hash of 0.5.0. The expected failure with a searched key is deleted. | **Weaker:** [tenants-1](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md) again needs no search. The deleted test also asserted that the conflict moves no money, and this one does not. |
| `rows_upgrade_in_turn_under_the_load_of_an_older_client` | Replaced by `rules_rise_while_a_node_stays_down_*`: a full stop, with one node declared lost and later emptied. | Same load and history check. **Weaker** in that no node of two releases runs together, a promise that is withdrawn. The refusal of an older release needs only one of three older nodes to exit, and no longer beside a running cluster. |
| The simulator's record of outcomes | For a client with ranges, `account_not_permitted` and `payment_not_found` count as "stored nothing". The latter need not be as new as the client's last block. | **Weaker** for those clients, which are new, but take a share of the calls. Nothing checks that such a denial was justified. Other clients are checked as before. |
| Seeded runs | Clients have credentials, and an upgrade is a full stop under load after which a minority stays down. | More coverage, and new checks of actors and checkpoints. **Weaker** for pinned seeds, which now replay other runs, and may miss their triggers. That was not checked. |
| `family_id_finds_every_settlement_wherever_it_is_stored` | Replaced by `parent_finds_its_settlements_wherever_they_are_stored`, with 12 cases instead of 16, and 20 parents instead of 40. | Stricter for new entries: refusals, ranges and an index rebuild. **Weaker** for those that 0.5.0 indexed by family, which have one unit test of three blocks instead of random merges, restarts and deletions. |

### As strict, or stricter

| Tests | Change | Verdict |
| --- | --- | --- |
| `test_saturated_links_of_12_nodes` | A strict expected failure of [window-2](bug-window-2-saturated-links-pause-commits.md), which also requires 90% of the links' capacity. | Stricter than with `intermittent_bug`: memory and saturation are always checked. It still tolerates gaps of 4 s, where 0.5.0 passed with 2 s. Because of the new rate bound, it would not notice a fix of the gap alone. |
| `test_failure_during_a_recovery_does_not_halt_commits` | As `test_commits_resume_after_*`, it lacks the check of the gap. A simulation is the expected failure of known-16. | As strict on real processes, where that gap was tolerated. Stricter in that a fix is noticed. |
| `known_bug_capacity_equals_that_of_default_blocks_at_twice_the_load` | Tries up to 128 seeds, because seed 0 began to pass. | Stricter, with the same bounds. |
| `national_run_of_two_generators_*` | Half of the accounts at twice the rate. The verifier ignores expiries on other runs' accounts. | As strict: no assertion changed, and each account has four times the load. A new unit test keeps the violation on the run's own accounts. |
| The tests, probes and planted bugs of changing rows, and the expected failures of rows-1 and rows-2 | Deleted. The checks of moves, votes and data loss count a plain majority again. | Mechanism deleted. As strict for fixed rows. |
| `checksum_covers_every_field_of_a_hold_and_of_a_capture`, and the samples of blocks and settlement IDs | Deleted with its hash, and restored. | Stricter: the checksum covers the whole encoded body again, the samples equal those of 0.5.0, and a new test pins its effects. |
| Wire samples, `files_have_fixed_bytes` and the other fixed hashes, the refusals of newer formats | Follow wire 6 and disk 4. | As strict. What 0.5.0 stored must still decode, and `disk-v3` is now required. That only the version field changed the hashes is their author's statement. |
| Go's `TestEndedContextSendsNothing`, Python's `test_result_of_another_operation_raises` | Expect no status and `unknown`, instead of `Invalid` and an exception. | As strict. The conformance suite is stricter: it no longer accepts the exception. |
| `legacy_state_of_a_caller_*`, `caller_can_neither_take_*`, `legacy_state_never_raises_a_remainder` | Any `legacy` field of a caller is invalid. The check of its leg count is gone with that input. | Stricter, with the same remainders and balances. |
| `bootstrap_continues_an_interrupted_restore`, `bad_object_fails_the_restore_*`, `create_ledger_with_wrong_supply` | Assert the refusals of seals-1 and newcomer-5, where they had relied on those bugs. | Stricter. They reach the same later assertions. |
| `id_with_two_senders_in_one_block_stays_lost` | It required the bug upgrades-1. Its replacement adds skipped, cancelled and repeated entries, and requires the exact recovery. | Stricter. |
| Lookups in `scopes.rs` and `scope_boundaries.rs` | Name a payment of `global` as `ledger:UUID`. One also expects `leg`, and one sends an admin's scope in its query. | As strict, and stricter. |
| `width_that_the_sample_finds_*` | Pads to 40 digits instead of 30. | As strict. New tests cover 6 and 32 digits outside the sample, and known-10 has expected failures again. |
| `family_is_found_in_every_block_*`, the client's `legacy_settlements::tests`, `restore_continues_from_history_*` | A repeated ID instead of a family, the batched reader, and the new deleter. | As strict, with the same values. |
| The simulator's audit and settlements | Reads up to 511 settlements per parent, and states no `legacy` field. It reads block times from a node's feed. | As strict: a longer list fails the run. |
| `new_clients_avoid_a_late_row_during_an_upgrade`, `node_files_of_an_earlier_release_*`, `validates_commands_*`, a mock reply of Python, fakes and harnesses | New versions, texts, fields and signatures. | As strict. |

## From `5fbb0534` to `16763ce2`

A model that wrote none of these changes reviewed them, and ran nothing. The verdicts are model-labelled, and the figures are the authors'.
It read every hunk that changes an existing test, harness, checker, simulator model or fixture, and the later changes of tests that this range added. `9e38e5f1` and `d14b7c7f` cancel.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `capacity_equals_that_of_default_blocks_at_twice_the_load` | The expected failure over 128 seeds became a passing test of seed 0, identical to that of `14d9c165`. | **Weaker, and passes by its seed.** The bounds are unchanged, and seed 8 of twelve still misses them. [window-1](bug-window-1-overload-onset-causes-resends.md) is partly open, so its expected failure was then restored beside that test. |
| `test_saturated_links_of_12_nodes` | No longer an expected failure of window-2, and identical to that of `14d9c165`. | Stricter for the gap: 2 s instead of 4 s. **Weaker** for the rate: 90% of the links' capacity is no longer required. Only a new simulation bounds it, at about 70%. |
| `test_saturated_gateway_commits_in_bounded_memory_after_a_halt`, added in this range | `6e49f5a6` shortened the load from 25 to 16 s, and requires each payment within 8 s, instead of two before the load ends. `0dcc241c` replaced the load's payments by reads. | **Weaker: a fault test's workload and timing changed,** with no recorded reason. It no longer has the single payments of [capacity-1](bug-capacity-1-gateway-overload-collapses.md). It would have passed after an early exit of `h2load`, which is now an error. |
| `bench`'s check of expiries, and its cases `late expiry` and `has not expired` | An expiry is late only after 5 s and three earlier blocks in which it was due (capacity-3). Blocks with 2,048 or more expiries in a shard do not count. | **Weaker** by those blocks. While every block has that many, no delay is a violation, although a shard's limit is higher with under 64 shards. Early expiries and late captures are checked as before. |
| `long_turn_sheds_only_the_busy_token_until_its_end`, `busy_thread_with_short_turns_sheds_nothing` | Deleted with the shedder of reads. `only_a_lasting_queue_limits_a_busy_token` and two system tests cover its replacement. | **Weaker:** the unit tests supply the measurements, so none drives the timer probe, or shows that a thread with short turns measures no queue. |
| The case `endless block` of `invalid_frame_ends_the_connection` | Sends 16 MiB instead of 64 KiB, because closing the connection at that size was the bug reports-31. | **Weaker** bound on the bytes read, by design. The code buffers no more, which no test asserts. A new test requires 431 below the bound. |

### As strict, or stricter

| Tests | Change | Verdict |
| --- | --- | --- |
| `congestion_of_rounds_ends_after_a_burst`, and `..._in_every_seed` | Pass again, identical to those of `14d9c165`. `..._within_a_minute_after_a_burst` is deleted. | Stricter: the same nine seeds, within 16 s instead of 58 s. The margin is about a tenth of the rate, so a change of timing can fail a seed ([ties-1](bug-ties-1-backlog-drains-slowly.md)). |
| `recovery_of_a_restarted_node_does_not_wait_for_the_background_lane`, added in this range | `42685ff0` raised the outage from 12 to 30 s, and the timeout from 10 to 25 s. | A fault test's timing and limit changed, because it passed without the fix. Stricter: the node needs 10 s with the fix, and over 40 s without it. |
| `reads_of_a_busy_writer_use_spare_slots_and_leave_its_batches_whole` | With four slots, a read takes 20 to 28 ms instead of at least 45 ms, because reads now have frames between slots. New cases have two slots and one. | Stricter: it gains an upper bound. The counts of batch frames are unchanged. |
| The load model's CPU weights | `Recovery` has the weight of niceness 0 instead of 5. | It follows the server. Every simulated recovery under load gets more CPU time, with unchanged bounds. |
| The history checker, the executor's reference and the import planner's serial ledger | Expect the order of refusals of rules 6 (scopes-17). The simulator passes the rules of a restored ledger's inherited blocks. | As strict where the history names its rules version, as the simulator's does. Any other history may have either order. |
| `random_wallet_blocks_of_rules_5_have_the_released_effects` | Its hold scenarios ran under the newest rules, and now under rules 5. | As strict: the same seeds and hash. |
| The simulator's audit | Splits its lookups at a query's key limit (sweep-10). | As strict: the same IDs. |
| The planted bug `SweepIgnoresKeep` | Moved into the function that requesters and predictions share. | As strict: the same violation must be found. |
| The system tests of clocks-11 and clocks-3 | No longer expected failures. Their timeouts rise from 195 to 280 s, and from 190 to 205 s. | Stricter, with the same faults and assertions. |
| The system tests of capacity-3 and -6, clocks-5 and -7, earlier-1, frames-4, libraries-9 and -12, migration-9, readers-8, -10, -13 and -14, reports-20, -24 to -27, -29 and -31, rules-6, and scopes-9, -13 and -17 | No longer expected failures. | Stricter, with unchanged steps. |
| `second_check_needs_only_a_config_read_after_a_slow_fetch` | The read runs in a shared task. | As strict: a failure confirms nothing, and the next check recovers at once. It also requires a confirmation to expire. |
| The executor's `Row`, and the unit tests of an abandoned write, a block's order and invalid times | Also check skipped rounds, a second permit, the export and a date with a time zone. | Stricter. |
| The unit tests of batches, pages, credits, JSON and retained blocks, the HTTP/2 harness and fuzz target, fake ledgers, and the wire samples | New signatures, fields and variants. `agrees_with_serde_json` moved. | As strict. No existing sample changed. The HTTP/2 tests keep the window of 1 MiB, while the server has 16 MiB. |

## After `96e4120c`

A model that did not write these changes checked them through `d5a1aa0f`, and ran nothing. The verdicts are model-labelled, and the figures are the authors'.
It read every hunk that changes an existing test, harness, checker, simulator model or fixture.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `commit_rate_recovers_after_repeated_stalls` | Runs seeds 0 to 39 instead of seed 0. Each must meet the unchanged bounds on the rate and the gap, and 1.3 sends per payment. The bound of 1.05 applies to their mean. | **Weaker: a fault test's limit changed after it failed,** at 1.147 with the fix of clocks-12. 4 of 32 seeds exceeded 1.05 before that fix, and 7 with it ([resends-1](bug-resends-1-resends-after-repeated-stalls.md)). Stricter for the rate and the gap. The former bound is now an expected failure over 100 seeds. |
| The three expected failures of [memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md) | Replaced by one with three new nodes, the same bound of 25%, and two pauses of each node; and by an ordinary test of the cache's factor. | **Weaker: the workload changed, and the bug is open.** After the partial fix, two were at their threshold (1,300 MiB against 1,297), and the third depended on luck in eight clusters. Growth without pauses, twelve nodes, and the bound of 5% from the start of an overload have no expected failure now. |
| The two `quorum_config_*` tests, `revocation_of_a_token_waits_for_a_majority_of_the_voters`, and the four unit tests of `token_lease.rs` | Replaced by two `confirmed_config_*` tests, because every lease now starts before a barrier (feeds-5). | Stricter about an outdated majority, and most of the tested code is deleted. **Weaker:** no unit test checks that a lease starts before its request, or that a confirmation expires. |
| The history checker's date of a period | Accepts one more date for an account whose block may have removed all its period limits (rules-9). With several updates in a block, the date may also follow from the fields' old values. | **Weaker** by those dates, also under rules 5, and changed after two seeds failed ([sweep-11](bug-sweep-11-checker-omits-states-between-updates.md)). Rules 6 permit those states. The executor's models check the exact usage. |
| `batch_that_waits_for_another_is_dropped_with_its_connection` | Unchanged, but a batch that waits for 2 s now gets 429 (relays-4). | **Weaker:** its abandoned batch would wait about 4 s, so the test probably passes without the fix of frames-1. |
| `test_typescript_call_fails_over_while_it_waits_for_a_connection` | No longer an expected failure of libraries-3, with timeouts of 24 s and 4 s instead of 6 s and 1 s. A second test has a gateway that accepts connections. | **A fault test's timing changed,** so it permits a slower library. The ratio is the same, and the former library still fails. With the former timeouts, the fixed one needed 4 to 5 of its 6 s of CPU time. |
| `test_partial_refund_of_a_generated_java_client_commits` | The expected failure is replaced by a check of the OpenAPI document (reports-11). | **Weaker:** it sends no request, and the former body with `"legs": []` still gets 400, so a client must be generated again. It covers every schema. |
| `known_bug_row_with_an_edited_parent_is_found_without_its_results_file` | Renames the file, because `--results /dev/null` no longer hides the edit. | A narrower trigger, as the bug is. The former one is an ordinary test. |

### As strict, or stricter

| Tests | Change | Verdict |
| --- | --- | --- |
| The system tests of clocks-2, -6, -8, -9 and -12, heads-7, libraries-2, migration-5, newcomer-1 and -3, readers-7, -11 and -12, recovery-2, reports-22, rules-8 and -9, scopes-15 and seals-5 | No longer expected failures. That of clocks-12 now runs all of its 24 pauses, and declares 120 s instead of 30. | Stricter, with the same faults and limits. |
| The tests of clocks-13, libraries-6, listed-16, readers-4 and -15, scopes-2, -3 and -4, seals-4, snapshots-1 and tenants-1 | No longer expected failures, and each has further assertions, cases or seeds. That of clocks-13 no longer accepts an exit. | Stricter. The remainders of listed-16 and scopes-3 have new expected failures. |
| The system test of rules-11 | No longer an expected failure. It waits 30 s instead of 8 for two calls, and requires their exact results and balances. | Stricter: the bug was an endless loop. |
| `test_closing_leaves_held_money_to_the_merchant` | Injects its hold before the `Sweep`, because the recipe no longer calls `sweep_account`. | As strict, with the same assertions. |
| The executor's three models of period usage; `contested_key_is_a_conflict_only_once_it_has_a_record`; the fixture of `deferred_actors.rs` | Under rules 6, the models apply each update by itself (rules-9), and a block refuses an excessive contestant at once (rules-6). The fixture, which imitates 0.5.0, executes under rules 5 (rules-8). | As strict: the former expectations remain for rules 5, except in `hold_usage.rs`, which has only the newest rules. |
| `chain_of_sweeps_commits_at_the_pass_limit_with_the_amounts_that_it_has_moved`; the reference model of sweeps | The chain executes under rules 5, and a new test requires no short sweep under rules 6. The model has the serial pass (listed-13). | Stricter. |
| `any_order_within_stages_gives_the_outcomes_of_file_order` | 4,500 cases instead of 3,000. A third have unreadable accounts, and only those may have uncertain predictions. | Stricter. |
| `every_command_needs_exactly_its_actions_and_ranges` | An import no longer needs its accounts in the read ranges (readers-4). | As strict: the test now requires its success without them. |
| `account_filter_omits_the_legs_of_other_accounts`; the conformance tests' `normalize_value` | The first expects the leg's index. The second ignores the new field `leg_indices`, which a new test checks. | As strict. |
| The unit tests of the page budget, the connection table, the planner and `durable_file`; harnesses, fake ledgers and the simulator's restore | New signatures and fields. `durable_file` moved to another crate. | As strict. |
| The samples of wire protocol 6 | New fields in two answers and four sequencer messages. | That protocol is not released. No sample of a released format changed. |
| `random_files_get_the_outcomes_of_serial_submission` | For the profile of `global` with read ranges, a mint to an unreadable account is expected to be forbidden (sheets-1). | As strict, with the same seeds: the test requires that such a file applies nothing. |
| `test_archived_lookup_does_not_fail_the_calls_that_a_library_merges_with_it` | An expected failure again, because waits-2 undid that part of the fix. Its refund moved to `test_archived_refund_does_not_fail_other_payments`. | The same assertions and limits, but the lookups no longer pass. This row is by the change's author. |
| `known_bug_requested_audit_finds_silent_corruption_of_an_old_object` | Replaced by `request_finds_silent_corruption_of_old_objects`, which polls the schedule, because the read now follows the audit (known-6). | It corrupts two objects instead of one, and requires the exact restorable block. [Checked below](#after-069100bb). |
| `test_installed_library_runs_its_example` | It substitutes both account IDs in one pass. A random payer that contained `1002` was corrupted, which failed one run. | As strict: the same examples and assertion. This row is by the change's author. |
| `known_bug_accepted_payment_does_not_commit_after_its_revocation`; the system test of leases-4 | The first is split. With a recorded certificate it passes, on 16 runs instead of one. With its unrecorded certificate it stays an expected failure, under a longer name. The second is no longer an expected failure. | Stricter. This row is by the change's author. |
| `settlement_that_an_unscoped_credential_imported_into_0_5_0_counts` | `cf65c56d` renamed it to `settlement_that_a_global_credential_imported_into_0_5_0_counts`. With ranges, a record of block 49 now counts (upgrades-3), and a new case requires that one of block 50 does not. | As strict, apart from that intended change: the other three cases, the fixture and both assertions are the same. Checked by the developer `scan`, a model, which did not write it. The inverted case was the only one with ranges, and nothing tested a forger's effect on the scan. The tests of respell-1 and -2 now do. |

## The intermittent and weakened tests of 0.5.0

[weakened-tests](weakened-tests.md) has their state, and the checks of the tests of frames-1 and libraries-6.
It replaced three tests: `test_commit_rate_recovers_after_repeated_stalls`, whose bound now follows the lower of two calibrations; the test of frames-1; and a tied node's restart in a partition.

## After `069100bb`

A model that did not write these changes checked them through `93e48351`. The verdicts are model-labelled.
Its runs shared a machine with load averages of 90 to 215 on 32 cores.

### Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `test_commit_rate_recovers_after_repeated_stalls` (flaky-1) | The 70% apply to the lower of two calibrations. The load, the faults and the gap bound are unchanged. | **Weaker: a fault test's limit changed after it failed.** The test was wrong to trust one calibration, but the second can only lower the bound: to 27% of the offered rate, at the extremes that its author measured. A run at 54% now passes, and that was the reported symptom. It has not failed on a build with known-18. The author's ten runs had niceness -19, which the test does not set. The simulator keeps the exact bound. **The change was therefore reverted.** |
| `tied_node_answers_no_read_*` (weak-12) | Replaces the partition that `82d89e8a` removed from `suspension_survives_a_restart`. | Stricter than 0.5.0, which had no such test, and a planted bug fails it. **Weaker than the original,** which required that no replica serves and that all are disputed. It reads only from the second block after the watermark, and checks no write. |
| The simulator's count of duplicate IDs (sweep-13) | Ignores a process that has run with an injected miscomputation. | **Weaker** by that process's whole life, also before and after the injection. The check was wrong, because that process's blocks are wrong by construction. Every other count and the history checker remain. |

### As strict, or stricter

| Tests | Change | Verdict |
| --- | --- | --- |
| `test_stalling_follower_whose_sibling_fails_does_not_delay_payments` (flaky-4) | Sets niceness -19 if it may. | As strict: the same load, stalls and 3 s. Other programs made the stall longer than the test states. It passed 2 of 2 runs. **Without `CAP_SYS_NICE` it is as intermittent as before:** 3 of 3 runs on busy cores failed, with 3.1 to 4.5 s. |
| `batch_that_waits_for_another_is_dropped_with_its_connection` (frames-1) | Abandons both batches, with 32,000 payments instead of 20,000, and a wait of 400 ms instead of 1 s. | Stricter. The former test was wrong, because a 429 hid the bug. The test of relays-4 still requires that a first batch commits whole. On a slow machine, the second batch may not be waiting yet, and the test then passes without the fix. |
| The hold races and the wallet's history (weak-5) | The bounds from before `d180f66e`. | Stricter. The mass expiry repeats only its setup. Three blocks of 200 ms are checked only in the simulator, without the final audit. |
| `request_finds_silent_corruption_of_old_objects` (known-6) | Replaces the expected failure, and waits for the pass instead of the audit. | Stricter, for what `backup create` and `backup seal` wait for. It passed 100 of 100 runs. |
| `test_restore_reports_the_blocks_of_a_second_generation_as_lost` (leases-1); the system test of leases-4 | No longer expected failures. | Stricter, with the same steps. The first detects the bug in `069100bb`. Its new variant with a nested abandonment only times out there. The remainders of both bugs have no expected failure. |
| The expected failure of clients-12 | Split by whether the certificate is recorded. | Stricter: the former trigger is still an expected failure, and the recorded case also requires that the ID stays unused. The remainder for a deferred operation has no test. |
| `settlement_that_a_global_credential_imported_into_0_5_0_counts` | A credential with ranges now counts too (upgrades-3). | As strict: the expectation follows the fix, and a new case checks its last block. |
| `test_installed_library_runs_its_example` | Substitutes both IDs in one pass. | As strict. The former substitution was wrong. |
| The offline backups, the verified block, truncated bodies and `own-files` | Restored or added assertions. | Stricter. |
| `test_archived_refund_does_not_fail_other_payments`, the tests of distant rounds and of conflicting updates, `Row`, and two samples of wire protocol 6 | Extracted functions, and new fields. | As strict. No fixture of a released format changed. |

No other expected failure was deleted. The later commits through `a27a7dba` only add tests, and require longer messages in two tests of the import. They were read, and not run.

### Repeated runs of the new tests

| Tests | Result |
| --- | --- |
| The expected failures of waits-1, feeds-5, parsers-1 and connect-4 | Each showed its bug in 5 of 5 runs. That of feeds-5 accepts any failed payment, and that of parsers-1 any closed connection. |
| Those of independent-1, readers-5, rules-9, scopes-10 and seals-3 | 10 of 10 runs each |
| Those of sweep-6, capacity-2 and the verification's age | One run each. They are simulations, so only a change of the code changes their verdicts. |
| `test_backup_and_seal_find_silent_corruption_of_old_history` | Passed 5 of 5 runs, in 56 to 69 s of its 330. It failed 3 of 3 with `069100bb`: twice at `backup create`, and once only at `backup seal`. |
| The tests of frames-1 and onset-1, the mass expiry and the wallet's history | Passed 3 of 3 runs, together on two cores |

### Later changes

Another model read these, and did not run them.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's comparison of a state with its checkpoint (sweep-15) | Skips a process that has run with an injected miscomputation. | The former check was wrong. **Slightly weaker:** it skips all shards of that process until it restarts. |
| `read_files` of the cluster tests | Omits a file that is deleted between the listing and its read. A tail's deletion had failed `failed_verification_causes_the_repair_of_silent_corruption` once. | As strict. The former helper was wrong beside running nodes. |
| `transfers_of_another_tenant_do_not_extend_a_scan` (respell-1) | Now `*_extend_a_scan_by_a_bounded_range`: 47 lookups instead of 2, and still an empty list. | As strict. The former expectation was wrong, because it hid a later imported refund. |

### The slow cluster that was not slow

`test_backlog_of_a_slow_cluster_is_rejected_far_below_the_memory_limit` failed a full CI run at `fc8a9ffe`, and 5 of 50 repeats. It lets the node run for 4 ms after each pause, and expects a 429 within 15 s.
With pauses of 0.1 s, the node still answered about 850 of the 1,000 offered batches per second in the slowest passing repeats, so the trigger was probably at its threshold. The failing repeats' counts were lost to an error of the probe.

The pauses now take 0.25 s, with the same load and bound. 50 of 50 repeats got a 429, 49 of them within 6 s and one after about 11 s. 0.5.0 gave none in 8 of 8, so the test still fails without the fix.
This changes a fault test's timing after it failed. Another model read the change and those repeats. It found the former test probably wrong, which is not proven, and saw no bug of the product.
The new one is as strict for capacity-1, and otherwise **slightly weaker**, because a heavier overload passes a less sensitive gateway. It may still fail now and then.
