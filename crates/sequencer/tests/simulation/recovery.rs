//! Founding, recovery without a quorum, and the refusals that protect a ledger's history.

use mergeledger_protocol::config::{AdminCommand, ClusterConfig};
use mergeledger_sequencer::SequencerLimits;
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{BlockNumber, NodeId};

use crate::cluster::{Cluster, create_genesis, create_record, from_millis, from_secs};
use crate::copies::copy_disks;

fn empty_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.replace_disk(node, MemoryDisk::new(0)));
}

/// Asserts that no cut commits, and that every running node gives a reason with `expected_text`.
#[track_caller]
pub fn assert_halted(cluster: &mut Cluster, expected_text: &str) {
    let block = cluster.checker.get_last_block();
    cluster.run_for(from_secs(20));
    assert_eq!(cluster.checker.get_last_block(), block);
    for (node, _) in cluster.iter_processes() {
        let text = cluster.get_status(node).waiting_for.unwrap_or_default();
        assert!(text.contains(expected_text), "node {node} waits for: {text}");
    }
}

#[test]
fn founding_waits_for_every_node() {
    let mut cluster = Cluster::new(0, &create_genesis(7, 3, 12), SequencerLimits::default());
    (0..6).for_each(|id| cluster.start_process(NodeId(id)));
    assert_halted(&mut cluster, "node 6 to start");
    cluster.start_process(NodeId(6));
    cluster.wait_for_progress(from_secs(1));
}

#[test]
fn added_nodes_never_found_a_cluster() {
    let genesis = ClusterConfig { version: 7, ..create_genesis(3, 3, 12) };
    let mut cluster = Cluster::new(0, &genesis, SequencerLimits::default());
    cluster.start_all_processes();
    assert_halted(&mut cluster, "to which this node was added");
}

#[test]
fn recovers_from_a_power_loss_with_an_empty_and_a_rolled_back_disk() {
    for first_id in 0..5 {
        let (empty_node, old_node) = (NodeId(first_id), NodeId((first_id + 1) % 5));
        let mut cluster = Cluster::launch(&create_genesis(5, 3, 12));
        let old_disk = cluster.get_machine(old_node).disk.create_deep_copy();
        cluster.run_for(from_secs(3));
        cluster.crash_all_machines();
        cluster.replace_disk(old_node, old_disk);
        empty_disks(&mut cluster, &[empty_node]);
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(1));
    }
}

#[test]
fn a_majority_does_not_recover_without_the_only_intact_copy() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let old_disk = cluster.get_machine(NodeId(1)).disk.create_deep_copy();
    cluster.isolate_node(NodeId(2));
    cluster.run_for(from_secs(3));
    cluster.crash_all_machines();
    cluster.replace_disk(NodeId(1), old_disk);
    cluster.conditions.blocked_links.clear();
    cluster.start_process(NodeId(1));
    cluster.start_process(NodeId(2));
    assert_halted(&mut cluster, "an answer from node 0");
    cluster.start_process(NodeId(0));
    cluster.wait_for_progress(from_secs(1));
}

#[test]
fn any_node_accepts_a_loss_declaration_without_a_quorum() {
    let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
    let lost_nodes = [NodeId(0), NodeId(3)];
    cluster.crash_all_machines();
    let survivors = cluster.list_nodes().into_iter().filter(|node| !lost_nodes.contains(node));
    survivors.for_each(|node| cluster.start_process(node));
    assert_halted(&mut cluster, "an answer from nodes 0, 3");

    let result = cluster.execute_command(NodeId(9), AdminCommand::DeclareNodeLost(NodeId(99)));
    assert_eq!(result, Err("node 99 is not in the cluster".into()));
    assert_eq!(
        cluster.execute_command(NodeId(9), AdminCommand::DeclareNodeLost(NodeId(0))),
        Ok(())
    );
    assert_halted(&mut cluster, "an answer from node 3");
    assert_eq!(
        cluster.execute_command(NodeId(1), AdminCommand::DeclareNodeLost(NodeId(3))),
        Ok(())
    );
    cluster.wait_for_progress(from_secs(1));

    cluster.run_for(from_secs(11));
    assert!(cluster.list_voters().iter().all(|voter| !lost_nodes.contains(voter)));
    cluster.start_all_processes();
    cluster.wait_for_progress(from_secs(1));
}

