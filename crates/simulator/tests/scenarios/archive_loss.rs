//! Archive objects that are corrupt or missing for good. The final audit reads every replica's whole
//! history and the whole archive, so it fails if a block was lost.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_node::{Lane, NodeLimits};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{
    Action, ArchiveAction, Call, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction,
};
use mergeledger_storage::{
    HistoryObject, HistoryObjectId, MemoryObjectStore, ObjectStore, declare_blocks_lost,
};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::archive::list_archive_errors;
use crate::ledger::{Ledger, assert_scenario_fails, run_custom_scenario, run_scenario};
use crate::local_deletion::{
    STOP_ARCHIVE, TIMEOUT, create_deleted_payments, create_deletion_parameters, create_payments,
    create_skewed_payments, find_deleted_block, run_payments,
};

const SHARD: ShardId = ShardId(0);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const LARGE_LIMIT: Option<u64> = Some(1 << 30);

/// The scrub has one pass at the start, so it finds no later fault.
fn create_unscrubbed_parameters(seed: u64, byte_limit: Option<u64>) -> ClusterParameters {
    let mut parameters = create_deletion_parameters(seed);
    parameters.limits.scrub = Default::default();
    parameters.limits.archive.local_history_bytes = byte_limit;
    parameters
}

fn run_unscrubbed_scenario(byte_limit: Option<u64>, scenario: impl Fn(&mut Ledger) + Sync) {
    let create_parameters = |seed| create_unscrubbed_parameters(seed, byte_limit);
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.run_for(Duration::from_secs(10));
        scenario(ledger)
    });
}

fn restart_with_limit(cluster: &mut Cluster, node: NodeId, byte_limit: Option<u64>) {
    cluster.set_local_history_limit(node, byte_limit);
    cluster.apply_to_node(node, NodeAction::Kill);
    cluster.apply_to_node(node, NodeAction::Start);
    cluster.run_for(Duration::from_secs(10));
}

fn get_objects(cluster: &Cluster) -> MemoryObjectStore {
    cluster.get_archive().unwrap().objects.clone()
}

fn list_shard_objects(cluster: &Cluster) -> Vec<HistoryObjectId> {
    let ids = get_objects(cluster).list_objects().into_iter().filter_map(|name| name.parse().ok());
    ids.filter(|id: &HistoryObjectId| id.shard == SHARD).collect()
}

/// Returns the recorded object of new payments.
fn archive_payments(ledger: &mut Ledger) -> HistoryObjectId {
    let payments = create_payments(ledger, 40);
    ledger.decide_operations(payments);
    ledger.cluster.wait_until_archived(ledger.cluster.get_last_cut_block());
    list_shard_objects(&ledger.cluster).pop().unwrap()
}

/// The directory stays intact.
fn corrupt_last_page(cluster: &Cluster, id: HistoryObjectId) {
    let mut bytes = get_objects(cluster).read_object(&id.format_name()).unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    get_objects(cluster).replace_object(&id.format_name(), Some(bytes.into()));
}

fn remove_object(cluster: &Cluster, id: HistoryObjectId) -> Option<Bytes> {
    get_objects(cluster).replace_object(&id.format_name(), None)
}

fn is_intact(cluster: &Cluster, id: HistoryObjectId) -> bool {
    HistoryObject::read_or_replacement(&get_objects(cluster), id, BlockNumber(u64::MAX)).is_ok()
}

fn has_deleted(cluster: &Cluster, node: NodeId, id: HistoryObjectId) -> bool {
    cluster.find_deleted_blocks(node).get(&SHARD) >= Some(&id.first_block)
}

fn replace_node(Ledger { cluster, client, .. }: &mut Ledger, node: NodeId) {
    let record = cluster.provision_node(cluster.get_record(node).row);
    cluster.run_command(*client, AdminCommand::AddNode(record));
    cluster.decommission_node(node);
    cluster.run_command(*client, AdminCommand::RemoveNode(node));
    cluster.wait_until("the node is removed", TIMEOUT * 2, |cluster| {
        cluster.get_config().find_node(node).is_none()
    });
    cluster.apply_to_node(node, NodeAction::Destroy);
}

#[test]
fn every_replica_repairs_a_corrupt_object_before_it_deletes_its_blocks() {
    for node in NODES {
        run_unscrubbed_scenario(LARGE_LIMIT, |ledger| {
            restart_with_limit(&mut ledger.cluster, node, Some(1));
            let id = archive_payments(ledger);
            corrupt_last_page(&ledger.cluster, id);
            run_payments(ledger, 20);
            assert!(has_deleted(&ledger.cluster, node, id) && is_intact(&ledger.cluster, id));
        });
    }
}

