//! Block time while wall clocks are wrong. The checker requires that it never decreases.

use std::time::Duration;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, create_genesis, from_millis, from_secs};

const HOUR_MICROS: i64 = 3_600_000_000;
const DAY_MICROS: i64 = 24 * HOUR_MICROS;

/// Requires a cut per interval for `duration`, each dated `offset_micros` from the correct time.
fn check_block_times(cluster: &mut Cluster, duration: Duration, offset_micros: i64) {
    let end_time = cluster.now + duration;
    while cluster.now < end_time {
        let block = cluster.checker.get_last_block() + 1;
        cluster.wait_until("a cut", from_millis(270), |c| c.checker.get_last_block() >= block);
        let expected = cluster.get_unix_micros().saturating_add_signed(offset_micros);
        let error_micros = cluster.checker.cuts[&block].timestamp_micros.abs_diff(expected);
        assert!(error_micros < 50_000, "the time of block {block} is off by {error_micros} us");
    }
}

#[test]
fn block_time_ignores_a_clock_jump_of_the_leader() {
    for node_count in [3, 16] {
        let mut cluster = Cluster::launch(&create_genesis(node_count, 3, 12));
        let leader = cluster.get_leader();
        for offset_micros in [400 * DAY_MICROS, 0, 8 * HOUR_MICROS, 0, -8 * HOUR_MICROS, 0] {
            cluster.get_machine(leader).clock_offset_micros = offset_micros;
            check_block_times(&mut cluster, from_secs(3), 0);
        }
        assert_eq!(cluster.get_leader(), leader);
    }
}

#[test]
fn block_time_ignores_a_clock_that_is_ahead_on_one_of_two_surviving_voters() {
    for survivor_index in [1, 2] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let leader = cluster.get_leader();
        let survivor = NodeId((leader.0 + survivor_index) % 3);
        cluster.get_machine(survivor).clock_offset_micros = 400 * DAY_MICROS;
        cluster.crash_machine(leader);
        cluster.wait_for_progress(from_secs(2));
        check_block_times(&mut cluster, from_secs(15), 0);
    }
}

#[test]
fn block_time_ignores_a_clock_that_is_ahead_after_a_power_loss() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    for node in cluster.list_nodes() {
        cluster.crash_all_machines();
        cluster.get_machine(node).clock_offset_micros = 400 * DAY_MICROS;
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(2));
        check_block_times(&mut cluster, from_secs(1), 0);
        cluster.get_machine(node).clock_offset_micros = 0;
    }
}

#[test]
fn block_time_follows_the_majority_of_the_voters() {
    let mut cluster = Cluster::launch(&create_genesis(5, 5, 12));
    let leader = cluster.get_leader();
    let followers = cluster.list_voters().into_iter().filter(|&node| node != leader);
    for (follower, expected_offset_micros) in followers.zip([0, 0, HOUR_MICROS]) {
        cluster.get_machine(follower).clock_offset_micros = HOUR_MICROS;
        cluster.run_for(from_millis(500));
        check_block_times(&mut cluster, from_secs(1), expected_offset_micros);
    }
}

#[test]
fn block_time_ignores_the_last_clock_sample_of_a_voter_that_stays_down() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    let follower = NodeId((leader.0 + 1) % 3);
    cluster.get_machine(follower).clock_offset_micros = DAY_MICROS;
    check_block_times(&mut cluster, from_secs(1), 0);
    cluster.crash_machine(follower);
    check_block_times(&mut cluster, from_secs(15), 0);
    cluster.get_machine(leader).clock_offset_micros = DAY_MICROS;
    check_block_times(&mut cluster, from_secs(1), 0);
}

#[test]
fn block_time_ignores_a_clock_that_is_behind_on_one_of_two_surviving_voters() {
    // Offsets from the leader.
    for (wrong_offset, down_offset) in [(1, 2), (0, 1), (1, 0), (2, 0)] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let leader = cluster.get_leader();
        let get_node = |offset: u32| NodeId((leader.0 + offset) % 3);
        cluster.get_machine(get_node(wrong_offset)).clock_offset_micros = -HOUR_MICROS;
        cluster.run_for(from_secs(1));
        cluster.crash_machine(get_node(down_offset));
        cluster.wait_for_progress(from_secs(2));
        check_block_times(&mut cluster, from_secs(15), 0);
    }
}

#[test]
fn block_time_ignores_a_row_of_clocks_that_are_ahead_while_another_row_is_down() {
    // Rows 0 and 1 have two voters each.
    for (wrong_nodes, down_nodes) in [([0, 3], [1, 4]), ([1, 4], [0, 3])] {
        let mut cluster = Cluster::launch(&create_genesis(5, 3, 12));
        for id in wrong_nodes {
            cluster.get_machine(NodeId(id)).clock_offset_micros = DAY_MICROS;
        }
        down_nodes.into_iter().for_each(|id| cluster.crash_machine(NodeId(id)));
        cluster.wait_for_progress(from_secs(2));
        check_block_times(&mut cluster, from_secs(15), 0);

        // The members of a new generation have neither samples nor a block time.
        cluster.stop_machine(NodeId(2));
        cluster.start_process(NodeId(2));
        cluster.wait_for_progress(from_secs(3));
        check_block_times(&mut cluster, from_secs(3), 0);
    }
}

