//! Founding a ledger from a backup, and reading a stopped node's files for one.

use std::sync::Arc;

use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::backup::Origin;
use mergeledger_protocol::config::{Asset, ClusterConfig};
use mergeledger_protocol::replay_lock::ReplayLock;
use mergeledger_storage::{Disk, StorageError};
use mergeledger_types::{BlockNumber, Lineage};

use crate::SequencerLimits;
use crate::marker::Marker;
use crate::persistence::WriteQueue;
use crate::state::State;

/// Lets a process take part in founding a ledger. The default is for an empty one.
#[derive(Clone, Debug, Default)]
pub struct FoundingPermit {
    pub origin: Option<Origin>,
    pub assets: Vec<Asset>,
    pub archive: ArchiveState,
}

impl FoundingPermit {
    pub(crate) fn get_plan_hash(&self) -> u64 {
        self.origin.map_or(0, |origin| origin.plan_hash)
    }

    /// Turns the genesis state into the first state of the ledger.
    pub(crate) fn initialize_state(&self, state: &mut State) {
        let Some(origin) = self.origin else { return };
        (state.last_block, state.watermark) = (origin.base_block, origin.base_block);
        state.last_timestamp_micros = origin.timestamp_micros;
        state.archive = Arc::new(self.archive.clone());
        let config = state.edit_config();
        (config.origin, config.assets) = (self.origin, self.assets.clone());
        // A retry that precedes the replay can get another outcome than it had, and that is final.
        // The genesis may have the rules version of an earlier release's `init`, which rises later.
        config.set_replay_lock(Some(ReplayLock::default()));
    }
}

pub struct StoredLedger {
    /// `None` if the node has never followed a ledger.
    pub lineage: Option<Lineage>,
    /// `None` unless the node has been a voter.
    pub log_end: Option<StoredLogEnd>,
}

/// The state after the last entry of a voter's log, which may be uncommitted.
pub struct StoredLogEnd {
    pub config: Arc<ClusterConfig>,
    pub last_block: BlockNumber,
    /// No later block has an outcome.
    pub last_active_block: BlockNumber,
    pub timestamp_micros: u64,
}

pub fn read_stored_ledger(disk: Arc<dyn Disk>) -> Result<StoredLedger, StorageError> {
    let (_, stored) = WriteQueue::open(disk, SequencerLimits::default().log_segment_bytes)?;
    let lineage = match stored.marker_file.marker {
        Marker::Present { lineage, .. } => Some(lineage),
        Marker::Absent | Marker::Corrupt => None,
    };
    let log_end = stored.log.map(|log| {
        let State { config, last_block, last_timestamp_micros, idle_blocks, .. } =
            log.compute_final_state();
        let last_active_block = last_block.saturating_sub(idle_blocks.count_final_blocks());
        StoredLogEnd {
            config,
            last_block,
            last_active_block,
            timestamp_micros: last_timestamp_micros,
        }
    });
    Ok(StoredLedger { lineage, log_end })
}
