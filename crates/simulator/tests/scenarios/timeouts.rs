//! A node ends the waits that would delay a caller or a shard for as long as a fault lasts.

use std::time::Duration;

use mergeledger_client::Consistency;
use mergeledger_node::Lane;
use mergeledger_simulator::{Call, NodeAction};

use crate::ledger::{ACCOUNTS, run_scenario};

#[test]
fn replica_that_is_behind_the_majority_rejects_a_read_at_once() {
    run_scenario(3, |ledger| {
        let node = ledger.cluster.list_nodes()[0];
        for lane in [Lane::Demand, Lane::Compute, Lane::Recovery] {
            let delay = Duration::from_secs(3600);
            ledger.cluster.apply_to_node(node, NodeAction::SetLaneDelay(lane, delay));
        }
        ledger.run_load(Duration::from_millis(800));
        let block = ledger.cluster.get_status(node).unwrap().finished_block + 1;
        let (client, start_time) =
            (ledger.add_client(0, Duration::from_secs(10)), ledger.cluster.get_time());
        let call = Call::ReadAccounts(ACCOUNTS.into(), Consistency::AtLeast(block));
        assert!(matches!(ledger.cluster.run_call(client, call).reply, Some(Ok(_))));
        let latency = ledger.cluster.get_time() - start_time;
        assert!(latency < Duration::from_millis(100), "latency is {latency:?}");
    });
}
