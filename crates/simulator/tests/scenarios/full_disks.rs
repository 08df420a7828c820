//! A node with a full disk counts as down.

use std::time::Duration;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::run_custom_scenario;

#[test]
fn move_to_a_full_disk_does_not_block_rereplication() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(6, 3, 6, seed);
        parameters.limits.disk_reserve_bytes = 1 << 20;
        parameters.limits.sequencer.rereplication_timeout = Duration::from_secs(5);
        parameters.limits.sequencer.rebalancing_delay = Duration::from_secs(2);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let record = ledger.cluster.provision_node(0);
        ledger.cluster.run_command(ledger.client, AdminCommand::AddNode(record.clone()));
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.apply_to_node(record.id, NodeAction::LimitDisk { free_bytes: Some(0) });
        ledger.run_load(Duration::from_secs(3));
        let failed_node = NodeId(5);
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        ledger.cluster.wait_until("the row is complete", Duration::from_secs(60), |cluster| {
            cluster.get_config().shards.iter().all(|shard| !shard.has_holder(failed_node))
        });
    });
}
