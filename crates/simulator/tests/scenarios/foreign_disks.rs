//! A node has the shard files of a separately run copy of the cluster. It exits, and no sibling
//! adopts its data.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_node::{Lane, NodeLimits};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{Action, ClusterParameters, NodeAction, list_partition_links};
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{BlockNumber, NodeId};

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{Ledger, assert_scenario_fails, timer_cuts};

const FOREIGN_NODE: NodeId = NodeId(2);
const CORRECT_NODE: NodeId = NodeId(1);
const COPYING_NODE: NodeId = NodeId(3);

/// Returns the last foreign block. The restarts raise the epoch above the copy's, so that only
/// digests and history reveal its files.
fn fork_ledger(ledger: &mut Ledger) -> BlockNumber {
    let block_count = 30;
    let last_block = ledger.cluster.get_last_cut_block() + block_count;
    ledger.cluster.apply_to_node(FOREIGN_NODE, NodeAction::SaveForeignDisk { block_count });
    for _ in 0..3 {
        ledger.cluster.apply_to_node(FOREIGN_NODE, NodeAction::Kill);
        ledger.cluster.apply_to_node(FOREIGN_NODE, NodeAction::Start);
        ledger.cluster.wait_until("the node recovers", Duration::from_secs(10), |cluster| {
            cluster.has_recovered(FOREIGN_NODE)
        });
    }
    last_block
}

/// The default limits retain the log, so replicas copy blocks. The sequencer keeps its quorum
/// without two of the shard's nodes.
fn create_long_log_parameters(seed: u64) -> ClusterParameters {
    ClusterParameters { limits: NodeLimits::default(), ..ClusterParameters::new(9, 3, 1, seed) }
}

fn create_short_log_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(9, 3, 1, seed);
    let limits = &mut parameters.limits;
    (limits.log_segment_bytes, limits.retained_log_bytes) = (4096, 0);
    limits.max_checkpoint_interval = Duration::from_millis(500);
    parameters
}

/// `disturb_siblings` runs while the node is down.
fn check_exit(disturb_siblings: fn(&mut Ledger)) {
    for create_parameters in [create_long_log_parameters, create_short_log_parameters] {
        run_custom_scenario(create_parameters, |ledger| {
            fork_ledger(ledger);
            ledger.cluster.apply_to_node(FOREIGN_NODE, NodeAction::InstallForeignDisk);
            ledger.run_load(Duration::from_secs(8));
            disturb_siblings(ledger);
            ledger.cluster.apply_to_node(FOREIGN_NODE, NodeAction::Start);
            ledger.cluster.wait_until("the node stops", Duration::from_secs(5), |cluster| {
                let Some(status) = cluster.get_status(FOREIGN_NODE) else { return true };
                let counters = &status.counters;
                let counts = [
                    counters.installed_snapshot_count,
                    counters.checkpoint_count,
                    counters.executed_block_count,
                ];
                assert_eq!((status.serving_replica_count, counts), (0, [0; 3]));
                false
            });
            ledger.cluster.check_divergence_detection(FOREIGN_NODE);
        });
    }
}

fn restart_siblings(ledger: &mut Ledger) {
    for action in [NodeAction::CutPower, NodeAction::Start] {
        for node in [CORRECT_NODE, COPYING_NODE] {
            ledger.cluster.apply_to_node(node, action);
        }
    }
}

fn empty_sibling_disk(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(COPYING_NODE, NodeAction::Kill);
    ledger.cluster.get_disk(COPYING_NODE).replace_files("shard-", &MemoryDisk::new(0));
    ledger.cluster.get_disk(COPYING_NODE).replace_files("log-", &MemoryDisk::new(0));
    ledger.cluster.apply_to_node(COPYING_NODE, NodeAction::Start);
    let payment = ledger.create_payment();
    ledger.commit_operation(&payment);
}

#[test]
fn node_with_foreign_files_exits() {
    check_exit(|_| {});
}

#[test]
fn node_with_foreign_files_exits_after_its_siblings_have_restarted() {
    check_exit(restart_siblings);
}

#[test]
fn node_with_foreign_files_exits_after_a_sibling_has_copied_all_blocks() {
    check_exit(empty_sibling_disk);
}

/// runner-2
#[test]
fn node_with_foreign_files_exits_after_a_sibling_has_copied_and_restarted() {
    check_exit(|ledger| {
        empty_sibling_disk(ledger);
        restart_siblings(ledger);
    });
}