/// Returns a cluster of three voters that commits, although `lost_node` is down and declared lost.
fn launch_with_lost_voter(lost_node: NodeId) -> Cluster {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.crash_machine(lost_node);
    cluster.wait_for_progress(from_secs(3));
    cluster
        .execute_command(cluster.get_leader(), AdminCommand::DeclareNodeLost(lost_node))
        .unwrap();
    cluster.run_for(from_millis(250));
    cluster
}

/// ended-1
#[test]
#[should_panic(expected = "two running voters cut no block")]
fn known_bug_false_loss_declaration_beside_a_crash_does_not_halt() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    let [crashed_node, declared_node] = [1, 2].map(|offset| NodeId((leader.0 + offset) % 3));
    cluster.crash_machine(crashed_node);
    cluster.submit_command(leader, AdminCommand::DeclareNodeLost(declared_node));
    cluster.run_for(from_secs(20));
    let block = cluster.checker.get_last_block();
    cluster.run_for(from_secs(20));
    assert!(cluster.checker.get_last_block() > block, "two running voters cut no block");
}

/// newcomer-3
#[test]
fn loss_declaration_with_a_quorum_covers_every_later_recovery() {
    let mut cluster = launch_with_lost_voter(NodeId(0));
    let old_disk = cluster.get_machine(NodeId(1)).disk.create_deep_copy();
    for nodes in [&[NodeId(1)][..], &[NodeId(2)], &[NodeId(1), NodeId(2)]] {
        nodes.iter().for_each(|&node| cluster.crash_machine(node));
        nodes.iter().for_each(|&node| cluster.start_process(node));
        cluster.wait_for_progress(from_secs(10));
    }
    cluster.replace_disk(NodeId(1), old_disk);
    cluster.start_process(NodeId(1));
    cluster.wait_for_progress(from_secs(10));
}

#[test]
fn loss_declaration_ends_when_the_node_votes_again() {
    for returns_in_outage in [false, true] {
        let mut cluster = launch_with_lost_voter(NodeId(0));
        let old_disk = cluster.get_machine(NodeId(1)).disk.create_deep_copy();
        if returns_in_outage {
            cluster.crash_all_machines();
        }
        cluster.start_all_processes();
        cluster.run_for(from_secs(5));
        cluster.isolate_node(NodeId(2));
        cluster.run_for(from_secs(3));
        let block = cluster.checker.get_last_block();
        cluster.run_for(from_secs(1));
        assert!(cluster.checker.get_last_block() > block, "node 0 does not vote");
        cluster.crash_all_machines();
        cluster.replace_disk(NodeId(1), old_disk);
        cluster.conditions.blocked_links.clear();
        cluster.start_process(NodeId(1));
        cluster.start_process(NodeId(2));
        assert_halted(&mut cluster, "an answer from node 0");
    }
}

#[test]
fn declaration_of_a_running_voter_does_not_let_a_recovery_omit_it() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.execute_command(NodeId(1), AdminCommand::DeclareNodeLost(NodeId(0))).unwrap();
    cluster.run_for(from_secs(2));
    cluster.crash_all_machines();
    cluster.start_process(NodeId(1));
    cluster.start_process(NodeId(2));
    assert_halted(&mut cluster, "an answer from node 0");
}

/// leases-3
#[test]
fn loss_declaration_ends_when_the_same_process_votes_again() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.isolate_node(NodeId(0));
    cluster.run_for(from_secs(3));
    cluster.execute_command(NodeId(1), AdminCommand::DeclareNodeLost(NodeId(0))).unwrap();
    cluster.run_for(from_secs(2));
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(5));

    cluster.isolate_node(NodeId(0));
    cluster.run_for(from_secs(3));
    cluster.crash_machine(NodeId(1));
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(1));
    cluster.wait_for_progress(from_secs(10));
}

