//! The ledger rules: the merge rounds over one shard.
//!
//! A [`ShardLedger`] has two roles in every block. As a *requester* it decides the operations whose
//! IDs hash to it; as an *owner* it divides the allowance of the accounts that hash to it.
//!
//! | Round | Sender | Content |
//! | --- | --- | --- |
//! | demand, at even steps | requester | total and smallest delta per key and rank; in the first pass, account operations; later, only for limited accounts, and the previous pass's releases |
//! | grant, at odd steps | owner | grants below the demand, with the unused allowance; refusals of account operations |
//!
//! A block ends with a demand round without demands. Blocks that were cut under rules version 1
//! take the rounds of the module `version1` instead. The passes of the module `sweep` follow. The
//! module `settlements` adds one round after step 0 to a block with holds, settlements or expiries.
//!
//! The crate is pure. Messages and effects are functions of the committed state and the block's
//! input, so they are byte-identical on all replicas of a shard.

mod cap_window;
mod checkpoint;
mod combiner;
mod counter_changes;
mod deduplication;
mod delta;
mod demand;
mod digest;
mod division;
mod effects;
mod execution;
mod grants;
mod hash;
mod holds;
mod id_set;
mod inbox;
mod index_column;
mod input_checksum;
mod invariants;
mod ledger;
mod lost_actors;
mod message;
mod options;
mod outcomes;
mod owner;
mod period_recount;
mod pipeline;
#[cfg(feature = "planted-bugs")]
pub mod planted_bugs;
mod priority;
mod release;
mod renewal;
mod replay;
mod requester;
mod rewind;
mod rounds;
mod selection;
mod settlements;
mod sort;
mod staged_limits;
mod state;
mod supply_sum;
mod sweep;
mod table;
mod usage;
mod version1;
mod versions;
mod worklist;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use mergeledger_protocol::{client::OperationResult, rules::RulesVersion, status::HotAccount};
use mergeledger_types::{
    Actors, AssetId, BlockNumber, DecidedBlock, OperationTable, Outcome, PaymentId, StoredOperation,
};

pub use checkpoint::CheckpointEncoder;
pub use deduplication::RepeatFilter;
pub use digest::{EffectsLink, are_effects_intact};
pub use hash::HashSeed;
pub use id_set::IdSet;
pub use inbox::Inbox;
pub use ledger::ShardLedger;
pub use message::Outbox;
pub use pipeline::{BlockStarter, StartedBlock};
pub use priority::compute_first_shard;
pub use replay::{Replay, ReplayError, UsageReplay, find_overlapping_shards};
pub use settlements::{FindParentState, find_no_parent};
pub use supply_sum::SupplySum;
pub use sweep::{MAX_SWEEP_PASS_COUNT, PARALLEL_SWEEP_PASS_COUNT};
pub use versions::PartialSummary;

/// The passes that a block may take. What is undecided after them is deferred.
pub const MAX_PASS_COUNT: u8 = 4;

/// Exceeds every step of every rules version.
pub const MAX_STEP_COUNT: u8 = MAX_PAYMENT_STEP_COUNT + 2 * MAX_SWEEP_PASS_COUNT;
/// The same for a block without sweeps.
pub const MAX_PAYMENT_STEP_COUNT: u8 = options::VERSION1_MAX_PASS_COUNT * version1::ROUND_COUNT;
const _: () = assert!(MAX_PASS_COUNT * rounds::ROUND_COUNT + 1 < MAX_PAYMENT_STEP_COUNT);

/// A payment that is undecided after this many deferrals is refused as `contended`.
pub const MAX_AGE: u8 = mergeledger_protocol::rules::MAX_DEFERRAL_COUNT;

/// The blocks before the newest that stay readable without a pin.
pub const READABLE_BLOCK_COUNT: u64 = 8;
/// With early cuts, so do all blocks of this much block time.
const READABLE_DURATION: Duration = Duration::from_millis(1600);
/// Bounds those while block time stands still.
const MAX_READABLE_BLOCK_COUNT: u64 = 320;

/// One shard's share of a cut.
#[derive(Clone, Debug)]
pub struct BlockInput {
    pub block: BlockNumber,
    pub rules_version: RulesVersion,
    pub timestamp_micros: u64,
    /// The window whose blocks share each per-block cap. Without one, the block has its own allowances.
    pub cap_window: Option<u64>,
    /// The assets registered as of this block, sorted.
    pub assets: Arc<[AssetId]>,
    /// Has the actors of `operations`, and of the deferred ones.
    pub actors: Actors,
    /// The cut's batches in order, validated at ingest. IDs may repeat.
    pub operations: OperationTable,
    /// The history record of each index of `operations` whose ID an earlier block decided, sorted.
    pub stored: Vec<(u32, StoredOperation)>,
    /// The indices of `operations` that get no outcome, sorted. None of them is in `stored`.
    pub skipped_indices: Vec<u32>,
    /// Whether the shard releases its due holds also if it has no hold or settlement to execute.
    pub has_expiry_trigger: bool,
    pub max_open_hold_count: u32,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "returned a few times per block, and never stored")]
pub enum Progress {
    /// The messages of the next step.
    Send(Outbox),
    Finished(FinishedBlock),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinishedBlock {
    /// Every ID first decided in this block: new, formerly deferred, cancelled while unseen, or an expiry's.
    pub decided: DecidedBlock,
    /// Sorted by index into the input. Every other operation committed in this block.
    pub exceptions: Vec<(u32, OperationResult)>,
    /// Those of the input, and settlements whose key another request has left without an outcome. They
    /// are `Deferred` in `exceptions`, and must be submitted again.
    pub skipped_indices: Vec<u32>,
    /// The IDs that were deferred before this block and get a result in it.
    pub resolved: Vec<(PaymentId, Outcome)>,
    /// The input of [`ShardLedger::apply_effects`] on a replica that does not execute this block.
    pub effects: Bytes,
    /// Equal on all shards. If false, no shard has deferred payments after this block.
    pub may_have_deferrals: bool,
    /// Chained over the effects of all blocks.
    pub digest: u128,
    /// Has its default value after [`ShardLedger::apply_effects`].
    pub statistics: BlockStatistics,
}

/// The fields of [`FinishedBlock`] that clients see. Every result but `Deferred` is final.
#[derive(Clone, Debug)]
pub struct BlockResults {
    pub exceptions: Vec<(u32, OperationResult)>,
    pub resolved: Vec<(PaymentId, Outcome)>,
}

/// The load on the shard's accounts in one block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockStatistics {
    /// The most message entries that one account caused, over all rounds and passes.
    pub max_account_entry_count: u64,
    /// The few accounts with the most demands in the first pass (at least two), hottest first.
    pub hottest_accounts: Vec<HotAccount>,
}
