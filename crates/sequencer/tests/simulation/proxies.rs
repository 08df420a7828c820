//! Partial partitions, in which the leader keeps its quorum but has no link to some nodes.

use mergeledger_protocol::config::AdminCommand;
use mergeledger_sequencer::SequencerLimits;
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, create_genesis, create_record, from_millis, from_secs};

/// Runs `test` with the leader of six nodes cut from two replicas of one shard: towards them,
/// from them, and both ways.
fn run_partitions(test: impl Fn(&mut Cluster, [NodeId; 2])) {
    for directions in [0..1, 1..2, 0..2] {
        let mut cluster = Cluster::launch(&create_genesis(6, 3, 12));
        let (leader, config) = (cluster.get_leader(), cluster.get_config());
        let placement = config.shards.iter().find(|shard| !shard.has_holder(leader)).unwrap();
        let siblings = [placement.replicas[0], placement.replicas[1]];
        for node in siblings {
            let links = &[(leader, node), (node, leader)][directions.clone()];
            cluster.conditions.blocked_links.extend(links);
        }
        let stall_duration = cluster.wait_for_progress(from_secs(2));
        println!("directions {directions:?}: the watermark advances after {stall_duration:?}");
        test(&mut cluster, siblings);
        assert_eq!(cluster.get_leader(), leader);
    }
}

/// Returns the messages of all nodes, sent plus received, during the next `duration_millis`.
fn count_messages(cluster: &mut Cluster, duration_millis: u64) -> u64 {
    cluster.reset_counters();
    cluster.run_for(from_millis(duration_millis));
    cluster.machines.values().map(|machine| machine.message_count).sum()
}

#[test]
fn cuts_keep_their_interval_through_a_proxy() {
    run_partitions(|cluster, _| {
        cluster.reset_counters();
        cluster.run_for(from_secs(30));
        assert!(cluster.get_longest_cut_gap(&[]) < from_millis(205));
    });
}

#[test]
fn restarted_node_registers_and_gets_answers_through_a_proxy() {
    run_partitions(|cluster, [node, _]| {
        cluster.crash_machine(node);
        cluster.start_process(node);
        cluster.wait_for_progress(from_secs(2));
        let request = cluster.request_current_block(node);
        let has_answer = |cluster: &Cluster| cluster.current_blocks.contains_key(&request);
        cluster.wait_until("the current block", from_millis(50), has_answer);
        cluster.execute_command(node, AdminCommand::AddNode(create_record(6, 0))).unwrap();
    });
}

#[test]
fn node_finds_its_only_reachable_proxy() {
    run_partitions(|cluster, siblings| {
        let mut proxies = cluster.list_nodes();
        proxies.retain(|node| *node != cluster.get_leader() && !siblings.contains(node));
        let leader_links = cluster.conditions.blocked_links.clone();
        for &reachable in &proxies {
            let blocked_links = &mut cluster.conditions.blocked_links;
            blocked_links.clone_from(&leader_links);
            for &proxy in proxies.iter().filter(|&&proxy| proxy != reachable) {
                blocked_links.extend([(siblings[0], proxy), (proxy, siblings[1])]);
            }
            cluster.run_for(from_millis(1500));
            cluster.wait_for_progress(from_millis(500));
        }
    });
}

#[test]
fn proxy_traffic_ends_after_the_links_heal() {
    let mut healthy = Cluster::launch(&create_genesis(6, 3, 12));
    let expected_count = count_messages(&mut healthy, 4000);
    run_partitions(|cluster, _| {
        cluster.conditions.blocked_links.clear();
        cluster.run_for(from_secs(2));
        let count = count_messages(cluster, 4000);
        assert!(count <= expected_count * 21 / 20, "{count} messages, {expected_count} expected");
    });
}

#[test]
fn voter_that_needs_a_proxy_is_replaced() {
    let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
    let leader = cluster.get_leader();
    let node = cluster.list_voters().into_iter().find(|&node| node != leader).unwrap();
    cluster.conditions.blocked_links.extend([(leader, node), (node, leader)]);
    cluster.run_for(from_secs(12));
    let voters = cluster.list_voters();
    assert!(voters.len() == 5 && !voters.contains(&node), "{voters:?}");
}

