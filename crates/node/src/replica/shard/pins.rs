//! The old blocks that a ledger keeps readable for scans and audits.

use std::collections::BTreeMap;

use mergeledger_executor::ShardLedger;
use mergeledger_protocol::client::PIN_TIMEOUT;
use mergeledger_types::{BlockNumber, MonotonicTime};

pub(super) struct Pins {
    release_times: BTreeMap<BlockNumber, MonotonicTime>,
    /// A pin ends when its block is further than this behind the ledger.
    max_block_count: u64,
}

impl Pins {
    pub fn new(max_block_count: u64) -> Self {
        Self { release_times: BTreeMap::new(), max_block_count }
    }

    pub fn contains_block(&self, block: BlockNumber) -> bool {
        self.release_times.contains_key(&block)
    }

    /// Returns false if `block` is no longer readable.
    pub fn pin_block(
        &mut self,
        ledger: &mut ShardLedger,
        block: BlockNumber,
        now: MonotonicTime,
    ) -> bool {
        let is_readable = ledger.is_block_readable(block);
        if is_readable {
            self.release_times.insert(block, now + PIN_TIMEOUT);
            self.expire_pins(ledger, now);
        }
        is_readable
    }

    /// Also tells `ledger` the oldest block that remains pinned.
    pub fn expire_pins(&mut self, ledger: &mut ShardLedger, now: MonotonicTime) {
        let oldest_block = ledger.get_block().saturating_sub(self.max_block_count);
        self.release_times.retain(|&block, &mut time| block >= oldest_block && time > now);
        ledger.set_oldest_pinned_block(self.release_times.keys().next().copied());
    }
}
