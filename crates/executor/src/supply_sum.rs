//! Computes the supply differences of a [`Replay`] of all shards, with only one shard in memory.

use std::collections::BTreeMap;

use mergeledger_types::{
    AccountId, AssetId, BlockNumber, DecidedBlock, Posting, RecordView, ShardCount, ShardId,
};

use crate::hash::HashSeed;
use crate::replay::{Replay, ReplayError};

pub struct SupplySum {
    /// Indexed by shard.
    checkpoint_blocks: Vec<BlockNumber>,
    differences: BTreeMap<AssetId, i64>,
}

impl SupplySum {
    /// Every shard must have a checkpoint.
    pub fn new(checkpoint_blocks: Vec<BlockNumber>) -> Self {
        assert!(!checkpoint_blocks.contains(&BlockNumber(0)), "a shard has no checkpoint");
        Self { checkpoint_blocks, differences: BTreeMap::new() }
    }

    pub fn add_checkpoint(
        &mut self,
        shard: ShardId,
        bytes: &[u8],
        seed: HashSeed,
    ) -> Result<(), ReplayError> {
        let targets = (&[shard][..], self.get_shard_count());
        let mut replay = Replay::new(self.checkpoint_blocks.clone(), targets, seed);
        replay.load_checkpoint(shard, bytes)?;
        for (asset, difference) in replay.compute_supply_differences() {
            self.add_difference(asset, difference);
        }
        Ok(())
    }

    /// Needs every shard's blocks from the oldest checkpoint to the newest. Later ones add 0.
    pub fn add_block(&mut self, shard: ShardId, decided: &DecidedBlock) {
        let block = decided.block;
        for Posting { account, amount, asset, counterparty, .. } in
            decided.iter_records().flat_map(RecordView::iter_postings)
        {
            self.change_balance(block, account, asset, amount);
            if counterparty.is_none() && block > self.checkpoint_blocks[shard.to_index()] {
                self.add_difference(asset, amount.wrapping_neg());
            }
        }
    }

    /// Returns each asset's balances minus its supply, modulo 2^64.
    pub fn into_differences(self) -> BTreeMap<AssetId, i64> {
        self.differences
    }

    fn change_balance(
        &mut self,
        block: BlockNumber,
        account: AccountId,
        asset: AssetId,
        amount: i64,
    ) {
        let shard = self.get_shard_count().get_account_shard(account);
        if block > self.checkpoint_blocks[shard.to_index()] {
            self.add_difference(asset, amount);
        }
    }

    fn add_difference(&mut self, asset: AssetId, amount: i64) {
        let difference = self.differences.entry(asset).or_default();
        *difference = difference.wrapping_add(amount);
    }

    fn get_shard_count(&self) -> ShardCount {
        ShardCount(self.checkpoint_blocks.len() as u16)
    }
}
