//! Suspends limits of an account while some operations of one saved block are submitted.
//!
//! The three updates have derived IDs, so a later run can end an interrupted suspension. An ID also
//! encodes its suspension, so a saved update can be recognized without any other row.

use std::collections::{BTreeSet, HashSet};

use mergeledger_protocol::encode;
use mergeledger_types::{
    AccountId, BlockNumber, Body, Limits, LimitsPatch, Operation, PaymentId, StoredOperation,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::model::{LedgerModel, list_named_accounts};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspension {
    pub(super) block: BlockNumber,
    pub(super) account: AccountId,
    pub(super) kind: SuspensionKind,
    /// Release 0.3.0 made it, whose IDs are plain hashes.
    is_legacy: bool,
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

pub(super) const SUSPENSION_PHASES: [SuspensionPhase; 3] =
    [SuspensionPhase::Record, SuspensionPhase::Start, SuspensionPhase::End];

/// Hides the block in the upper half of an ID, so that the whole ID is pseudorandom.
fn compute_block_mask(id_hash: u64) -> u64 {
    xxh3_64(&id_hash.to_le_bytes())
}

impl Suspension {
    pub(super) fn new(block: BlockNumber, account: AccountId, kind: SuspensionKind) -> Self {
        Self { block, account, kind, is_legacy: false }
    }

    /// Returns the suspension of which `operation` is an update, unless it is a legacy one.
    pub fn from_update(operation: &Operation) -> Option<Self> {
        let (Body::UpdateAccount { account, .. }, id) = (&operation.body, operation.id) else {
            return None;
        };
        let block = BlockNumber((id.0 >> 64) as u64 ^ compute_block_mask(id.0 as u64));
        let mut candidates =
            SUSPENSION_KINDS.into_iter().map(|kind| Self::new(block, *account, kind));
        candidates.find(|it| SUSPENSION_PHASES.iter().any(|&phase| it.derive_id(phase) == id))
    }

    /// Yields the legacy suspensions that a replay can have made for `stored`.
    fn iter_legacy(stored: &StoredOperation) -> impl Iterator<Item = Self> + use<> {
        let block = stored.outcome.get_block();
        list_named_accounts(&stored.operation.body).into_iter().flat_map(move |account| {
            SUSPENSION_KINDS.map(|kind| Self { block, account, kind, is_legacy: true })
        })
    }

    /// Returns those that an earlier run may have started and not ended.
    /// `saved_suspensions` is a result of [`Self::list_saved`].
    pub fn list_candidates<'a>(
        saved: impl Iterator<Item = &'a StoredOperation>,
        saved_suspensions: &BTreeSet<Self>,
        model: &LedgerModel,
    ) -> BTreeSet<Self> {
        let candidates = saved.flat_map(Self::iter_legacy);
        let candidates = candidates.flat_map(|it| [it, Self { is_legacy: false, ..it }]);
        let is_in_effect = |it: &Self| {
            model
                .accounts
                .get(&it.account)
                .is_some_and(|account| it.kind.is_in_effect(account.limits))
        };
        candidates.chain(saved_suspensions.iter().copied()).filter(is_in_effect).collect()
    }

    /// Returns those with an update among `saved`, because a consumer has saved a replay's updates. A
    /// legacy one needs its record, and the row for which it was made.
    pub fn list_saved<'a>(
        saved: impl Iterator<Item = &'a StoredOperation> + Clone,
    ) -> BTreeSet<Self> {
        let (ids, accounts): (HashSet<_>, HashSet<_>) = (saved.clone())
            .filter_map(|stored| match stored.operation.body {
                Body::UpdateAccount { account, .. } => Some((stored.operation.id, account)),
                _ => None,
            })
            .unzip();
        let legacy = saved.clone().flat_map(Self::iter_legacy).filter(|it| {
            accounts.contains(&it.account) && ids.contains(&it.derive_id(SuspensionPhase::Record))
        });
        saved.filter_map(|stored| Self::from_update(&stored.operation)).chain(legacy).collect()
    }

    /// Returns those that `updates` start and do not end.
    pub fn list_unfinished(updates: &[StoredOperation]) -> BTreeSet<Self> {
        let commits = updates.iter().filter(|stored| stored.outcome.get_refusal().is_none());
        let ids: HashSet<_> = commits.map(|stored| stored.operation.id).collect();
        let mut suspensions = Self::list_saved(updates.iter());
        suspensions.retain(|it| {
            ids.contains(&it.derive_id(SuspensionPhase::Start))
                && !ids.contains(&it.derive_id(SuspensionPhase::End))
        });
        suspensions
    }

    pub fn derive_id(self, phase: SuspensionPhase) -> PaymentId {
        let Self { block, account, kind, is_legacy } = self;
        let bytes = encode(&("suspension", block, account, kind as u8, phase as u8));
        if is_legacy {
            return PaymentId(xxh3_128(&bytes));
        }
        let hash = xxh3_64(&bytes);
        PaymentId(u128::from(block.0 ^ compute_block_mask(hash)) << 64 | u128::from(hash))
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

#[cfg(test)]
mod tests {
    use mergeledger_types::{AssetId, Outcome};

    use super::*;

    #[test]
    fn only_a_legacy_suspension_needs_its_row_to_be_recognized() {
        let (block, account) = (BlockNumber(9000), AccountId(2));
        let store = |operation| StoredOperation { operation, outcome: Outcome::new(block, None) };
        let mint =
            store(Operation { id: PaymentId(1), body: Body::create_mint(account, 5, AssetId(1)) });
        for (kind, is_legacy) in
            SUSPENSION_KINDS.into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let suspension = Suspension { block, account, kind, is_legacy };
            let [record, start] = suspension.create_updates(Limits::default()).map(store);
            assert_eq!(Suspension::list_saved([&start].into_iter()).len(), usize::from(!is_legacy));
            assert!(
                Suspension::list_saved([&mint, &record, &start].into_iter()) == [suspension].into()
            );
        }
    }
}
