//! A ledger with the real duplicate rules and scripted outcomes. It has no balances to keep: an
//! account's balance is the number of the block at which it is read, which exposes a mixed read.

use std::collections::BTreeMap;

use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::{Answer, ExportedBlock, HistoryHash, OperationResult, Query};
use mergeledger_types::{
    Account, AccountId, AssetId, AssetTotals, BlockNumber, Body, Leg, Limits, Operation,
    OperationTable, Outcome, PaymentId, Refusal, RefusalReason, ShardCount, ShardId, ShardSummary,
    StoredOperation,
};

/// A transfer of this amount is refused.
pub const REFUSED_AMOUNT: u64 = 404;
/// A transfer of this amount commits three blocks late.
pub const DEFERRED_AMOUNT: u64 = 202;
pub const INSUFFICIENT_FUNDS: Refusal =
    Refusal { reason: RefusalReason::InsufficientFunds, account: Some(AccountId(1)) };
/// Accounts with a lower ID exist.
pub const ACCOUNT_COUNT: u64 = 500;
pub const SHARD_COUNT: ShardCount = ShardCount(12);
const PAGE_SIZE: usize = 7;

pub fn create_transfer(id: u128, amount: u64) -> Operation {
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount, asset: AssetId(1) };
    Operation { id: PaymentId(id), body: leg.into() }
}

pub fn create_transfers(ids: std::ops::Range<u128>) -> OperationTable {
    ids.map(|id| create_transfer(id, 1)).collect()
}

#[derive(Default)]
pub struct FakeLedger {
    /// Includes deferred operations, with their future outcome.
    pub operations: BTreeMap<PaymentId, StoredOperation>,
    /// Added to each shard's balance sum in a summary.
    pub supply_error: i128,
    pub held_error: u128,
    /// By `replica_seed`, the one block with other outcomes.
    pub diverged_blocks: BTreeMap<u64, BlockNumber>,
    /// By `replica_seed`, the last block that is deleted locally.
    pub deleted_blocks: BTreeMap<u64, BlockNumber>,
}

impl FakeLedger {
    /// Returns the operation's exception, if it has one.
    pub fn execute_operation(
        &mut self,
        block: BlockNumber,
        operation: Operation,
    ) -> Option<OperationResult> {
        if operation.id.is_settlement() {
            let reason = RefusalReason::PaymentNotFound;
            return Some(OperationResult::Refused(Refusal { reason, account: None }));
        }
        if let Some(stored) = self.operations.get(&operation.id) {
            return Some(if stored.operation != operation {
                OperationResult::Refused(Refusal {
                    reason: RefusalReason::IdConflict,
                    account: None,
                })
            } else if stored.outcome.get_block() > block {
                OperationResult::Deferred
            } else {
                OperationResult::Replayed(stored.outcome)
            });
        }
        let amount =
            if let Body::Transfer { legs, .. } = &operation.body { legs[0].amount } else { 0 };
        let (outcome, exception) = match amount {
            REFUSED_AMOUNT => (
                Outcome::new(block, Some(INSUFFICIENT_FUNDS)),
                Some(OperationResult::Refused(INSUFFICIENT_FUNDS)),
            ),
            DEFERRED_AMOUNT => (Outcome::new(block + 3, None), Some(OperationResult::Deferred)),
            _ => (Outcome::new(block, None), None),
        };
        self.operations.insert(operation.id, StoredOperation::new(operation, outcome));
        exception
    }

