//! The result of a block, which a replica produces and ingest turns into replies.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use mergeledger_executor::{BlockStatistics, Outbox};
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::decisions::{EncodedExceptions, EntryDecisions};
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::peer::EntryId;
use mergeledger_types::{BlockNumber, Outcome, PaymentId};

/// How long a due hold may wait for a block that needs no expiry trigger.
pub(crate) const TOLERATED_EXPIRY_DELAY: Duration = Duration::from_secs(1);

/// An operation's index, and its result other than a plain commit.
type Exception = (u32, OperationResult);

/// What the event loop needs of a block, whether it was executed or applied from effects.
pub(crate) struct CompletedBlock {
    pub block: BlockNumber,
    pub ranges: Vec<StreamRange>,
    pub leg_count: usize,
    pub entries: Vec<EntryDecisions>,
    /// Those of `entries` with an operation that has no outcome yet.
    pub undecided_entry_ids: Vec<EntryId>,
    /// For the cross-check.
    pub sampled_ids: Vec<PaymentId>,
    pub resolved: Vec<(PaymentId, Outcome)>,
    pub effects: Bytes,
    pub may_have_deferrals: bool,
    /// From the block's time to a bound on the shard's next expiry. Zero if a hold is due.
    pub expiry_delay: Option<Duration>,
    pub digest: ShardDigest,
    /// If true, the state part of `digest` may be wrong.
    pub has_lost_actors: bool,
    pub statistics: BlockStatistics,
    pub account_count: u64,
    pub account_table_bytes: u64,
}

impl CompletedBlock {
    /// Returns whether the shard needs an expiry trigger. That takes effect two blocks later, so long
    /// blocks need it before a hold is due. With short ones, a shard that executes settlements in
    /// every block needs none. With early cuts, a trigger causes its own block at once, which would
    /// release nothing before the expiry, and request the next trigger.
    pub fn is_expiry_near(&self, config: &ClusterConfig) -> bool {
        let lead_time = match config.find_early_cut_interval() {
            Some(_) => Duration::ZERO,
            None => (2 * config.block_interval).saturating_sub(TOLERATED_EXPIRY_DELAY),
        };
        self.expiry_delay.is_some_and(|delay| delay <= lead_time)
    }
}

/// The results of an unfinished block, after one of its grant rounds.
pub(crate) struct EarlyResults {
    pub entries: Vec<EntryDecisions>,
    pub resolved: Vec<(PaymentId, Outcome)>,
    /// For the next block, after the last possible grant round.
    pub deferred_demands: Option<Outbox>,
    /// No shard sends or awaits messages for the next step.
    pub is_round_skipped: bool,
}

/// Where a block's operations came from.
#[derive(Clone, Default)]
pub(crate) struct BlockLayout {
    pub ranges: Vec<StreamRange>,
    /// The position in the block of each entry's first operation.
    pub entry_offsets: Vec<u32>,
}

impl BlockLayout {
    /// Returns each entry's part of a block's `exceptions` and `skipped_indices`.
    pub fn divide_results(
        &self,
        exceptions: &[Exception],
        skipped_indices: &[u32],
    ) -> Vec<EntryDecisions> {
        let find_skipped = |offset| skipped_indices.partition_point(|&index| index < offset);
        let create_entry = |(id, Range { start, end })| {
            let skipped = &skipped_indices[find_skipped(start)..find_skipped(end)];
            EntryDecisions {
                id,
                exceptions: EncodedExceptions::encode(
                    slice_exceptions(exceptions, start..end),
                    start,
                ),
                skipped_indices: skipped.iter().map(|index| index - start).collect(),
            }
        };
        let mut entries = Vec::with_capacity(self.entry_offsets.len());
        entries.extend(self.iter_entries().map(create_entry));
        entries
    }

    pub fn list_undecided_entries(&self, exceptions: &[Exception]) -> Vec<EntryId> {
        let is_deferred = |exception: &Exception| exception.1 == OperationResult::Deferred;
        let select_entry = |(id, indices)| {
            slice_exceptions(exceptions, indices).iter().any(is_deferred).then_some(id)
        };
        self.iter_entries().filter_map(select_entry).collect()
    }

    /// Yields each entry with a range that contains exactly its positions in the block.
    fn iter_entries(&self) -> impl Iterator<Item = (EntryId, Range<u32>)> {
        let ends = self.entry_offsets.iter().skip(1).copied().chain([u32::MAX]);
        let positions = self.entry_offsets.iter().zip(ends).map(|(&start, end)| start..end);
        self.ranges.iter().flat_map(StreamRange::iter_entry_ids).zip(positions)
    }
}

/// Returns those of the sorted `exceptions` whose index is in `indices`.
pub(crate) fn slice_exceptions(exceptions: &[Exception], indices: Range<u32>) -> &[Exception] {
    let find_position = |index| exceptions.partition_point(|exception| exception.0 < index);
    &exceptions[find_position(indices.start)..find_position(indices.end)]
}