/// leases-3
#[test]
fn loss_declaration_of_the_leader_ends() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    cluster.execute_command(leader, AdminCommand::DeclareNodeLost(leader)).unwrap();
    cluster.run_for(from_secs(5));

    cluster.isolate_node(leader);
    cluster.run_for(from_secs(5));
    cluster.crash_machine(NodeId((leader.0 + 1) % 3));
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(1));
    cluster.wait_for_progress(from_secs(10));
}

/// Node 2 promises, but cannot store the new generation, and later supplies the newest log.
#[test]
fn recovery_gives_no_vote_to_a_lost_voter_that_has_returned() {
    let mut cluster = launch_with_lost_voter(NodeId(0));
    let old_disk = cluster.get_machine(NodeId(1)).disk.create_deep_copy();
    cluster.crash_all_machines();
    let disk = &cluster.get_machine(NodeId(2)).disk;
    disk.set_capacity_bytes(disk.get_used_bytes());
    cluster.start_all_processes();
    cluster.run_for(from_secs(20));
    let block = cluster.checker.get_last_block();
    cluster.crash_all_machines();
    cluster.get_machine(NodeId(2)).disk.set_capacity_bytes(u64::MAX);
    cluster.replace_disk(NodeId(1), old_disk);
    cluster.start_process(NodeId(1));
    cluster.start_process(NodeId(2));
    cluster.wait_for_progress(from_secs(10));
    assert!(cluster.checker.get_last_block() > block);
}

#[test]
fn lost_voter_that_has_returned_replaces_another_lost_one() {
    let mut cluster = launch_with_lost_voter(NodeId(0));
    cluster.crash_machine(NodeId(1));
    cluster.start_process(NodeId(0));
    cluster.run_for(from_secs(5));
    assert_halted(&mut cluster, "an answer from node 1");
    cluster.execute_command(NodeId(2), AdminCommand::DeclareNodeLost(NodeId(1))).unwrap();
    cluster.wait_for_progress(from_secs(10));
}

#[test]
fn loss_declaration_expires_in_a_long_outage() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.crash_all_machines();
    cluster.start_process(NodeId(1));
    cluster.execute_command(NodeId(1), AdminCommand::DeclareNodeLost(NodeId(0))).unwrap();
    cluster.run_for(from_secs(3700));
    cluster.start_process(NodeId(2));
    assert_halted(&mut cluster, "an answer from node 0");
}

#[test]
fn refuses_to_recover_when_empty_and_lost_voters_are_a_majority() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.crash_all_machines();
    empty_disks(&mut cluster, &[NodeId(1)]);
    cluster.start_process(NodeId(0));
    cluster.start_process(NodeId(1));
    assert_eq!(
        cluster.execute_command(NodeId(0), AdminCommand::DeclareNodeLost(NodeId(2))),
        Ok(())
    );
    assert_halted(&mut cluster, "lost, empty or corrupt on nodes 1, 2");
}

#[test]
fn emptied_voters_do_not_found_a_cluster_under_nodes_with_data() {
    let mut cluster = Cluster::launch(&create_genesis(7, 3, 12));
    let voters = cluster.list_voters();
    cluster.crash_all_machines();
    empty_disks(&mut cluster, &voters);
    voters.iter().for_each(|&node| cluster.start_process(node));
    assert_halted(&mut cluster, "nodes 5, 6 to start");
    cluster.start_all_processes();
    assert_halted(&mut cluster, "the data on nodes 5, 6 forbids founding");
}

#[test]
fn a_node_with_data_of_another_lineage_stops() {
    let genesis = create_genesis(7, 3, 12);
    let foreign_disk = Cluster::launch(&genesis).get_machine(NodeId(6)).disk.create_deep_copy();
    let mut cluster = Cluster::new(1, &genesis, SequencerLimits::default());
    cluster.start_all_processes();
    cluster.wait_for_progress(from_secs(1));
    cluster.replace_disk(NodeId(6), foreign_disk);
    cluster.start_process(NodeId(6));
    cluster.wait_for_progress(from_secs(1));
    assert!(
        cluster.get_machine(NodeId(6)).stop_reason.as_ref().unwrap().contains("another lineage")
    );
}

