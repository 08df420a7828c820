//! Adding, removing and re-replicating nodes.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord};
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, create_genesis, create_record, from_secs};

fn add_node(cluster: &mut Cluster, record: NodeRecord) {
    assert_eq!(cluster.execute_command(NodeId(1), AdminCommand::AddNode(record.clone())), Ok(()));
    cluster.add_machine(record.id, ClusterConfig::clone(&cluster.get_config()));
    cluster.start_process(record.id);
}

fn count_replicas(config: &ClusterConfig) -> BTreeMap<NodeId, usize> {
    let mut replica_counts = BTreeMap::new();
    for node in config.shards.iter().flat_map(|placement| placement.iter_holders()) {
        *replica_counts.entry(node).or_default() += 1;
    }
    replica_counts
}

fn wait_for_balance(cluster: &mut Cluster, node_count: usize) {
    let replica_count = cluster.get_config().shards.len() * 3 / node_count;
    cluster.wait_until("balanced replicas", from_secs(120), |cluster| {
        count_replicas(&cluster.get_config()).into_values().eq(vec![replica_count; node_count])
    });
}

/// Returns the number of switches, after checking the throttle in every configuration.
fn count_moves(cluster: &Cluster) -> usize {
    let configs: Vec<_> = cluster.checker.configs.values().collect();
    for config in &configs {
        for node in &config.nodes {
            let joining = config.shards.iter().filter(|p| p.joining == Some(node.id));
            assert!(joining.count() <= cluster.limits.max_move_count_per_node);
        }
    }
    let placements = configs.windows(2).flat_map(|pair| pair[0].shards.iter().zip(&pair[1].shards));
    placements.filter(|(before, after)| before.replicas != after.replicas).count()
}

/// Returns the most other nodes with which one node shares a shard.
fn count_siblings(config: &ClusterConfig) -> usize {
    let count_for_node = |record: &NodeRecord| {
        let placements = config.shards.iter().filter(|p| p.replicas.contains(&record.id));
        placements.flat_map(|p| &p.replicas).collect::<BTreeSet<_>>().len().saturating_sub(1)
    };
    config.nodes.iter().map(count_for_node).max().unwrap()
}

#[test]
fn switches_wait_for_a_stalled_watermark_but_not_for_good() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 60));
    add_node(&mut cluster, create_record(3, 0));
    cluster.wait_until("a switch", from_secs(10), |cluster| count_moves(cluster) > 0);
    [1, 2].into_iter().for_each(|id| cluster.get_machine(NodeId(id)).is_reporting = false);
    cluster.run_for(from_secs(1));
    let first_count = count_moves(&cluster);
    // The model's nodes report only after cuts, which have stopped.
    for _ in 0..60 {
        cluster.send_report(NodeId(3));
        cluster.run_for(from_secs(1) / 20);
    }
    let switch_count = count_moves(&cluster) - first_count;
    assert!((1..=4).contains(&switch_count), "switch_count is {switch_count}");
}

#[test]
fn grows_from_12_to_24_nodes_and_back_with_aligned_ranges() {
    let mut cluster = Cluster::launch(&create_genesis(12, 3, 120));
    for id in 12..24 {
        add_node(&mut cluster, create_record(id, (id % 3) as u8));
        cluster.run_for(from_secs(1) / 10);
    }
    wait_for_balance(&mut cluster, 24);
    assert_eq!((count_moves(&cluster), count_siblings(&cluster.get_config())), (180, 2));

    for id in 12..24 {
        assert_eq!(
            cluster.execute_command(NodeId(1), AdminCommand::RemoveNode(NodeId(id))),
            Ok(())
        );
        cluster.run_for(from_secs(1) / 10);
    }
    wait_for_balance(&mut cluster, 12);
    assert_eq!((count_moves(&cluster), count_siblings(&cluster.get_config())), (360, 2));
    cluster.run_for(from_secs(2));
    assert_eq!((cluster.get_config().nodes.len(), cluster.iter_processes().count()), (12, 12));
}

#[test]
fn removes_the_leader_and_rejects_it_when_it_returns() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    let old_disk = cluster.get_machine(leader).disk.create_deep_copy();
    add_node(&mut cluster, create_record(3, leader.0 as u8));
    assert_eq!(cluster.execute_command(leader, AdminCommand::RemoveNode(leader)), Ok(()));
    let has_stopped = |cluster: &Cluster| {
        cluster.machines[&leader].stop_reason.as_ref().is_some_and(|text| text.contains("removed"))
    };
    cluster.wait_until("the removed node to stop", from_secs(30), has_stopped);
    assert_eq!(cluster.list_voters(), [NodeId(1), NodeId(2), NodeId(3)]);

    cluster.replace_disk(leader, old_disk);
    cluster.get_machine(leader).stop_reason = None;
    cluster.start_process(leader);
    cluster.wait_until("the removed node to stop again", from_secs(1), has_stopped);
    cluster.wait_for_progress(from_secs(1));
}

#[test]
fn rereplicates_a_node_that_stays_down_and_uses_it_again_when_it_returns() {
    let mut cluster = Cluster::launch(&create_genesis(9, 3, 12));
    let node = NodeId(7);
    cluster.crash_machine(node);
    cluster.run_for(from_secs(295));
    assert_eq!(count_moves(&cluster), 0);
    cluster.run_for(from_secs(15));
    let replica_counts = count_replicas(&cluster.get_config());
    assert_eq!(
        [1, 4, 7].map(|id| replica_counts.get(&NodeId(id)).copied()),
        [Some(6), Some(6), None]
    );
    cluster.start_process(node);
    wait_for_balance(&mut cluster, 9);
}

#[test]
fn a_loss_declaration_starts_rereplication_at_once() {
    let mut cluster = Cluster::launch(&create_genesis(9, 3, 12));
    let node = NodeId(4);
    cluster.crash_machine(node);
    assert_eq!(cluster.execute_command(NodeId(8), AdminCommand::DeclareNodeLost(node)), Ok(()));
    cluster.run_for(from_secs(8));
    assert!(!count_replicas(&cluster.get_config()).contains_key(&node));
    assert!(!cluster.list_voters().contains(&node));
}

#[test]
fn moves_the_votes_to_sequencer_only_nodes() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    for id in 3..8 {
        add_node(
            &mut cluster,
            NodeRecord { accepts_replicas: false, ..create_record(id, (id % 3) as u8) },
        );
    }
    cluster.run_for(from_secs(5));
    assert_eq!(cluster.list_voters(), (3..8).map(NodeId).collect::<Vec<_>>());
    assert_eq!(count_moves(&cluster), 0);
}

#[test]
fn voters_share_no_shard_if_the_cluster_is_large_enough() {
    let mut cluster = Cluster::launch(&create_genesis(18, 3, 12));
    for _ in 0..2 {
        let voters = cluster.list_voters();
        let count_voters =
            |nodes: &[NodeId]| nodes.iter().filter(|node| voters.contains(node)).count();
        assert_eq!(voters.len(), 5);
        assert!(cluster.get_config().shards.iter().all(|shard| count_voters(&shard.replicas) <= 1));
        cluster.crash_machine(voters[1]);
        cluster.run_for(from_secs(15));
        assert!(!cluster.list_voters().contains(&voters[1]));
    }
}
