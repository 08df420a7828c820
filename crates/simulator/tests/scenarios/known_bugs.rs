//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_client::Consistency;
use mergeledger_simulator::{Call, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::{ACCOUNTS, run_scenario};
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
