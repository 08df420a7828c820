//! Founding a ledger from a backup, and reading a stopped node's files for one.

use mergeledger_protocol::audit_log::AuditLog;
use std::sync::Arc;

use mergeledger_protocol::archive::{ArchiveState, LedgerEnd};
use mergeledger_protocol::backup::{Origin, OriginDetails};
use mergeledger_protocol::config::{Asset, ClusterConfig};
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_storage::{Disk, StorageError};
use mergeledger_types::{BlockNumber, Lineage, NodeId};

use crate::SequencerLimits;
use crate::ancestry::PromisedBallots;
use crate::marker::Marker;
use crate::membership::{Member, is_majority};
use crate::persistence::WriteQueue;
use crate::state::{Ballot, Entry, LogPosition, State};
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
        config.origin_protocol_6_block = self.origin_details.protocol_6_block;
        config.earlier_periods.clone_from(&self.origin_details.earlier_periods);
    }
}

pub struct StoredLedger {
    /// `None` if the node has never followed a ledger.
    pub lineage: Option<Lineage>,
    /// `None` unless the node has been a voter.
    log: Option<VoterLog>,
    /// The newest position that the node knows to be committed.
    committed_position: Option<LogPosition>,
    promised_ballot: Ballot,
    promised_ballots: PromisedBallots,
}

impl StoredLedger {
    /// Returns whether the node has only data from before `generation`, and never promised its ballot.
    fn is_unaware_of(&self, generation: Ballot) -> bool {
        let log_position = self.log.as_ref().map(|log| log.state.position);
        log_position.max(self.committed_position).is_some_and(|it| it.generation < generation)
            && (self.promised_ballot < generation
                || self.promised_ballots.excludes_ballot(generation))
    }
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
    pub end: Option<LedgerEnd>,
    /// The index of this log among the ledgers.
    pub ledger_index: usize,
    /// The ledgers that cannot belong to the same copy of the cluster as this log.
    pub conflicting_indexes: Vec<usize>,
}

impl StoredLogEnd {
    /// Returns the end of the most recent log among the nodes' `ledgers`.
    pub fn from_ledgers<'a>(
        ledgers: impl Iterator<Item = (Option<NodeId>, &'a StoredLedger)>,
    ) -> Option<Self> {
        let ledgers = Vec::from_iter(ledgers);
        let logs = ledgers.iter().enumerate();
        let logs = logs.filter_map(|(index, (_, ledger))| Some((index, ledger.log.as_ref()?)));
        let (ledger_index, log) = logs.max_by_key(|(_, log)| {
            (log.create_summary().get_recency(), log.state.position.index)
        })?;
        let unaware_sets = list_unaware_voters(log, &ledgers);
        let is_excluded = |&index: &usize| {
            let (start, position) =
                (log.state.get_generation_start(), ledgers[index].1.committed_position);
            position.is_some_and(|position| log.state.ancestry.excludes_position(start, position))
                || (unaware_sets.iter())
                    .any(|(set, count)| is_majority(set.len(), *count) && set.contains(&index))
        };
        let conflicting_indexes = Vec::from_iter((0..ledgers.len()).filter(is_excluded));
        let has_intact_log = |&&voter: &&NodeId| {
            ledgers.iter().enumerate().any(|(index, (node, ledger))| {
                *node == Some(voter)
                    && ledger.log.as_ref().is_some_and(|log| !log.is_corrupt)
                    && !unaware_sets.iter().any(|(set, _)| set.contains(&index))
            })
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
        let State { config, last_block, last_timestamp_micros, idle_blocks, ownership, .. } =
            log.compute_final_state();
        let last_active_block = last_block.saturating_sub(idle_blocks.count_final_blocks());
        Some(Self {
            config,
            last_block,
            last_active_block,
            timestamp_micros: last_timestamp_micros,
            cuts,
            has_voter_majority,
            end: ownership.get_ledger_state().find_end(),
            ledger_index,
            conflicting_indexes,
        })
    }
}

/// Returns the size of each voter set of `log`, after the indexes of its `ledgers` that lack every trace
/// of the log's generation, although their node took part in it. Those are outdated, or `log` is a copy's.
fn list_unaware_voters(
    log: &VoterLog,
    ledgers: &[(Option<NodeId>, &StoredLedger)],
) -> Vec<(Vec<usize>, usize)> {
    let State { position, ancestry, .. } = &log.state;
    let find_unaware_ledger = |member: &Member| {
        let has_taken_part =
            member.boot_nonce.is_some() && !ancestry.stalled_voters.contains(&member.node);
        ledgers.iter().position(|(node, ledger)| {
            has_taken_part
                && *node == Some(member.node)
                && ledger.is_unaware_of(position.generation)
        })
    };
    let member_sets = log.create_summary().member_sets.into_iter();
    member_sets
        .map(|set| (set.iter().filter_map(find_unaware_ledger).collect(), set.len()))
        .collect()
}

pub fn read_stored_ledger(disk: Arc<dyn Disk>) -> Result<StoredLedger, StorageError> {
    let (_, stored) = WriteQueue::open(disk, SequencerLimits::default().log_segment_bytes)?;
    let lineage = match stored.marker_file.marker {
        Marker::Present { lineage, .. } => Some(lineage),
        Marker::Absent | Marker::Corrupt => None,
    };
    Ok(StoredLedger {
        lineage,
        committed_position: stored.compute_marker().get_position(),
        promised_ballot: stored.promised_ballot,
        promised_ballots: stored.promised_ballots,
        log: stored.log,
    })
}
