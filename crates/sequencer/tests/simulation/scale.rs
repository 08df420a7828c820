//! Message counts, and failures of relays. Run with `--nocapture` for the figures.

use mergeledger_sequencer::SequencerLimits;
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, Machine, create_genesis, from_millis, from_secs};

/// Returns the greatest number of messages, sent plus received, that a node handles per block.
fn measure_messages_per_block(node_count: u32, max_direct_node_count: usize) -> u64 {
    const BLOCK_COUNT: u64 = 10;
    let limits = SequencerLimits { max_direct_node_count, ..SequencerLimits::default() };
    let mut cluster =
        Cluster::new(0, &create_genesis(node_count, 3, 120.max(node_count as u16 / 3)), limits);
    cluster.start_all_processes();
    cluster.wait_for_progress(from_secs(5));
    cluster.run_for(from_secs(6));
    cluster.reset_counters();
    let block = cluster.checker.get_last_block();
    cluster.run_for(from_millis(200 * BLOCK_COUNT));
    assert_eq!(cluster.checker.get_last_block(), block + BLOCK_COUNT);

    let summarize = |get_count: fn(&Machine) -> u64| {
        let mut counts: Vec<_> =
            cluster.machines.values().map(|m| get_count(m) / BLOCK_COUNT).collect();
        counts.sort();
        [counts[counts.len() / 2], counts[counts.len() - 2], counts[counts.len() - 1]]
    };
    let message_counts = summarize(|machine| machine.message_count);
    println!(
        "{node_count} nodes, direct up to {max_direct_node_count}; per block (median, second, \
         greatest): messages {message_counts:?}, polls {:?}, syncs {:?}, sent bytes {:?}",
        summarize(|machine| machine.poll_count),
        summarize(|machine| machine.write_count),
        summarize(|machine| machine.sent_bytes),
    );
    message_counts[2]
}

#[test]
fn the_leader_of_16_nodes_handles_two_messages_per_node_and_three_per_voter() {
    assert!(measure_messages_per_block(16, 24) <= 2 * 15 + 3 * 4 + 4);
}

#[test]
fn messages_per_node_grow_with_the_square_root_of_the_node_count() {
    for node_count in [48, 192, 999] {
        let message_count = measure_messages_per_block(node_count, 24);
        assert!(message_count <= 6 * u64::from(node_count.isqrt()) + 12, "{message_count}");
    }
    assert!(measure_messages_per_block(192, usize::MAX) > 2 * 191);
}

#[test]
fn leader_uses_relays_only_above_24_nodes_per_core() {
    for (node_count, core_count, is_direct) in [(96, 8, true), (96, 3, false), (240, 64, false)] {
        let mut limits = SequencerLimits::default();
        limits.set_core_count(core_count.try_into().unwrap());
        let message_count = measure_messages_per_block(node_count, limits.max_direct_node_count);
        assert_eq!(
            message_count >= 2 * u64::from(node_count),
            is_direct,
            "{node_count} nodes, {core_count} cores"
        );
    }
}

#[test]
fn a_failure_of_any_one_node_but_the_leader_delays_no_cut() {
    let mut cluster = Cluster::launch(&create_genesis(30, 3, 30));
    let leader = cluster.get_leader();
    for node in cluster.list_nodes().into_iter().filter(|&node| node != leader) {
        cluster.reset_counters();
        cluster.pause_process(node);
        cluster.run_for(from_secs(2));
        assert!(cluster.get_longest_cut_gap(&[node]) < from_millis(205));
        cluster.resume_process(node);
        cluster.run_for(from_secs(6));
    }
}

#[test]
fn falls_back_to_direct_messages_when_both_relays_fail() {
    let mut cluster = Cluster::launch(&create_genesis(96, 3, 96));
    cluster.reset_counters();
    cluster.run_for(from_secs(1));
    let mut nodes: Vec<_> = (1..96).step_by(3).map(NodeId).collect();
    nodes.sort_by_key(|node| std::cmp::Reverse(cluster.machines[node].sent_bytes));
    let relays: Vec<_> = nodes.into_iter().take(6).collect();
    relays.iter().for_each(|&node| cluster.pause_process(node));
    cluster.run_for(from_secs(3));
    let longest_gap = cluster.get_longest_cut_gap(&relays);
    println!("all relays of a row paused: the longest cut gap is {longest_gap:?}");
    assert!((from_millis(205)..from_millis(310)).contains(&longest_gap));
    cluster.wait_for_progress(from_secs(1));
}
