//! One node is started on the data directory of a copy of the cluster that has run separately.

use std::collections::BTreeMap;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_storage::MemoryDisk;
use mergeledger_types::NodeId;
use rand::Rng;

use crate::cluster::{Cluster, create_genesis, from_millis, from_secs};
use crate::recovery::assert_halted;

pub fn copy_disks(cluster: &Cluster) -> BTreeMap<NodeId, MemoryDisk> {
    cluster.machines.iter().map(|(&node, it)| (node, it.disk.create_deep_copy())).collect()
}

fn create_copy(cluster: &mut Cluster) -> Cluster {
    let genesis = cluster.get_machine(NodeId(0)).genesis.clone();
    let mut copy = Cluster::new(cluster.random.random(), &genesis, cluster.limits.clone());
    copy.checker = cluster.checker.clone();
    for (node, disk) in copy_disks(cluster) {
        disk.set_capacity_bytes(u64::MAX);
        disk.clear_failure();
        copy.replace_disk(node, disk);
    }
    copy
}

fn restart_cluster(cluster: &mut Cluster) {
    cluster.crash_all_machines();
    cluster.start_all_processes();
    cluster.wait_for_progress(from_secs(30));
}

/// Returns the disks of a copy of `cluster` after `start_count` generations of its own.
pub fn run_copy(cluster: &mut Cluster, start_count: u32) -> BTreeMap<NodeId, MemoryDisk> {
    let mut copy = create_copy(cluster);
    (0..start_count).for_each(|_| restart_cluster(&mut copy));
    copy.run_for(from_secs(3));
    copy_disks(&copy)
}

/// Requires that `node` is refused on `foreign_disk`, and that all resume on their own disks.
fn check_refusal(cluster: &mut Cluster, node: NodeId, foreign_disk: MemoryDisk) {
    cluster.crash_machine(node);
    let is_running = cluster.iter_processes().next().is_some();
    let own_disk = cluster.get_machine(node).disk.clone();
    cluster.replace_disk(node, foreign_disk);
    cluster.checker.foreign_node = Some(node);
    cluster.start_all_processes();
    if is_running {
        cluster.run_for(from_secs(3));
        let reason = cluster.get_machine(node).stop_reason.take().expect("the node stops");
        assert!(reason.contains("from a copy of the cluster"), "{reason}");
        cluster.wait_for_progress(from_secs(1));
    } else {
        assert_halted(cluster, "from a copy of the cluster");
    }
    cluster.replace_disk(node, own_disk);
    cluster.checker.foreign_node = None;
    cluster.start_process(node);
    cluster.wait_for_progress(from_secs(2));
}

#[test]
fn directory_of_a_copy_is_refused_whichever_side_has_more_generations() {
    // Node 0 coordinates, node 2 votes, and node 3 does not.
    for node in [0, 2, 3].map(NodeId) {
        for (copy_start_count, own_start_count) in [(1, 0), (1, 1), (3, 1), (1, 3)] {
            for is_full_restart in [false, true] {
                let mut cluster = Cluster::launch(&create_genesis(4, 3, 2));
                let foreign_disk = run_copy(&mut cluster, copy_start_count).remove(&node).unwrap();
                cluster.run_for(from_secs(1));
                (0..own_start_count).for_each(|_| restart_cluster(&mut cluster));
                cluster.run_for(from_secs(6));
                if is_full_restart {
                    cluster.crash_all_machines();
                }
                check_refusal(&mut cluster, node, foreign_disk);
            }
        }
    }
}

#[test]
fn directory_of_a_copy_of_the_stopped_cluster_is_refused() {
    for node in [0, 2, 3].map(NodeId) {
        let mut cluster = Cluster::launch(&create_genesis(4, 3, 2));
        cluster.crash_all_machines();
        let foreign_disk = run_copy(&mut cluster, 1).remove(&node).unwrap();
        check_refusal(&mut cluster, node, foreign_disk);
    }
}

/// release-1
#[test]
fn directory_of_a_copy_that_ran_without_a_voter_is_refused() {
    let [foreign_node, other_node, omitted_node] = [0, 1, 2].map(NodeId);
    for has_later_commits in [false, true] {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 2));
        cluster.crash_machine(other_node);
        let mut copy = create_copy(&mut cluster);
        if has_later_commits {
            cluster.wait_for_progress(from_secs(3));
        }
        cluster.crash_all_machines();
        [foreign_node, other_node].into_iter().for_each(|node| copy.start_process(node));
        copy.run_for(from_secs(1));
        copy.execute_command(foreign_node, AdminCommand::DeclareNodeLost(omitted_node)).unwrap();
        copy.wait_for_progress(from_secs(10));
        copy.run_for(from_secs(3));
        let foreign_disk = copy_disks(&copy).remove(&foreign_node).unwrap();

        let own_disk = cluster.get_machine(foreign_node).disk.clone();
        cluster.replace_disk(foreign_node, foreign_disk);
        cluster.checker.foreign_node = Some(foreign_node);
        [foreign_node, other_node].into_iter().for_each(|node| cluster.start_process(node));
        assert_halted(&mut cluster, "an answer from node 2");
        cluster.start_process(omitted_node);
        assert_halted(&mut cluster, "from a copy of the cluster");

        cluster.replace_disk(foreign_node, own_disk);
        cluster.checker.foreign_node = None;
        cluster.start_process(foreign_node);
        cluster.wait_for_progress(from_secs(2));
    }
}

