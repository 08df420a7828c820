//! Settings of a client and of one read.

use std::time::Duration;

use mergeledger_types::BlockNumber;

const MIN_DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers a wait for credit, an operation's first block, and four deferrals.
const DEFAULT_TIMEOUT_BLOCK_COUNT: u32 = 10;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// After this long, an operation without an outcome is `Unknown` and any other call fails.
    /// The default is [`Self::AUTOMATIC_TIMEOUT`]. Any other value applies exactly.
    /// For a lookup of IDs that only the archive holds, it counts from the last progress.
    /// A page of the feed can take longer while a slow link delivers the responses before it.
    pub timeout: Duration,
    /// The row that serves this client while its nodes are healthy. The default is a random one of
    /// `preferred_region`. The other rows of its region are the first alternatives.
    pub preferred_row: Option<u8>,
    /// The default is the profile's `region`. A region without rows prefers none.
    pub preferred_region: Option<String>,
    /// Frames that a busy client sends to each node per block interval. The default is 4 for rows
    /// of up to 8 nodes, 2 for up to 128, and 1 above that. A node with many clients allows fewer.
    /// See `journal/client-batching.md`.
    pub flushes_per_block: Option<u32>,
    /// Bounds the operations without a result, at about 60 bytes each, and separately the keys of
    /// unfinished reads.
    pub max_pending_count: usize,
}

impl ClientOptions {
    /// The sentinel value of `timeout` that selects the larger of 30 s and ten block intervals.
    /// It differs from an explicit 30 s by 1 ns, so it is also valid as a plain duration.
    pub const AUTOMATIC_TIMEOUT: Duration =
        MIN_DEFAULT_TIMEOUT.saturating_add(Duration::from_nanos(1));

    /// Returns the timeout that applies in a cluster with `block_interval`.
    pub fn resolve_timeout(&self, block_interval: Duration) -> Duration {
        if self.timeout == Self::AUTOMATIC_TIMEOUT {
            MIN_DEFAULT_TIMEOUT.max(block_interval.saturating_mul(DEFAULT_TIMEOUT_BLOCK_COUNT))
        } else {
            self.timeout
        }
    }
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            timeout: Self::AUTOMATIC_TIMEOUT,
            preferred_row: None,
            preferred_region: None,
            flushes_per_block: None,
            max_pending_count: 1 << 22,
        }
    }
}

/// The oldest block that a read may reflect. It is never older than the newest block seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consistency {
    /// The newest block that this client has seen, or `Current` if it has seen none.
    #[default]
    Session,
    /// Includes every commit that any client saw before the call. Costs a sequencer round trip.
    Current,
    AtLeast(BlockNumber),
}

impl Consistency {
    /// Returns `None` if the read needs a sequencer barrier.
    pub(crate) fn get_minimum_block(
        self,
        newest_block: Option<BlockNumber>,
    ) -> Option<BlockNumber> {
        match self {
            Self::Session => newest_block,
            Self::Current => None,
            Self::AtLeast(block) => newest_block.max(Some(block)),
        }
    }
}