#[test]
fn a_running_node_stops_when_all_voters_were_rolled_back() {
    let mut cluster = Cluster::launch(&create_genesis(7, 3, 12));
    let voters = cluster.list_voters();
    let copy_disk = |node| (node, cluster.machines[&node].disk.create_deep_copy());
    let old_disks: Vec<_> = voters.into_iter().map(copy_disk).collect();
    cluster.run_for(from_secs(3));
    cluster.crash_machine(NodeId(5));
    cluster.isolate_node(NodeId(6));
    // The fork is beyond the fault model, so only its detection is checked.
    cluster.checker = Default::default();
    for (node, disk) in old_disks {
        cluster.replace_disk(node, disk);
        cluster.start_process(node);
    }
    cluster.run_for(from_secs(10));
    assert!(cluster.checker.get_last_block() > BlockNumber(0));
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(1));
    assert!(cluster.get_machine(NodeId(6)).stop_reason.as_ref().unwrap().contains("lost data"));
}

#[test]
fn a_superseded_process_stops() {
    let mut cluster = Cluster::launch(&create_genesis(7, 3, 12));
    let node = NodeId(6);
    let first_process = cluster.get_machine(node).process.take();
    empty_disks(&mut cluster, &[node]);
    cluster.start_process(node);
    cluster.wait_for_progress(from_secs(1));
    cluster.get_machine(node).process = first_process;
    cluster.run_for(from_secs(1));
    assert!(cluster.get_machine(node).stop_reason.as_ref().unwrap().contains("another process"));
}

#[test]
fn recovers_from_a_power_loss_with_one_full_disk() {
    for id in 0..3 {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        cluster.crash_all_machines();
        cluster.get_machine(NodeId(id)).disk.set_capacity_bytes(0);
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(3));
    }
}

#[test]
fn voters_fenced_by_an_abandoned_recovery_rejoin_the_old_group() {
    let mut cluster = Cluster::launch(&create_genesis(5, 5, 12));
    let [coordinator, restarted_node, unfenced_node, isolated_nodes @ ..] =
        [0, 1, 2, 3, 4].map(NodeId);
    isolated_nodes.iter().for_each(|&node| cluster.isolate_node(node));
    for node in [coordinator, restarted_node] {
        cluster.crash_machine(node);
        cluster.start_process(node);
    }
    cluster.run_for(from_secs(3));
    cluster.conditions.blocked_links.insert((coordinator, unfenced_node));
    for node in isolated_nodes {
        assert_eq!(
            cluster.execute_command(coordinator, AdminCommand::DeclareNodeLost(node)),
            Ok(())
        );
    }
    let text = cluster.get_status(coordinator).waiting_for.unwrap();
    assert!(text.contains("to write a recovery to disk"), "{text}");

    cluster.conditions.blocked_links.retain(|&(from, _)| from == coordinator);
    cluster.run_for(from_secs(2));
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(2));
    isolated_nodes.iter().for_each(|&node| cluster.crash_machine(node));
    let block = cluster.checker.get_last_block();
    cluster
        .wait_until("a cut", from_secs(1), |cluster| cluster.checker.get_last_block() > block + 1);
}

/// The emptied voter knows every node, but not which of them vote. Probing one per round is too slow.
#[test]
fn emptied_coordinator_finds_the_successors_of_all_founding_voters() {
    let mut cluster = Cluster::launch(&create_genesis(300, 3, 12));
    let founders = cluster.list_voters();
    for &founder in &founders {
        assert_eq!(cluster.execute_command(NodeId(299), AdminCommand::RemoveNode(founder)), Ok(()));
    }
    cluster.wait_until("the removal of the founders", from_secs(60), |cluster| {
        founders.iter().all(|&founder| cluster.get_config().find_node(founder).is_none())
    });
    cluster.run_for(from_secs(1));
    let coordinator = cluster.list_voters()[0];
    cluster.crash_all_machines();
    empty_disks(&mut cluster, &[coordinator]);
    let survivors = cluster.list_nodes().into_iter().filter(|node| !founders.contains(node));
    survivors.for_each(|node| cluster.start_process(node));
    println!("recovery took {:?}", cluster.wait_for_progress(from_secs(5)));
}

