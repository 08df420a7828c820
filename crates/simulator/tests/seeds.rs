//! Random runs. `mergeledger-simulator --trace SEED` replays a failure.

use std::num::NonZeroUsize;
use std::time::Duration;

use mergeledger_simulator::{
    ClusterParameters, Probe, run_modified_seed, run_seed, run_wallet_seed, sweep_seeds,
};

/// Only wallet runs reach these.
const WALLET_PROBES: [Probe; 13] = [
    Probe::CountRefusal,
    Probe::Hold,
    Probe::Capture,
    Probe::Void,
    Probe::Refund,
    Probe::Expiry,
    Probe::ExceededParent,
    Probe::ExpiredHold,
    Probe::MissingParent,
    Probe::HoldLimit,
    Probe::ScopeRefusal,
    Probe::RestoredLedger,
    Probe::RestoredCheckpoint,
];

#[test]
fn random_runs_keep_every_promise_and_reach_every_probe() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    let seed_count = if std::env::var_os("CI").is_some() { 5000 } else { 2000 };
    let report = sweep_seeds(0..seed_count, thread_count, 3, run_seed);
    assert_eq!(report.failures, []);
    for &probe in Probe::ALL.iter().filter(|probe| !WALLET_PROBES.contains(probe)) {
        assert!(report.probes.get_count(probe) > 0, "no run reached {probe:?}");
    }
    let deferral_count = report.probes.get_count(Probe::Deferral);
    assert!(deferral_count >= seed_count, "{seed_count} seeds had only {deferral_count} deferrals");
}

#[test]
fn wallet_runs_keep_every_promise_and_reach_their_probes() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    let seed_count = if std::env::var_os("CI").is_some() { 1000 } else { 400 };
    let report = sweep_seeds(0..seed_count, thread_count, 3, run_wallet_seed);
    assert_eq!(report.failures, []);
    let faults = [Probe::LeaderChange, Probe::PowerLoss, Probe::InstalledSnapshot, Probe::Deferral];
    for probe in WALLET_PROBES.into_iter().chain(faults) {
        assert!(report.probes.get_count(probe) > 0, "no run reached {probe:?}");
    }
}

#[test]
fn miscomputed_release_beside_a_refund_stops_only_its_row() {
    assert!(run_wallet_seed(2563).probes.get_count(Probe::DetectedDivergence) > 0);
}

#[test]
fn every_operation_gets_an_outcome_at_the_longest_block_interval() {
    let report = sweep_seeds(0..40, 2, 1, |seed| {
        run_modified_seed(seed, |parameters| {
            parameters.genesis.block_interval = Duration::from_secs(10)
        })
    });
    assert_eq!(report.failures, []);
}

#[test]
fn frequent_archive_loss_drops_no_last_copy_and_is_repaired() {
    let report = sweep_seeds(0..200, 2, 1, |seed| {
        run_modified_seed(seed, ClusterParameters::maximize_archive_loss)
    });
    assert_eq!(report.failures, []);
    assert!(report.probes.get_count(Probe::LostObject) >= 200);
}

/// digests-6. In this seed, a shard of a miscomputing node has a correct digest and wrong messages.
#[test]
fn wrong_messages_of_a_verified_block_reach_no_second_row() {
    run_seed(39104);
}

/// In this seed, a wrong copy of a block is logged while the task that finishes that block runs.
#[test]
fn wrong_copy_of_a_block_in_execution_stops_no_correct_node() {
    run_seed(951);
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..40 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
    for seed in 0..10 {
        assert_eq!(run_wallet_seed(seed), run_wallet_seed(seed), "wallet seed {seed}");
    }
}

/// sweep-5
#[test]
fn destroyed_voter_outside_the_applied_configuration_is_declared_lost() {
    for seed in [12_405, 65_577, 82_980] {
        run_seed(seed);
    }
}

/// sweep-6
#[test]
fn latency_recovers_within_three_seconds_of_an_outage() {
    for seed in [12_286, 13_762, 21_240] {
        run_seed(seed);
    }
}

/// sweep-7
#[test]
fn move_ends_with_a_readable_majority_beside_a_diverged_node() {
    run_seed(24_138);
}

/// sweep-8
#[test]
fn settlements_without_a_parent_are_decided_with_the_smallest_log_queue() {
    for seed in [1_000_409, 1_002_159] {
        run_wallet_seed(seed);
    }
}
