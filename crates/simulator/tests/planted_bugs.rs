//! The random runs can fail: each planted bug makes a named check fail on one of the first seeds.

use std::panic::{self, AssertUnwindSafe};

use mergeledger_checker::ViolationKind;
use mergeledger_executor::planted_bugs as rule_bugs;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_simulator::{
    ClusterParameters, RunReport, get_upgrade_seed, run_modified_seed, run_modified_wallet_seed,
    run_wallet_seed, sweep_seeds,
};

/// The same seeds pass without a planted bug, in `seeds.rs`.
const SEED_COUNT: u64 = 2000;
const WALLET_SEED_COUNT: u64 = 400;

/// `plant` runs at the start of each seed, on that seed's thread.
fn assert_bug_is_caught(expected_message: &str, plant: impl Fn(&mut ClusterParameters) + Sync) {
    assert_seed_fails(expected_message, SEED_COUNT, |seed| run_modified_seed(seed, &plant));
}

fn assert_wallet_bug_is_caught(expected_message: &str, bug: rule_bugs::PlantedBug) {
    assert_seed_fails(expected_message, WALLET_SEED_COUNT, |seed| {
        rule_bugs::plant_bug(bug);
        run_wallet_seed(seed)
    });
}

/// A panic counts only if its message contains `expected_message`.
fn assert_seed_fails(
    expected_message: &str,
    seed_count: u64,
    run: impl Fn(u64) -> RunReport + Sync,
) {
    let report = sweep_seeds(0..seed_count, 2, 1, |seed| {
        let result = panic::catch_unwind(AssertUnwindSafe(|| run(seed)));
        result.unwrap_or_else(|payload| match payload.downcast_ref::<String>() {
            Some(message) if message.contains(expected_message) => panic::resume_unwind(payload),
            _ => RunReport::default(),
        })
    });
    assert!(
        !report.failures.is_empty(),
        "none of {seed_count} seeds failed with {expected_message:?}"
    );
    println!("seed {} failed with {expected_message:?}", report.failures[0].seed);
}

/// An ID that executes twice is twice in the export, and once in the lookups.
fn assert_export_audit_fails(bug: PlantedBug) {
    assert_bug_is_caught("the export and the lookups", |_| plant_bug(bug));
}

fn assert_checker_reports(kind: ViolationKind, bug: PlantedBug) {
    let message = format!("the history breaks a promise: {} {kind:?}", kind.get_promise());
    assert_bug_is_caught(&message, |_| plant_bug(bug));
}

/// A cut names an entry that no disk holds, so the shard halts.
#[test]
fn acknowledgement_before_fsync_fails_the_recovery_check() {
    assert_bug_is_caught("until every node has recovered", |_| {
        plant_bug(PlantedBug::AcknowledgeBeforeFsync)
    });
}

#[test]
fn recycling_the_log_at_the_checkpoint_fails_the_recovery_check() {
    assert_bug_is_caught("until every node has recovered", |_| {
        plant_bug(PlantedBug::RecycleLogAtCheckpoint)
    });
}

#[test]
fn restarted_voter_that_votes_at_once_fails_the_raft_log_check() {
    assert_bug_is_caught("is out of range", |parameters| {
        parameters.limits.sequencer.restarted_voter_votes_at_once = true;
    });
}

/// rules-3.
#[test]
fn rules_that_wait_for_every_node_let_a_count_limit_stop_a_shard() {
    assert_seed_fails("exceeds its reservation", WALLET_SEED_COUNT, |index| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::InexactCountUnderflows);
        run_modified_wallet_seed(get_upgrade_seed(index), |parameters| {
            parameters.limits.sequencer.rules_wait_for_every_node = true;
        })
    });
}

#[test]
fn leader_that_accepts_any_head_lets_old_disks_fork() {
    assert_bug_is_caught("fork: ", |parameters| {
        parameters.limits.sequencer.leader_accepts_any_head = true;
    });
}

#[test]
fn missing_grant_read_as_a_full_grant_fails_the_digest_comparison() {
    assert_bug_is_caught("fork: nodes", |_| plant_bug(PlantedBug::MissingGrantIsFull));
}

#[test]
fn duplicate_check_that_skips_history_fails_the_export_audit() {
    assert_export_audit_fails(PlantedBug::DuplicateCheckSkipsHistory);
}

#[test]
fn append_that_does_not_extend_its_check_fails_the_export_audit() {
    assert_export_audit_fails(PlantedBug::AppendDoesNotExtendCheck);
}

#[test]
fn id_window_with_a_gap_fails_the_export_audit() {
    assert_export_audit_fails(PlantedBug::IdWindowHasGap);
}

