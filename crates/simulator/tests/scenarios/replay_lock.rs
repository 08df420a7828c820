//! The lock that keeps callers out of a ledger during `backup replay`.

use std::time::Duration;

use mergeledger_client::{ClientOptions, SubmitResult};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::replay_lock::ReplayLock;
use mergeledger_simulator::{Call, NodeAction};

use crate::ledger::{Ledger, OPENING_BALANCE, run_scenario};

fn set_holder(ledger: &mut Ledger, expected: Option<u64>, holder: Option<u64>) {
    let [expected, lock] = [expected, holder]
        .map(|holder| holder.is_some().then_some(ReplayLock { holder, input_hash: None }));
    ledger
        .cluster
        .run_command(ledger.client, AdminCommand::SetReplayLock { expected, lock, last_row: None });
}

fn try_payment(ledger: &mut Ledger, replay_lock_holder: Option<u64>) -> bool {
    let timeout = Duration::from_secs(5);
    let options = ClientOptions { timeout, replay_lock_holder, ..ClientOptions::default() };
    let (client, payment) = (ledger.cluster.add_client(options), ledger.create_payment());
    ledger.cluster.run_call(client, Call::Submit(vec![payment])).results[&0]
        != SubmitResult::Unknown
}

#[test]
fn only_the_current_holder_submits_new_ids() {
    run_scenario(3, |ledger| {
        let payment = ledger.create_payment();
        let outcome = ledger.commit_operation(&payment);
        set_holder(ledger, None, Some(1));
        set_holder(ledger, Some(1), Some(2));
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.cluster.heal_faults();
        ledger.cluster.wait_until_healthy();
        let results = [None, Some(1), Some(2)].map(|holder| try_payment(ledger, holder));
        assert_eq!(results, [false, false, true]);
        assert_eq!(ledger.commit_operation(&payment), outcome);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 2);
        set_holder(ledger, Some(2), None);
        ledger.cluster.run_for(Duration::from_secs(1));
        assert_eq!([Some(2), None].map(|holder| try_payment(ledger, holder)), [false, true]);
    });
}

#[test]
fn stored_ids_get_their_outcomes_in_a_batch_with_new_ids() {
    run_scenario(3, |ledger| {
        let mut payments = Vec::from_iter((0..60).map(|_| ledger.create_payment()));
        let outcomes = ledger.decide_operations(payments[..40].to_vec());
        set_holder(ledger, None, Some(1));
        // After the restart, the check of a stored ID needs a read from disk.
        for is_restarted in [false, true] {
            if is_restarted {
                ledger.cluster.run_for(Duration::from_secs(30));
                ledger.apply_to_all_nodes(NodeAction::Kill);
                ledger.cluster.heal_faults();
                ledger.cluster.wait_until_healthy();
            }
            payments.push(ledger.create_payment());
            let call = ledger.cluster.run_call(ledger.client, Call::Submit(payments.clone()));
            let actual = Vec::from_iter(call.results.values().filter_map(|it| it.get_outcome()));
            assert_eq!(actual, outcomes);
        }
        set_holder(ledger, Some(1), None);
    });
}

#[test]
fn payment_that_a_paused_node_accepted_before_the_lock_does_not_commit_under_it() {
    run_scenario(3, |ledger| {
        let leader = ledger.cluster.find_leader();
        let node =
            ledger.cluster.list_nodes().into_iter().find(|&node| Some(node) != leader).unwrap();
        let row = ledger.cluster.get_record(node).row;
        let client = ledger.add_client(row, Duration::from_secs(10));
        ledger.client = ledger.add_client((row + 1) % 3, Duration::from_secs(10));
        // The node appends the payment, but it reports the entry to nobody.
        ledger.isolate_node(node);
        let payment = ledger.create_payment();
        ledger.cluster.start_call(client, Call::Submit(vec![payment]));
        ledger.cluster.run_for(Duration::from_millis(250));
        ledger.cluster.close_client(client);
        ledger.cluster.apply_to_node(node, NodeAction::Pause);
        set_holder(ledger, None, Some(1));
        let balance = ledger.read_balance(0);
        ledger.cluster.heal_faults();
        ledger.cluster.run_for(Duration::from_secs(5));
        assert_eq!(ledger.read_balance(0), balance);
        set_holder(ledger, Some(1), None);
    });
}
