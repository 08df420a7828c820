//! Cuts in a healthy cluster, and while single nodes fail. All times are simulated.

use std::{sync::Arc, time::Duration};

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_sequencer::{StoredLogEnd, read_stored_ledger};
use mergeledger_types::NodeId;

use crate::cluster::{Cluster, create_genesis, from_millis, from_secs};

fn find_follower(cluster: &Cluster) -> NodeId {
    cluster.list_voters().into_iter().find(|&node| node != cluster.get_leader()).unwrap()
}

#[test]
fn founds_and_restarts_clusters_of_every_shape() {
    for (node_count, row_count, voter_count) in
        [(1, 1, 1), (2, 1, 1), (3, 1, 3), (3, 3, 3), (4, 3, 3), (5, 3, 5), (5, 5, 5), (16, 3, 5)]
    {
        let mut cluster = Cluster::launch(&create_genesis(node_count, row_count, 12));
        assert_eq!(cluster.list_voters().len(), voter_count);
        cluster.crash_all_machines();
        cluster.start_all_processes();
        let recovery_time = cluster.wait_for_progress(from_secs(1));
        println!("{node_count} nodes: the watermark advances {recovery_time:?} after a power loss");
    }
}

#[test]
fn survives_a_rolling_restart() {
    for node_count in [3, 5, 16] {
        let mut cluster = Cluster::launch(&create_genesis(node_count, 3, 12));
        for node in cluster.list_nodes().repeat(2) {
            cluster.crash_machine(node);
            cluster.wait_for_progress(from_secs(2));
            cluster.start_process(node);
            let is_ready = |cluster: &Cluster| cluster.get_status(node).waiting_for.is_none();
            let rejoin_time = cluster.wait_until("the node to rejoin", from_secs(2), is_ready);
            assert!(rejoin_time < from_millis(50), "node {node} rejoined after {rejoin_time:?}");
        }
    }
}

#[test]
fn bounds_the_cut_gap_when_the_leader_fails() {
    type Fault = fn(&mut Cluster, NodeId);
    let block_inbound_links: Fault = |cluster, node| {
        let links = cluster.list_nodes().into_iter().map(|other| (other, node));
        cluster.conditions.blocked_links.extend(links);
    };
    let cases: [(&str, Fault, u64); 4] = [
        ("crash", Cluster::crash_machine, 560),
        ("pause", Cluster::pause_process, 560),
        ("isolation", Cluster::isolate_node, 560),
        ("inbound partition", block_inbound_links, 600),
    ];
    for (name, fault, max_gap_millis) in cases {
        let mut longest_gap = Duration::ZERO;
        for phase_millis in (0..200).step_by(10) {
            let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
            cluster.run_for(from_millis(phase_millis));
            let leader = cluster.get_leader();
            cluster.reset_counters();
            fault(&mut cluster, leader);
            let block = cluster.checker.get_last_block();
            cluster.run_for(from_secs(3));
            assert!(cluster.checker.get_last_block() >= block + 10);
            longest_gap = longest_gap.max(cluster.get_longest_cut_gap(&[leader]));
        }
        println!("{name} of the leader: the longest cut gap is {longest_gap:?}");
        assert!(longest_gap <= from_millis(max_gap_millis), "{name}: {longest_gap:?}");
    }
}

#[test]
fn a_leader_without_a_quorum_steps_down_although_it_receives_vote_requests() {
    let mut cluster = Cluster::launch(&create_genesis(5, 5, 12));
    let leader = cluster.get_leader();
    let [first, second, third] = [1, 2, 3].map(|offset| NodeId((leader.0 + offset) % 5));
    cluster.conditions.blocked_links.extend([(leader, first), (leader, second), (third, leader)]);
    cluster.wait_for_progress(from_secs(2));
}

