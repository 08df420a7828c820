//! Reads that wait neither for a lane nor for a slow replica.

use std::time::Duration;

use mergeledger_client::Consistency;
use mergeledger_node::Lane;
use mergeledger_protocol::client::{BlockSelector, Query, Request, Response};
use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::ledger::{ACCOUNTS, run_custom_scenario, run_scenario};
use crate::routes::set_job_delay;

#[test]
fn only_small_reads_bypass_a_stalled_query_lane() {
    let create_parameters = |seed| ClusterParameters::new(1, 1, 1, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let (node, block) = (NodeId(1), BlockSelector::AtLeast(BlockNumber(0)));
        let delay = NodeAction::SetLaneDelay(Lane::Query, Duration::from_secs(60));
        ledger.cluster.apply_to_node(node, delay);
        // Each poll has a new limit, so the small reads together may exceed it.
        for (repeat_count, is_expected) in [(20, true), (20, true), (50, false), (20, true)] {
            let query = Query::ReadAccounts(ACCOUNTS.repeat(repeat_count));
            let request = Request::Query { shard: ShardId(0), block, query };
            let responses = ledger.cluster.send_requests(vec![(node, request)]);
            let is_answered = matches!(responses[0], Some(Response::Answer { .. }));
            assert_eq!(is_answered, is_expected, "{responses:?}");
        }
    });
}

#[test]
fn reads_leave_a_replica_that_lacks_a_block_of_its_siblings() {
    run_scenario(3, |ledger| {
        let node = NodeId(1);
        let row = ledger.cluster.get_record(node).row;
        let client = ledger.add_client(row, Duration::from_secs(30));
        let mut read_indices = Vec::new();
        for index in 0..20 {
            // Too short for the routes to substitute the node.
            set_job_delay(ledger, node, Duration::from_millis(if index < 10 { 0 } else { 100 }));
            read_indices.extend((index >= 10).then_some(ledger.cluster.get_calls().len()));
            let call = Call::ReadSnapshot(vec![ACCOUNTS[0]], Consistency::Current);
            ledger.cluster.start_call(client, call);
            ledger.run_load(Duration::from_millis(50));
        }
        set_job_delay(ledger, node, Duration::ZERO);
        ledger.cluster.wait_for_all_calls();
        let reads = read_indices.iter().map(|&index| &ledger.cluster.get_calls()[index]);
        let latency = reads.map(|read| read.end_time.unwrap() - read.start_time).max().unwrap();
        assert!(latency < Duration::from_millis(100), "a read took {latency:?}");
    });
}
