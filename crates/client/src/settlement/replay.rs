//! Checks saved settlements against those that a restored ledger already has.
//!
//! A replay submits a settlement under its saved index, without the compare-and-swap of a caller.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use mergeledger_types::{PaymentId, StoredOperation};

use super::encoding::{SettlementRecord, derive_settlement_id};
use super::state::{MIN_LOOKAHEAD_COUNT, find_new_settlements, get_committed_legs};
use super::{ClusterLedger, Ledger};
use crate::{Client, ClientError, Consistency};

/// Each call must end within the client's timeout.
const MAX_CONCURRENT_PAYMENT_COUNT: usize = 10_000;
/// Every settlement reads all lower indices, so a higher one is that of a plain transfer.
const MAX_INDEX: u32 = 1 << 16;

#[doc(hidden)]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SettlementReplay {
    /// The saved operations that are settlements.
    pub ids: BTreeSet<PaymentId>,
    /// Unused IDs that must be cancelled, or a read would end before a saved settlement.
    pub gap_ids: Vec<PaymentId>,
}

#[doc(hidden)]
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementReplayError {
    #[error("settlements {0} and {1} of payment {2} have the same key, which would apply twice")]
    DuplicateKey(PaymentId, PaymentId, PaymentId),
    #[error("the settlements of payment {payment} would exceed its leg {leg_index}")]
    ExceedsPayment { payment: PaymentId, leg_index: usize },
    #[error(transparent)]
    Lookup(#[from] ClientError),
}

impl Client {
    /// For `backup replay`. `pending` must be sorted by ID, and the ledger must have none of them.
    #[doc(hidden)]
    pub async fn plan_settlement_replay(
        &self,
        pending: &[StoredOperation],
    ) -> Result<SettlementReplay, SettlementReplayError> {
        let consistency = Consistency::AtLeast(self.get_current_block().await?);
        plan_settlement_replay(&ClusterLedger::new(self, consistency), pending).await
    }
}

pub(super) async fn plan_settlement_replay(
    ledger: &impl Ledger,
    pending: &[StoredOperation],
) -> Result<SettlementReplay, SettlementReplayError> {
    let mut candidates = Vec::from_iter(pending.iter().filter_map(|stored| {
        let SettlementRecord { payment, index, .. } =
            SettlementRecord::decode_operation(&stored.operation)?;
        (index <= MAX_INDEX).then_some((payment, index, stored))
    }));
    candidates.sort_unstable_by_key(|candidate| candidate.0);
    let groups = Vec::from_iter(candidates.chunk_by(|left, right| left.0 == right.0));
    let mut replay = SettlementReplay::default();
    for groups in groups.chunks(MAX_CONCURRENT_PAYMENT_COUNT) {
        let ids = Vec::from_iter(groups.iter().map(|group| group[0].0));
        let found = ledger.find_operations(&ids).await?;
        let checks = groups.iter().zip(&found).filter_map(|(group, found)| {
            let position = pending.binary_search_by_key(&group[0].0, |it| it.operation.id);
            let payment = found.as_ref().or(position.ok().map(|position| &pending[position]))?;
            replay.ids.extend(group.iter().map(|candidate| candidate.2.operation.id));
            let saved = group.iter().map(|&(_, index, stored)| (index, stored.clone())).collect();
            Some(check_settlements(ledger, payment, saved))
        });
        let gap_ids = try_join_all(checks).await?;
        replay.gap_ids.extend(gap_ids.into_iter().flatten());
    }
    Ok(replay)
}

/// Returns the gap IDs of `payment`. A defect among only the stored settlements is no error.
async fn check_settlements(
    ledger: &impl Ledger,
    payment: &StoredOperation,
    saved: BTreeMap<u32, StoredOperation>,
) -> Result<Vec<PaymentId>, SettlementReplayError> {
    let (legs, payment) = (get_committed_legs(payment).unwrap_or_default(), payment.operation.id);
    let stored = find_new_settlements(ledger, payment, &saved).await?;
    let (mut key_ids, mut totals) = (BTreeMap::new(), vec![0u128; legs.len()]);
    for (index, StoredOperation { operation, outcome }) in stored.iter().chain(&saved) {
        let record = SettlementRecord::decode_operation(operation);
        let Some(record) = record.filter(|record| record.payment == payment) else { continue };
        let is_saved = saved.contains_key(index);
        if let Some(other) = key_ids.insert(record.fingerprint.key_hash, operation.id)
            && is_saved
        {
            return Err(SettlementReplayError::DuplicateKey(other, operation.id, payment));
        }
        for &(leg_index, leg) in record.legs.iter().filter(|_| outcome.get_refusal().is_none()) {
            let Some(total) = totals.get_mut(leg_index) else { continue };
            *total += u128::from(leg.amount);
            if is_saved && *total > legs[leg_index].amount.into() {
                return Err(SettlementReplayError::ExceedsPayment { payment, leg_index });
            }
        }
    }
    let (mut gap_ids, mut unused_count) = (Vec::new(), 0);
    for index in 0..*saved.keys().next_back().expect("a group is not empty") {
        let is_used = saved.contains_key(&index) || stored.contains_key(&index);
        unused_count = if is_used { 0 } else { unused_count + 1 };
        if unused_count == MIN_LOOKAHEAD_COUNT {
            gap_ids.push(derive_settlement_id(payment, index));
            unused_count = 0;
        }
    }
    Ok(gap_ids)
}
