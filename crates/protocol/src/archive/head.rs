//! The archive's record of which copy of a cluster owns a lineage. See `journal/heads-and-seals.md`.

use mergeledger_types::{BlockNumber, ClusterId};
use serde::{Deserialize, Serialize};

use super::ArchiveState;
use crate::backup::Origin;
use crate::config::Asset;

/// Heads are numbered from 1, and only the one with the highest number counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// `None` in a restore's seal without an intact predecessor.
    pub ledger: Option<HeadLedger>,
    /// No leader writes a successor of a head with a seal.
    pub seal: Option<Seal>,
    /// With [`Seal::Restored`], from release 0.6.0 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor_start: Option<SuccessorStart>,
}

/// Bounds the block numbers of a restored ledger, which may leave no other trace in this archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuccessorStart {
    /// See [`Origin::base_block`].
    pub base_block: BlockNumber,
    /// By the clock of the machine that wrote the seal. The ledger's first cut is later.
    pub unix_micros: u64,
}

/// A committed state of the sequencer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadLedger {
    pub position: HeadPosition,
    pub last_block: BlockNumber,
    pub last_timestamp_micros: u64,
    pub cluster_id: ClusterId,
    pub origin: Option<Origin>,
    pub assets: Vec<Asset>,
    pub archive: ArchiveState,
}

/// A position in the sequencer's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadPosition {
    pub generation_round: u64,
    pub generation_nonce: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    /// By `backup seal`. No operation follows `block`, and the archive is complete through it.
    Final { block: BlockNumber },
    /// By a restore of the blocks through `block` into the cluster `cluster_id`.
    Restored { block: BlockNumber, cluster_id: ClusterId },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerState {
    #[default]
    Open,
    /// After a recovery, a standstill or a corrupt head, until the leader has succeeded the newest head.
    AwaitingHead,
    /// No operation follows `block`. The ledger ends once that block is restorable.
    Sealing {
        block: BlockNumber,
    },
    Ended(LedgerEnd),
}

impl LedgerState {
    /// Returns whether the cluster may cut blocks, answer reads and write to its archive.
    pub fn owns_lineage(self) -> bool {
        matches!(self, Self::Open | Self::Sealing { .. })
    }

    pub fn find_end(self) -> Option<LedgerEnd> {
        let Self::Ended(end) = self else { return None };
        Some(end)
    }
}

/// Why a cluster will never accept an operation again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerEnd {
    #[error(
        "the ledger is sealed at block {block} by `mergeledger backup seal`; use the ledger that is \
         restored from its archive"
    )]
    Sealed { block: BlockNumber },
    #[error(
        "the ledger is sealed, because a restore through block {block} into cluster {cluster_id} has \
         replaced it; use that cluster"
    )]
    Restored { block: BlockNumber, cluster_id: ClusterId },
    #[error(
        "the cluster is fenced, because its log lacks head {head_number} of the archive, at block \
         {block}: its data directories are outdated, or copies of another cluster's; start the nodes \
         on the current directories, or restore the backup"
    )]
    Superseded { head_number: u64, block: BlockNumber },
}

impl From<Seal> for LedgerEnd {
    fn from(seal: Seal) -> Self {
        match seal {
            Seal::Final { block } => Self::Sealed { block },
            Seal::Restored { block, cluster_id } => Self::Restored { block, cluster_id },
        }
    }
}