#[test]
fn reports_arrive_although_many_nodes_and_relays_cannot_send_to_the_leader() {
    let mut cluster = Cluster::launch(&create_genesis(48, 3, 48));
    let (leader, voters) = (cluster.get_leader(), cluster.list_voters());
    let nodes = cluster.list_nodes().into_iter().filter(|node| !voters.contains(node));
    cluster.conditions.blocked_links.extend(nodes.take(24).map(|node| (node, leader)));
    cluster.wait_for_progress(from_secs(2));
    for _ in 0..30 {
        cluster.wait_for_progress(from_millis(700));
    }
}

#[test]
fn node_behind_a_relay_gets_answers_through_a_proxy() {
    let mut cluster = Cluster::launch(&create_genesis(48, 3, 48));
    cluster.run_for(from_secs(6));
    let (leader, node) = (cluster.get_leader(), NodeId(18));
    cluster.conditions.blocked_links.extend([(leader, node), (node, leader)]);
    for timeout_millis in [500, 50, 50] {
        cluster.run_for(from_secs(2));
        let request = cluster.request_current_block(node);
        let has_answer = |cluster: &Cluster| cluster.current_blocks.contains_key(&request);
        cluster.wait_until("the current block", from_millis(timeout_millis), has_answer);
    }
}

/// With one row, the watermark needs the reports of every node.
fn launch_row_with_relays(seed: u64) -> (Cluster, NodeId, Vec<NodeId>) {
    let mut cluster = Cluster::new(seed, &create_genesis(48, 1, 48), SequencerLimits::default());
    cluster.start_all_processes();
    cluster.wait_for_progress(from_secs(5));
    cluster.run_for(from_secs(6));
    cluster.reset_counters();
    cluster.run_for(from_secs(1));
    let (voters, mut nodes) = (cluster.list_voters(), cluster.list_nodes());
    nodes.retain(|node| !voters.contains(node));
    let node = NodeId(20);
    let get_sent_bytes = |node: &NodeId| cluster.machines[node].sent_bytes;
    nodes.retain(|relay| {
        (13..=24).contains(&relay.0) && get_sent_bytes(relay) > 10 * get_sent_bytes(&node)
    });
    assert_eq!(nodes.len(), 2, "the relays of node {node}: {nodes:?}");
    (cluster, node, nodes)
}

fn check_steady_progress(cluster: &mut Cluster) {
    for _ in 0..60 {
        cluster.wait_for_progress(from_millis(450));
    }
}

#[test]
fn watermark_never_waits_for_a_node_that_cannot_send_to_one_relay() {
    for (seed, relay_index) in (0..8).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (mut cluster, node, relays) = launch_row_with_relays(seed);
        cluster.conditions.blocked_links.insert((node, relays[relay_index]));
        check_steady_progress(&mut cluster);
    }
}

#[test]
fn watermark_waits_only_once_for_a_node_that_cannot_send_to_either_relay() {
    let (mut cluster, node, relays) = launch_row_with_relays(0);
    cluster.conditions.blocked_links.extend(relays.iter().map(|&relay| (node, relay)));
    cluster.wait_for_progress(from_millis(1400));
    check_steady_progress(&mut cluster);
}

#[test]
fn relays_that_cannot_send_to_the_leader_are_replaced_without_a_stall() {
    let (mut cluster, _, relays) = launch_row_with_relays(0);
    for relay in relays {
        cluster.conditions.blocked_links.insert((relay, cluster.get_leader()));
        check_steady_progress(&mut cluster);
    }
}

#[test]
fn cuts_continue_although_the_leader_cannot_send_to_any_relay() {
    let limits = SequencerLimits { max_direct_node_count: 3, ..Default::default() };
    for reachable_index in 0..3 {
        let mut cluster = Cluster::new(0, &create_genesis(4, 3, 3), limits.clone());
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(5));
        let (leader, mut nodes) = (cluster.get_leader(), cluster.list_nodes());
        nodes.retain(|&node| node != leader);
        nodes.remove(reachable_index);
        cluster.conditions.blocked_links.extend(nodes.iter().map(|&node| (leader, node)));
        cluster.wait_for_progress(from_millis(1500));
        check_steady_progress(&mut cluster);
    }
}
