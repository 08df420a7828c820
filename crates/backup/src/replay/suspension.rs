//! Suspends an account's floor and ceiling while the payments of one saved block are submitted.
//!
//! The feed does not record the order in which a block's payments funded each other, and finding one
//! is NP-hard. The three updates have derived IDs, so a later run can end an interrupted suspension.

use std::collections::BTreeSet;

use mergeledger_protocol::encode;
use mergeledger_types::{
    AccountId, BlockNumber, Body, LimitsPatch, Operation, PaymentId, StoredOperation,
};
use xxhash_rust::xxh3::xxh3_128;

use super::model::{LedgerModel, list_named_accounts};

pub(super) const UNBOUNDED_RANGE: (i64, i64) = (i64::MIN, i64::MAX);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspension {
    pub(super) block: BlockNumber,
    pub(super) account: AccountId,
}

#[derive(Clone, Copy)]
pub enum SuspensionPhase {
    /// Changes nothing, but stores the floor and the ceiling in the ledger.
    Record,
    Start,
    End,
}

impl Suspension {
    /// Returns those that an earlier run may have started and not ended.
    pub fn list_candidates<'a>(
        saved: impl Iterator<Item = &'a StoredOperation>,
        model: &LedgerModel,
    ) -> BTreeSet<Self> {
        let is_unbounded = |id: &AccountId| {
            let limits = model.accounts.get(id).map(|account| account.limits);
            limits.is_some_and(|limits| (limits.floor, limits.ceiling) == UNBOUNDED_RANGE)
        };
        let list_suspensions = |stored: &StoredOperation| {
            let block = stored.outcome.get_block();
            let accounts = list_named_accounts(&stored.operation.body).into_iter();
            accounts.filter(is_unbounded).map(move |account| Self { block, account })
        };
        saved.flat_map(list_suspensions).collect()
    }

    pub fn derive_id(self, phase: SuspensionPhase) -> PaymentId {
        PaymentId(xxh3_128(&encode(&("suspension", self.block, self.account, phase as u8))))
    }

    pub(super) fn create_update(self, phase: SuspensionPhase, range: (i64, i64)) -> Operation {
        let patch =
            LimitsPatch { floor: Some(range.0), ceiling: Some(range.1), ..LimitsPatch::default() };
        let body = Body::UpdateAccount { account: self.account, patch };
        Operation { id: self.derive_id(phase), body }
    }
}
