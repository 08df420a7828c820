//! Suspends limits of an account while some operations of one saved block are submitted.
//!
//! The three updates have derived IDs, so a later run can end an interrupted suspension.

use std::collections::{BTreeSet, HashSet};

use mergeledger_protocol::encode;
use mergeledger_types::{
    AccountId, BlockNumber, Body, Limits, LimitsPatch, Operation, PaymentId, StoredOperation,
};
use xxhash_rust::xxh3::xxh3_128;

use super::model::{LedgerModel, list_named_accounts};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspension {
    pub(super) block: BlockNumber,
    pub(super) account: AccountId,
    pub(super) kind: SuspensionKind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SuspensionKind {
    /// Lifts the floor and the ceiling. The feed does not record the order in which a block's payments
    /// funded each other, and finding one is NP-hard.
    Range,
    /// Sets the debit cap to 0, so that the ledger stores a settlement and its key with a refusal.
    Debits,
}

const SUSPENSION_KINDS: [SuspensionKind; 2] = [SuspensionKind::Range, SuspensionKind::Debits];

impl SuspensionKind {
    pub fn is_in_effect(self, limits: Limits) -> bool {
        self.suspend_limits(limits) == limits
    }

    fn suspend_limits(self, limits: Limits) -> Limits {
        match self {
            Self::Range => Limits { floor: i64::MIN, ceiling: i64::MAX, ..limits },
            Self::Debits => Limits { debit_cap_per_block: Some(0), ..limits },
        }
    }

    fn create_patch(self, limits: Limits) -> LimitsPatch {
        let LimitsPatch { floor, ceiling, debit_cap_per_block, .. } = limits.into();
        match self {
            Self::Range => LimitsPatch { floor, ceiling, ..LimitsPatch::default() },
            Self::Debits => LimitsPatch { debit_cap_per_block, ..LimitsPatch::default() },
        }
    }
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
        let mut candidates = BTreeSet::new();
        for stored in saved {
            let (block, ids) =
                (stored.outcome.get_block(), list_named_accounts(&stored.operation.body));
            for account in ids.iter().filter_map(|id| model.accounts.get(id)) {
                let kinds = SUSPENSION_KINDS.into_iter();
                let kinds = kinds.filter(|kind| kind.is_in_effect(account.limits));
                candidates.extend(kinds.map(|kind| Self { block, account: account.id, kind }));
            }
        }
        candidates
    }

    /// Returns those whose record is among `saved`, because a consumer has saved a replay's updates.
    pub fn list_saved<'a>(
        saved: impl Iterator<Item = &'a StoredOperation> + Clone,
    ) -> BTreeSet<Self> {
        let (ids, accounts): (HashSet<_>, HashSet<_>) = (saved.clone())
            .filter_map(|stored| match stored.operation.body {
                Body::UpdateAccount { account, .. } => Some((stored.operation.id, account)),
                _ => None,
            })
            .unzip();
        let mut suspensions = BTreeSet::new();
        for StoredOperation { operation, outcome } in saved {
            let block = outcome.get_block();
            for account in list_named_accounts(&operation.body) {
                let kinds = SUSPENSION_KINDS.into_iter().filter(|_| accounts.contains(&account));
                let candidates = kinds.map(|kind| Self { block, account, kind });
                suspensions.extend(
                    candidates.filter(|it| ids.contains(&it.derive_id(SuspensionPhase::Record))),
                );
            }
        }
        suspensions
    }

    pub fn derive_id(self, phase: SuspensionPhase) -> PaymentId {
        let Self { block, account, kind } = self;
        PaymentId(xxh3_128(&encode(&("suspension", block, account, kind as u8, phase as u8))))
    }

    /// Returns the record and the start, for an account that has `limits`.
    pub(super) fn create_updates(self, limits: Limits) -> [Operation; 2] {
        let phases = [
            (SuspensionPhase::Record, limits),
            (SuspensionPhase::Start, self.kind.suspend_limits(limits)),
        ];
        phases.map(|(phase, limits)| Operation {
            id: self.derive_id(phase),
            body: Body::UpdateAccount {
                account: self.account,
                patch: self.kind.create_patch(limits),
            },
        })
    }
}
