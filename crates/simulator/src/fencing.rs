//! Faults that must end a cluster: a restore's seal, and old disks on a majority of the nodes.
//!
//! They follow the verification of a run, because a fenced cluster answers no audit.

use std::time::Duration;

use mergeledger_client::{ClientOptions, Consistency};
use mergeledger_protocol::archive::{LedgerEnd, Seal};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_types::{AccountId, BlockNumber, Body, ClusterId, Operation, PaymentId};

use crate::nemesis::choose_target;
use crate::random::Random;
use crate::{Action, ArchiveAction, Call, Cluster, NodeAction, Probe};

const RESTORE_WATCH_DURATION: Duration = Duration::from_secs(10);
const END_TIMEOUT: Duration = Duration::from_secs(120);

/// `cluster` must be healthy, and have an archive.
pub(crate) fn run_fencing_fault(cluster: &mut Cluster, random: &mut Random) {
    match random.draw_integer(0..=2) {
        0 => {
            let stop = [NodeAction::Pause, NodeAction::Kill, NodeAction::CutPower];
            check_restore_seal(cluster, random.choose_item(&stop));
        }
        1 => check_old_disks(cluster, random.draw_bool(0.5), random.choose_item(&[0.0, 0.5, 1.0])),
        _ => check_final_seal(cluster, random),
    }
    // The sequencer's log has the end, so it needs no archive.
    cluster.apply_action(Action::Archive(ArchiveAction::SetErrorRate(1.0)));
    let (block, mut nodes) = (cluster.get_last_cut_block(), cluster.list_nodes());
    if random.draw_bool(0.5) {
        let target = choose_target(cluster, random);
        nodes.retain(|&node| node == target);
    }
    for action in [NodeAction::CutPower, NodeAction::Start] {
        nodes.iter().for_each(|&node| cluster.apply_to_node(node, action));
    }
    assert_no_reply(cluster, block, true);
}

/// Stops all nodes with `stop`, seals the lineage as a restore does, and lets them return.
pub fn check_restore_seal(cluster: &mut Cluster, stop: NodeAction) {
    cluster.permit_ledger_end();
    cluster.list_nodes().into_iter().for_each(|node| cluster.apply_to_node(node, stop));
    let number = cluster.get_heads().find_newest_number().expect("memory has no outage");
    cluster.run_for(RESTORE_WATCH_DURATION);
    let seal = Seal::Restored { block: BlockNumber(1), cluster_id: ClusterId(2) };
    assert!(cluster.get_heads().create_seal(number, seal).expect("memory has no outage"));
    cluster.heal_faults();
    // A paused cluster may still answer a read, and commit a cut that it had proposed.
    assert_no_reply(cluster, BlockNumber(u64::MAX), !matches!(stop, NodeAction::Pause));
    assert_eq!(wait_for_end(cluster), seal.into());
    cluster.record_probe(Probe::RestoreSeal);
}

/// Rolls back the disks of all nodes, but with `empties_one_disk`, one of a cluster with several rows
/// is empty instead. The archive fails at `error_rate` for the first seconds.
pub fn check_old_disks(cluster: &mut Cluster, empties_one_disk: bool, error_rate: f64) {
    cluster.permit_ledger_end();
    let nodes = cluster.list_nodes();
    nodes.iter().for_each(|&node| cluster.apply_to_node(node, NodeAction::SaveBackup));
    let client = cluster.add_client(create_client_options(cluster, Duration::from_secs(30)));
    let block = cluster.decide_operations(client, vec![create_operation(cluster)])[0].get_block();
    cluster.wait_until("a head has a newer block than the disks", END_TIMEOUT, |cluster| {
        let head = cluster.get_heads().find_newest_intact_head().expect("memory has no outage");
        head.and_then(|head| head.ledger).is_some_and(|ledger| ledger.last_block >= block)
    });
    nodes.iter().for_each(|&node| cluster.apply_to_node(node, NodeAction::RestoreBackup));
    if empties_one_disk && cluster.get_config().row_count > 1 {
        cluster.apply_to_node(nodes[0], NodeAction::EmptyDisk);
    }
    let archive = cluster.get_archive().expect("the cluster has an archive").objects.clone();
    let object_names = archive.list_objects();
    cluster.heal_faults();
    cluster.apply_action(Action::Archive(ArchiveAction::SetErrorRate(error_rate)));
    assert_no_reply(cluster, BlockNumber(0), true);
    cluster.heal_faults();
    let end = wait_for_end(cluster);
    assert!(matches!(end, LedgerEnd::Superseded { .. }), "{end}");
    assert_eq!(archive.list_objects(), object_names, "a fenced cluster has changed the archive");
    cluster.record_probe(Probe::OldDiskMajority);
}

