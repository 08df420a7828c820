//! The result of a block, which a replica produces and ingest turns into replies.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use mergeledger_executor::{BlockResults, BlockStatistics, Outbox};
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::decisions::EntryDecisions;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_types::{BlockNumber, NodeId, Outcome, PaymentId};

/// An operation's index, and its result other than a plain commit.
type Exception = (u32, OperationResult);

/// What the event loop needs of a block, whether it was executed or applied from effects.
pub(crate) struct CompletedBlock {
    pub block: BlockNumber,
    pub layout: BlockLayout,
    pub leg_count: usize,
    pub exceptions: Vec<(u32, OperationResult)>,
    pub skipped_indices: Vec<u32>,
    /// For the cross-check.
    pub sampled_ids: Vec<PaymentId>,
    pub resolved: Vec<(PaymentId, Outcome)>,
    pub effects: Bytes,
    pub may_have_deferrals: bool,
    /// From the block's time to a bound on the shard's next expiry. Zero if a hold is due.
    pub expiry_delay: Option<Duration>,
    pub digest: ShardDigest,
    pub statistics: BlockStatistics,
    pub account_count: u64,
    pub account_table_bytes: u64,
}

impl CompletedBlock {
    /// Returns whether the shard needs an expiry trigger. That takes effect two blocks later, so long
    /// blocks need it before a hold is due. With short ones, a shard that executes settlements in
    /// every block needs none.
    pub fn is_expiry_near(&self, block_interval: Duration) -> bool {
        const TOLERATED_DELAY: Duration = Duration::from_secs(1);
        let lead_time = (2 * block_interval).saturating_sub(TOLERATED_DELAY);
        self.expiry_delay.is_some_and(|delay| delay <= lead_time)
    }
}

/// The results of an unfinished block, after one of its grant rounds.
pub(crate) struct EarlyResults {
    pub layout: BlockLayout,
    pub results: BlockResults,
    /// For the next block, after the last possible grant round.
    pub deferred_demands: Option<Outbox>,
}

/// Where a block's operations came from.
#[derive(Clone, Default)]
pub(crate) struct BlockLayout {
    pub ranges: Vec<StreamRange>,
    /// The position in the block of each entry's first operation.
    pub entry_offsets: Vec<u32>,
}

impl BlockLayout {
    /// Returns the part of a block's `exceptions` and `skipped_indices` for each entry of `writer`.
    /// Omits an entry whose part equals that of `previous_exceptions`.
    pub fn select_entries(
        &self,
        writer: NodeId,
        (exceptions, previous_exceptions): (&[Exception], Option<&[Exception]>),
        skipped_indices: &[u32],
    ) -> Vec<EntryDecisions> {
        let ids = self.ranges.iter().flat_map(StreamRange::iter_entry_ids);
        let find_skipped = |offset| skipped_indices.partition_point(|&index| index < offset);
        let create_entry = |(index, id)| {
            let start: u32 = self.entry_offsets[index];
            let end = self.entry_offsets.get(index + 1).copied().unwrap_or(u32::MAX);
            let exceptions = slice_exceptions(exceptions, start..end);
            if previous_exceptions.is_some_and(|it| slice_exceptions(it, start..end) == exceptions)
            {
                return None;
            }
            let skipped = &skipped_indices[find_skipped(start)..find_skipped(end)];
            Some(EntryDecisions {
                id,
                exceptions: exceptions
                    .iter()
                    .map(|&(index, result)| (index - start, result))
                    .collect(),
                skipped_indices: skipped.iter().map(|index| index - start).collect(),
            })
        };
        ids.enumerate()
            .filter(|(_, id)| id.stream.writer == writer)
            .filter_map(create_entry)
            .collect()
    }
}

/// Returns those of the sorted `exceptions` whose index is in `indices`.
pub(crate) fn slice_exceptions(exceptions: &[Exception], indices: Range<u32>) -> &[Exception] {
    let find_position = |index| exceptions.partition_point(|exception| exception.0 < index);
    &exceptions[find_position(indices.start)..find_position(indices.end)]
}
