//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_client::Consistency;

use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::{
    ACCOUNTS, Ledger, OPENING_BALANCE, create_leg, run_custom_scenario, run_scenario,
};
use crate::overload::check_latency_of_many_callers;
use crate::routes::set_job_delay;

/// known-19
#[test]
#[should_panic(expected = "many callers wait")]
fn known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops() {
    check_latency_of_many_callers(4.0);
}

/// digests-4
#[test]
#[should_panic(expected = "digests-4: a read took")]
fn known_bug_reads_do_not_wait_for_a_slow_needed_executor() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        set_job_delay(ledger, NodeId(2), Duration::from_millis(400));
        let row = ledger.cluster.get_record(NodeId(1)).row;
        let client = ledger.add_client(row, Duration::from_secs(30));
        let mut read_indices = Vec::new();
        for _ in 0..100 {
            read_indices.push(ledger.cluster.get_calls().len());
            let call = Call::ReadSnapshot(vec![ACCOUNTS[0]], Consistency::Current);
            ledger.cluster.start_call(client, call);
            ledger.run_load(Duration::from_millis(200));
        }
        set_job_delay(ledger, NodeId(2), Duration::ZERO);
        ledger.cluster.wait_for_all_calls();
        let reads = read_indices.iter().map(|&index| &ledger.cluster.get_calls()[index]);
        let latency = reads.map(|read| read.end_time.unwrap() - read.start_time).max().unwrap();
        assert!(latency < Duration::from_secs(3), "digests-4: a read took {latency:?}");
        ledger.cluster.heal_faults();
    });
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
