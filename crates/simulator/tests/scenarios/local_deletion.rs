//! Nodes that delete archived history, under archive faults. The final check of the history fails
//! if a resubmitted operation gets a second outcome.

use std::time::Duration;

use mergeledger_client::{Consistency, core::Reply};
use mergeledger_node::Lane;
use mergeledger_protocol::client::{BlockSelector, Query, Request};
use mergeledger_simulator::{
    Action, ArchiveAction, Call, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction,
};
use mergeledger_storage::ObjectStore;
use mergeledger_types::{BlockNumber, Body, NodeId, Operation, Outcome, PaymentId, ShardId};

use crate::archive::list_archive_errors;
use crate::ledger::{Ledger, create_leg, run_custom_scenario};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const STOP_ARCHIVE: Action = Action::Archive(ArchiveAction::SetErrorRate(1.0));

pub fn create_deletion_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(3, 3, 2, seed);
    let limits = &mut parameters.limits;
    (limits.history.flush_operation_count, limits.history.segment_bytes) = (8, 0);
    (limits.archive.interval, limits.archive.local_history_bytes) =
        (Duration::from_secs(1), Some(1));
    (limits.log_segment_bytes, limits.retained_log_bytes) = (16 << 10, 0);
    limits.scrub.pass_interval = Duration::from_secs(1);
    ClusterParameters { has_archive: true, ..parameters }
}

fn run_deletion_scenario(scenario: impl Fn(&mut Ledger) + Sync) {
    run_custom_scenario(create_deletion_parameters, scenario);
}

/// Half of the IDs are time-ordered, and half random.
pub fn create_payments(ledger: &mut Ledger, count: u128) -> Vec<Operation> {
    let time_prefix = u128::from(ledger.cluster.get_unix_micros() / 1000) << 80;
    let create_payment = |index: u128| {
        let bits = (time_prefix >> 80 | index << 64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let id = PaymentId(if index.is_multiple_of(2) { time_prefix | bits >> 48 } else { bits });
        Operation { id, body: create_leg(0, 1, 1).into() }
    };
    (0..count).map(create_payment).collect()
}

/// Returns the longest latency of the payments, which all have new IDs.
pub fn run_payments(ledger: &mut Ledger, seconds: u32) -> Duration {
    let run_call = |_| {
        let (start_time, payments) = (ledger.cluster.get_time(), create_payments(ledger, 4));
        ledger.decide_operations(payments);
        let latency = ledger.cluster.get_time() - start_time;
        ledger.cluster.run_for(Duration::from_secs(1).saturating_sub(latency));
        latency
    };
    (0..seconds).map(run_call).max().unwrap()
}

/// Returns the last block that every replica has deleted.
pub fn find_deleted_block(cluster: &Cluster) -> BlockNumber {
    let find_block = |node| {
        let blocks = cluster.find_deleted_blocks(node);
        blocks.values().copied().min().filter(|_| blocks.len() == 2).unwrap_or_default()
    };
    cluster.list_nodes().into_iter().map(find_block).min().unwrap()
}

/// Returns payments that only the archive holds, and their outcomes.
pub fn create_deleted_payments(ledger: &mut Ledger) -> (Vec<Operation>, Vec<Outcome>) {
    let payments = create_payments(ledger, 40);
    let outcomes = ledger.decide_operations(payments.clone());
    run_payments(ledger, 12);
    let last_block = outcomes.iter().map(|outcome| outcome.get_block()).max().unwrap();
    ledger.cluster.wait_until("the payments are deleted", TIMEOUT, |cluster| {
        find_deleted_block(cluster) >= last_block
    });
    (payments, outcomes)
}

#[test]
fn new_ids_commit_and_old_ids_wait_while_the_archive_is_stopped() {
    run_deletion_scenario(|ledger| {
        let (payments, outcomes) = create_deleted_payments(ledger);
        ledger.cluster.apply_action(STOP_ARCHIVE);
        let deleted_blocks = ledger.cluster.find_deleted_blocks(NodeId(1));
        let call = ledger.cluster.start_call(ledger.client, Call::Submit(payments.clone()));
        let latency = run_payments(ledger, 120);
        assert!(latency <= NORMAL_LATENCY, "a payment took {latency:?}");
        let results = &ledger.cluster.get_calls()[call].results;
        assert!(results.values().all(|result| result.get_outcome().is_none()), "{results:?}");
        assert_eq!(ledger.cluster.find_deleted_blocks(NodeId(1)), deleted_blocks);
        assert_eq!(list_archive_errors(&ledger.cluster).len(), 3);

        ledger.cluster.heal_faults();
        assert_eq!(ledger.decide_operations(payments), outcomes);
    });
}

#[test]
fn node_that_restarts_during_an_archive_outage_serves_without_the_archive() {
    let create_parameters = |seed| {
        let mut parameters = create_deletion_parameters(seed);
        parameters.limits.max_checkpoint_interval = Duration::from_secs(10);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let (payments, outcomes) = create_deleted_payments(ledger);
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        run_payments(ledger, ledger.seed as u32 + 1);
        ledger.cluster.apply_action(STOP_ARCHIVE);
        run_payments(ledger, 90);
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        run_payments(ledger, 20);
        let counters = ledger.cluster.get_status(NodeId(3)).unwrap().counters;
        assert_eq!(counters.installed_snapshot_count, 2);
        assert!(ledger.cluster.has_recovered(NodeId(3)), "{}", ledger.cluster.describe_nodes());

        ledger.cluster.heal_faults();
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Kill);
        assert_eq!(ledger.decide_operations(payments), outcomes);
    });
}