#[test]
fn a_failed_follower_delays_no_cut_and_its_return_deposes_nobody() {
    for fault in [Cluster::crash_machine, Cluster::pause_process, Cluster::isolate_node] {
        let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
        let (leader, follower) = (cluster.get_leader(), find_follower(&cluster));
        cluster.reset_counters();
        fault(&mut cluster, follower);
        cluster.run_for(from_secs(5));
        cluster.conditions.blocked_links.clear();
        cluster.resume_process(follower);
        cluster.start_process(follower);
        cluster.run_for(from_secs(2));
        assert_eq!(cluster.get_leader(), leader);
        assert!(cluster.get_longest_cut_gap(&[follower]) < from_millis(205));
        cluster.wait_for_progress(from_secs(1));
    }
}

#[test]
fn a_full_disk_on_a_voter_delays_no_cut() {
    for select_node in [Cluster::get_leader, find_follower] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let node = select_node(&cluster);
        cluster.reset_counters();
        cluster.get_machine(node).disk.set_capacity_bytes(0);
        cluster.run_for(from_secs(60));
        assert_ne!(cluster.get_leader(), node);
        assert!(cluster.get_longest_cut_gap(&[node]) < from_millis(260));

        cluster.get_machine(node).disk.set_capacity_bytes(u64::MAX);
        cluster.run_for(from_secs(1));
        cluster.crash_machine(cluster.get_leader());
        cluster.wait_for_progress(from_secs(1));
    }
}

#[test]
fn replaces_a_voter_that_stays_down_or_whose_disk_stays_full() {
    let fill_disk =
        |cluster: &mut Cluster, node| cluster.get_machine(node).disk.set_capacity_bytes(0);
    for fault in [Cluster::crash_machine, fill_disk] {
        let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
        let node = cluster.get_leader();
        fault(&mut cluster, node);
        cluster.run_for(from_secs(9));
        assert!(cluster.list_voters().contains(&node));
        cluster.run_for(from_secs(4));
        let voters = cluster.list_voters();
        assert!(voters.len() == 5 && !voters.contains(&node), "{voters:?}");
    }
}

#[test]
fn cuts_keep_their_phase_across_a_leader_change() {
    for interval_millis in [20, 50, 200] {
        let block_interval = from_millis(interval_millis);
        let mut cluster =
            Cluster::launch(&ClusterConfig { block_interval, ..create_genesis(5, 3, 12) });
        cluster.pause_process(cluster.get_leader());
        cluster.run_for(from_secs(1));
        let block = cluster.checker.get_last_block();
        cluster.run_for(from_secs(2));
        let cuts: Vec<_> = cluster.checker.cuts.range(block + 1..).map(|(_, cut)| cut).collect();
        assert_eq!(cuts.len() as u64, 2000 / interval_millis);
        assert!(cuts.iter().all(|cut| cut.timestamp_micros % (interval_millis * 1000) == 0));
    }
}

#[test]
fn clock_jumps_do_not_stop_cuts() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    for offset_micros in [3_600_000_123, -86_400_077_000, 0] {
        cluster.get_machine(leader).clock_offset_micros = offset_micros;
        let block = cluster.checker.get_last_block();
        cluster.run_for(from_secs(2));
        assert!((block + 9..=block + 11).contains(&cluster.checker.get_last_block()));
    }
}

#[test]
fn a_closed_cut_window_admits_registrations_and_reopens_at_once() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    for node in [NodeId(1), NodeId(2)] {
        cluster.get_machine(node).is_reporting = false;
    }
    cluster.run_for(from_secs(5));
    let block = cluster.checker.get_last_block();
    cluster.crash_machine(NodeId(2));
    cluster.start_process(NodeId(2));
    cluster.run_for(from_secs(5));
    let update =
        cluster.machines[&NodeId(2)].process.as_ref().unwrap().last_update.clone().unwrap();
    assert_eq!((update.last_block, update.watermark + 8, update.cuts.len()), (block, block, 8));

    cluster.get_machine(NodeId(2)).is_reporting = true;
    cluster.send_report(NodeId(2));
    cluster.wait_until("a cut", from_millis(6), |cluster| cluster.checker.get_last_block() > block);
}

