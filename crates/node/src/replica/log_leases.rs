//! The blocks that siblings are about to copy. Without them in the log, a sibling that is slow to
//! install a snapshot would need another one, and might never catch up.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

/// Covers the pause in a sibling's requests while it installs and opens a snapshot.
const LEASE_DURATION: Duration = Duration::from_secs(30);
/// Covers the time until a sibling that falls behind requests blocks. It would otherwise need a
/// snapshot, and could not vote meanwhile.
const DIGEST_LEASE_DURATION: Duration = Duration::from_secs(2);

/// Each sibling's first needed block, and the end of its lease.
#[derive(Default)]
pub(super) struct LogLeases {
    by_request: BTreeMap<NodeId, (BlockNumber, MonotonicTime)>,
    by_digest: BTreeMap<NodeId, (BlockNumber, MonotonicTime)>,
}

impl LogLeases {
    pub fn renew_lease(&mut self, now: MonotonicTime, sibling: NodeId, first_block: BlockNumber) {
        self.by_request.insert(sibling, (first_block, now + LEASE_DURATION));
    }

    /// `sibling` has finished `block`.
    pub fn record_digest(&mut self, now: MonotonicTime, sibling: NodeId, block: BlockNumber) {
        let first_block = BlockNumber(block.0.saturating_add(1));
        self.by_digest.insert(sibling, (first_block, now + DIGEST_LEASE_DURATION));
    }

    pub fn find_first_block(&self, now: MonotonicTime) -> Option<BlockNumber> {
        let leases = self.by_request.values().chain(self.by_digest.values());
        leases.filter(|&&(_, end_time)| now < end_time).map(|&(block, _)| block).min()
    }
}
