//! An ID is applied once, however and whenever it is repeated.

use std::time::Duration;

use mergeledger_client::SubmitResult;
use mergeledger_protocol::client::MAX_READ_KEY_COUNT;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{Action, Call, ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{Ledger, OPENING_BALANCE, timer_cuts};

#[test]
fn id_repeated_in_a_batch_and_on_three_nodes_is_applied_once() {
    run_scenario(6, |ledger| {
        let payment = ledger.create_payment();
        let calls = [0, 1, 2].map(|row| {
            let client = ledger.add_client(row, Duration::from_secs(5));
            ledger.cluster.start_call(client, Call::Submit(vec![payment.clone(); 2]))
        });
        ledger.cluster.wait_for_all_calls();
        let expected = ledger.commit_operation(&payment);
        for result in
            calls.iter().flat_map(|&call| ledger.cluster.get_calls()[call].results.values())
        {
            assert_eq!(result.get_outcome(), Some(expected));
        }
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

#[test]
fn id_resent_after_power_loss_and_replacement_of_every_disk_returns_its_first_outcome() {
    run_scenario(3, |ledger| {
        let payment = ledger.create_payment();
        let expected = ledger.commit_operation(&payment);
        ledger.apply_to_all_nodes(NodeAction::CutPower);
        ledger.apply_to_all_nodes(NodeAction::Start);
        for node in ledger.cluster.list_nodes() {
            ledger.cluster.wait_until_healthy();
            ledger.run_load(Duration::from_secs(2));
            ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
            ledger.cluster.apply_to_node(node, NodeAction::Start);
        }
        assert_eq!(ledger.commit_operation(&payment), expected);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

#[test]
fn id_resent_after_every_replica_has_moved_returns_its_first_outcome() {
    run_scenario(3, |ledger| {
        let payment = ledger.create_payment();
        let expected = ledger.commit_operation(&payment);
        for node in ledger.cluster.list_nodes() {
            let successor = ledger.cluster.provision_node(ledger.cluster.get_record(node).row);
            ledger.cluster.run_command(ledger.client, AdminCommand::AddNode(successor));
            ledger.cluster.decommission_node(node);
            ledger.cluster.run_command(ledger.client, AdminCommand::RemoveNode(node));
            ledger.run_load(Duration::from_secs(2));
            ledger.cluster.wait_until("the node is removed", Duration::from_secs(30), |cluster| {
                cluster.get_config().find_node(node).is_none()
            });
            ledger.cluster.apply_to_node(node, NodeAction::Destroy);
        }
        assert_eq!(ledger.commit_operation(&payment), expected);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

#[test]
fn dropped_reply_gives_unknown_and_a_resend_returns_the_commit() {
    timer_cuts::run_scenario(3, |ledger| {
        let payment = ledger.create_payment();
        let client = ledger.add_client(0, Duration::from_secs(2));
        // The first call opens the connections, so that the second is sent without delay.
        let first_payment = ledger.create_payment();
        ledger.cluster.decide_operations(client, vec![first_payment]);
        let call = ledger.cluster.start_call(client, Call::Submit(vec![payment.clone()]));
        ledger.cluster.run_for(Duration::from_millis(100));
        ledger.apply_to_all_nodes(NodeAction::SetReachableByClients(false));
        assert_eq!(ledger.cluster.wait_for_call(call).results[&0], SubmitResult::Unknown);

        let block_before_resend = ledger.cluster.get_last_cut_block();
        ledger.cluster.heal_faults();
        assert!(ledger.commit_operation(&payment).get_block() < block_before_resend);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 2);
    });
}

/// The writer misses the cut of its entry, and then learns of a new epoch.
#[test]
fn only_submission_of_an_id_is_not_marked_as_replayed() {
    const WRITER: NodeId = NodeId(1);
    let create_parameters = |seed| ClusterParameters::new(5, 5, 1, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let links = Vec::from_iter((2..=5).map(|node| (NodeId(node), WRITER)));
        for delay_millis in (180..200).step_by(4) {
            let client = ledger.add_client(0, Duration::from_secs(30));
            let [first_payment, payment] = [(); 2].map(|()| ledger.create_payment());
            let cluster = &mut ledger.cluster;
            cluster.decide_operations(client, vec![first_payment]);
            let call = cluster.start_call(client, Call::Submit(vec![payment]));
            cluster.run_for(Duration::from_millis(delay_millis - 10));
            cluster.apply_action(Action::BlockLinks(links.clone()));
            cluster.run_for(Duration::from_millis(100));
            cluster.apply_to_node(NodeId(5), NodeAction::Kill);
            cluster.apply_to_node(NodeId(5), NodeAction::Start);
            cluster.run_for(Duration::from_millis(200));
            cluster.apply_action(Action::UnblockLinks(links.clone()));
            let result = &cluster.wait_for_call(call).results[&0];
            assert!(matches!(result, SubmitResult::Decided { is_replay: false, .. }), "{result:?}");
            cluster.wait_until_healthy();
            cluster.run_for(Duration::from_secs(10));
        }
    });
}

/// sweep-10
#[test]
fn audit_looks_up_more_ids_of_one_shard_than_a_query_may_name() {
    let mut ledger = Ledger::new(ClusterParameters::new(1, 1, 1, 0), 0);
    let payments = (0..=MAX_READ_KEY_COUNT).map(|_| ledger.create_payment()).collect();
    ledger.decide_operations(payments);
    ledger.cluster.verify_run();
}
