//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE, create_leg, run_custom_scenario};
use crate::overload::check_latency_of_many_callers;

/// known-19
#[test]
#[should_panic(expected = "many callers wait")]
fn known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops() {
    check_latency_of_many_callers(4.0);
}

/// rounds-2. Nodes 1 and 5 are in different rows and share no shard.
#[test]
#[should_panic(expected = "rounds-2: the median latency is")]
fn known_bug_failed_nodes_in_two_rows_keep_the_latency_of_contended_payments() {
    let create_parameters = |seed| ClusterParameters {
        max_latency: Duration::from_millis(20),
        ..ClusterParameters::new(6, 3, 6, seed)
    };
    run_custom_scenario(create_parameters, |ledger| {
        for node in [1, 5].map(NodeId) {
            ledger.cluster.apply_to_node(node, NodeAction::Kill);
            ledger.run_load(Duration::from_secs(8));
        }
        let first_call = ledger.cluster.get_calls().len();
        (0..20).for_each(|_| run_contended_block(ledger));
        let latency = ledger.measure_median_latency(first_call);
        assert!(
            latency < Duration::from_millis(600),
            "rounds-2: the median latency is {latency:?}"
        );
    });
}

/// The debits of each account exceed its balance, so their block needs several rounds.
pub fn run_contended_block(ledger: &mut Ledger) {
    let legs = (0..32).map(|index| {
        let amount = OPENING_BALANCE / (1 + index as u64 % 5);
        create_leg(index % ACCOUNTS.len(), (index + 1) % ACCOUNTS.len(), amount)
    });
    let operations = legs.map(|leg| ledger.create_operation(leg)).collect();
    ledger.cluster.start_call(ledger.client, Call::Submit(operations));
    ledger.cluster.run_for(ledger.cluster.get_config().block_interval);
}
