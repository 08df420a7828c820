//! All accounts and outcomes of a ledger, for comparing a restored one with its origin.

use std::collections::BTreeMap;

use mergeledger_client::{Consistency, SubmitResult};
use mergeledger_types::{Account, AccountId, BlockNumber, Body, PaymentId, StoredOperation};

use crate::harness::TestCluster;

pub struct LedgerContent {
    pub accounts: BTreeMap<AccountId, Account>,
    /// With their blocks' timestamps.
    pub operations: BTreeMap<PaymentId, (StoredOperation, u64)>,
}

impl LedgerContent {
    #[tokio::main]
    pub async fn read(cluster: &TestCluster) -> Self {
        let client = cluster.connect_client().await;
        let mut scan = client.scan_accounts(Consistency::Current).await.unwrap();
        let mut content = Self { accounts: BTreeMap::new(), operations: BTreeMap::new() };
        while let Some(page) = scan.next_page().await.unwrap() {
            content.accounts.extend(page.into_iter().map(|account| (account.id, account)));
        }
        let mut feed = client.export_payments(BlockNumber(1), Some(scan.get_block()));
        while let Some(blocks) = feed.next_blocks().await.unwrap() {
            for decided in blocks {
                for index in 0..decided.operations.len() {
                    let stored = decided.get_stored_operation(index);
                    let (id, entry) = (stored.operation.id, (stored, decided.timestamp_micros));
                    assert_eq!(content.operations.insert(id, entry), None);
                }
            }
        }
        content
    }

    #[track_caller]
    pub fn assert_equal(&self, expected: &Self) {
        assert_eq!(self.accounts.len(), expected.accounts.len());
        for (id, account) in &expected.accounts {
            assert_eq!(self.accounts.get(id), Some(account));
        }
        self.assert_is_prefix(expected, BlockNumber(u64::MAX));
    }

    /// Requires exactly the outcomes of `origin` through `block`, and the balances that follow.
    #[track_caller]
    pub fn assert_is_prefix(&self, origin: &Self, block: BlockNumber) {
        let mut expected = origin.operations.clone();
        expected.retain(|_, (stored, _)| stored.outcome.get_block() <= block);
        assert_eq!(self.operations.len(), expected.len());
        for (id, entry) in &expected {
            assert_eq!(self.operations.get(id), Some(entry));
        }
        self.assert_balances_follow_outcomes();
    }

    #[track_caller]
    pub fn assert_balances_follow_outcomes(&self) {
        let mut expected = BTreeMap::<AccountId, i128>::new();
        let mut add_amount = |account, amount| *expected.entry(account).or_default() += amount;
        let operations = self.operations.values().map(|(stored, _)| stored);
        for stored in operations.filter(|stored| stored.outcome.get_refusal().is_none()) {
            match &stored.operation.body {
                Body::Transfer { legs, .. } => legs.iter().for_each(|leg| {
                    add_amount(leg.from, -i128::from(leg.amount));
                    add_amount(leg.to, leg.amount.into());
                }),
                Body::Mint(mint) => add_amount(mint.account, mint.amount.into()),
                Body::Burn(burn) => add_amount(burn.account, -i128::from(burn.amount)),
                Body::Sweep(sweep) => {
                    let amount = i128::from(stored.outcome.get_amount().unwrap());
                    add_amount(sweep.from, -amount);
                    add_amount(sweep.to, amount);
                }
                body => {
                    body.get_created_account()
                        .inspect(|account| add_amount(account.id, account.balance.into()));
                }
            }
        }
        let balances = self.accounts.values().map(|account| (account.id, account.balance.into()));
        assert!(balances.eq(expected), "the balances differ from the sums of the outcomes");
    }

    /// Resends every operation, and requires its stored outcome.
    #[tokio::main]
    pub async fn assert_operations_replay(&self, cluster: &TestCluster) {
        let operations = self.operations.values().map(|(stored, _)| stored.operation.clone());
        let results = cluster.connect_client().await.submit_batch(operations.collect()).await;
        for (result, (stored, _)) in results.iter_results().zip(self.operations.values()) {
            assert!(
                matches!(result, SubmitResult::Decided { outcome, .. } if outcome == stored.outcome),
                "{stored:?} gave {result:?}"
            );
        }
    }
}