#[test]
fn slow_archive_delays_only_old_ids() {
    run_deletion_scenario(|ledger| {
        let (payments, outcomes) = create_deleted_payments(ledger);
        ledger
            .cluster
            .apply_action(Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(3))));
        ledger.cluster.start_call(ledger.client, Call::Submit(payments.clone()));
        let latency = run_payments(ledger, 10);
        assert!(latency <= NORMAL_LATENCY, "a payment took {latency:?}");
        assert_eq!(ledger.decide_operations(payments), outcomes);
    });
}

#[test]
fn archive_read_that_outlasts_its_fault_delays_no_other() {
    run_deletion_scenario(|ledger| {
        let (payments, outcomes) = create_deleted_payments(ledger);
        let set_delay =
            |seconds| Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(seconds)));
        ledger.cluster.apply_action(set_delay(25));
        ledger.cluster.start_call(ledger.client, Call::Submit(payments[..4].to_vec()));
        ledger.cluster.run_for(Duration::from_secs(1));
        ledger.cluster.apply_action(set_delay(0));
        let start_time = ledger.cluster.get_time();
        assert_eq!(ledger.decide_operations(payments[4..].to_vec()), outcomes[4..]);
        let latency = ledger.cluster.get_time() - start_time;
        assert!(latency <= NORMAL_LATENCY, "the repeats took {latency:?}");
    });
}

#[test]
fn new_ids_do_not_wait_for_the_old_ids_in_their_batches() {
    for fault in [STOP_ARCHIVE, Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(8)))] {
        run_deletion_scenario(|ledger| {
            let (old_payments, _) = create_deleted_payments(ledger);
            ledger.cluster.apply_action(fault.clone());
            let start_calls = |_| {
                let call = Call::Submit(create_payments(ledger, 20));
                let call = ledger.cluster.start_call(ledger.client, call);
                ledger.cluster.start_call(ledger.client, Call::Submit(old_payments[..8].to_vec()));
                ledger.cluster.run_for(Duration::from_millis(50));
                call
            };
            for call in Vec::from_iter((0..300).map(start_calls)) {
                let record = ledger.cluster.wait_for_call(call);
                let latency = record.end_time.unwrap() - record.start_time;
                assert!(latency <= NORMAL_LATENCY, "call {call} took {latency:?}");
                assert!(record.results.values().all(|result| result.get_outcome().is_some()));
            }
        });
    }
}

