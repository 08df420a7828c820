//! The phases of a random run with holds and settlements, which a restore may continue.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::ClusterId;

use crate::nemesis::Nemesis;
use crate::parameters::draw_min_block_interval;
use crate::random::Random;
use crate::simulation::{
    finish_membership_changes, queue_interval_changes, run_faults, run_traffic,
};
use crate::traffic::Traffic;
use crate::upgrade::run_upgrade;
use crate::{Cluster, ClusterParameters, RunReport};

const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RESTORE_COUNT: u64 = 2;
/// One in this many runs starts under earlier rules.
const UPGRADE_SEED_PERIOD: u64 = 10;

/// Races holds, captures, voids, expiries, refunds, sweeps, freezes and midnights under random faults,
/// and verifies the result. Half of the runs then restore an earlier block into another cluster, and
/// repeat that there. Half of the seeds have early cuts.
///
/// # Panics
///
/// If a cluster breaks a promise or an invariant, or fails to make progress.
pub fn run_wallet_seed(seed: u64) -> RunReport {
    run_modified_wallet_seed(seed, |_| {})
}

/// Returns the seed of the `index`th run that has an upgrade.
pub fn get_upgrade_seed(index: u64) -> u64 {
    (index + 1) * UPGRADE_SEED_PERIOD - 1
}

/// Like [`run_wallet_seed`], with the first cluster's parameters that `modify` leaves.
pub fn run_modified_wallet_seed(
    seed: u64,
    modify: impl FnOnce(&mut ClusterParameters),
) -> RunReport {
    let mut random = Random::new(seed.rotate_left(32) ^ 1);
    let mut parameters = draw_parameters(ClusterId(1), &mut random);
    // Drawn from a sequence of its own, so that the runs without early cuts stay the same.
    let mut cut_random = (seed % 4 < 2).then(|| Random::new(!seed));
    let mut draw_early_cuts = |parameters: &mut ClusterParameters| {
        if let Some(random) = &mut cut_random {
            let block_interval = parameters.genesis.block_interval;
            parameters.set_min_block_interval(draw_min_block_interval(block_interval, random));
        }
    };
    draw_early_cuts(&mut parameters);
    let has_upgrade = seed % UPGRADE_SEED_PERIOD == UPGRADE_SEED_PERIOD - 1;
    if has_upgrade {
        parameters.set_rules_version(RulesVersion::PROTOCOL_4);
    }
    modify(&mut parameters);
    tracing::info!(seed, ?parameters);
    let mut cluster = Cluster::new(parameters, random.draw_u64());
    let mut traffic = Traffic::new(random.fork(), &mut cluster);
    traffic.add_period_limits(random.fork(), &mut cluster);
    let settlement_random = random.fork();
    if has_upgrade {
        cluster.wait_until_healthy();
        traffic.create_accounts(&mut cluster);
        run_upgrade(&mut cluster, &mut traffic, &BTreeSet::new(), &mut random, |traffic| {
            traffic.add_settlements(settlement_random, true)
        });
    } else {
        traffic.add_settlements(settlement_random, false);
        cluster.wait_until_healthy();
        traffic.create_accounts(&mut cluster);
    }
    let mut restore_count = 0;
    loop {
        let first_block = cluster.decide_unused_id();
        let report = run_wallet_traffic(&mut cluster, &mut traffic, &mut random);
        if restore_count == MAX_RESTORE_COUNT || random.draw_bool(0.5) {
            return report;
        }
        restore_count += 1;
        let mut parameters = draw_parameters(ClusterId(1 + u128::from(restore_count)), &mut random);
        draw_early_cuts(&mut parameters);
        // A shard archives one object per block, and must archive all restored history again.
        if parameters.genesis.block_interval > Duration::from_secs(1) {
            parameters.limits.archive.object_bytes = 1 << 16;
        }
        cluster = cluster.restore_ledger(first_block, parameters, &mut random);
        traffic.move_to_cluster(&mut cluster);
    }
}

fn draw_parameters(cluster_id: ClusterId, random: &mut Random) -> ClusterParameters {
    let mut parameters = ClusterParameters::draw(&mut random.fork());
    parameters.genesis.cluster_id = cluster_id;
    // The genesis may still be that of an earlier release.
    parameters.limits.sequencer.max_rules_version = RulesVersion::LATEST;
    parameters.genesis.max_open_holds_per_shard =
        random.draw_bool(0.15).then(|| random.draw_log_uniform(1..=8) as u32);
    parameters
}

fn run_wallet_traffic(
    cluster: &mut Cluster,
    traffic: &mut Traffic,
    random: &mut Random,
) -> RunReport {
    cluster.start_saving_checkpoints();
    cluster.set_disk_replacement(true);
    let mut nemesis = Nemesis::new(random.fork(), cluster.may_move_replicas());
    if cluster.get_archive().is_some() && random.draw_bool(0.5) {
        nemesis.add_archive_faults();
    }
    if cluster.get_config().row_count > 1 && random.draw_bool(0.1) {
        nemesis.add_wrong_data(random.draw_duration(Duration::from_secs(2)));
    }
    if cluster.get_config().find_early_cut_interval().is_some() {
        queue_interval_changes(cluster, &mut nemesis.operator, random);
    }
    let fault_duration = cluster.scale_duration(random.draw_millis(3000..=12_000));
    run_faults(cluster, Some(traffic), &mut nemesis, fault_duration);
    run_traffic(cluster, traffic, random.draw_millis(100..=3000));
    finish_membership_changes(cluster, &mut nemesis.operator);
    if random.draw_bool(0.4) {
        let max_delay = MAX_EXPIRY_DELAY.max(cluster.get_config().block_interval * 3);
        let duration = max_delay + random.draw_millis(500..=4000);
        cluster.bound_expiry_delay(max_delay, |cluster| match random.draw_bool(0.3) {
            true => run_traffic(cluster, traffic, duration),
            false => cluster.run_for(duration),
        });
    }
    cluster.verify_run()
}
