//! The full stop of an upgrade, after which a minority may stay down.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_client::ClientOptions;
use mergeledger_protocol::{client::Request, config::AdminCommand};
use mergeledger_types::NodeId;

use crate::outage::choose_target_nodes;
use crate::random::Random;
use crate::simulation::run_traffic;
use crate::traffic::Traffic;
use crate::{Call, Cluster, NodeAction, Probe};

const DECLARATION_INTERVAL: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Ends all processes under load, and starts this release on all nodes but a minority. Those start
/// after further traffic, to which `extend_traffic` adds what only this release accepts.
/// A voter among them may be declared lost, and then returns with an empty disk.
///
/// The `corrupted` nodes count toward that minority.
pub(crate) fn run_upgrade(
    cluster: &mut Cluster,
    traffic: &mut Traffic,
    corrupted: &BTreeSet<NodeId>,
    random: &mut Random,
    extend_traffic: impl FnOnce(&mut Traffic),
) {
    run_traffic(cluster, traffic, cluster.scale_duration(random.draw_millis(500..=3000)));
    let mut down_nodes = choose_down_nodes(cluster, corrupted, random);
    down_nodes.retain(|_| random.draw_bool(0.9));
    let has_down_voter =
        cluster.list_voter_sets().concat().iter().any(|it| down_nodes.contains(it));
    // A declaration moves replicas if their row has another node.
    let has_spare_nodes = cluster.list_nodes().len() > cluster.get_config().row_count.into();
    let is_lost = has_down_voter
        && corrupted.is_empty()
        && (cluster.may_move_replicas() || !has_spare_nodes)
        && random.draw_bool(0.7);
    for node in cluster.list_nodes() {
        cluster.apply_to_node(node, random.choose_item(&[NodeAction::Kill, NodeAction::CutPower]));
    }
    cluster.install_latest_release();
    extend_traffic(traffic);
    for node in cluster.list_nodes().into_iter().filter(|node| !down_nodes.contains(node)) {
        cluster.apply_to_node(node, NodeAction::Start);
    }
    if is_lost || !has_down_voter {
        wait_for_leader(cluster, traffic, down_nodes.iter().filter(|_| is_lost));
        if !down_nodes.is_empty() {
            cluster.record_probe(Probe::UpgradeWithNodeDown);
        }
    }
    run_traffic(cluster, traffic, cluster.scale_duration(random.draw_millis(500..=4000)));
    for &node in down_nodes.iter().filter(|_| is_lost) {
        cluster.apply_to_node(node, NodeAction::EmptyDisk);
    }
    cluster.heal_faults();
    cluster.wait_until_healthy();
}

/// Declares `lost_nodes` until the sequencer has a leader. Panics after `RECOVERY_TIMEOUT`.
fn wait_for_leader<'a>(
    cluster: &mut Cluster,
    traffic: &mut Traffic,
    lost_nodes: impl Iterator<Item = &'a NodeId> + Clone,
) {
    let deadline = cluster.get_time() + cluster.scale_duration(RECOVERY_TIMEOUT);
    while cluster.find_leader().is_none() {
        assert!(
            cluster.get_time() < deadline,
            "no leader after an upgrade\n{}",
            cluster.describe_nodes()
        );
        for &node in lost_nodes.clone() {
            let options = ClientOptions { timeout: DECLARATION_INTERVAL, ..Default::default() };
            let request = Request::Administer(AdminCommand::DeclareNodeLost(node));
            let client = cluster.add_client(options);
            cluster.start_call(client, Call::SendRequest(request));
        }
        run_traffic(cluster, traffic, DECLARATION_INTERVAL);
    }
}

/// Prefers nodes that do not vote, because a full stop makes the sequencer wait for every voter.
fn choose_down_nodes(
    cluster: &Cluster,
    corrupted: &BTreeSet<NodeId>,
    random: &mut Random,
) -> BTreeSet<NodeId> {
    let voters = cluster.list_voter_sets().concat();
    let mut nodes = choose_target_nodes(cluster, corrupted, random);
    for _ in 0..10 {
        if nodes.iter().any(|node| !voters.contains(node)) {
            nodes.retain(|node| !voters.contains(node));
            break;
        }
        nodes = choose_target_nodes(cluster, corrupted, random);
    }
    nodes
}