#[test]
fn a_leader_that_is_slow_when_it_is_elected_hands_over() {
    let mut cluster = Cluster::launch(&create_genesis(9, 3, 12));
    cluster.run_for(from_secs(1));
    let (first_leader, voters) = (cluster.get_leader(), cluster.list_voters());
    let followers: Vec<_> = voters.into_iter().filter(|&voter| voter != first_leader).collect();
    let (slow_node, fast_nodes) = (followers[0], &followers[1..]);
    // Only the slow node can reach a majority, so it wins the election.
    for &from in fast_nodes {
        cluster.conditions.blocked_links.extend(fast_nodes.iter().map(|&to| (from, to)));
    }
    cluster.get_machine(slow_node).message_cost = from_millis(8);
    cluster.crash_machine(first_leader);
    let is_leading = |cluster: &Cluster| cluster.find_leader() == Some(slow_node);
    cluster.wait_until("the slow node to lead", from_secs(2), is_leading);
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(3));
    assert_ne!(cluster.get_leader(), slow_node);
}

#[test]
fn the_leadership_settles_if_the_whole_group_is_slow() {
    let mut cluster = Cluster::launch(&create_genesis(9, 3, 12));
    cluster.conditions.write_latency_micros = 80_000..90_000;
    cluster.run_for(from_secs(5));
    let leader = cluster.get_leader();
    for _ in 0..100 {
        cluster.run_for(from_millis(200));
        assert_eq!(cluster.find_leader(), Some(leader));
    }
}

/// Between two cuts the voter's log is complete, so only the election lease denies it a vote.
#[test]
fn a_voter_that_is_cut_from_the_leader_alone_deposes_nobody() {
    let genesis = ClusterConfig { block_interval: from_secs(2), ..create_genesis(3, 3, 12) };
    let mut cluster = Cluster::launch(&genesis);
    cluster.run_for(from_millis(50));
    let (leader, follower) = (cluster.get_leader(), find_follower(&cluster));
    cluster.conditions.blocked_links.extend([(leader, follower), (follower, leader)]);
    cluster.run_for(from_millis(1500));
    assert_eq!(cluster.get_status(leader).leader, Some(leader));
}

#[test]
fn the_first_cut_of_a_new_leader_has_the_entries_that_waited_for_it() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.run_for(from_millis(50));
    cluster.crash_machine(cluster.get_leader());
    let block = cluster.checker.get_last_block() + 1;
    cluster.wait_until("a cut", from_secs(1), |cluster| cluster.checker.get_last_block() >= block);
    assert_eq!(cluster.checker.cuts[&block].ranges.len(), 2 * 12);
}

/// Returns the time from the leader's crash to the next election. For 3 s before the crash, each
/// message takes up to 3 s with `delay_probability`, so that later ones overtake it.
fn measure_election_delay(phase: Duration, delay_probability: f64) -> Duration {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.conditions.long_delay_probability = delay_probability;
    cluster.run_for(from_secs(3) + phase);
    cluster.conditions.long_delay_probability = 0.0;
    cluster.wait_for_progress(from_secs(5));
    let leader = cluster.get_leader();
    cluster.crash_machine(leader);
    cluster.wait_until("a new leader", from_secs(10), |cluster| cluster.find_leader().is_some())
}

#[test]
fn overtaken_messages_do_not_postpone_an_election() {
    let [normal, delayed] = [0.0, 0.3].map(|probability| {
        let phases = (0..200).step_by(10).map(from_millis);
        phases.map(|phase| measure_election_delay(phase, probability)).max().unwrap()
    });
    assert!(normal <= from_millis(560), "without delays, the election took {normal:?}");
    assert!(delayed <= from_millis(560), "overtaken messages postponed the election: {delayed:?}");
}

