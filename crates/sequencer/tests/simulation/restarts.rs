//! Restarts and changes of the voters beside another, lasting fault.

use mergeledger_protocol::config::AdminCommand;
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, create_genesis, create_record, from_millis, from_secs};

const VOTER_PERMUTATIONS: [[u32; 3]; 6] =
    [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

#[track_caller]
fn wait_for_vote(cluster: &mut Cluster, node: NodeId) {
    let is_voting = |cluster: &Cluster| cluster.get_status(node).waiting_for.is_none();
    cluster.wait_until("the node to vote", from_secs(5), is_voting);
}

#[test]
fn voter_restarts_beside_a_voter_whose_disk_is_full_or_hung() {
    let faults: [fn(&mut Cluster, NodeId); 2] = [
        |cluster, node| cluster.get_machine(node).disk.set_capacity_bytes(0),
        |cluster, node| cluster.get_machine(node).write_delay = from_secs(3600),
    ];
    for fault in faults {
        for [failed, restarted, other] in VOTER_PERMUTATIONS.map(|ids| ids.map(NodeId)) {
            let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
            fault(&mut cluster, failed);
            cluster.run_for(from_secs(12));
            for node in [restarted, other, restarted] {
                cluster.restart_process(node);
                cluster.wait_for_progress(from_secs(5));
                cluster.run_for(from_secs(2));
            }
        }
    }
}

fn set_disk_full(cluster: &mut Cluster, node: NodeId, is_full: bool) {
    cluster.get_machine(node).disk.set_capacity_bytes(if is_full { 0 } else { u64::MAX });
}

#[test]
fn two_full_disks_leave_the_running_voters_their_majority() {
    for is_restarted in [false, true] {
        for [lost, full, intact] in VOTER_PERMUTATIONS.map(|ids| ids.map(NodeId)) {
            let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
            [lost, full].into_iter().for_each(|node| set_disk_full(&mut cluster, node, true));
            if is_restarted {
                cluster.restart_process(lost);
            }
            cluster.run_for(from_secs(10));
            cluster.crash_machine(lost);
            set_disk_full(&mut cluster, full, false);
            cluster.wait_for_progress(from_secs(5));
            wait_for_vote(&mut cluster, intact);
        }
    }
}

#[test]
fn voter_with_a_full_disk_restarts_while_another_is_down() {
    for [down, full, _] in VOTER_PERMUTATIONS.map(|ids| ids.map(NodeId)) {
        for is_full_first in [false, true] {
            let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
            set_disk_full(&mut cluster, full, is_full_first);
            cluster.run_for(from_secs(3));
            cluster.crash_machine(down);
            cluster.run_for(from_secs(3));
            set_disk_full(&mut cluster, full, true);
            cluster.run_for(from_secs(5));
            cluster.stop_machine(full);
            set_disk_full(&mut cluster, full, false);
            cluster.start_process(full);
            cluster.wait_for_progress(from_secs(5));
        }
    }
}

#[test]
fn voter_with_a_failed_log_says_so() {
    let (mut cluster, node) = (Cluster::launch(&create_genesis(3, 3, 12)), NodeId(2));
    set_disk_full(&mut cluster, node, true);
    cluster.run_for(from_secs(3));
    assert_eq!(cluster.get_status(node).waiting_for.unwrap(), "free space on this node's disk");
    set_disk_full(&mut cluster, node, false);
    wait_for_vote(&mut cluster, node);
}

#[test]
fn voter_restarts_before_a_failed_leader_is_replaced() {
    for offset in [1, 2] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let leader = cluster.get_leader();
        cluster.crash_machine(leader);
        cluster.run_for(from_millis(50));
        cluster.restart_process(NodeId((leader.0 + offset) % 3));
        cluster.wait_for_progress(from_secs(5));
    }
}

#[test]
fn leader_hands_its_vote_to_a_paused_voter_rather_than_a_failed_one() {
    for (failed_offset, paused_offset) in [(1, 2), (2, 1)] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let leader = cluster.get_leader();
        let paused = NodeId((leader.0 + paused_offset) % 3);
        cluster.crash_machine(NodeId((leader.0 + failed_offset) % 3));
        cluster.run_for(from_secs(3));
        cluster.pause_process(paused);
        cluster.restart_process(leader);
        cluster.resume_process(paused);
        cluster.wait_for_progress(from_secs(8));
    }
}

#[test]
fn voter_restarts_beside_a_failed_link() {
    for [leader, restarted, other] in VOTER_PERMUTATIONS.map(|ids| ids.map(NodeId)) {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let first_leader = cluster.get_leader();
        if first_leader != leader {
            // Only `leader` has the newest log, and so wins the election.
            let lagging = if first_leader == other { restarted } else { other };
            cluster.block_link(first_leader, lagging);
            cluster.run_for(from_secs(1));
            cluster.isolate_node(first_leader);
            cluster.run_for(from_secs(2));
            cluster.conditions.blocked_links.clear();
            cluster.run_for(from_secs(2));
        }
        cluster.block_link(leader, other);
        cluster.run_for(from_secs(4));
        assert_eq!(cluster.get_leader(), leader);
        assert!(cluster.get_status(other).waiting_for.unwrap().contains("a direct link"));
        cluster.restart_process(restarted);
        cluster.wait_for_progress(from_secs(8));
    }
}