#[test]
fn removed_node_repairs_the_archive_with_the_last_copy() {
    run_unscrubbed_scenario(Some(1), |ledger| {
        let holder = NODES[ledger.seed as usize % 3];
        restart_with_limit(&mut ledger.cluster, holder, LARGE_LIMIT.filter(|_| ledger.seed < 4));
        let id = archive_payments(ledger);
        run_payments(ledger, 20);
        assert!(NODES.iter().all(|&it| has_deleted(&ledger.cluster, it, id) == (it != holder)));
        corrupt_last_page(&ledger.cluster, id);
        replace_node(ledger, holder);
        assert!(is_intact(&ledger.cluster, id));
    });
}

#[test]
fn removal_waits_for_a_slow_repair() {
    run_custom_scenario(
        |seed| create_unscrubbed_parameters(seed, Some(1)),
        |ledger| {
            let holder = NodeId(2);
            restart_with_limit(&mut ledger.cluster, holder, LARGE_LIMIT);
            ledger.cluster.wait_until_archived(ledger.cluster.get_last_cut_block());
            ledger.decide_operations(create_skewed_payments(ledger, 40, 0));
            ledger.cluster.wait_until_archived(ledger.cluster.get_last_cut_block());
            let id = list_shard_objects(&ledger.cluster).pop().unwrap();
            run_payments(ledger, 20);
            assert!(NODES.iter().all(|&it| has_deleted(&ledger.cluster, it, id) == (it != holder)));
            // The destination needs no filter for these IDs, so it does not read their objects.
            ledger.cluster.run_for(Duration::from_secs(125));
            let action =
                NodeAction::SetLaneDelay(Lane::ArchiveMaintenance, Duration::from_secs(10));
            ledger.cluster.apply_to_node(holder, action);
            corrupt_last_page(&ledger.cluster, id);
            replace_node(ledger, holder);
            assert!(is_intact(&ledger.cluster, id));
        },
    );
}

#[test]
fn node_that_was_down_during_its_move_repairs_the_archive_from_its_log() {
    assert_moved_log_repairs_archive(|_| (), |_, _| ());
}

#[test]
fn moved_replica_with_segments_after_its_checkpoint_repairs_the_archive_from_its_log() {
    let set_limits = |limits: &mut NodeLimits| {
        // The last 40 payments stay below this threshold.
        limits.history.flush_operation_count = 100;
        (limits.checkpoint_log_bytes, limits.max_checkpoint_interval) = (1 << 30, TIMEOUT * 2);
    };
    assert_moved_log_repairs_archive(set_limits, |ledger, holder| {
        // Within its limit, a node writes segments without a checkpoint.
        restart_with_limit(&mut ledger.cluster, holder, LARGE_LIMIT);
        ledger.decide_operations(create_skewed_payments(ledger, 2000, 0));
        ledger.cluster.run_for(Duration::from_secs(3));
    });
}

/// `prepare_holder` gets the node whose log will have the last copy of an object's blocks.
fn assert_moved_log_repairs_archive(
    set_limits: fn(&mut NodeLimits),
    prepare_holder: impl Fn(&mut Ledger, NodeId) + Sync,
) {
    let create_parameters = |seed| {
        let mut parameters = create_unscrubbed_parameters(seed, Some(1));
        parameters.limits.sequencer.rereplication_timeout = Duration::from_secs(5);
        set_limits(&mut parameters.limits);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.run_for(Duration::from_secs(10));
        let holder = NODES[ledger.seed as usize % 3];
        prepare_holder(ledger, holder);
        let payments = create_skewed_payments(ledger, 40, 0);
        ledger.decide_operations(payments);
        ledger.cluster.run_for(Duration::from_millis(300));
        ledger.cluster.apply_to_node(holder, NodeAction::Kill);
        ledger.cluster.wait_until_archived(ledger.cluster.get_last_cut_block());
        let id = list_shard_objects(&ledger.cluster).pop().unwrap();
        run_payments(ledger, 60);
        let cluster = &mut ledger.cluster;
        let record = cluster.provision_node(cluster.get_record(holder).row);
        cluster.run_command(ledger.client, AdminCommand::AddNode(record));
        cluster.wait_until("the replica has moved", TIMEOUT, |cluster| {
            !cluster.get_config().get_placement(SHARD).has_holder(holder)
        });
        let nodes = cluster.list_nodes();
        assert!(nodes.iter().all(|&it| has_deleted(cluster, it, id) == (it != holder)));
        let original_bytes = remove_object(cluster, id).unwrap();

        // The blocks must also outlast the log, and a restart before the verification.
        cluster.apply_action(STOP_ARCHIVE);
        cluster.apply_to_node(holder, NodeAction::Start);
        cluster.run_for(Duration::from_secs(30));
        restart_with_limit(cluster, holder, Some(1));
        cluster.heal_faults();
        cluster.wait_until("the object is repaired", TIMEOUT, |cluster| is_intact(cluster, id));

        let original = HistoryObject::parse(id, original_bytes).unwrap();
        let (objects, last_block) = (get_objects(cluster), original.last_block);
        let repaired = HistoryObject::read_or_replacement(&objects, id, last_block).unwrap();
        let decode_blocks = |object: HistoryObject| {
            Vec::from_iter(object.into_blocks(id, id.first_block..=last_block).map(Result::unwrap))
        };
        assert_eq!(decode_blocks(repaired), decode_blocks(original));
    });
}

