//! The random runs can fail: each planted bug makes one of the first seeds fail.

use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_simulator::{ClusterParameters, run_modified_seed, sweep_seeds};

/// The same seeds pass without a planted bug, in `seeds.rs`.
const SEED_COUNT: u64 = 1000;

/// `plant` runs at the start of each seed, on that seed's thread.
fn assert_bug_is_caught(plant: impl Fn(&mut ClusterParameters) + Sync) {
    let report = sweep_seeds(0..SEED_COUNT, 2, 1, |seed| run_modified_seed(seed, &plant));
    assert!(!report.failures.is_empty(), "{SEED_COUNT} seeds passed despite the bug");
}

#[test]
fn acknowledgement_before_fsync_is_caught() {
    assert_bug_is_caught(|_| plant_bug(PlantedBug::AcknowledgeBeforeFsync));
}

#[test]
fn restarted_voter_that_votes_at_once_is_caught() {
    assert_bug_is_caught(|parameters| {
        parameters.limits.sequencer.restarted_voter_votes_at_once = true;
    });
}

#[test]
fn missing_grant_read_as_a_full_grant_is_caught() {
    assert_bug_is_caught(|_| plant_bug(PlantedBug::MissingGrantIsFull));
}

#[test]
fn recycling_the_log_at_the_checkpoint_is_caught() {
    assert_bug_is_caught(|_| plant_bug(PlantedBug::RecycleLogAtCheckpoint));
}

#[test]
fn duplicate_check_that_skips_history_is_caught() {
    assert_bug_is_caught(|_| plant_bug(PlantedBug::DuplicateCheckSkipsHistory));
}

#[test]
fn read_that_ignores_its_minimum_block_is_caught() {
    assert_bug_is_caught(|_| plant_bug(PlantedBug::ReadIgnoresMinimumBlock));
}
