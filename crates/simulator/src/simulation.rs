//! The phases of one random run.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::NodeId;

use crate::fencing::run_fencing_fault;
use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::outage::{SETTLING_TIME, begin_outage, check_call_latencies, check_settled_latency};
use crate::parameters::draw_min_block_interval;
use crate::random::Random;
use crate::traffic::Traffic;
use crate::upgrade::run_upgrade;
use crate::{
    Action, ArchiveAction, Cluster, ClusterParameters, Miscomputation, NodeAction, ProbeCounts,
};

/// Per 12 shards, because a node may move only one replica at a time.
const MEMBERSHIP_CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// Covers every frame and the time of its sending.
    pub trace_hash: u64,
    pub probes: ProbeCounts,
    /// How close the latencies during the outage came to any of their limits. Zero without an outage.
    pub limit_usage_percent: usize,
}

/// A subset of the seeds, whose rare failures a sweep finds sooner if it skips all others.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum SeedClass {
    /// Runs that check latency during an outage.
    Outage,
    /// Runs with a block interval below 50 ms.
    ShortBlocks,
}

impl SeedClass {
    pub fn contains_seed(self, seed: u64) -> bool {
        let mut random = Random::new(seed);
        let parameters = ClusterParameters::draw(&mut random.fork());
        match self {
            Self::Outage => draw_outage(&parameters, &mut random),
            Self::ShortBlocks => parameters.genesis.block_interval < Duration::from_millis(50),
        }
    }
}

/// Returns whether the run has an outage. Its latency targets assume at most the default block interval.
fn draw_outage(parameters: &ClusterParameters, random: &mut Random) -> bool {
    parameters.has_product_timing
        && random.draw_bool(0.5)
        && parameters.genesis.block_interval <= DEFAULT_BLOCK_INTERVAL
}

/// Runs traffic under random faults, heals them, sometimes runs traffic during an outage of a
/// minority, and verifies the result. Half of the seeds have early cuts.
///
/// # Panics
///
/// If the cluster breaks a promise or an invariant, or fails to make progress.
pub fn run_seed(seed: u64) -> RunReport {
    run_modified_seed(seed, |_| {})
}

/// Like [`run_seed`], with the parameters that `modify` leaves.
pub fn run_modified_seed(seed: u64, modify: impl FnOnce(&mut ClusterParameters)) -> RunReport {
    let mut random = Random::new(seed);
    let mut parameters = ClusterParameters::draw(&mut random.fork());
    modify(&mut parameters);
    // Drawn from a sequence of its own, so that the runs without early cuts stay the same.
    let (has_early_cuts, mut cut_random) = (seed % 4 >= 2, Random::new(seed.rotate_left(16)));
    if has_early_cuts {
        let block_interval = parameters.genesis.block_interval;
        parameters.set_min_block_interval(draw_min_block_interval(block_interval, &mut cut_random));
    }
    tracing::info!(seed, ?parameters);
    let has_outage = draw_outage(&parameters, &mut random);
    let has_frequent_checkpoints = parameters.limits.max_checkpoint_interval.as_secs() < 2;
    let archive_loss = ArchiveAction::SetLossRate(parameters.archive_loss_rate);
    // A single row has no second execution, and earlier rules hash only the IDs of operations.
    let detects_wrong_data = parameters.genesis.row_count > 1
        && parameters.genesis.rules[0].version >= RulesVersion::WALLET;
    // Drawn from a sequence of its own, so that the runs without an upgrade stay the same.
    let mut upgrade_random = Random::new(seed.rotate_left(48));
    let has_upgrade = parameters.limits.sequencer.max_rules_version < RulesVersion::LATEST;
    let is_upgrade_early = upgrade_random.draw_bool(0.5);
    let mut cluster = Cluster::new(parameters, random.draw_u64());
    let mut traffic = Traffic::new(random.fork(), &mut cluster);
    if seed.is_multiple_of(2) {
        traffic.add_period_limits(Random::new(!seed), &mut cluster);
    }
    let mut nemesis = Nemesis::new(random.fork(), cluster.may_move_replicas());
    if cluster.get_archive().is_some() && random.draw_bool(0.7) {
        nemesis.add_archive_faults();
    }

    // Drawn from a second sequence, so that the other faults of recorded seeds stay the same.
    let mut data_random = Random::new(!seed);
    if detects_wrong_data && data_random.draw_bool(0.2) {
        nemesis.add_wrong_data(data_random.draw_millis(0..=2000));
    }
    cluster.set_disk_replacement(true);

    if random.draw_bool(0.1) {
        // The faults meet a cluster that has not formed yet.
        let mut founding_nemesis = Nemesis::new(random.fork(), false);
        run_faults(&mut cluster, None, &mut founding_nemesis, random.draw_millis(100..=2000));
        // Corruption stays latent, so it counts against the minority of the later faults.
        nemesis.data_loss_budget = founding_nemesis.data_loss_budget;
    }
    cluster.wait_until_healthy();
    traffic.create_accounts(&mut cluster);
    if has_upgrade && is_upgrade_early {
        let corrupted = nemesis.data_loss_budget.get_corrupted_nodes();
        run_upgrade(&mut cluster, &mut traffic, corrupted, &mut upgrade_random, |_| {});
    }
    let fault_duration = cluster.scale_duration(random.draw_millis(3000..=12_000));
    cluster.apply_action(Action::Archive(archive_loss));
    if has_early_cuts {
        queue_interval_changes(&cluster, &mut nemesis.operator, &mut cut_random);
    }
    run_faults(&mut cluster, Some(&mut traffic), &mut nemesis, fault_duration);

    // Recovery must also succeed under load.
    run_traffic(&mut cluster, &mut traffic, random.draw_millis(100..=1500));
    finish_membership_changes(&mut cluster, &mut nemesis.operator);
    cluster.wait_until_healthy();
    if has_upgrade && !is_upgrade_early {
        let corrupted = nemesis.data_loss_budget.get_corrupted_nodes();
        run_upgrade(&mut cluster, &mut traffic, corrupted, &mut upgrade_random, |_| {});
    }
    cluster.wait_until_archive_is_repaired();
    let checks_reclamation = has_frequent_checkpoints && random.draw_bool(0.5);
    if checks_reclamation {
        cluster.wait_until_space_is_reclaimed();
    }
    let mut limit_usage_percent = 0;
    if has_outage {
        limit_usage_percent = run_outage(
            &mut cluster,
            &mut traffic,
            nemesis.data_loss_budget.get_corrupted_nodes(),
            &mut random,
        );
    }
    if random.draw_bool(0.05) && detects_wrong_data {
        for fault in Miscomputation::ALL {
            run_divergence(&mut cluster, &mut nemesis, fault, &mut random);
        }
    }
    let report = cluster.verify_run();
    // Latent corruption and a further lost disk could together prevent any recovery.
    let has_intact_disks = nemesis.data_loss_budget.get_corrupted_nodes().is_empty();
    if cluster.get_archive().is_some() && has_intact_disks && random.draw_bool(0.5) {
        run_fencing_fault(&mut cluster, &mut random);
    }
    RunReport { limit_usage_percent, probes: cluster.get_probes().clone(), ..report }
}

