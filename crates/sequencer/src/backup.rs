//! Founding a ledger from a backup, and reading a stopped node's files for one.

use mergeledger_protocol::audit_log::AuditLog;
use std::sync::Arc;

use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::backup::{Origin, OriginDetails};
use mergeledger_protocol::config::{Asset, ClusterConfig};
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_storage::{Disk, StorageError};
use mergeledger_types::{BlockNumber, Lineage, NodeId};

use crate::SequencerLimits;
use crate::marker::Marker;
use crate::persistence::WriteQueue;
use crate::state::{Entry, State};
use crate::voter_log::VoterLog;

/// Lets a process take part in founding a ledger. The default is for an empty one.
#[derive(Clone, Debug, Default)]
pub struct FoundingPermit {
    pub origin: Option<Origin>,
    pub assets: Vec<Asset>,
    pub audit_log: AuditLog,
    pub archive: ArchiveState,
    pub origin_details: OriginDetails,
}

impl FoundingPermit {
    pub(crate) fn get_plan_hash(&self) -> u64 {
        self.origin.map_or(0, |origin| origin.plan_hash)
    }

    /// Turns the genesis state into the first state of the ledger. `version` replaces the rules of the
    /// genesis, which an earlier release may have written.
    pub(crate) fn initialize_state(&self, state: &mut State, version: RulesVersion) {
        let first_block = BlockNumber(0);
        Arc::make_mut(&mut state.config).rules = vec![RulesActivation { version, first_block }];
        let Some(origin) = self.origin else { return };
        (state.last_block, state.watermark) = (origin.base_block, origin.base_block);
        state.last_timestamp_micros = origin.timestamp_micros;
        state.archive = Arc::new(self.archive.clone());
        let config = state.edit_config();
        (config.origin, config.assets) = (self.origin, self.assets.clone());
        config.audit_log = self.audit_log.clone();
        config.earlier_gaps.clone_from(&self.origin_details.earlier_gaps);
        config.unrestorable_blocks.clone_from(&self.origin_details.unrestorable_blocks);
        config.origin_legacy_end_block = self.origin_details.legacy_end_block;
    }
}

pub struct StoredLedger {
    /// `None` if the node has never followed a ledger.
    pub lineage: Option<Lineage>,
    /// `None` unless the node has been a voter.
    log: Option<VoterLog>,
}

/// The state after the last entry of a voter's log, which may be uncommitted.
pub struct StoredLogEnd {
    pub config: Arc<ClusterConfig>,
    pub last_block: BlockNumber,
    /// No later block has an outcome.
    pub last_active_block: BlockNumber,
    pub timestamp_micros: u64,
    /// The last cuts whose blocks cannot have been committed with another cut, consecutive.
    pub cuts: Vec<Arc<Cut>>,
    /// Otherwise the missing voters may have committed later entries.
    pub has_voter_majority: bool,
}

impl StoredLogEnd {
    /// Returns the end of the most recent log among the nodes' `ledgers`.
    pub fn from_ledgers<'a>(
        ledgers: impl Iterator<Item = (Option<NodeId>, &'a StoredLedger)>,
    ) -> Option<Self> {
        let logs = Vec::from_iter(ledgers.filter_map(|(node, it)| Some((node, it.log.as_ref()?))));
        let (_, log) = logs.iter().max_by_key(|(_, log)| {
            (log.create_summary().get_recency(), log.state.position.index)
        })?;
        let has_intact_log = |&&voter: &&NodeId| {
            logs.iter().any(|&(node, log)| node == Some(voter) && !log.is_corrupt)
        };
        let has_majority =
            |voters: &Vec<NodeId>| 2 * voters.iter().filter(has_intact_log).count() > voters.len();
        let mut cuts = Vec::from(log.state.cuts.clone());
        // The most recent log of a majority has every committed entry. In a minority's log, a later
        // leader may have replaced the uncommitted ones.
        let has_voter_majority = log.create_summary().voter_sets.iter().all(has_majority);
        if has_voter_majority {
            cuts.extend(log.tail.iter().filter_map(|entry| match entry.decode() {
                Entry::Cut { cut, .. } => Some(cut),
                _ => None,
            }));
        }
        let State { config, last_block, last_timestamp_micros, idle_blocks, .. } =
            log.compute_final_state();
        let last_active_block = last_block.saturating_sub(idle_blocks.count_final_blocks());
        Some(Self {
            config,
            last_block,
            last_active_block,
            timestamp_micros: last_timestamp_micros,
            cuts,
            has_voter_majority,
        })
    }
}

pub fn read_stored_ledger(disk: Arc<dyn Disk>) -> Result<StoredLedger, StorageError> {
    let (_, stored) = WriteQueue::open(disk, SequencerLimits::default().log_segment_bytes)?;
    let lineage = match stored.marker_file.marker {
        Marker::Present { lineage, .. } => Some(lineage),
        Marker::Absent | Marker::Corrupt => None,
    };
    Ok(StoredLedger { lineage, log: stored.log })
}