#[test]
fn export_and_long_lookup_share_a_slow_archive() {
    run_deletion_scenario(|ledger| {
        let payments = create_payments(ledger, 400);
        let outcomes = ledger.decide_operations(payments.clone());
        create_deleted_payments(ledger);
        let client = ledger.add_client(0, Duration::from_secs(10));
        let cluster = &mut ledger.cluster;
        cluster.apply_action(Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(3))));
        let ids = Vec::from_iter(payments.iter().map(|payment| payment.id));
        let lookup = cluster.start_call(client, Call::FindPayments(ids, Consistency::Current));
        cluster.start_call(client, Call::Submit(payments));
        for _ in 0..4 {
            cluster.run_for(Duration::from_millis(500));
            let first_block = BlockNumber(1);
            let query = Query::ExportPayments { first_block, accounts: vec![], operation_limit: 1 };
            let block = BlockSelector::AtLeast(first_block);
            let call = Call::SendRequest(Request::Query { shard: ShardId(0), block, query });
            let reply = &cluster.run_call(client, call).reply;
            assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        }
        let reply = cluster.wait_for_call(lookup).reply.clone();
        let Some(Ok(Reply::Payments(stored))) = reply else { panic!("{reply:?}") };
        assert_eq!(Vec::from_iter(stored.into_iter().map(|it| it.unwrap().outcome)), outcomes);
    });
}

#[test]
fn lost_or_corrupt_objects_are_reported_and_decide_nothing() {
    for (content, expected_error) in [(None, "is missing"), (Some(&[0; 64][..]), "is corrupt")] {
        run_deletion_scenario(|ledger| {
            let (payments, outcomes) = create_deleted_payments(ledger);
            let objects = ledger.cluster.get_archive().unwrap().objects.clone();
            let replace_object = |name: String| {
                let original = objects.read_object(&name).unwrap();
                objects.replace_object(&name, content.map(Into::into));
                (name, original)
            };
            let originals = Vec::from_iter(objects.list_objects().into_iter().map(replace_object));
            let call = ledger.cluster.start_call(ledger.client, Call::Submit(payments.clone()));
            assert!(run_payments(ledger, 8) <= NORMAL_LATENCY);
            let results = &ledger.cluster.get_calls()[call].results;
            assert!(results.values().all(|result| result.get_outcome().is_none()), "{results:?}");
            let errors = list_archive_errors(&ledger.cluster);
            assert!(errors.iter().any(|error| error.contains(expected_error)), "{errors:?}");

            originals
                .into_iter()
                .for_each(|(name, bytes)| _ = objects.replace_object(&name, Some(bytes)));
            assert_eq!(ledger.decide_operations(payments), outcomes);
        });
    }
}

#[test]
fn new_replica_votes_at_once_and_serves_when_its_index_is_complete() {
    run_deletion_scenario(|ledger| {
        let (payments, outcomes) = create_deleted_payments(ledger);
        ledger.cluster.apply_action(STOP_ARCHIVE);
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::EmptyDisk);
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Start);
        run_payments(ledger, 15);
        let status = ledger.cluster.get_status(NodeId(1)).unwrap();
        assert_eq!(
            (status.counters.installed_snapshot_count, status.serving_replica_count),
            (2, 0)
        );

        // Every majority now includes the new replica.
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        run_payments(ledger, 5);
        ledger.cluster.apply_action(Action::Archive(ArchiveAction::Heal));
        ledger
            .cluster
            .wait_until("node 1 serves", TIMEOUT, |cluster| cluster.has_recovered(NodeId(1)));
        ledger.client = ledger.add_client(0, TIMEOUT);
        assert_eq!(ledger.decide_operations(payments), outcomes);
        assert!(ledger.cluster.get_status(NodeId(1)).unwrap().counters.archive_id_count > 0);
    });
}

#[test]
fn snapshot_that_a_sibling_does_not_serve_is_copied_from_the_other() {
    run_deletion_scenario(|ledger| {
        run_payments(ledger, 30);
        let cluster = &mut ledger.cluster;
        cluster.apply_to_node(NodeId(2), NodeAction::SetLaneDelay(Lane::Transfer, TIMEOUT * 2));
        cluster.apply_to_node(NodeId(1), NodeAction::EmptyDisk);
        cluster.apply_to_node(NodeId(1), NodeAction::Start);
        cluster.wait_until("node 1 serves", TIMEOUT, |cluster| cluster.has_recovered(NodeId(1)));
    });
}