#[test]
fn scrub_error_ends_with_the_outage_although_objects_are_large() {
    let create_parameters = |seed| {
        let mut parameters = create_deletion_parameters(seed);
        parameters.genesis = ClusterParameters::new(3, 3, 12, seed).genesis;
        // The scrub pauses for 10 s after an object of 100 bytes.
        parameters.limits.scrub.step_bytes = 10;
        parameters.limits.scrub.step_interval = Duration::from_millis(250);
        parameters.limits.archive.local_history_bytes = None;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let payments = create_payments(ledger, 200);
        ledger.decide_operations(payments);
        let cluster = &mut ledger.cluster;
        cluster.wait_until_archived(cluster.get_last_cut_block());
        cluster.apply_action(STOP_ARCHIVE);
        // A new process does not continue the scrub's pause.
        restart_with_limit(cluster, NODES[0], None);
        assert_ne!(list_archive_errors(cluster), [""; 0]);
        cluster.heal_faults();
        cluster.wait_until("the errors end", Duration::from_secs(15), |cluster| {
            list_archive_errors(cluster).is_empty()
        });
    });
}

type ArchiveCopy = BTreeMap<String, Bytes>;

fn copy_archive(cluster: &Cluster) -> ArchiveCopy {
    let objects = get_objects(cluster);
    let read_object = |name: String| (name.clone(), objects.read_object(&name).unwrap());
    objects.list_objects().into_iter().map(read_object).collect()
}

/// Returns the former content of the archive.
fn mount_copy(cluster: &Cluster, copy: ArchiveCopy) -> ArchiveCopy {
    let (objects, original) = (get_objects(cluster), copy_archive(cluster));
    original.keys().for_each(|name| _ = objects.replace_object(name, None));
    copy.into_iter().for_each(|(name, bytes)| _ = objects.replace_object(&name, Some(bytes)));
    original
}

#[test]
fn outdated_copy_of_the_archive_is_neither_extended_nor_repaired() {
    run_unscrubbed_scenario(Some(1), |ledger| {
        archive_payments(ledger);
        let copy = copy_archive(&ledger.cluster);
        run_payments(ledger, 30);
        archive_payments(ledger);
        let original = mount_copy(&ledger.cluster, copy.clone());

        assert!(run_payments(ledger, 30) <= NORMAL_LATENCY);
        let errors = list_archive_errors(&ledger.cluster);
        assert!(errors.iter().any(|error| error.contains("is an outdated copy")), "{errors:?}");
        assert!(
            mount_copy(&ledger.cluster, original) == copy,
            "the nodes have written to the copy"
        );
    });
}

/// Replaces the archive with `copy`, and asserts that it is an outage.
fn assert_copy_is_refused(ledger: &mut Ledger, copy: ArchiveCopy) {
    let original = mount_copy(&ledger.cluster, copy.clone());
    let deleted_blocks = NODES.map(|node| ledger.cluster.find_deleted_blocks(node));
    NODES.into_iter().for_each(|node| restart_with_limit(&mut ledger.cluster, node, Some(1)));
    run_payments(ledger, 10);
    assert_eq!(NODES.map(|node| ledger.cluster.find_deleted_blocks(node)), deleted_blocks);
    let errors = list_archive_errors(&ledger.cluster);
    assert!(errors.iter().any(|error| error.contains("is an outdated copy")), "{errors:?}");
    assert!(mount_copy(&ledger.cluster, original) == copy, "the nodes have written to the copy");
}