#[test]
fn block_time_does_not_follow_a_fast_clock_while_a_voter_is_down() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    cluster.crash_machine(NodeId((leader.0 + 1) % 3));
    cluster.run_for(from_secs(11));
    for _ in 0..30 {
        cluster.get_machine(leader).clock_offset_micros += 200_000;
        cluster.run_for(from_secs(1));
    }
    check_block_times(&mut cluster, from_secs(1), 0);
}

#[test]
fn block_time_is_right_after_a_recovery_with_two_clocks_that_disagree() {
    for offset_micros in [-HOUR_MICROS, HOUR_MICROS] {
        for (wrong_id, restarted_id) in [(1, 1), (0, 1), (1, 0), (0, 0)] {
            let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
            cluster.get_machine(NodeId(wrong_id)).clock_offset_micros = offset_micros;
            cluster.crash_machine(NodeId(2));
            cluster.run_for(from_secs(1));
            cluster.stop_machine(NodeId(restarted_id));
            cluster.run_for(from_secs(10));
            cluster.start_process(NodeId(restarted_id));
            cluster.wait_for_progress(from_secs(3));
            check_block_times(&mut cluster, from_secs(1), 0);
        }
    }
}

/// Returns a cluster of three voters, and the two that are up. The leader is first.
fn launch_with_one_voter_down() -> (Cluster, [NodeId; 2]) {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    cluster.crash_machine(NodeId((leader.0 + 2) % 3));
    cluster.run_for(from_secs(11));
    (cluster, [leader, NodeId((leader.0 + 1) % 3)])
}

/// clocks-12
#[test]
fn block_time_is_right_after_pauses_with_one_voter_down_and_one_wrong_clock() {
    for offset_micros in [-HOUR_MICROS, HOUR_MICROS] {
        for wrong_index in [0, 1] {
            let (mut cluster, nodes) = launch_with_one_voter_down();
            cluster.get_machine(nodes[wrong_index]).clock_offset_micros = offset_micros;
            for index in 0..24 {
                let node = nodes[index % 2];
                cluster.pause_process(node);
                cluster.run_for(from_millis([700, 4000, 12_000][index % 3]));
                cluster.resume_process(node);
                cluster.wait_for_progress(from_secs(10));
                cluster.run_for(from_millis(1000 + 17 * index as u64));
                check_block_times(&mut cluster, from_millis(500), 0);
            }
        }
    }
}

#[test]
fn block_time_does_not_follow_small_backward_steps_of_one_clock_while_a_voter_is_down() {
    for wrong_index in [0, 1] {
        let (mut cluster, nodes) = launch_with_one_voter_down();
        for _ in 0..30 {
            cluster.get_machine(nodes[wrong_index]).clock_offset_micros -= 200_000;
            cluster.run_for(from_secs(1));
        }
        check_block_times(&mut cluster, from_secs(1), 0);
    }
}

/// A reference that could only rise would stay ahead, and side with the wrong clock.
#[test]
fn corrected_jump_of_all_clocks_does_not_let_one_clock_move_block_time_ahead() {
    for wrong_index in [1, 2] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        for (offset_micros, duration) in [(10_000_000, from_secs(1)), (0, from_secs(11))] {
            for node in cluster.list_nodes() {
                cluster.get_machine(node).clock_offset_micros = offset_micros;
            }
            cluster.run_for(duration);
        }
        let leader = cluster.get_leader();
        cluster.get_machine(NodeId((leader.0 + wrong_index) % 3)).clock_offset_micros = DAY_MICROS;
        cluster.crash_machine(leader);
        cluster.wait_for_progress(from_secs(2));
        check_block_times(&mut cluster, from_secs(15), 0);
    }
}

/// reports-3. No process can tell this from a shorter outage, after which the other clock is ahead.
#[test]
#[should_panic(expected = "the time of block")]
fn known_bug_block_time_is_right_after_a_full_restart_with_a_lost_voter_and_a_slow_clock() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.crash_all_machines();
    cluster.run_for(from_secs(60));
    cluster.get_machine(NodeId(1)).clock_offset_micros = -30_000_000;
    [0, 1].into_iter().for_each(|id| cluster.start_process(NodeId(id)));
    cluster.run_for(from_secs(5));
    cluster.execute_command(NodeId(0), AdminCommand::DeclareNodeLost(NodeId(2))).unwrap();
    cluster.wait_for_progress(from_secs(10));
    check_block_times(&mut cluster, from_secs(1), 0);
}