#[test]
fn routes_apply_after_an_aborted_leadership_transfer() {
    let genesis = ClusterConfig { block_interval: from_secs(1), ..create_genesis(6, 3, 12) };
    let mut cluster = Cluster::launch(&genesis);
    cluster.run_for(from_secs(60));
    let (leader, successor) = (cluster.get_leader(), find_follower(&cluster));
    // Cuts fall on whole seconds.
    cluster.run_for(from_millis(1900 - u64::from(cluster.now.0.subsec_millis())));
    cluster.get_machine(leader).write_delay = from_millis(600);
    cluster.run_for(from_millis(450));
    cluster.get_machine(leader).write_delay = Duration::ZERO;
    cluster.crash_machine(successor);
    cluster.run_for(from_secs(5));
    assert_eq!(cluster.get_leader(), leader);
    for (node, process) in cluster.iter_processes() {
        let routes = &process.last_update.as_ref().unwrap().routes;
        assert!(routes.is_substituted(successor), "node {node} has {routes:?}");
    }
}

/// production-2. A follower would otherwise resume only after the stopped node's timeout.
#[test]
fn stopping_node_is_substituted_within_two_cuts() {
    for index in 0..3 {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        cluster.run_for(from_secs(5));
        let node = cluster.list_voters()[index];
        cluster.begin_shutdown(node);
        cluster.run_for(from_millis(450));
        for (other, process) in cluster.iter_processes() {
            let routes = &process.last_update.as_ref().unwrap().routes;
            assert_eq!(routes.substituted_nodes, [node], "the routes of node {other}");
        }
    }
}

#[test]
fn clean_stop_stores_the_commit_of_the_last_cut() {
    for index in 0..3 {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        let (node, block) = (cluster.list_voters()[index], cluster.checker.get_last_block() + 1);
        cluster.wait_until("the cut is committed", from_secs(1), |cluster| {
            cluster.checker.get_last_block() == block
        });
        cluster.run_for(from_millis(20));
        cluster.begin_shutdown(node);
        cluster.run_for(from_millis(100));
        cluster.crash_machine(node);

        let ledger = read_stored_ledger(Arc::new(cluster.get_machine(node).disk.clone())).unwrap();
        let log_end = StoredLogEnd::from_ledgers([(Some(node), &ledger)].into_iter()).unwrap();
        assert_eq!(log_end.cuts.last().map(|cut| cut.block), Some(block));
    }
}

fn check_progress_with_round_trip(round_trip_millis: u64, min_block_count: u64) {
    for node_count in [3, 5] {
        for seed in 0..10 {
            println!("{node_count} nodes, round trip of {round_trip_millis} ms, seed {seed}");
            let genesis = create_genesis(node_count, node_count as u8, 12);
            let mut cluster = Cluster::new(seed, &genesis, Default::default());
            cluster.start_all_processes();
            cluster.wait_for_progress(from_secs(5));
            cluster.crash_all_machines();
            cluster.conditions.latency_micros = round_trip_millis * 500..round_trip_millis * 501;
            cluster.start_all_processes();
            let restart_duration = cluster.wait_for_progress(from_secs(30));

            cluster.run_for(from_secs(10));
            let block = cluster.checker.get_last_block();
            cluster.run_for(from_secs(10));
            let block_count = cluster.checker.get_last_block().0 - block.0;
            assert!(block_count >= min_block_count, "{block_count} of 50 blocks were cut");

            cluster.crash_machine(cluster.get_leader());
            cluster.run_for(from_secs(1));
            let failover_duration = from_secs(1) + cluster.wait_for_progress(from_secs(30));
            println!("restart: {restart_duration:?}, failover: {failover_duration:?}");
        }
    }
}

#[test]
fn distant_voters_commit_after_a_restart_and_after_a_leader_failure() {
    for round_trip_millis in [160, 300, 360, 450, 800] {
        check_progress_with_round_trip(round_trip_millis, 45);
    }
}

/// forgery-4. A block reaches the watermark after two round trips, so the cut window of 8 blocks permits
/// 36 in 10 s. The measurement can miss part of one window.
#[test]
fn voters_recover_with_a_round_trip_of_1100_ms() {
    check_progress_with_round_trip(1100, 32);
}
