//! A node ends the waits that would delay a caller or a shard for as long as a fault lasts.

use std::time::Duration;

use mergeledger_client::Consistency;
use mergeledger_node::{Lane, MAX_ARCHIVE_READ_JOB_COUNT};
use mergeledger_simulator::{Action, ArchiveAction, Call, ClusterParameters, NodeAction};
use mergeledger_types::{NodeId, Operation};

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{ACCOUNTS, timer_cuts};
use crate::local_deletion::{create_deleted_payments, create_deletion_parameters, create_payments};

#[test]
fn replica_that_is_behind_the_majority_rejects_a_read_at_once() {
    run_scenario(3, |ledger| {
        let node = ledger.cluster.list_nodes()[0];
        for lane in [Lane::Demand, Lane::Compute, Lane::Recovery] {
            let delay = Duration::from_secs(3600);
            ledger.cluster.apply_to_node(node, NodeAction::SetLaneDelay(lane, delay));
        }
        ledger.run_load(Duration::from_millis(800));
        let block = ledger.cluster.get_status(node).unwrap().finished_block + 1;
        let (client, start_time) =
            (ledger.add_client(0, Duration::from_secs(10)), ledger.cluster.get_time());
        let call = Call::ReadAccounts(ACCOUNTS.into(), Consistency::AtLeast(block));
        assert!(matches!(ledger.cluster.run_call(client, call).reply, Some(Ok(_))));
        let latency = ledger.cluster.get_time() - start_time;
        assert!(latency < Duration::from_millis(100), "latency is {latency:?}");
    });
}

/// Queues calls behind archive requests that take a minute, and abandons them.
fn check_archive_queue_expiry(create_call: fn(&[Operation]) -> Call) {
    const STALL_DURATION: Duration = Duration::from_secs(60);
    run_custom_scenario(create_deletion_parameters, |ledger| {
        let payments = create_payments(ledger, 200);
        ledger.decide_operations(payments.clone());
        let (other_payments, _) = create_deleted_payments(ledger);
        let [old_client, new_client] = [(); 2].map(|()| ledger.add_client(0, STALL_DURATION));
        let cluster = &mut ledger.cluster;
        for node in [NodeId(2), NodeId(3)] {
            cluster.apply_to_node(node, NodeAction::SetReachableByClients(false));
        }
        cluster.apply_action(Action::Archive(ArchiveAction::SetDelay(STALL_DURATION)));
        // With the first chunk, these occupy every job. Calls within one block could share a job.
        for chunk in other_payments[4..].chunks(1).take(MAX_ARCHIVE_READ_JOB_COUNT - 1) {
            cluster.start_call(old_client, create_call(chunk));
            cluster.run_for(Duration::from_millis(400));
        }
        for chunk in payments.chunks(4) {
            cluster.start_call(old_client, create_call(chunk));
            cluster.run_for(Duration::from_millis(100));
        }
        cluster.close_client(old_client);
        cluster.apply_action(Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(2))));
        cluster.run_for(STALL_DURATION - Duration::from_secs(5));
        let record = cluster.run_call(new_client, create_call(&other_payments[..4]));
        let latency = record.end_time.unwrap() - record.start_time;
        let id_count = cluster.get_status(NodeId(1)).unwrap().counters.archive_id_count;
        assert!(id_count < 50, "archive_id_count is {id_count}");
        assert!(latency < Duration::from_secs(6), "latency is {latency:?}");
    });
}

#[test]
fn abandoned_id_checks_leave_the_archive_queue() {
    check_archive_queue_expiry(|payments| Call::Submit(payments.to_vec()));
}

#[test]
fn abandoned_lookups_leave_the_archive_queue() {
    check_archive_queue_expiry(|payments| {
        Call::FindPayments(
            payments.iter().map(|payment| payment.id).collect(),
            Consistency::Current,
        )
    });
}

#[test]
fn replica_that_catches_up_avoids_a_slow_sibling() {
    const NODE: NodeId = NodeId(3);
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 2, seed);
        // Each answer has one block.
        (parameters.limits.catch_up_bytes, parameters.limits.retained_log_bytes) = (2, 1 << 30);
        parameters
    };
    timer_cuts::run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_to_node(NODE, NodeAction::Kill);
        ledger.run_load(Duration::from_secs(10));
        let action = NodeAction::SetLaneDelay(Lane::Transfer, Duration::from_millis(400));
        ledger.cluster.apply_to_node(NodeId(1), action);
        ledger.cluster.apply_to_node(NODE, NodeAction::Start);
        let timeout = Duration::from_secs(8);
        ledger.cluster.wait_until("node 3 has recovered", timeout, |it| it.has_recovered(NODE));
    });
}