/// release-1
#[test]
#[should_panic(expected = "a node serves from the directory of a copy")]
fn known_bug_directory_of_a_copy_of_a_stopped_cluster_with_a_vacant_seat_is_refused() {
    let [foreign_node, other_node, lost_node] = [0, 1, 2].map(NodeId);
    let resume_cluster = |cluster: &mut Cluster| {
        [foreign_node, other_node].into_iter().for_each(|node| cluster.start_process(node));
        cluster.run_for(from_secs(20));
    };
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 2));
    cluster.crash_machine(lost_node);
    cluster.wait_for_progress(from_secs(3));
    cluster.execute_command(foreign_node, AdminCommand::DeclareNodeLost(lost_node)).unwrap();
    cluster.run_for(from_secs(3));
    cluster.crash_all_machines();
    let mut copy = create_copy(&mut cluster);
    resume_cluster(&mut copy);
    cluster.replace_disk(foreign_node, copy_disks(&copy).remove(&foreign_node).unwrap());
    cluster.checker.foreign_node = Some(foreign_node);
    resume_cluster(&mut cluster);
}

/// On disk, this equals a copy's directory beside two right ones, so only an operator can tell.
#[test]
fn repeated_loss_declaration_accepts_a_disk_from_before_the_first() {
    let [old_node, other_node, lost_node] = [0, 1, 2].map(NodeId);
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 2));
    let old_disk = copy_disks(&cluster).remove(&old_node).unwrap();
    for disk in [None, Some(old_disk)] {
        cluster.crash_all_machines();
        disk.into_iter().for_each(|disk| cluster.replace_disk(old_node, disk));
        [old_node, other_node].into_iter().for_each(|node| cluster.start_process(node));
        assert_halted(&mut cluster, "an answer from node 2");
        cluster.execute_command(other_node, AdminCommand::DeclareNodeLost(lost_node)).unwrap();
        cluster.wait_for_progress(from_secs(10));
        cluster.run_for(from_secs(3));
    }
}

#[test]
fn directory_of_a_copy_is_refused_after_promises_of_higher_ballots() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 2));
    cluster.crash_all_machines();
    let foreign_disk = run_copy(&mut cluster, 1).remove(&NodeId(2)).unwrap();
    cluster.conditions.write_latency_micros = 100_000..100_001;
    for _ in 0..2 {
        cluster.reset_counters();
        cluster.start_all_processes();
        cluster.wait_until("the fence", from_secs(2), |it| it.machines[&NodeId(1)].write_count > 0);
        cluster.isolate_node(NodeId(0));
        cluster.run_for(from_millis(200));
        cluster.crash_all_machines();
        cluster.conditions.blocked_links.clear();
    }
    check_refusal(&mut cluster, NodeId(2), foreign_disk);
}

#[test]
fn directory_of_a_copy_does_not_stop_a_node_that_the_copy_has_removed() {
    let mut cluster = Cluster::launch(&create_genesis(4, 3, 2));
    let mut copy = create_copy(&mut cluster);
    restart_cluster(&mut copy);
    copy.execute_command(NodeId(1), AdminCommand::RemoveNode(NodeId(3))).unwrap();
    copy.run_for(from_secs(20));
    assert!(copy.get_machine(NodeId(3)).stop_reason.is_some());
    cluster.crash_all_machines();
    cluster.replace_disk(NodeId(2), copy.get_machine(NodeId(2)).disk.clone());
    cluster.start_all_processes();
    cluster.run_for(from_secs(3));
    assert_eq!(cluster.get_machine(NodeId(3)).stop_reason, None);
}

#[test]
fn old_directory_catches_up_across_generations() {
    for (node, is_full_restart) in [(0, false), (0, true), (3, false), (3, true)] {
        let mut cluster = Cluster::launch(&create_genesis(4, 3, 2));
        let old_disk = copy_disks(&cluster).remove(&NodeId(node)).unwrap();
        (0..3).for_each(|_| restart_cluster(&mut cluster));
        if is_full_restart {
            cluster.crash_all_machines();
        }
        cluster.replace_disk(NodeId(node), old_disk);
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(2));
        assert_eq!(cluster.iter_processes().count(), 4);
    }
}
