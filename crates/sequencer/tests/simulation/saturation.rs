//! 999 nodes whose messages cost CPU time, in the situations in which all address the same node.
//! Run with `--nocapture` for the figures.

use std::time::Duration;

use mergeledger_sequencer::SequencerLimits;

use crate::cluster::{Cluster, create_genesis, from_millis, from_secs};

/// Twice the cost on the target machines, whose one core also executes payments.
const MESSAGE_COST: Duration = Duration::from_micros(300);

/// Starts all nodes at the same instant.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(0, &create_genesis(999, 3, 333), SequencerLimits::default());
    cluster.machines.values_mut().for_each(|machine| machine.message_cost = MESSAGE_COST);
    cluster.start_all_processes();
    println!("founding took {:?}", cluster.wait_for_progress(from_secs(10)));
    cluster
}

#[test]
fn cluster_recovers_after_all_voters_restart() {
    let mut cluster = start_cluster();
    cluster.list_voters().into_iter().for_each(|voter| cluster.crash_machine(voter));
    cluster.run_for(from_secs(3));
    cluster.start_all_processes();
    println!("recovery took {:?}", cluster.wait_for_progress(from_secs(10)));
}

/// The gap runs from the last pushed cut, so it depends on the pause's phase. The worst one holds back a
/// cut that is being committed.
#[test]
fn short_pause_of_the_leader_delays_cuts_by_little_more_than_the_pause() {
    const INTERVAL_MICROS: u64 = 200_000;
    let mut cluster = start_cluster();
    for phase_millis in [180, 5] {
        cluster.wait_for_progress(from_secs(1));
        let (leader, delay_micros) =
            (cluster.get_leader(), INTERVAL_MICROS - cluster.get_unix_micros() % INTERVAL_MICROS);
        cluster.reset_counters();
        cluster.run_for(Duration::from_micros(delay_micros) + from_millis(phase_millis));
        cluster.pause_process(leader);
        cluster.run_for(from_millis(200));
        cluster.resume_process(leader);
        cluster.run_for(from_secs(2));
        let longest_gap = cluster.get_longest_cut_gap(&[]);
        println!(
            "a pause of 200 ms from {phase_millis} ms after a cut leaves a gap of {longest_gap:?}"
        );
        assert!(longest_gap < from_millis(450));
    }
}

#[test]
fn cuts_continue_while_every_node_asks_for_the_current_block() {
    let mut cluster = start_cluster();
    let (first_block, mut requests) = (cluster.checker.get_last_block(), Vec::new());
    for _ in 0..40 {
        let nodes = cluster.list_nodes().into_iter();
        requests.extend(nodes.map(|node| cluster.request_current_block(node)));
        cluster.run_for(from_millis(100));
    }
    let block_count = cluster.checker.get_last_block().0 - first_block.0;
    println!("{block_count} blocks in 4 s of current-block requests");
    assert!(block_count >= 16);
    cluster.wait_until("all answers", from_secs(5), |cluster| {
        requests.iter().all(|request| cluster.current_blocks.contains_key(request))
    });
}
