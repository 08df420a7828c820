//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_types::NodeId;

use crate::clocks::{HOUR_MICROS, check_block_times};
use crate::cluster::{Cluster, create_genesis, from_millis, from_secs};

/// Returns the time from the leader's crash to the next election. For 3 s before the crash, each
/// message takes up to 3 s with `delay_probability`, so that later ones overtake it.
fn measure_election_delay(phase: Duration, delay_probability: f64) -> Duration {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.conditions.long_delay_probability = delay_probability;
    cluster.run_for(from_secs(3) + phase);
    cluster.conditions.long_delay_probability = 0.0;
    cluster.wait_for_progress(from_secs(5));
    let leader = cluster.get_leader();
    cluster.crash_machine(leader);
    cluster.wait_until("a new leader", from_secs(10), |cluster| cluster.find_leader().is_some())
}

/// known-22
#[test]
#[should_panic(expected = "overtaken messages postponed the election")]
fn known_bug_overtaken_messages_do_not_postpone_an_election() {
    let [normal, delayed] = [0.0, 0.3].map(|probability| {
        let phases = (0..200).step_by(10).map(from_millis);
        phases.map(|phase| measure_election_delay(phase, probability)).max().unwrap()
    });
    assert!(normal <= from_millis(560), "without delays, the election took {normal:?}");
    assert!(delayed <= from_millis(560), "overtaken messages postponed the election: {delayed:?}");
}

/// reports-3
#[test]
#[should_panic(expected = "is off by")]
fn known_bug_block_time_is_right_after_a_recovery_with_two_clocks_that_disagree() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.get_machine(NodeId(1)).clock_offset_micros = -HOUR_MICROS;
    cluster.crash_machine(NodeId(2));
    cluster.run_for(from_secs(1));
    cluster.stop_machine(NodeId(1));
    cluster.run_for(from_secs(10));
    cluster.start_process(NodeId(1));
    cluster.wait_for_progress(from_secs(3));
    check_block_times(&mut cluster, from_secs(1), 0);
}