/// Sometimes makes `operator` forbid early cuts, and permit them again.
pub(crate) fn queue_interval_changes(
    cluster: &Cluster,
    operator: &mut Operator,
    random: &mut Random,
) {
    let block_interval = cluster.get_config().block_interval;
    for _ in 0..random.choose_item(&[0, 0, 1, 4]) {
        operator.set_min_block_interval(block_interval);
        operator.set_min_block_interval(draw_min_block_interval(block_interval, random));
    }
}

/// Does nothing if the cluster cannot afford to lose the disks of the chosen row.
fn run_divergence(
    cluster: &mut Cluster,
    nemesis: &mut Nemesis,
    fault: Miscomputation,
    random: &mut Random,
) {
    cluster.heal_faults();
    cluster.wait_until_healthy();
    let placement = random.choose_item(&cluster.get_config().shards);
    let (node, action) =
        (random.choose_item(&placement.replicas), NodeAction::Miscompute(Some(fault)));
    // A move could take the node's last replica, and a follower computes nothing.
    if !cluster.may_move_replicas()
        && cluster.get_status(node).is_some_and(|status| !status.routes.is_substituted(node))
        && nemesis.data_loss_budget.admit_action(&Action::Node(node, action), cluster)
    {
        cluster.set_disk_replacement(false);
        cluster.apply_to_node(node, action);
        cluster.check_divergence_detection(node);
        cluster.set_disk_replacement(true);
    }
}

/// Ends by healing the faults.
pub(crate) fn run_faults(
    cluster: &mut Cluster,
    mut traffic: Option<&mut Traffic>,
    nemesis: &mut Nemesis,
    duration: Duration,
) {
    let start_time = cluster.get_time();
    let end_time = start_time + duration;
    while cluster.get_time() < end_time {
        let fault_time =
            start_time + nemesis.inject_faults(cluster.get_time() - start_time, cluster);
        let call_time =
            traffic.as_mut().map_or(end_time, |traffic| traffic.start_due_call(cluster));
        cluster.run_for(fault_time.min(call_time).min(end_time) - cluster.get_time());
    }
    cluster.heal_faults();
}

pub(crate) fn run_traffic(cluster: &mut Cluster, traffic: &mut Traffic, duration: Duration) {
    let end_time = cluster.get_time() + duration;
    while cluster.get_time() < end_time {
        let call_time = traffic.start_due_call(cluster);
        cluster.run_for(call_time.min(end_time) - cluster.get_time());
    }
}

pub(crate) fn finish_membership_changes(cluster: &mut Cluster, operator: &mut Operator) {
    let shard_factor = u32::from(cluster.get_config().get_shard_count().0.div_ceil(12));
    let deadline =
        cluster.get_time() + cluster.scale_duration(MEMBERSHIP_CHANGE_TIMEOUT) * shard_factor;
    while !operator.is_idle() {
        assert!(
            cluster.get_time() < deadline,
            "nodes are still being added or removed\n{}",
            cluster.describe_nodes()
        );
        operator.poll(cluster);
        cluster.run_for(Duration::from_millis(100));
    }
}

/// Returns [`RunReport::limit_usage_percent`].
fn run_outage(
    cluster: &mut Cluster,
    traffic: &mut Traffic,
    corrupted: &BTreeSet<NodeId>,
    random: &mut Random,
) -> usize {
    traffic.end_disruptions(cluster);
    run_traffic(cluster, traffic, random.draw_millis(200..=1000));
    cluster.wait_until_healthy();
    let first_call = cluster.get_calls().len();
    run_traffic(cluster, traffic, Duration::from_millis(200));
    if !begin_outage(cluster, corrupted, random) {
        return 0;
    }
    run_traffic(cluster, traffic, SETTLING_TIME);
    let first_settled_call = cluster.get_calls().len();
    run_traffic(cluster, traffic, random.draw_millis(500..=3000));
    check_call_latencies(cluster, first_call)
        .max(check_settled_latency(cluster, first_settled_call))
}
