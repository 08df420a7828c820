//! Checks the limit on the open holds of each shard (P2), and the refusals for it (P6).

use foldhash::HashMap;
use mergeledger_types::{BlockNumber, PaymentId, ShardCount, ShardId};

use crate::CheckReport;
use crate::ViolationKind::LimitBroken;

pub struct OpenHoldCounts {
    first_block: BlockNumber,
    shard_count: ShardCount,
    max_count: u32,
    counts: HashMap<ShardId, u32>,
    /// The holds that the current block has closed, which `counts` no longer has.
    closed_counts: HashMap<ShardId, u32>,
}

impl OpenHoldCounts {
    /// Takes the fields of [`crate::HistoryEvent::OpenHoldLimit`].
    pub fn new(first_block: BlockNumber, shard_count: ShardCount, max_count: u32) -> Self {
        let (counts, closed_counts) = Default::default();
        Self { first_block, shard_count, max_count, counts, closed_counts }
    }

    /// Takes all holds that a block closes, before those that it places.
    pub fn close_holds(&mut self, ids: impl Iterator<Item = PaymentId>) {
        self.closed_counts.clear();
        for shard in ids.map(|id| self.shard_count.get_payment_shard(id)) {
            *self.closed_counts.entry(shard).or_default() += 1;
            *self.counts.entry(shard).or_default() -= 1;
        }
    }

    pub fn place_hold(&mut self, id: PaymentId, block: BlockNumber, report: &mut CheckReport) {
        let shard = self.shard_count.get_payment_shard(id);
        let count = self.counts.entry(shard).or_default();
        *count += 1;
        if block >= self.first_block && *count > self.max_count {
            let message =
                format_args!("block {block} committed {id} as open hold {count} of shard {shard}");
            report.add_violation(LimitBroken, message);
        }
    }

    /// Returns whether the shard of `id` may have been full at some point of the current `block`.
    pub fn may_be_full(&self, id: PaymentId, block: BlockNumber) -> bool {
        let shard = self.shard_count.get_payment_shard(id);
        let counts = [&self.counts, &self.closed_counts].map(|counts| counts.get(&shard));
        block < self.first_block || counts.into_iter().flatten().sum::<u32>() >= self.max_count
    }
}