#[test]
fn copy_that_lacks_the_last_recorded_head_or_all_heads_is_refused() {
    run_unscrubbed_scenario(LARGE_LIMIT, |ledger| {
        archive_payments(ledger);
        let mut copy = copy_archive(&ledger.cluster);
        copy.retain(|name, _| ledger.seed.is_multiple_of(2) || !name.contains("/heads/"));
        ledger.cluster.run_for(Duration::from_secs(1));
        archive_payments(ledger);
        assert_copy_is_refused(ledger, copy);
    });
}

/// See `journal/bug-known-1-outdated-archive-copy-accepted.md`.
#[test]
fn no_block_is_deleted_or_skipped_by_a_snapshot_while_the_audit_fails() {
    run_unscrubbed_scenario(Some(1), |ledger| {
        archive_payments(ledger);
        ledger.cluster.get_archive().unwrap().set_audit_failing(true);
        let id = archive_payments(ledger);
        run_payments(ledger, 30);
        ledger.cluster.apply_to_node(NODES[0], NodeAction::EmptyDisk);
        ledger.cluster.apply_to_node(NODES[0], NodeAction::Start);
        run_payments(ledger, 20);
        assert!(NODES.iter().all(|&node| !has_deleted(&ledger.cluster, node, id)));
        ledger.cluster.get_archive().unwrap().set_audit_failing(false);
        run_payments(ledger, 30);
        assert!(NODES.iter().all(|&node| has_deleted(&ledger.cluster, node, id)));
    });
}

#[test]
fn mount_that_is_lost_after_the_first_head_stays_empty() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.create_archive();
        let objects = get_objects(&ledger.cluster);
        for node in NODES.into_iter().take_while(|_| objects.list_objects().is_empty()) {
            restart_with_limit(&mut ledger.cluster, node, None);
        }
        let remove_object = |name: String| (objects.replace_object(&name, None), name);
        let removed = Vec::from_iter(objects.list_objects().into_iter().map(remove_object));
        assert!(!removed.is_empty());
        NODES.into_iter().for_each(|node| restart_with_limit(&mut ledger.cluster, node, None));
        assert_eq!(objects.list_objects(), [""; 0]);
        removed.into_iter().for_each(|(bytes, name)| _ = objects.replace_object(&name, bytes));
    });
}

/// Moves one of two replicas away from the only node with old blocks, after objects were lost.
fn move_last_copies(ledger: &mut Ledger) {
    // Its row scrubs neither shard.
    restart_with_limit(&mut ledger.cluster, NodeId(2), LARGE_LIMIT);
    for _ in 0..100 {
        ledger.decide_operations(create_skewed_payments(ledger, 10, 0));
    }
    // The destination needs neither an index nor a filter for these IDs, so it does not read their objects.
    ledger.cluster.run_for(Duration::from_secs(125));
    let cluster = &mut ledger.cluster;
    cluster.apply_action(Action::Archive(ArchiveAction::SetLossRate(1.0)));
    cluster.run_for(Duration::from_secs(2));
    cluster.heal_faults();
    let record = cluster.provision_node(1);
    cluster.run_command(ledger.client, AdminCommand::AddNode(record));
    cluster.run_for(Duration::from_secs(30));
}

#[test]
fn move_drops_a_last_copy_only_without_the_verification() {
    let create_parameters = |seed| create_unscrubbed_parameters(seed, Some(1));
    run_custom_scenario(create_parameters, move_last_copies);
    assert_scenario_fails("which the archive lacks", create_parameters, |ledger| {
        plant_bug(PlantedBug::RemovalSkipsArchiveVerification);
        move_last_copies(ledger)
    });
}

#[test]
fn snapshot_keeps_the_last_copy_also_while_the_archive_is_stopped() {
    for is_archive_stopped in [false, true] {
        run_unscrubbed_scenario(Some(1), |ledger| {
            let (holder, id) = (NODES[ledger.seed as usize % 3], archive_payments(ledger));
            ledger.cluster.apply_to_node(holder, NodeAction::Kill);
            run_payments(ledger, 60);
            assert!(NODES.iter().all(|&it| has_deleted(&ledger.cluster, it, id) == (it != holder)));
            corrupt_last_page(&ledger.cluster, id);
            if is_archive_stopped {
                ledger.cluster.apply_action(STOP_ARCHIVE);
            }
            ledger.cluster.apply_to_node(holder, NodeAction::Start);
            ledger.cluster.wait_until("the snapshots are installed", TIMEOUT, |cluster| {
                cluster.get_status(holder).unwrap().counters.installed_snapshot_count == 2
            });
            ledger.cluster.heal_faults();
            ledger.cluster.wait_until("the retained segments are deleted", TIMEOUT, |cluster| {
                cluster.list_history_files(holder, "segment-retained").is_empty()
            });
            assert!(is_intact(&ledger.cluster, id));
        });
    }
}

