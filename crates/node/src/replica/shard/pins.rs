//! The old blocks that a ledger keeps readable for scans and audits.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_executor::ShardLedger;
use mergeledger_protocol::client::PIN_TIMEOUT;
use mergeledger_types::{BlockNumber, MonotonicTime};

/// A pin ends, despite renewals, once it has exceeded both.
#[derive(Clone, Copy, Default)]
pub(crate) struct PinLimits {
    /// Of the blocks after the pinned one.
    pub max_block_count: u64,
    pub max_duration: Duration,
}

pub(super) struct Pins {
    pins: BTreeMap<BlockNumber, Pin>,
    limits: PinLimits,
}

struct Pin {
    start_time: MonotonicTime,
    renewal_time: MonotonicTime,
}

impl Pins {
    pub fn new(limits: PinLimits) -> Self {
        Self { pins: BTreeMap::new(), limits }
    }

    pub fn contains_block(&self, block: BlockNumber) -> bool {
        self.pins.contains_key(&block)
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
            let pin = Pin { start_time: now, renewal_time: now };
            self.pins.entry(block).or_insert(pin).renewal_time = now;
            self.expire_pins(ledger, now);
        }
        is_readable
    }

    /// Also tells `ledger` the oldest block that remains pinned.
    pub fn expire_pins(&mut self, ledger: &mut ShardLedger, now: MonotonicTime) {
        let oldest_block = ledger.get_block().saturating_sub(self.limits.max_block_count);
        self.pins.retain(|&block, pin| {
            now - pin.renewal_time < PIN_TIMEOUT
                && (block >= oldest_block || now - pin.start_time < self.limits.max_duration)
        });
        ledger.set_oldest_pinned_block(self.pins.keys().next().copied());
    }
}
