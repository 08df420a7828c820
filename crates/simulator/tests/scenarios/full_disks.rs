//! A node with a full disk counts as down.

use std::time::Duration;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::Ledger;
use crate::ledger::both_settings::run_custom_scenario;
use crate::routes::{list_replicas, wait_for_substitution};

#[test]
fn move_to_a_full_disk_does_not_block_rereplication() {
    check_rereplication_beside_full_disk(|ledger, _| ledger.run_load(Duration::from_secs(1)));
}

#[test]
fn move_whose_destination_runs_out_of_space_is_cancelled() {
    check_rereplication_beside_full_disk(|ledger, node| {
        while ledger.cluster.get_config().shards.iter().all(|shard| shard.joining != Some(node)) {
            ledger.cluster.run_for(Duration::from_millis(1));
            assert!(ledger.cluster.get_time() < Duration::from_secs(60), "no move has started");
        }
    });
}

/// The disk of an added node is full once `wait_for_fault` returns.
fn check_rereplication_beside_full_disk(wait_for_fault: fn(&mut Ledger, NodeId)) {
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
        wait_for_fault(ledger, record.id);
        // The sequencer's own files still fit, so only the replicas lack space.
        let free_bytes = Some(16 << 10);
        ledger.cluster.apply_to_node(record.id, NodeAction::LimitDisk { free_bytes });
        ledger.run_load(Duration::from_secs(3));
        let failed_node = NodeId(5);
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        ledger.cluster.wait_until("the row is complete", Duration::from_secs(60), |cluster| {
            cluster.get_config().shards.iter().all(|shard| !shard.has_holder(failed_node))
        });
    });
}

#[test]
fn status_shows_the_full_disk_and_no_serving_shard() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 2, seed);
        parameters.limits.disk_reserve_bytes = 1 << 20;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let action = NodeAction::LimitDisk { free_bytes: Some(1 << 19) };
        ledger.cluster.apply_to_node(NodeId(3), action);
        ledger.run_load(Duration::from_secs(2));
        for (node, expected) in [(NodeId(1), (false, 2)), (NodeId(3), (true, 0))] {
            let status = ledger.cluster.get_status(node).unwrap();
            assert_eq!((status.has_full_disk, status.serving_shards.len()), expected);
        }
    });
}

/// Its substitution could not restore a majority, and would leave the last executor unverified.
#[test]
fn full_disk_that_a_majority_needs_is_not_substituted() {
    run_custom_scenario(crate::followers::create_parameters, |ledger| {
        let replicas = list_replicas(&ledger.cluster, NodeId(12));
        ledger.cluster.apply_to_node(replicas[1], NodeAction::Kill);
        wait_for_substitution(ledger, &replicas[1..2], Duration::from_secs(3));
        ledger.cluster.apply_to_node(replicas[0], NodeAction::LimitDisk { free_bytes: Some(0) });
        ledger.run_load(Duration::from_secs(3));
        wait_for_substitution(ledger, &replicas[1..2], Duration::ZERO);
    });
}
