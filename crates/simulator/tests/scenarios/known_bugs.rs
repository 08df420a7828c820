//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_simulator::{
    CallerOptions, LoadSimulation, NORMAL_LATENCY, NodeAction, PaymentMix,
};
use mergeledger_types::NodeId;

use crate::load::{DEFAULT_INTERVAL, create_parameters};

/// known-17: node 6 lacks 75% of its CPU time, at 86% of the cluster's capacity.
#[test]
#[should_panic(expected = "commits stopped")]
fn known_bug_commits_continue_when_the_sibling_of_an_overloaded_follower_fails() {
    let mut parameters = create_parameters(2, 20.0, DEFAULT_INTERVAL);
    parameters.hardware.slowdowns[5] = 4.0;
    let mut simulation = LoadSimulation::new(&parameters, 0);
    simulation.add_caller(&CallerOptions::new(PaymentMix::Peak, 2.4e6));
    let report = simulation.run_step(Duration::from_secs(6)).callers[0];
    assert!(report.max_commit_gap <= NORMAL_LATENCY, "before the failure: {report}");
    simulation.cluster.apply_to_node(NodeId(5), NodeAction::Kill);
    let report = simulation.run_step(Duration::from_secs(10)).callers[0];
    assert!(report.max_commit_gap <= NORMAL_LATENCY, "commits stopped: {report}");
}
