//! Acknowledgements that are missing, or must not certify an entry.
//!
//! Nodes 1 to 3 hold the only shard. The sequencer's five voters keep their quorum without two of them.

use std::time::Duration;

use mergeledger_client::SubmitResult;
use mergeledger_node::Lane;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_simulator::{Call, ClusterParameters, NodeAction};
use mergeledger_types::{NodeId, ShardId};

use crate::ledger::Ledger;
use crate::ledger::both_settings::run_custom_scenario;

const SHARD: ShardId = ShardId(0);
const WRITER: NodeId = NodeId(1);
const SIBLINGS: [NodeId; 2] = [NodeId(2), NodeId(3)];
/// Shorter than the cut window, so a certified entry would be cut and answered within it.
const SUBMIT_TIMEOUT: Duration = Duration::from_millis(900);

fn run_vote_scenario(scenario: impl Fn(&mut Ledger) + Sync) {
    run_custom_scenario(|seed| ClusterParameters::new(9, 3, 1, seed), scenario);
}

fn restart_node(ledger: &mut Ledger, node: NodeId) {
    ledger.cluster.apply_to_node(node, NodeAction::Kill);
    ledger.cluster.apply_to_node(node, NodeAction::Start);
}

/// Requires that a payment through the writer gets no outcome while `act` runs every 10 ms.
fn assert_payment_stays_undecided(ledger: &mut Ledger, mut act: impl FnMut(&mut Ledger)) {
    let client = ledger.add_client(0, SUBMIT_TIMEOUT);
    let submission = Call::Submit(vec![ledger.create_payment()]);
    let call = ledger.cluster.start_call(client, submission);
    for _ in 0..SUBMIT_TIMEOUT.as_millis() / 10 {
        act(ledger);
        ledger.cluster.run_for(Duration::from_millis(10));
    }
    assert_eq!(ledger.cluster.wait_for_call(call).results[&0], SubmitResult::Unknown);
}

#[test]
fn acknowledgement_from_an_earlier_epoch_certifies_nothing() {
    run_vote_scenario(|ledger| {
        let epoch = ledger.cluster.get_config().get_placement(SHARD).epoch;
        restart_node(ledger, SIBLINGS[0]);
        ledger.cluster.wait_until_healthy();
        for sibling in SIBLINGS {
            ledger.cluster.apply_to_node(sibling, NodeAction::Kill);
        }
        // The new epoch's stream starts at position 1 again.
        let message = ReplicaMessage::Acknowledge { epoch, position: 1 };
        let frame = PeerFrame {
            lineage: None,
            messages: vec![PeerMessage::Replica { shard: SHARD, message }],
        };
        assert_payment_stays_undecided(ledger, |ledger| {
            ledger.cluster.inject_frame(SIBLINGS[0], WRITER, &frame);
        });
    });
}

#[test]
fn restarted_replica_certifies_nothing_before_it_has_caught_up() {
    run_vote_scenario(|ledger| {
        let [restarted, stopped] = SIBLINGS;
        // The node can log entries, but cannot open its shard.
        let delay = NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_secs(3600));
        ledger.cluster.apply_to_node(restarted, delay);
        restart_node(ledger, restarted);
        ledger.cluster.run_for(Duration::from_millis(600));
        ledger.cluster.apply_to_node(stopped, NodeAction::Kill);
        assert_payment_stays_undecided(ledger, |_| {});
        assert_eq!(ledger.cluster.get_status(restarted).unwrap().serving_replica_count, 0);
    });
}

#[test]
fn writer_retransmits_only_its_oldest_unacknowledged_entry() {
    /// Of one entry in 5 s, with a `retransmit_timeout` of 120 ms and linear backoff.
    const MAX_SEND_COUNT: u64 = 8;
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(9, 3, 1, seed);
        parameters.limits.retransmit_timeout = Duration::from_millis(120);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let client = ledger.add_client(0, SUBMIT_TIMEOUT);
        for sibling in SIBLINGS {
            ledger.cluster.apply_to_node(sibling, NodeAction::Pause);
        }
        for _ in 0..20 {
            let submission = Call::Submit(vec![ledger.create_payment()]);
            ledger.cluster.start_call(client, submission);
            ledger.cluster.run_for(Duration::from_millis(50));
        }
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.run_for(Duration::from_secs(1));
        ledger.cluster.take_frame_counts();
        ledger.cluster.run_for(Duration::from_secs(5));
        let entry_count: u64 =
            ledger.cluster.take_frame_counts().iter().map(|counts| counts.entry_count).sum();
        let expected = 1..=MAX_SEND_COUNT * SIBLINGS.len() as u64;
        assert!(
            expected.contains(&entry_count),
            "sent {entry_count} entries, expected {expected:?}"
        );
    });
}

#[test]
fn restarted_node_has_not_recovered_while_its_leaving_replica_lacks_blocks() {
    run_vote_scenario(|ledger| {
        ledger.cluster.run_command(ledger.client, AdminCommand::RemoveNode(WRITER));
        ledger.cluster.decommission_node(WRITER);
        ledger.cluster.wait_until("the replica is leaving", Duration::from_secs(30), |cluster| {
            cluster.get_config().get_placement(SHARD).leaving == Some(WRITER)
        });
        // The watermark stops, so the move cannot end. The node cannot open its shard.
        let delay = Duration::from_secs(3600);
        for sibling in SIBLINGS {
            ledger.cluster.apply_to_node(sibling, NodeAction::SetLaneDelay(Lane::Log, delay));
        }
        ledger.cluster.apply_to_node(WRITER, NodeAction::SetLaneDelay(Lane::Recovery, delay));
        restart_node(ledger, WRITER);
        ledger.cluster.run_for(Duration::from_secs(1));
        let reason = ledger.cluster.get_status(WRITER).unwrap().sequencer.waiting_for;
        assert_eq!(reason.as_deref(), Some("the move of shard 0 from node 1"));

        ledger.cluster.heal_faults();
        ledger.cluster.wait_until("the node is removed", Duration::from_secs(60), |cluster| {
            cluster.get_config().find_node(WRITER).is_none()
        });
        ledger.cluster.apply_to_node(WRITER, NodeAction::Destroy);
    });
}
