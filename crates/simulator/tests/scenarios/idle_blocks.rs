//! Blocks in which no shard has input or a deferred payment.

use std::time::Duration;

use mergeledger_client::{Consistency, core::Reply};
use mergeledger_protocol::status::NodeStatus;
use mergeledger_simulator::{Call, NORMAL_LATENCY, NodeAction};
use mergeledger_types::{Body, Expiry, Hold, NodeId};

use crate::ledger::both_settings::run_scenario;
use crate::ledger::{ACCOUNTS, ASSET, Ledger};

#[test]
fn idle_cluster_finishes_blocks_without_rounds_and_answers_the_next_payment_in_time() {
    run_scenario(9, |ledger| {
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.take_frame_counts();
        let get_watermark = |status: Option<NodeStatus>| status.unwrap().watermark;
        let first_watermark = get_watermark(ledger.cluster.get_status(NodeId(1)));
        ledger.cluster.run_for(Duration::from_secs(2));
        assert!(ledger.cluster.take_frame_counts().iter().all(|counts| counts.exchange_count == 0));
        assert!(get_watermark(ledger.cluster.get_status(NodeId(1))) >= first_watermark + 9);

        // The restarted node learns the idle blocks from a snapshot of the sequencer's state.
        ledger.cluster.apply_to_node(NodeId(9), NodeAction::Kill);
        ledger.cluster.apply_to_node(NodeId(9), NodeAction::Start);
        ledger.cluster.wait_until_healthy();
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(1));
        assert!(ledger.measure_max_latency(first_call) < NORMAL_LATENCY);
    });
}

fn read_held_amount(ledger: &mut Ledger) -> u64 {
    let call = Call::ReadSnapshot(vec![ACCOUNTS[0]], Consistency::Current);
    match &ledger.cluster.run_call(ledger.client, call).reply {
        Some(Ok(Reply::Snapshot(snapshot))) => snapshot.accounts[0].unwrap().held,
        reply => panic!("expected a snapshot, got {reply:?}"),
    }
}

#[test]
fn idle_cluster_releases_expired_holds_after_a_restart_and_becomes_idle_again() {
    run_scenario(9, |ledger| {
        let hold = Hold::new(ACCOUNTS[0], 10, ASSET, Expiry::AfterSeconds(30));
        let start_time = ledger.cluster.get_time();
        ledger.commit_bodies(vec![Body::Hold(hold); 50]);
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until_healthy();
        for (seconds, expected_amount) in [(29, 500), (32, 0)] {
            let elapsed_time = ledger.cluster.get_time() - start_time;
            ledger.cluster.run_for(Duration::from_secs(seconds) - elapsed_time);
            assert_eq!(read_held_amount(ledger), expected_amount, "after {seconds} s");
        }
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.take_frame_counts();
        ledger.cluster.run_for(Duration::from_secs(2));
        assert!(ledger.cluster.take_frame_counts().iter().all(|counts| counts.exchange_count == 0));
    });
}
