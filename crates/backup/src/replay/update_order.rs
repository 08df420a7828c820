//! The order of one account's saved updates, which decides its final limits.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::ensure;
use mergeledger_executor::compute_first_shard;
use mergeledger_types::{BlockNumber, Body, Limits, PaymentId, ShardCount, StoredOperation};

/// The order within a block depends on the shard count of the ledger that decided it.
pub struct UpdateOrder {
    /// Each origin's shard count, and the blocks that the origin decided in an order that it determines.
    pub(super) origins: Vec<(ShardCount, Range<BlockNumber>)>,
}

impl UpdateOrder {
    /// Updates apply by ascending rank, and then by ID. Returns `None` if the order is unknown.
    pub(super) fn compute_rank(&self, block: BlockNumber, id: PaymentId) -> Option<u16> {
        let origins = self.origins.iter().filter(|(_, blocks)| blocks.contains(&block));
        let mut counts = origins.map(|(count, _)| count);
        let count = counts.next().filter(|&count| counts.all(|other| other == count))?;
        Some(count.get_payment_shard(id).0.wrapping_sub(compute_first_shard(*count, block).0))
    }

    /// Fails unless a replay leaves the limits of the lost ledger. Each of `saved` has the block in
    /// which the restored ledger has already stored it, if any.
    pub fn check_updates<'a>(
        &self,
        saved: impl Iterator<Item = (&'a StoredOperation, Option<BlockNumber>)>,
    ) -> anyhow::Result<()> {
        let mut accounts = BTreeMap::<_, Vec<_>>::new();
        for (StoredOperation { operation, outcome }, stored_block) in saved {
            if let Body::UpdateAccount { account, patch } = &operation.body
                && outcome.get_refusal().is_none()
            {
                let block = outcome.get_block();
                let position = (block, self.compute_rank(block, operation.id), operation.id);
                accounts.entry(account).or_default().push((position, patch, stored_block));
            }
        }
        for (account, mut updates) in accounts {
            updates.sort_by_key(|update| update.0);
            let apply_patches =
                |first, second| Limits::default().apply_patch(first).apply_patch(second);
            for (index, &((block, rank, _), patch, _)) in updates.iter().enumerate() {
                let later = updates[index + 1..].iter();
                let mut unordered = later.take_while(|other| rank.is_none() && other.0.0 == block);
                ensure!(
                    unordered.all(|it| apply_patches(patch, it.1) == apply_patches(it.1, patch)),
                    "block {block} has conflicting updates of account {account}, and this restore \
                     has not recorded their order; restore the last backup of the ledger that \
                     decided that block, with this version"
                );
            }
            let compute_limits = |updates: &[(_, _, _)]| {
                updates.iter().fold(Limits::default(), |limits, it| limits.apply_patch(it.1))
            };
            let expected = compute_limits(&updates);
            updates.sort_by_key(|update| (update.2.is_none(), update.2));
            ensure!(
                compute_limits(&updates) == expected,
                "a caller has retried an update of account {account} before an earlier one, so the \
                 account would end with other limits; restore into a new cluster, and replay first"
            );
        }
        Ok(())
    }
}