#[test]
fn id_window_without_the_deferred_queue_fails_the_export_audit() {
    assert_export_audit_fails(PlantedBug::IdWindowOmitsDeferredQueue);
}

#[test]
fn id_window_without_the_unfinished_block_fails_the_digest_comparison() {
    assert_bug_is_caught("fork: nodes", |_| plant_bug(PlantedBug::IdWindowOmitsUnfinishedBlock));
}

#[test]
fn expired_entry_that_executes_fails_the_export_audit() {
    assert_export_audit_fails(PlantedBug::ExpiredEntryExecutes);
}

#[test]
fn grant_without_the_deferred_demands_fails_the_message_validation() {
    assert_bug_is_caught("entry index is ", |_| plant_bug(PlantedBug::GrantIgnoresDeferredDemands));
}

#[test]
fn reply_without_its_cold_operations_is_a_conflicting_outcome() {
    assert_checker_reports(
        ViolationKind::ConflictingOutcomes,
        PlantedBug::ReplyOmitsColdOperations,
    );
}

#[test]
fn reply_with_the_indices_of_the_entry_is_a_conflicting_outcome() {
    assert_checker_reports(ViolationKind::ConflictingOutcomes, PlantedBug::ReplyUsesEntryIndices);
}

#[test]
fn uncut_batch_reported_as_committed_is_a_lost_outcome() {
    assert_checker_reports(ViolationKind::LostOutcome, PlantedBug::UncutBatchCountsAsCommitted);
}

#[test]
fn early_reply_without_its_undecided_operations_is_a_conflicting_outcome() {
    assert_checker_reports(
        ViolationKind::ConflictingOutcomes,
        PlantedBug::EarlyReplyOmitsUndecided,
    );
}

#[test]
fn read_that_ignores_its_minimum_block_is_rejected_by_the_client() {
    assert_bug_is_caught("ended with Err(UnexpectedResponse)", |_| {
        plant_bug(PlantedBug::ReadIgnoresMinimumBlock)
    });
}

#[test]
fn read_barrier_at_the_watermark_is_a_stale_read() {
    assert_checker_reports(ViolationKind::StaleRead, PlantedBug::CurrentBlockIsWatermark);
}

#[test]
fn sibling_decisions_without_undecided_operations_are_a_conflicting_outcome() {
    assert_checker_reports(
        ViolationKind::ConflictingOutcomes,
        PlantedBug::SiblingDecisionsOmitUndecided,
    );
}

#[test]
fn sibling_decisions_that_extend_the_id_check_fail_the_export_audit() {
    assert_export_audit_fails(PlantedBug::SiblingDecisionsExtendCheck);
}

#[test]
fn mismatch_that_stops_the_writer_stops_a_correct_node() {
    assert_bug_is_caught("disagrees with the majority", |_| {
        plant_bug(PlantedBug::MismatchStopsWriter)
    });
}

#[test]
fn result_of_one_execution_breaks_a_promise() {
    assert_bug_is_caught("the history breaks a promise", |_| {
        plant_bug(PlantedBug::OneExecutionIsVerified)
    });
}

#[test]
fn sweep_that_ignores_its_keep_breaks_a_limit() {
    assert_bug_is_caught("P2 LimitBroken", |_| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::SweepIgnoresKeep)
    });
}

#[test]
fn sweep_that_ends_with_a_short_grant_is_a_short_sweep() {
    assert_bug_is_caught("P6 ShortSweep", |_| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::ShortSweepGrantIsFinal)
    });
}

#[test]
fn cap_that_each_early_block_gets_anew_is_a_broken_limit() {
    assert_bug_is_caught("P2 LimitBroken", |_| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::BlockResetsCapUsage)
    });
}

#[test]
fn cap_usage_that_outlasts_its_window_is_an_unjustified_refusal() {
    assert_bug_is_caught("P6 UnjustifiedRefusal", |_| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::WindowKeepsCapUsage)
    });
}

#[test]
fn early_reset_of_period_usage_is_a_broken_limit() {
    for bug in
        [rule_bugs::PlantedBug::MidnightResetsMonth, rule_bugs::PlantedBug::NewOffsetResetsUsage]
    {
        assert_bug_is_caught("P2 LimitBroken", |_| rule_bugs::plant_bug(bug));
    }
}

#[test]
fn missed_reset_of_period_usage_is_an_unjustified_refusal() {
    for bug in [rule_bugs::PlantedBug::MidnightKeepsDay, rule_bugs::PlantedBug::MonthEndKeepsMonth]
    {
        assert_bug_is_caught("P6 UnjustifiedRefusal", |_| rule_bugs::plant_bug(bug));
    }
}