#[test]
fn emptied_cluster_is_not_founded_again_by_one_permit() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let nodes = cluster.list_nodes();
    cluster.crash_all_machines();
    empty_disks(&mut cluster, &nodes);
    nodes[1..].iter().for_each(|&node| cluster.get_machine(node).may_found = false);
    cluster.start_all_processes();
    assert_halted(&mut cluster, "every data directory is empty");
}

#[test]
fn refuses_a_log_that_is_behind_a_stored_block() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.crash_machine(NodeId(2));
    let old_disk = cluster.get_machine(NodeId(1)).disk.create_deep_copy();
    cluster.run_for(from_secs(3));
    cluster.crash_all_machines();
    cluster.replace_disk(NodeId(1), old_disk);
    cluster.get_machine(NodeId(1)).stored_block = cluster.checker.get_last_block();
    (1..3).for_each(|id| cluster.start_process(NodeId(id)));
    cluster.execute_command(NodeId(1), AdminCommand::DeclareNodeLost(NodeId(0))).unwrap();
    assert_halted(&mut cluster, "node 1 has block");
}

#[test]
fn clean_restarts_need_no_operator_while_another_voter_is_down() {
    for down_id in 0..3 {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        cluster.crash_machine(NodeId(down_id));
        cluster.run_for(from_secs(3));
        for offset in [1, 2, 2, 1] {
            let node = NodeId((down_id + offset) % 3);
            cluster.stop_machine(node);
            cluster.run_for(from_secs(2));
            cluster.start_process(node);
            cluster.wait_for_progress(from_secs(2));
            cluster.run_for(from_secs(1));
        }
    }
}

#[test]
fn handover_does_not_vouch_for_a_second_recovery_or_for_a_kill() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let (survivor, restarted, isolated) = (NodeId(0), NodeId(1), NodeId(2));
    cluster.isolate_node(isolated);
    cluster.run_for(from_secs(3));
    cluster.stop_machine(restarted);
    let old_disk = cluster.get_machine(restarted).disk.create_deep_copy();
    cluster.start_process(restarted);
    let block = cluster.checker.get_last_block();
    cluster.run_for(from_secs(5));
    assert!(cluster.checker.get_last_block() > block + 5);

    cluster.crash_machine(restarted);
    cluster.replace_disk(restarted, old_disk);
    cluster.crash_machine(survivor);
    cluster.conditions.blocked_links.clear();
    cluster.start_process(restarted);
    assert_halted(&mut cluster, "an answer from node 0");
}

/// Returns a cluster whose voters are stopped and rolled back, and its non-voter, which runs on.
fn roll_back_voters(node_count: u32) -> (Cluster, NodeId) {
    let mut cluster = Cluster::launch(&create_genesis(node_count, 3, 12));
    let voters = cluster.list_voters();
    let copy_disk = |node| (node, cluster.machines[&node].disk.create_deep_copy());
    let old_disks: Vec<_> = voters.into_iter().map(copy_disk).collect();
    cluster.run_for(from_secs(3));
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.run_for(from_secs(5));
    (cluster, NodeId(node_count - 1))
}

#[test]
fn recovery_awaits_a_non_voter_with_newer_blocks() {
    for (node_count, pause_millis) in [(4, 0), (4, 500), (6, 1000), (6, 4000)] {
        let (mut cluster, non_voter) = roll_back_voters(node_count);
        (1..non_voter.0).for_each(|id| cluster.start_process(NodeId(id)));
        cluster.run_for(from_secs(2));
        cluster.pause_process(non_voter);
        cluster.start_process(NodeId(0));
        cluster.run_for(from_millis(pause_millis));
        cluster.resume_process(non_voter);
        assert_halted(&mut cluster, &format!("node {non_voter} has block"));

        // Neither its own further pause nor the coordinator's makes it unreachable.
        cluster.pause_process(NodeId(0));
        cluster.run_for(from_secs(20));
        cluster.pause_process(non_voter);
        cluster.resume_process(NodeId(0));
        cluster.run_for(from_secs(3));
        cluster.resume_process(non_voter);
        assert_halted(&mut cluster, &format!("node {non_voter} has block"));
    }
}