/// Runs `backup seal`, with a crash before it is complete.
fn check_final_seal(cluster: &mut Cluster, random: &mut Random) {
    cluster.permit_ledger_end();
    let client = cluster.add_client(ClientOptions::default());
    cluster.start_call(client, Call::Submit(vec![create_operation(cluster)]));
    cluster.run_for(random.draw_duration(cluster.get_config().block_interval * 2));
    cluster.run_command(client, AdminCommand::Seal);
    cluster.run_for(random.draw_millis(0..=2000));
    let node = choose_target(cluster, random);
    cluster.apply_to_node(node, NodeAction::CutPower);
    cluster.heal_faults();
    let end = wait_for_end(cluster);
    let block = cluster.get_heads().find_sealed_block(None).expect("memory has no outage");
    let block = block.expect("the newest head is the seal");
    assert_eq!(end, LedgerEnd::Sealed { block });
    cluster.check_outcomes_are_archived(block);
    cluster.record_probe(Probe::FinalSeal);
}

/// Returns the end that every node reports.
pub fn wait_for_end(cluster: &mut Cluster) -> LedgerEnd {
    let find_end = |cluster: &Cluster| {
        let mut ends = (cluster.list_nodes().into_iter())
            .map(|node| cluster.get_status(node)?.sequencer.ledger_state.find_end());
        ends.next()?.filter(|&first| ends.all(|end| end == Some(first)))
    };
    cluster
        .wait_until("every node knows the ledger's end", END_TIMEOUT, |it| find_end(it).is_some());
    find_end(cluster).expect("the wait has ended")
}

/// Panics if a payment gets an outcome, a block after `last_block` is cut, or a read gets an answer.
fn assert_no_reply(cluster: &mut Cluster, last_block: BlockNumber, checks_read: bool) {
    let client = cluster.add_client(create_client_options(cluster, Duration::from_secs(6)));
    let payment = cluster.start_call(client, Call::Submit(vec![create_operation(cluster)]));
    let read = Call::ReadAccounts(vec![AccountId(1)], Consistency::Session);
    let read = cluster.start_call(client, read);
    let mut results = cluster.wait_for_call(payment).results.values();
    assert!(
        results.all(|it| it.get_outcome().is_none()),
        "a fenced cluster has decided call {payment}"
    );
    let reply = &cluster.wait_for_call(read).reply;
    assert!(
        !checks_read || !matches!(reply, Some(Ok(_))),
        "a fenced cluster has answered {reply:?}"
    );
    let block = cluster.get_last_cut_block();
    assert!(block <= last_block, "a fenced cluster has cut block {block}");
}

fn create_client_options(cluster: &Cluster, timeout: Duration) -> ClientOptions {
    ClientOptions { timeout: cluster.scale_duration(timeout), ..ClientOptions::default() }
}

/// Its ID is new at each simulated time.
fn create_operation(cluster: &Cluster) -> Operation {
    let id = PaymentId(u128::MAX - u128::from(cluster.get_unix_micros()));
    Operation { id, body: Body::Cancel }
}
