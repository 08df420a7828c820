//! The full stop of an upgrade, after which a minority may stay down.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::NodeId;

use crate::outage::choose_target_nodes;
use crate::random::Random;
use crate::simulation::run_traffic;
use crate::traffic::Traffic;
use crate::{Cluster, NodeAction, Probe};

/// Ends all processes under load, and starts this release on all nodes but a minority. Those start
/// after further traffic, to which `extend_traffic` adds what only this release accepts.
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
    for node in cluster.list_nodes() {
        cluster.apply_to_node(node, random.choose_item(&[NodeAction::Kill, NodeAction::CutPower]));
    }
    cluster.install_latest_release();
    extend_traffic(traffic);
    for node in cluster.list_nodes().into_iter().filter(|node| !down_nodes.contains(node)) {
        cluster.apply_to_node(node, NodeAction::Start);
    }
    let duration = Duration::from_secs(3) + random.draw_millis(0..=5000);
    run_traffic(cluster, traffic, cluster.scale_duration(duration));
    let has_new_rules = |node| {
        cluster.get_status(node).is_some_and(|it| it.rules_version == RulesVersion::LATEST.0)
    };
    if !down_nodes.is_empty() && cluster.find_leader().is_some_and(has_new_rules) {
        cluster.record_probe(Probe::UpgradeWithNodeDown);
    }
    cluster.heal_faults();
    cluster.wait_until_healthy();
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
