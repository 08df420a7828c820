//! The rounds that the nodes of a row wait for.

use std::time::Duration;

use mergeledger_protocol::client::{Request, Response};
use mergeledger_protocol::trace::RoundTrace;
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::{Body, Expiry, Hold, NodeId, Sweep};

use crate::ledger::{ACCOUNTS, ASSET, Ledger, run_custom_scenario};
use crate::routes::{SLOW_JOB_DELAY, choose_node, set_job_delay, wait_for_substitution};

const ROUND_TRIP_MILLIS: u64 = 40;

/// Runs `check_rounds` with the rounds of each node, for a block with 32 copies of `body`.
fn check_block(body: Body, check_rounds: impl Fn(&[Option<RoundTrace>]) + Sync) {
    let run_block = |ledger: &mut Ledger| {
        ledger.cluster.set_round_trips([[ROUND_TRIP_MILLIS]]);
        let operations = (0..32).map(|_| ledger.create_operation(body.clone())).collect();
        let outcomes = ledger.decide_operations(operations);
        let block = outcomes[0].get_block();
        assert!(outcomes.iter().all(|outcome| outcome.get_block() == block), "{outcomes:?}");
        let requests = [1, 2].map(|node| (NodeId(node), Request::GetTrace(block)));
        for response in ledger.cluster.send_requests(requests.into()) {
            let Some(Response::Trace(traces)) = response else { panic!("{response:?}") };
            check_rounds(&traces[0].rounds);
        }
    };
    run_custom_scenario(|seed| ClusterParameters::new(2, 1, 2, seed), run_block);
}

#[test]
fn settlement_round_does_not_wait_for_the_first_demands_of_other_nodes() {
    let hold = Hold::new(ACCOUNTS[0], 1, ASSET, Expiry::AfterSeconds(60));
    check_block(Body::Hold(hold), |rounds| {
        let [first_offset, second_offset] = [0, 1].map(|step| rounds[step].unwrap().send_offset);
        let delay_micros = u64::from(second_offset - first_offset);
        assert!(delay_micros < ROUND_TRIP_MILLIS * 1000 / 2, "{rounds:?}");
    });
}

#[test]
fn predicted_sweeps_add_one_round() {
    let sweep = Sweep::new(ACCOUNTS[0], ACCOUNTS[1], ASSET);
    check_block(Body::Sweep(sweep), |rounds| assert_eq!(rounds.len(), 4, "{rounds:?}"));
}

/// Each other row in turn is slow, for less time than a substitution takes.
#[test]
fn row_with_a_substituted_node_waits_for_no_single_other_row() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(10, 5, 8, seed);
        parameters.limits.frame_cost_bytes = 0;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let failed_node = choose_node(ledger);
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        wait_for_substitution(ledger, &[failed_node], Duration::from_secs(3));
        ledger.run_load(Duration::from_secs(1));
        let get_row = |node| ledger.cluster.get_record(node).row;
        let (row_nodes, other_nodes): (Vec<_>, Vec<_>) = (ledger.cluster.list_nodes().into_iter())
            .filter(|&node| node != failed_node)
            .partition(|&node| get_row(node) == get_row(failed_node));
        let first_block = ledger.cluster.get_last_cut_block() + 1;
        for &node in &other_nodes[..4] {
            for delay in [SLOW_JOB_DELAY, Duration::ZERO] {
                set_job_delay(ledger, node, delay);
                ledger.run_load(Duration::from_millis(600));
            }
        }
        let requests = vec![(row_nodes[0], Request::GetTrace(first_block))];
        let response = ledger.cluster.send_requests(requests).remove(0);
        let Some(Response::Trace(traces)) = response else { panic!("{response:?}") };
        let max_micros = traces.iter().filter_map(|trace| trace.finish_offset).max().unwrap();
        assert!(Duration::from_micros(max_micros.into()) < SLOW_JOB_DELAY, "{traces:?}");
    });
}
