//! Assembles a node's status from its roles.

use std::cmp::Reverse;

use mergeledger_protocol::{backup::BackupStatus, flow::LagState, status::NodeStatus};
use mergeledger_sequencer::Sequencer;

use crate::archive::Archiver;
use crate::backup::Restore;
use crate::context::Context;
use crate::exchange::Exchange;
use crate::ingest::Credits;
use crate::peer_contact::add_peer_contact;
use crate::replica_set::ReplicaSet;

const HOT_ACCOUNT_COUNT: usize = 10;

pub(crate) fn collect_status(
    (replicas, credits): (&ReplicaSet, &Credits),
    sequencer: &Sequencer,
    exchange: &Exchange,
    archiver: &Archiver,
    restore: &Restore,
    backup_status: Option<&BackupStatus>,
    context: &Context,
) -> NodeStatus {
    let progress = replicas.get_progress(context);
    let mut status = NodeStatus {
        node: context.node,
        last_cut_block: context.feed.last_block,
        last_cut_time_micros: context.feed.find_block_time_micros(),
        finished_block: progress.finished_block,
        is_serving: progress.lag != LagState::Lagging
            && sequencer.get_ledger_state().owns_lineage(),
        has_recent_lag: progress.lag != LagState::Current,
        is_history_behind: context.history_backlog.is_behind(),
        admission_limit: credits.get_admission_limit(),
        rules_version: context.feed.config.get_rules_version(context.feed.last_block).0,
        watermark: context.feed.watermark,
        log_bytes: context.log.get_total_bytes(),
        disk_free_bytes: context.log.get_disk_free_bytes(),
        bypassed_nodes: exchange.list_bypassed_nodes(context),
        routes: (*context.feed.routes).clone(),
        sequencer: sequencer.get_status(),
        archive: archiver.get_status(context),
        backup: backup_status.cloned(),
        origin_details: restore.get_origin_details(),
        has_full_disk: context.is_within_disk_reserve(),
        stored_block: Some(restore.get_stored_block())
            .filter(|&block| block > context.feed.last_block),
        counters: context.counters.clone(),
        ..NodeStatus::default()
    };
    replicas.iter().for_each(|replica| replica.add_to_status(&mut status, context));
    status.serving_replica_count = status.serving_shards.len() as u32;
    if let Some(archive) = status.archive.as_mut().filter(|archive| archive.error.is_none()) {
        archive.error.clone_from(&status.sequencer.head_error);
    }
    add_peer_contact(&mut status, context);
    if status.has_full_disk && (status.replica_count > 0 || context.log.is_disk_full()) {
        let (node, reserve_bytes) = (context.node, context.limits.disk_reserve_bytes);
        let reason = || format!("{} MiB of free disk space on node {node}", reserve_bytes >> 20);
        status.sequencer.waiting_for.get_or_insert_with(reason);
    }
    status.hottest_accounts.sort_by_key(|hot| Reverse((hot.demand_count, hot.demanded_amount)));
    status.hottest_accounts.truncate(HOT_ACCOUNT_COUNT);
    status
}
