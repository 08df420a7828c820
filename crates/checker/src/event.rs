//! The events of a history. Each is self-contained, so histories merge by concatenation.

use std::{num::NonZeroU64, time::Duration};

use mergeledger_types::{
    Account, AccountId, BlockNumber, Operation, Outcome, ParentState, PaymentId, ShardCount,
    StoredOperation,
};
use serde::{Deserialize, Serialize};

/// `min_block` is always the newest block that the client had seen *before it sent* the request,
/// or the explicit minimum of the request if that is higher. It is 0 if there was none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryEvent {
    /// One attempt and its result. An ID may have any number of these, with any contents. A
    /// recorder that can be killed also records each attempt as `Unknown` before it sends it.
    Submission { operation: Operation, result: SubmissionResult },
    /// `accounts[i]` is the answer for `ids[i]`.
    Read {
        min_block: BlockNumber,
        block: BlockNumber,
        ids: Vec<AccountId>,
        accounts: Vec<Option<Account>>,
    },
    /// The answer of a payment lookup. A stored operation also resolves an unknown outcome.
    /// Each expiry needs one, because no client submits it.
    Lookup { min_block: BlockNumber, id: PaymentId, stored: Option<StoredOperation> },
    /// The remainders of a payment at `block`. `state` is `None` if it cannot be settled.
    ParentRead {
        min_block: BlockNumber,
        block: BlockNumber,
        id: PaymentId,
        state: Option<ParentState>,
    },
    /// Part of a full scan, for a history that does not start from the empty ledger. The replay
    /// starts from the pages with the lowest block; any others are checked as scan pages.
    OpeningPage { block: BlockNumber, accounts: Vec<Account> },
    /// Part of a full scan.
    ScanPage { block: BlockNumber, accounts: Vec<Account> },
    /// The totals over all pages of one completed scan.
    ScanEnd { min_block: BlockNumber, block: BlockNumber, account_count: u64, balance_sum: i128 },
    /// Blocks from `first_block` on execute under rules `version`, until a higher one is activated.
    /// A block before every activation may have the outcomes of any version.
    RulesActivation { version: u16, first_block: BlockNumber },
    /// The time of a block, as in the feed. A period may have ended wherever these allow it, so without
    /// any, a daily or monthly cap is only checked within each block.
    BlockTime { block: BlockNumber, timestamp_micros: u64 },
    /// From `first_block` on, a per-block cap bounds all blocks with one value of
    /// floor(block time / `window_micros`) together. With `None`, and before every such event, it bounds each block.
    CapWindows { first_block: BlockNumber, window_micros: Option<NonZeroU64> },
    /// The cluster had no fault in these blocks. So it released each hold within `max_delay_micros` of
    /// its expiry, or of `first_block` if that is later. Elsewhere, an expiry may be arbitrarily late.
    ExpiryBound { first_block: BlockNumber, last_block: BlockNumber, max_delay_micros: u64 },
    /// From `first_block` on, each shard has at most `max_count` open holds. Without this event, or with
    /// an unchecked account, `too_many_holds` is always accepted.
    OpenHoldLimit { first_block: BlockNumber, shard_count: ShardCount, max_count: u32 },
    /// The recorder has written an event for each of its submissions.
    RecordingEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionResult {
    /// Includes the refusals that leave no record, such as `id_conflict`, and the target's outcome that a cancel returns.
    Decided(Outcome),
    /// Invalid or forbidden: this attempt was certainly not executed.
    Rejected,
    /// The attempt may have been executed, in any block.
    Unknown,
}

impl HistoryEvent {
    /// Creates the event for a change of `min_block_interval` that governs from `first_block` on.
    pub fn create_cap_windows(
        first_block: BlockNumber,
        min_block_interval: Duration,
        block_interval: Duration,
    ) -> Self {
        let window_micros = NonZeroU64::new(block_interval.as_micros() as u64)
            .filter(|_| min_block_interval < block_interval);
        Self::CapWindows { first_block, window_micros }
    }

    /// Creates the events of a completed scan whose accounts are all in memory.
    pub fn create_scan_events(
        min_block: BlockNumber,
        block: BlockNumber,
        accounts: Vec<Account>,
    ) -> [Self; 2] {
        let account_count = accounts.len() as u64;
        let balance_sum = accounts.iter().map(|account| i128::from(account.balance)).sum();
        [
            Self::ScanPage { block, accounts },
            Self::ScanEnd { min_block, block, account_count, balance_sum },
        ]
    }
}
