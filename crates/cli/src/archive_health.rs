//! The archive's part of a cluster's health.

use std::{collections::BTreeMap, fmt, time::Duration};

use mergeledger_client::{ClusterConfig, NodeStatus};
use mergeledger_protocol::archive::{LedgerState, NO_ARCHIVE_SETTING, ShardBlocks};
use mergeledger_protocol::status::VerificationStatus;
use mergeledger_types::{BlockNumber, NodeId};
use serde::Serialize;

/// A failing archive makes every node report an error.
const MAX_PRINTED_ERROR_COUNT: usize = 3;

/// An archive can also be too slow, or hang, without an error.
const MAX_NORMAL_LAG_MILLIS: u64 = 60_000;

#[derive(Serialize)]
pub struct ArchiveHealth {
    /// The newest block that is verified in the archive for every shard.
    pub archived_block: BlockNumber,
    pub lag_millis: u64,
    /// `None` while the archive has no history object.
    pub verification: Option<VerificationStatus>,
    pub errors: BTreeMap<NodeId, String>,
}

impl ArchiveHealth {
    /// Returns `None` if neither the ledger nor a node has an archive.
    pub fn from_statuses<'a>(
        statuses: impl Iterator<Item = &'a NodeStatus> + Clone,
    ) -> Option<Self> {
        let archiving = statuses.clone().filter(|status| status.archive.is_some());
        let newest = archiving.max_by_key(|status| status.last_cut_block)?.archive.as_ref()?;
        let describe_error = |status: &NodeStatus| match &status.archive {
            Some(archive) => Some((status.node, archive.error.clone()?)),
            None => Some((status.node, NO_ARCHIVE_SETTING.to_owned())),
        };
        Some(Self {
            archived_block: newest.archived_block,
            lag_millis: newest.lag_millis,
            verification: (statuses
                .clone()
                .filter_map(|status| status.archive.as_ref()?.verification))
            .reduce(VerificationStatus::combine),
            errors: statuses.filter_map(describe_error).collect(),
        })
    }

    pub fn is_degraded(&self) -> bool {
        !self.errors.is_empty()
            || self.lag_millis > MAX_NORMAL_LAG_MILLIS
            || self.verification.is_some_and(VerificationStatus::is_overdue)
    }
}

impl fmt::Display for ArchiveHealth {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (block, lag_seconds) = (self.archived_block, self.lag_millis / 1000);
        writeln!(output, "Archive     through block {block}, {lag_seconds} s behind")?;
        if let Some(verification) = self.verification {
            writeln!(output, "            {}", describe_verification(verification))?;
        }
        for (node, error) in self.errors.iter().take(MAX_PRINTED_ERROR_COUNT) {
            writeln!(output, "            node {node}: {error}")?;
        }
        match self.errors.len().saturating_sub(MAX_PRINTED_ERROR_COUNT) {
            0 => Ok(()),
            count => writeln!(output, "            {count} more node(s) have errors"),
        }
    }
}

fn describe_verification(verification: VerificationStatus) -> String {
    let [age, max_age] = [verification.age_millis, verification.max_age_millis]
        .map(|millis| humantime::format_duration(Duration::from_secs(millis / 1000)));
    let text = match verification.is_complete {
        true => format!("oldest verification {age} ago"),
        false => format!("first verification of all objects unfinished after {age}"),
    };
    match verification.is_overdue() {
        true => format!("{text}, which exceeds max_verification_age of {max_age}"),
        false => text,
    }
}

/// Returns the blocks that every holder of their shard reports as lost. One that is down may have them.
pub fn find_common_losses(config: &ClusterConfig, statuses: &[NodeStatus]) -> Vec<ShardBlocks> {
    let find_common_loss = |shard| {
        let mut losses = config.get_placement(shard).iter_holders().map(|node| {
            let archive = statuses.iter().find(|status| status.node == node)?.archive.as_ref()?;
            archive.losses.iter().copied().find(|loss| loss.shard == shard)
        });
        let first_loss = losses.next()??;
        losses.try_fold(first_loss, |common, loss| {
            let loss = loss.filter(|loss| loss.first_block == common.first_block)?;
            Some(ShardBlocks { last_block: common.last_block.min(loss.last_block), ..common })
        })
    };
    config.get_shard_count().iter_shards().filter_map(find_common_loss).collect()
}

/// Combines the leader's audit with the losses that only a read of an object's content has found.
pub fn find_restorable_block<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus> + Clone,
) -> Option<BlockNumber> {
    let backups = statuses.clone().filter_map(|status| status.backup.as_ref());
    let audited_block = backups.map(|backup| backup.restorable_block).max()?;
    let losses =
        statuses.filter_map(|status| status.archive.as_ref()).flat_map(|archive| &archive.losses);
    let block = losses.map(|loss| loss.first_block.saturating_sub(1)).fold(audited_block, Ord::min);
    (block.0 > 0).then_some(block)
}

/// An end and a seal are permanent, so one node's report of them suffices.
pub fn find_ledger_state<'a>(statuses: impl IntoIterator<Item = &'a NodeStatus>) -> LedgerState {
    let get_precedence = |state: &LedgerState| match state {
        LedgerState::Open => 0,
        LedgerState::AwaitingHead => 1,
        LedgerState::Sealing { .. } => 2,
        LedgerState::Ended(_) => 3,
    };
    let states = statuses.into_iter().map(|status| status.sequencer.ledger_state);
    states.max_by_key(get_precedence).unwrap_or_default()
}