#[test]
fn recovery_awaits_a_node_that_was_added_after_the_voters_were_copied() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let old_disks = copy_disks(&cluster);
    cluster.execute_command(NodeId(0), AdminCommand::AddNode(create_record(3, 0))).unwrap();
    cluster.add_machine(NodeId(3), ClusterConfig::clone(&cluster.get_config()));
    cluster.start_process(NodeId(3));
    cluster.run_for(from_secs(3));
    old_disks.into_iter().for_each(|(node, disk)| cluster.replace_disk(node, disk));
    cluster.run_for(from_secs(5));
    cluster.start_all_processes();
    assert_halted(&mut cluster, "node 3 has block");
}

#[test]
fn recovery_proceeds_once_a_non_voter_has_timed_out() {
    let mut cluster = Cluster::launch(&create_genesis(4, 3, 12));
    cluster.crash_all_machines();
    (0..3).for_each(|id| cluster.start_process(NodeId(id)));
    cluster.run_for(from_secs(4));
    assert!(cluster.get_status(NodeId(1)).waiting_for.unwrap().contains("node 3 to report"));
    cluster.wait_for_progress(from_secs(2));
}

#[test]
fn a_restarted_non_voter_stops_when_all_voters_were_rolled_back() {
    let (mut cluster, non_voter) = roll_back_voters(4);
    cluster.crash_machine(non_voter);
    // The fork is beyond the fault model, so only its detection is checked.
    cluster.checker = Default::default();
    (0..3).for_each(|id| cluster.start_process(NodeId(id)));
    cluster.run_for(from_secs(20));
    cluster.start_process(non_voter);
    cluster.run_for(from_secs(1));
    assert!(cluster.get_machine(non_voter).stop_reason.as_ref().unwrap().contains("lost data"));
}

#[test]
fn declaration_of_an_isolated_node_ends_with_its_outage() {
    let mut cluster = Cluster::launch(&create_genesis(4, 3, 12));
    let voters = cluster.list_voters();
    let holder = cluster.list_nodes().into_iter().find(|node| !voters.contains(node)).unwrap();
    let replaced = voters[1];
    let restart_other_voters = |cluster: &mut Cluster| {
        voters.iter().for_each(|&node| cluster.crash_machine(node));
        voters
            .iter()
            .filter(|&&node| node != replaced)
            .for_each(|&node| cluster.start_process(node));
    };
    restart_other_voters(&mut cluster);
    cluster.run_for(from_secs(10));
    cluster.execute_command(holder, AdminCommand::DeclareNodeLost(replaced)).unwrap();
    voters.iter().for_each(|&node| cluster.get_machine(node).write_delay = from_millis(100));
    cluster.wait_until("the recovery to start", from_secs(20), |cluster| {
        cluster.get_status(voters[0]).waiting_for.is_some_and(|text| text.contains("to disk"))
    });
    cluster.isolate_node(holder);
    cluster.run_for(from_secs(3));
    cluster.start_process(replaced);
    cluster.run_for(from_secs(10));
    assert_eq!(cluster.list_voters(), voters);

    restart_other_voters(&mut cluster);
    cluster.conditions.blocked_links.clear();
    cluster.run_for(from_secs(20));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn new_declaration_of_a_voter_that_missed_a_recovery_takes_effect() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let (holder, lost_node) = (NodeId(0), NodeId(2));
    cluster.crash_machine(holder);
    cluster.run_for(from_secs(5));
    cluster.stop_machine(lost_node);
    cluster.start_process(lost_node);
    cluster.run_for(from_secs(10));
    cluster.wait_for_progress(from_secs(20));
    cluster.crash_machine(lost_node);
    cluster.run_for(from_secs(5));
    cluster.start_process(holder);
    cluster.run_for(from_secs(10));
    assert_eq!(cluster.find_leader(), None);

    cluster.execute_command(holder, AdminCommand::DeclareNodeLost(lost_node)).unwrap();
    cluster.wait_for_progress(from_secs(20));
}