#[test]
fn floor_or_ceiling_that_ignores_held_funds_is_a_broken_limit() {
    assert_wallet_bug_is_caught("P2 LimitBroken", rule_bugs::PlantedBug::FloorIgnoresHeld);
    assert_wallet_bug_is_caught("P2 LimitBroken", rule_bugs::PlantedBug::CeilingIgnoresHeld);
}

#[test]
fn sweep_that_counts_held_funds_as_kept_is_a_broken_limit() {
    assert_wallet_bug_is_caught("P2 LimitBroken", rule_bugs::PlantedBug::SweepKeepIncludesHeld);
}

#[test]
fn early_reset_of_a_count_is_a_broken_limit() {
    assert_wallet_bug_is_caught("P2 LimitBroken", rule_bugs::PlantedBug::BlockResetsCount);
}

#[test]
fn missed_reset_of_a_count_is_an_unjustified_refusal() {
    assert_wallet_bug_is_caught(
        "PeriodCountExceeded, account",
        rule_bugs::PlantedBug::MidnightKeepsCount,
    );
}

#[test]
fn void_that_a_freeze_refuses_is_an_unjustified_refusal() {
    assert_wallet_bug_is_caught("P6 UnjustifiedRefusal", rule_bugs::PlantedBug::FreezeRefusesVoid);
}

#[test]
fn capture_of_frozen_funds_fails_the_validation_of_held_changes() {
    assert_wallet_bug_is_caught(
        "is invalid for Account",
        rule_bugs::PlantedBug::CaptureIgnoresFreeze,
    );
}

#[test]
fn capture_that_ignores_period_limits_is_a_broken_limit() {
    assert_wallet_bug_is_caught(
        "P2 LimitBroken",
        rule_bugs::PlantedBug::CaptureIgnoresPeriodLimits,
    );
}

#[test]
fn refund_that_uses_period_limits_is_an_unjustified_refusal() {
    assert_wallet_bug_is_caught(
        "P6 UnjustifiedRefusal",
        rule_bugs::PlantedBug::RefundUsesPeriodLimits,
    );
}

#[test]
fn early_expiry_is_reported() {
    assert_wallet_bug_is_caught("P2 EarlyExpiry", rule_bugs::PlantedBug::HoldExpiresEarly);
}

#[test]
fn capture_after_the_expiry_is_reported() {
    assert_wallet_bug_is_caught("P2 LateCapture", rule_bugs::PlantedBug::HoldExpiresLate);
}

#[test]
fn missed_expiry_on_an_idle_ledger_is_reported() {
    assert_wallet_bug_is_caught("P6 LateExpiry", rule_bugs::PlantedBug::IdleShardExpiresNothing);
}

#[test]
fn settlement_without_the_code_of_its_hold_is_reported() {
    assert_wallet_bug_is_caught("P2 WrongSettlement", rule_bugs::PlantedBug::HoldLosesCode);
}

#[test]
fn hold_above_the_limit_of_its_shard_is_reported() {
    assert_wallet_bug_is_caught("as open hold", rule_bugs::PlantedBug::HoldLimitIsOneHigher);
}

#[test]
fn release_that_restores_the_wrong_usage_is_a_wrong_read() {
    assert_wallet_bug_is_caught(
        "WrongRead: account",
        rule_bugs::PlantedBug::ReleaseRestoresAnyPeriod,
    );
    assert_wallet_bug_is_caught(
        "WrongRead: account",
        rule_bugs::PlantedBug::ReleaseRestoresNothing,
    );
}

#[test]
fn restore_that_omits_captures_of_open_holds_fails_the_audit() {
    assert_wallet_bug_is_caught(
        "held amounts differ from the remainders",
        rule_bugs::PlantedBug::RestoreKeepsRemainder,
    );
}

#[test]
fn parent_state_without_the_id_window_is_an_exceeded_parent() {
    assert_seed_fails("P2 ParentExceeded", WALLET_SEED_COUNT, |seed| {
        plant_bug(PlantedBug::ParentStateOmitsIdWindow);
        run_wallet_seed(seed)
    });
}

#[test]
fn key_that_executes_twice_fails_the_digest_comparison() {
    assert_wallet_bug_is_caught("fork: nodes", rule_bugs::PlantedBug::UnfinishedKeyStaysUnused);
}

/// history-1
#[test]
fn checkpoint_without_the_actors_of_deferred_payments_fails_the_comparison_of_copies() {
    assert_bug_is_caught("a checkpoint does not reproduce queue", |_| {
        rule_bugs::plant_bug(rule_bugs::PlantedBug::CheckpointOmitsActors)
    });
}
