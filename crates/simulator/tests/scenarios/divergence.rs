//! A replica stops if, and only if, it disagrees with a majority of its shard's voters.

use std::time::Duration;

use mergeledger_node::{Lane, NodeLimits};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_simulator::{ClusterParameters, NodeAction, check_divergence_detection};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::ledger::{Ledger, run_custom_scenario, run_scenario};

#[test]
fn diverged_replica_stops_while_executing() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

#[test]
fn diverged_replica_stops_while_copying_effects() {
    // The default limits retain the log, so no snapshot replaces the diverged state.
    let create_parameters = |seed| ClusterParameters {
        limits: NodeLimits::default(),
        ..ClusterParameters::new(3, 3, 6, seed)
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(4));
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

#[test]
fn diverged_replica_stops_instead_of_copying_a_snapshot() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 1, seed);
        let limits = &mut parameters.limits;
        (limits.log_segment_bytes, limits.retained_log_bytes) = (4096, 0);
        limits.max_checkpoint_interval = Duration::from_millis(500);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        // Node 1 then writes no checkpoint, so only its log keeps the blocks that node 2 misses.
        let stall = NodeAction::SetLaneDelay(Lane::Background, Duration::from_secs(600));
        ledger.cluster.apply_to_node(NodeId(1), stall);
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
        ledger.cluster.wait_until("node 2 stops", Duration::from_secs(5), |cluster| {
            let Some(status) = cluster.get_status(NodeId(2)) else { return true };
            assert_eq!(status.counters.installed_snapshot_count, 0);
            false
        });
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

#[test]
fn digest_of_a_non_voter_does_not_count_towards_the_majority() {
    run_scenario(6, |ledger| {
        ledger.run_load(Duration::from_secs(3));
        let (cluster, shard) = (&mut ledger.cluster, ShardId(0));
        let voters = cluster.get_config().get_placement(shard).replicas.clone();
        let non_voter = cluster.list_nodes().into_iter().find(|node| !voters.contains(node));
        let block = BlockNumber(cluster.get_last_cut_block().0 / 4 * 4 - 4);
        let message = ReplicaMessage::Digest { block, digest: 1 };
        let lineage = None;
        let frame = PeerFrame { lineage, messages: vec![PeerMessage::Replica { shard, message }] };
        for sender in [voters[1], non_voter.unwrap()] {
            cluster.inject_frame(sender, voters[0], &frame);
        }
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.has_recovered(voters[0]));
    });
}

fn halt_ledger_by_tie(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
    ledger.run_load(Duration::from_secs(6));
    let last_block = ledger.cluster.get_last_cut_block();
    ledger.run_load(Duration::from_secs(4));
    assert_eq!(ledger.cluster.get_last_cut_block(), last_block, "two chains continue");
    for node in [NodeId(1), NodeId(2)] {
        assert_eq!(ledger.cluster.get_status(node).unwrap().serving_replica_count, 0);
    }
}

fn replace_diverged_disk(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::EmptyDisk);
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
}

#[test]
fn undecided_tie_continues_on_one_chain_when_the_third_replica_returns() {
    run_scenario(3, |ledger| {
        halt_ledger_by_tie(ledger);
        let last_block = ledger.cluster.get_last_cut_block();
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        for _ in 0..20 {
            let payment = ledger.create_payment();
            ledger.commit_operation(&payment);
        }
        if let Some(status) = ledger.cluster.get_status(NodeId(2)) {
            assert_eq!(status.serving_replica_count, 0);
            assert!(status.finished_block <= last_block, "{status:?}");
        }
        replace_diverged_disk(ledger);
    });
}

#[test]
fn emptying_one_of_two_tied_nodes_ends_the_halt() {
    run_scenario(6, |ledger| {
        let siblings = ledger.cluster.get_config().get_placement(ShardId(0)).replicas.clone();
        assert_eq!(siblings, [1, 2, 3].map(NodeId));
        halt_ledger_by_tie(ledger);
        replace_diverged_disk(ledger);
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
    });
}