#[test]
fn power_loss_is_recovered_beside_a_failed_link() {
    for (node_count, other_id) in [(3, 1), (3, 2), (5, 1), (5, 4)] {
        let mut cluster = Cluster::launch(&create_genesis(node_count, 3, 12));
        cluster.block_link(NodeId(0), NodeId(other_id));
        cluster.crash_all_machines();
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(5));
    }
}

#[test]
fn distant_voter_rejoins_under_continuous_reads() {
    for round_trip_millis in [60, 200] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let node = NodeId(2);
        cluster.conditions.latency_micros = 50..51;
        cluster.conditions.write_latency_micros = 50..51;
        cluster.get_machine(node).receive_delay = from_millis(round_trip_millis);
        cluster.restart_process(node);
        for _ in 0..10_000 {
            cluster.request_current_block(NodeId(0));
            cluster.run_for(from_millis(1) / 2);
        }
        assert_eq!(cluster.get_status(node).waiting_for, None, "at {round_trip_millis} ms");
    }
}

#[test]
fn voter_rejoins_while_its_removal_is_pending() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let node = NodeId(2);
    for command in [AdminCommand::AddNode(create_record(3, 2)), AdminCommand::RemoveNode(node)] {
        cluster.execute_command(NodeId(0), command).unwrap();
    }
    cluster.run_for(from_secs(20));
    cluster.restart_process(node);
    wait_for_vote(&mut cluster, node);
    assert_eq!(cluster.list_voters(), [0, 1, 2].map(NodeId));
    cluster.crash_machine(NodeId(0));
    cluster.wait_for_progress(from_secs(2));
}

#[test]
fn voter_is_removed_while_a_non_voter_is_down() {
    let mut cluster = Cluster::launch(&create_genesis(6, 3, 6));
    assert_eq!(cluster.list_voters(), [0, 1, 2, 3, 4].map(NodeId));
    cluster.crash_machine(NodeId(5));
    cluster.execute_command(NodeId(1), AdminCommand::RemoveNode(NodeId(0))).unwrap();
    let is_removed = |cluster: &Cluster| cluster.get_config().find_node(NodeId(0)).is_none();
    cluster.wait_until("the removal", from_secs(30), is_removed);
    assert_eq!(cluster.list_voters().len(), 3);
    cluster.start_process(NodeId(5));
    cluster.run_for(from_secs(2));
    assert_eq!(cluster.list_voters(), [1, 2, 3, 4, 5].map(NodeId));
}

#[test]
fn unstarted_node_does_not_block_the_replacement_of_a_voter() {
    let mut cluster = Cluster::launch(&create_genesis(4, 3, 12));
    cluster.execute_command(NodeId(1), AdminCommand::AddNode(create_record(4, 1))).unwrap();
    cluster.crash_machine(NodeId(0));
    cluster.run_for(from_secs(13));
    assert_eq!(cluster.list_voters(), [1, 2, 3].map(NodeId));
}

/// The holder of the handover is fenced last, so only its slow disk puts the abort after its fence.
#[test]
fn resumed_non_voter_does_not_invalidate_a_handover() {
    for [restarted, slow] in [[0, 0], [1, 1], [0, 1], [1, 0]].map(|ids| ids.map(NodeId)) {
        let mut cluster = Cluster::launch(&create_genesis(4, 3, 12));
        cluster.crash_machine(NodeId(2));
        cluster.run_for(from_secs(2));
        cluster.pause_process(NodeId(3));
        cluster.run_for(from_millis(300));
        cluster.stop_machine(restarted);
        cluster.run_for(from_secs(2));
        cluster.get_machine(slow).write_delay = from_millis(300);
        cluster.start_process(restarted);
        cluster.wait_until("the fence", from_secs(2), |cluster| {
            cluster.get_status(NodeId(0)).waiting_for.unwrap().contains("to write a recovery")
        });
        cluster.run_for(from_millis(if slow == restarted { 5 } else { 50 }));
        cluster.resume_process(NodeId(3));
        cluster.wait_for_progress(from_secs(8));
    }
}

#[test]
fn stop_of_the_leaders_row_needs_no_election_timeout() {
    for phase_millis in (0..200).step_by(20) {
        let mut cluster = Cluster::launch(&create_genesis(6, 3, 12));
        cluster.run_for(from_millis(1000 + phase_millis));
        let leader = cluster.get_leader();
        let row_nodes = [leader, NodeId((leader.0 + 3) % 6)];
        cluster.reset_counters();
        row_nodes.into_iter().for_each(|node| cluster.stop_machine(node));
        cluster.run_for(from_secs(1));
        let gap = cluster.get_longest_cut_gap(&row_nodes);
        assert!(gap < from_millis(260), "a stop at {phase_millis} ms left a gap of {gap:?}");
    }
}