/// Returns payments whose IDs are dated `offset_seconds` after the present.
pub fn create_skewed_payments(ledger: &Ledger, count: u128, offset_seconds: i64) -> Vec<Operation> {
    let micros = ledger.cluster.get_unix_micros();
    let millis = u128::from((micros / 1000).strict_add_signed(offset_seconds * 1000));
    let create_payment = |index: u128| Operation {
        id: PaymentId((millis + index * 1000 / count) << 80 | index << 64 | u128::from(micros)),
        body: create_leg(0, 1, 1).into(),
    };
    (0..count).map(create_payment).collect()
}

#[test]
fn new_ids_in_the_ranges_of_deleted_blocks_need_no_archive() {
    // A caller's clock was ahead; new IDs are delayed.
    for (deleted_offset_seconds, new_offset_seconds) in [(60, 0), (0, -60)] {
        run_deletion_scenario(|ledger| {
            let start_time = ledger.cluster.get_time();
            while ledger.cluster.get_time() < start_time + Duration::from_secs(20) {
                ledger.decide_operations(create_skewed_payments(
                    ledger,
                    20,
                    deleted_offset_seconds,
                ));
            }
            let block = ledger.cluster.get_last_cut_block();
            run_payments(ledger, 15);
            assert!(find_deleted_block(&ledger.cluster) >= block);
            // This replica never had the blocks.
            ledger.cluster.apply_to_node(NodeId(1), NodeAction::EmptyDisk);
            ledger.cluster.apply_to_node(NodeId(1), NodeAction::Start);
            ledger
                .cluster
                .run_for(start_time + Duration::from_secs(58) - ledger.cluster.get_time());

            ledger.cluster.apply_action(STOP_ARCHIVE);
            ledger.apply_to_all_nodes(NodeAction::Kill);
            ledger.apply_to_all_nodes(NodeAction::Start);
            ledger.cluster.run_for(Duration::from_secs(2));
            ledger.cluster.run_command(
                ledger.client,
                mergeledger_protocol::config::AdminCommand::DeclareArchiveGone,
            );
            ledger.cluster.run_for(Duration::from_secs(3));
            for row in [0, 1, 2, 0, 1, 2] {
                ledger.client = ledger.add_client(row, Duration::from_secs(2));
                ledger.decide_operations(create_skewed_payments(ledger, 20, new_offset_seconds));
            }
            for node in ledger.cluster.list_nodes() {
                assert_eq!(ledger.cluster.get_status(node).unwrap().counters.archive_id_count, 0);
            }
        });
    }
}

fn create_large_payments(ledger: &Ledger) -> Vec<Operation> {
    let legs = Vec::from_iter((0..16).map(|index| create_leg(0, 1, (1 << 56) + index)));
    let body = Body::create_transfer(legs);
    let payments = create_skewed_payments(ledger, 500, 0).into_iter();
    payments.map(|payment| Operation { body: body.clone(), ..payment }).collect()
}

#[test]
fn disk_that_an_outage_has_filled_with_checkpoints_is_freed() {
    const FREE_BYTES: u64 = 2 << 20;
    let create_parameters = |seed| {
        let mut parameters = create_deletion_parameters(seed);
        let limits = &mut parameters.limits;
        (limits.history, limits.disk_reserve_bytes) = (Default::default(), 8 * FREE_BYTES);
        (limits.checkpoint_log_bytes, limits.max_checkpoint_interval) = (32 << 10, TIMEOUT * 10);
        // Otherwise the sequencer's log alone could grow by `FREE_BYTES`.
        (limits.sequencer.snapshot_entry_count, limits.sequencer.log_segment_bytes) = (4, 4096);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_action(STOP_ARCHIVE);
        ledger.apply_to_all_nodes(NodeAction::LimitDisk { free_bytes: Some(9 * FREE_BYTES) });
        let client = ledger.add_client(0, TIMEOUT);
        let mut is_decided = || {
            let call = Call::Submit(create_large_payments(ledger));
            let results = &ledger.cluster.run_call(client, call).results;
            results.values().all(|result| result.get_outcome().is_some())
        };
        assert!((0..100).any(|_| !is_decided()), "the disks did not fill");
        ledger.cluster.apply_action(Action::Archive(ArchiveAction::Heal));
        for _ in 0..3 {
            let payments = create_large_payments(ledger);
            ledger.cluster.decide_operations(client, payments);
        }
    });
}