#[test]
fn node_without_a_limit_has_all_history_after_a_snapshot() {
    run_unscrubbed_scenario(Some(1), |ledger| {
        let node = NodeId(3);
        restart_with_limit(&mut ledger.cluster, node, None);
        let deleted_blocks = ledger.cluster.find_deleted_blocks(node);
        run_payments(ledger, 20);
        ledger.cluster.apply_to_node(node, NodeAction::Kill);
        run_payments(ledger, 60);
        ledger.cluster.apply_to_node(node, NodeAction::Start);
        run_payments(ledger, 20);
        assert!(ledger.cluster.get_status(node).unwrap().counters.installed_snapshot_count >= 2);
        assert_eq!(ledger.cluster.find_deleted_blocks(node), deleted_blocks);
    });
}

#[test]
fn gap_of_several_objects_is_repaired_and_then_deleted_locally() {
    run_unscrubbed_scenario(LARGE_LIMIT, |ledger| {
        run_payments(ledger, 20);
        archive_payments(ledger);
        let (ids, cluster) = (list_shard_objects(&ledger.cluster), &mut ledger.cluster);
        ids[2..7].iter().for_each(|&id| _ = remove_object(cluster, id));
        NODES.into_iter().for_each(|node| restart_with_limit(cluster, node, Some(1)));
        run_payments(ledger, 10);
        ledger.cluster.wait_until("the gap is deleted", TIMEOUT, |cluster| {
            find_deleted_block(cluster) > ids[7].first_block
        });
        assert!(ids.iter().all(|&id| is_intact(&ledger.cluster, id)));
        assert_eq!(list_archive_errors(&ledger.cluster), [""; 0]);
    });
}

#[test]
fn lost_object_holds_up_only_its_own_ids_after_every_disk_is_replaced() {
    run_unscrubbed_scenario(Some(1), |ledger| {
        let (lost_payments, lost_outcomes) = create_deleted_payments(ledger);
        let (payments, outcomes) = create_deleted_payments(ledger);
        let shard_count = ledger.cluster.get_config().get_shard_count();
        let mut lost = Vec::from_iter(lost_payments.into_iter().zip(lost_outcomes));
        lost.retain(|(payment, _)| shard_count.get_payment_shard(payment.id) == SHARD);
        let (objects, block) = (get_objects(&ledger.cluster), lost[0].1.get_block());
        lost.retain(|(_, outcome)| outcome.get_block() == block);
        let (lost_payments, lost_outcomes): (Vec<_>, Vec<_>) = lost.into_iter().unzip();
        let mut ids = list_shard_objects(&ledger.cluster).into_iter();
        let id = ids.rfind(|id| id.first_block <= block).unwrap();
        let last_block = HistoryObject::read_header(&objects, id).unwrap().last_block;
        let original = remove_object(&ledger.cluster, id);
        for node in NODES {
            ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
            ledger.cluster.apply_to_node(node, NodeAction::Start);
            ledger.cluster.wait_until_healthy();
            run_payments(ledger, 15);
        }

        let batch = Call::Submit([&payments[..], &lost_payments].concat());
        let call = ledger.cluster.start_call(ledger.client, batch);
        assert!(run_payments(ledger, 10) <= NORMAL_LATENCY);
        let results = ledger.cluster.wait_for_call(call).results.values();
        assert_eq!(Vec::from_iter(results.filter_map(|result| result.get_outcome())), outcomes);
        let expected = format!("{} is missing, and this replica lacks", id.format_name());
        assert!(list_archive_errors(&ledger.cluster).iter().any(|it| it.contains(&expected)));

        declare_blocks_lost(&objects, id, last_block, last_block, None).unwrap();
        ledger.cluster.wait_until("no error is reported", TIMEOUT, |cluster| {
            list_archive_errors(cluster).is_empty()
        });
        objects.replace_object(&id.format_name(), original);
        assert_eq!(ledger.decide_operations(lost_payments), lost_outcomes);
    });
}