    /// `replica_seed` gives each replica its own scan order.
    pub fn answer_query(
        &self,
        shard: ShardId,
        block: BlockNumber,
        query: &Query,
        replica_seed: u64,
    ) -> Answer {
        match query {
            Query::ReadAccounts(ids) => {
                assert!(ids.iter().all(|&id| SHARD_COUNT.get_account_shard(id) == shard));
                Answer::Accounts(ids.iter().map(|&id| read_account(block, id)).collect())
            }
            Query::FindPayments(ids) => {
                assert!(ids.iter().all(|&id| SHARD_COUNT.get_payment_shard(id) == shard));
                let find = |id| {
                    self.operations.get(id).filter(|stored| stored.outcome.get_block() <= block)
                };
                Answer::Payments(ids.iter().map(|id| find(id).cloned()).collect())
            }
            Query::FindPaymentsWithHolds(_) => unimplemented!("the fake ledger has no holds"),
            Query::PinBlock => Answer::Pinned,
            &Query::ScanAccounts { cursor } => {
                let mut ids = list_accounts(shard);
                ids.sort_by_key(|id| id.0 ^ (replica_seed * 101));
                let page = ids.iter().skip(cursor as usize).take(PAGE_SIZE);
                let next_cursor =
                    Some(cursor + PAGE_SIZE as u64).filter(|&next| next < ids.len() as u64);
                Answer::AccountPage {
                    accounts: page.filter_map(|&id| read_account(block, id)).collect(),
                    next_cursor,
                }
            }
            Query::Summarize => {
                let account_count = list_accounts(shard).len() as u64;
                let balance_sum = 7 + self.supply_error;
                let totals = AssetTotals {
                    asset: AssetId(1),
                    account_count,
                    balance_sum,
                    minted: 10,
                    burned: 3,
                    held_sum: 2 + self.held_error,
                    hold_remainder_sum: 2,
                };
                Answer::Summary(ShardSummary { assets: vec![totals], ..Default::default() })
            }
            Query::ReadSettlements(ids, ..) => Answer::Settlements(vec![None; ids.len()]),
            Query::GetBlockTime(target) => Answer::BlockTime(Some(target.0)),
            // Each block has one operation, and each replica has its own page size.
            &Query::HashHistory { first_block } => {
                let last_block = block.min(first_block + 100 * replica_seed);
                let operation_count = last_block.0 + 1 - first_block.0;
                let diverged_block = self.diverged_blocks.get(&replica_seed);
                let has_diverged =
                    diverged_block.is_some_and(|it| (first_block..=last_block).contains(it));
                let hash_sum = u128::from(operation_count) + u128::from(has_diverged);
                let is_local = self.deleted_blocks.get(&replica_seed) < Some(&first_block);
                Answer::HistoryHash(is_local.then_some(HistoryHash {
                    last_block,
                    operation_count,
                    hash_sum,
                }))
            }
            // Shards answer with prefixes of different lengths.
            &Query::ExportPayments { first_block, .. } => {
                let last_block = block.min(first_block + u64::from(shard.0 % 4));
                let blocks = (first_block.0..=last_block.0)
                    .filter_map(|block| self.export_block(shard, BlockNumber(block)));
                Answer::ExportedBlocks { blocks: blocks.collect(), last_block }
            }
        }
    }

    fn export_block(&self, shard: ShardId, block: BlockNumber) -> Option<ExportedBlock> {
        let is_selected = |stored: &&StoredOperation| {
            stored.outcome.get_block() == block
                && SHARD_COUNT.get_payment_shard(stored.operation.id) == shard
        };
        let selected = self.operations.values().filter(is_selected);
        let mut batches = Vec::new();
        encode_batches(
            &selected.clone().map(|stored| stored.operation.clone()).collect(),
            &mut batches,
        );
        let refusals = (0..)
            .zip(selected)
            .filter_map(|(index, stored)| Some((index, stored.outcome.get_refusal()?)));
        let refusals = refusals.collect();
        (!batches.is_empty()).then(|| ExportedBlock {
            block,
            timestamp_micros: block.0,
            batches: batches.into(),
            refusals,
            actual_legs: Vec::new(),
            hidden_leg_masks: Vec::new(),
        })
    }
}

fn read_account(block: BlockNumber, id: AccountId) -> Option<Account> {
    let account = Account {
        id,
        asset: AssetId(1),
        balance: block.0 as i64,
        limits: Limits::default(),
        reference: 0,
        held: 0,
        period_usage: Default::default(),
    };
    (id.0 < ACCOUNT_COUNT).then_some(account)
}

fn list_accounts(shard: ShardId) -> Vec<AccountId> {
    (0..ACCOUNT_COUNT)
        .map(AccountId)
        .filter(|&id| SHARD_COUNT.get_account_shard(id) == shard)
        .collect()
}