/// safety-1. The foreign log reaches the watermark, and is at first the only source of the copying
/// node. The cluster panics if another node than the foreign one exits. `actions` follow the copy.
fn check_copy_of_diverged_executor(ledger: &mut Ledger, actions: &[NodeAction]) {
    ledger.cluster.apply_to_node(COPYING_NODE, NodeAction::Kill);
    ledger.run_load(Duration::from_secs(2));
    let foreign_block = fork_ledger(ledger);
    while ledger.cluster.get_last_cut_block() + 3 < foreign_block {
        ledger.run_load(Duration::from_millis(50));
    }
    let cluster = &mut ledger.cluster;
    cluster.apply_to_node(FOREIGN_NODE, NodeAction::InstallForeignDisk);
    cluster.run_for(Duration::from_secs(2));
    let watermark = cluster.get_status(CORRECT_NODE).unwrap().watermark;

    let links = list_partition_links(&[COPYING_NODE], &[CORRECT_NODE]);
    cluster.apply_action(Action::BlockLinks(links.clone()));
    // The node serves its log, and cannot open its shard to find the fault.
    let stall = NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_secs(3600));
    cluster.apply_to_node(FOREIGN_NODE, stall);
    cluster.apply_to_node(FOREIGN_NODE, NodeAction::Start);
    cluster.apply_to_node(COPYING_NODE, NodeAction::Start);
    cluster.run_for(Duration::from_secs(3));
    let status = cluster.get_status(COPYING_NODE).unwrap();
    assert!(status.counters.digest_tie_count > 0, "the node has discarded no copy: {status:?}");
    assert_eq!((status.serving_replica_count, status.watermark), (0, watermark));

    actions.iter().for_each(|&action| cluster.apply_to_node(COPYING_NODE, action));
    cluster.apply_action(Action::UnblockLinks(links));
    cluster.apply_to_node(FOREIGN_NODE, NodeAction::SetLaneDelay(Lane::Recovery, Duration::ZERO));
    let payment = ledger.create_payment();
    ledger.commit_operation(&payment);
    ledger.cluster.check_divergence_detection(FOREIGN_NODE);
}

#[test]
fn copy_of_a_diverged_executor_is_discarded_and_the_correct_chain_continues() {
    for actions in [&[][..], &[NodeAction::Kill, NodeAction::Start]] {
        run_custom_scenario(create_long_log_parameters, |ledger| {
            check_copy_of_diverged_executor(ledger, actions)
        });
    }
}

#[test]
fn unlinked_copy_that_is_applied_stops_a_correct_node() {
    assert_scenario_fails("node 3 stopped", create_long_log_parameters, |ledger| {
        plant_bug(PlantedBug::UnlinkedCopyIsApplied);
        check_copy_of_diverged_executor(ledger, &[]);
    });
}

/// Returns the number of snapshots that the emptied node has discarded.
fn copy_beside_foreign_source(ledger: &mut Ledger) -> u64 {
    let source = [CORRECT_NODE, FOREIGN_NODE][ledger.seed as usize % 2];
    ledger.cluster.apply_to_node(source, NodeAction::SaveForeignDisk { block_count: 50 });
    ledger.run_load(Duration::from_secs(8));
    ledger.cluster.apply_to_node(source, NodeAction::ServeForeignSnapshots);
    ledger.cluster.apply_to_node(COPYING_NODE, NodeAction::EmptyDisk);
    ledger.cluster.apply_to_node(COPYING_NODE, NodeAction::Start);
    ledger.cluster.wait_until_healthy();
    ledger.cluster.get_status(COPYING_NODE).unwrap().counters.digest_tie_count
}

#[test]
fn wrong_snapshot_is_discarded_and_the_other_sibling_is_asked() {
    let discard_count = AtomicU64::new(0);
    timer_cuts::run_custom_scenario(create_short_log_parameters, |ledger| {
        discard_count.fetch_add(copy_beside_foreign_source(ledger), Ordering::Relaxed);
    });
    assert!(discard_count.into_inner() > 0, "no seed has copied the wrong snapshot");
}

/// snapshots-1
#[test]
fn stale_snapshot_is_replaced_by_that_of_the_other_sibling() {
    for seed in 0..4 {
        let mut parameters = create_short_log_parameters(seed);
        parameters.set_min_block_interval(Duration::from_millis(20));
        copy_beside_foreign_source(&mut Ledger::new(parameters, seed));
    }
}

/// No foreign block is at or below the watermark, so the node would match the committed digest.
#[test]
fn node_with_entries_of_a_future_epoch_exits() {
    run_custom_scenario(create_long_log_parameters, |ledger| {
        let cluster = &mut ledger.cluster;
        cluster.apply_to_node(FOREIGN_NODE, NodeAction::SaveForeignDisk { block_count: 5 });
        cluster.apply_to_node(FOREIGN_NODE, NodeAction::InstallForeignDisk);
        cluster.apply_to_node(COPYING_NODE, NodeAction::Pause);
        cluster.run_for(Duration::from_secs(4));
        cluster.check_divergence_detection(FOREIGN_NODE);
    });
}

/// sweep-9. The node cannot open its shard, so only the epochs of its entries reveal them.
#[test]
fn joining_node_with_entries_of_a_future_epoch_exits() {
    run_custom_scenario(create_long_log_parameters, |ledger| {
        let cluster = &mut ledger.cluster;
        let stall = NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_secs(3600));
        (4..=9).for_each(|node| cluster.apply_to_node(NodeId(node), stall));
        cluster.decommission_node(FOREIGN_NODE);
        cluster.run_command(ledger.client, AdminCommand::RemoveNode(FOREIGN_NODE));
        cluster.run_for(Duration::from_secs(3));
        let node = cluster.get_config().shards[0].joining.expect("the move has started");
        cluster.apply_to_node(node, NodeAction::SaveForeignDisk { block_count: 30 });
        // The sequencer would stop a node that has stored a block beyond its last cut.
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(cluster.get_config().shards[0].joining, Some(node));
        cluster.apply_to_node(node, NodeAction::InstallForeignDisk);
        cluster.apply_to_node(node, NodeAction::Start);
        cluster.wait_until("the node exits", Duration::from_secs(5), |it| it.has_diverged(node));
        cluster.apply_to_node(node, NodeAction::EmptyDisk);
    });
}
