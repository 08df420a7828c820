//! Reads a payment and its settlements, and computes the remainders.

use std::collections::BTreeMap;

use futures_util::{TryFutureExt, future::try_join};
use mergeledger_types::{AccountId, BlockNumber, Body, Leg, PaymentId, StoredOperation};

use super::encoding::{SettlementRecord, derive_settlement_id};
use super::{Ledger, SettlementError};
use crate::ClientError;

/// A read ends at this many unused indices. Callers leave no gap, and a replay of only some
/// settlements leaves a shorter one.
pub(super) const MIN_LOOKAHEAD_COUNT: u32 = 4;

/// A committed transfer's legs, and its settlements so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettlementState {
    pub legs: Vec<PaymentLeg>,
    /// By index, which is the order of their outcomes. It includes the refused ones.
    pub settlements: BTreeMap<u32, StoredOperation>,
    /// The newest block among the outcomes of the payment and its settlements.
    pub block: BlockNumber,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentLeg {
    pub leg: Leg,
    /// The account that a refund pays: `leg.from` or, for a capture, the payer of the hold.
    pub payer: AccountId,
    /// The amount that can still be settled. It is 0 for a leg that is itself a refund.
    pub remainder: u64,
}

impl PaymentLeg {
    fn new(leg: Leg, payer: AccountId) -> Self {
        let unsettled = Self { leg, payer, remainder: leg.amount };
        Self { remainder: if unsettled.is_refund() { 0 } else { leg.amount }, ..unsettled }
    }

    pub(super) fn is_refund(&self) -> bool {
        self.leg.to == self.payer
    }
}

impl SettlementState {
    /// Also returns the number of the payment's ancestors.
    pub(super) async fn read(
        ledger: &impl Ledger,
        payment: PaymentId,
    ) -> Result<(Self, usize), SettlementError> {
        let known = BTreeMap::new();
        let lookup = find_new_settlements(ledger, payment, &known).err_into();
        let ((mut state, depth), settlements) =
            try_join(read_payment(ledger, payment), lookup).await?;
        state.add_settlements(payment, settlements);
        Ok((state, depth))
    }

    pub(super) async fn refresh_settlements(
        &mut self,
        ledger: &impl Ledger,
        payment: PaymentId,
    ) -> Result<(), SettlementError> {
        let settlements = find_new_settlements(ledger, payment, &self.settlements).await?;
        self.add_settlements(payment, settlements);
        Ok(())
    }

    /// Returns the legs as they were when the settlement with `index` was planned.
    pub(super) fn compute_legs_before(&self, payment: PaymentId, index: u32) -> Vec<PaymentLeg> {
        let legs = self.legs.iter().map(|leg| PaymentLeg::new(leg.leg, leg.payer)).collect();
        let mut state = Self { legs, settlements: BTreeMap::new(), block: self.block };
        let earlier = self.settlements.range(..index).map(|(&index, it)| (index, it.clone()));
        state.add_settlements(payment, earlier.collect());
        state.legs
    }

    fn add_settlements(&mut self, payment: PaymentId, settlements: BTreeMap<u32, StoredOperation>) {
        for stored in settlements.values() {
            self.block = self.block.max(stored.outcome.get_block());
            let record = SettlementRecord::decode_operation(&stored.operation);
            let record = record.filter(|record| record.payment == payment);
            for (position, leg) in get_committed_legs(stored).unwrap_or(&[]).iter().enumerate() {
                let source = match &record {
                    Some(record) => self.legs.get_mut(record.legs[position].0),
                    // A row that was replayed without its code and reference has moved money too.
                    None => (self.legs.iter_mut())
                        .find(|source| source.leg.to == leg.from && source.remainder > 0),
                };
                if let Some(source) = source {
                    source.remainder = source.remainder.saturating_sub(leg.amount);
                }
            }
        }
        self.settlements.extend(settlements);
    }
}

pub(super) fn get_committed_legs(stored: &StoredOperation) -> Result<&[Leg], SettlementError> {
    match (&stored.operation.body, stored.outcome.get_refusal()) {
        (_, Some(refusal)) => Err(SettlementError::PaymentRefused(refusal.reason)),
        (Body::Transfer { legs, .. }, None) => Ok(legs),
        _ => Err(SettlementError::NotTransfer),
    }
}

/// Returns the state of `payment` before any settlement, and the number of its ancestors.
async fn read_payment(
    ledger: &impl Ledger,
    payment: PaymentId,
) -> Result<(SettlementState, usize), SettlementError> {
    let stored = ledger.find_operations(&[payment]).await?.pop().flatten();
    let stored = stored.ok_or(SettlementError::PaymentNotFound)?;
    let (payers, depth) = find_payers(ledger, stored.clone()).await?;
    let create_leg = |(&leg, payer)| PaymentLeg::new(leg, payer);
    let state = SettlementState {
        legs: get_committed_legs(&stored)?.iter().zip(payers).map(create_leg).collect(),
        settlements: BTreeMap::new(),
        block: stored.outcome.get_block(),
    };
    Ok((state, depth))
}

/// Follows each leg of `stored` back to a transfer that is not a settlement, and returns its payer.
/// Also returns the number of steps.
async fn find_payers(
    ledger: &impl Ledger,
    mut stored: StoredOperation,
) -> Result<(Vec<AccountId>, usize), SettlementError> {
    let mut depth = 0;
    let mut sources: Vec<_> = get_committed_legs(&stored)?.iter().copied().enumerate().collect();
    while let Some(record) = SettlementRecord::decode_operation(&stored.operation)
        && let Some(parent) =
            find_parent(ledger, record.payment, stored.outcome.get_block()).await?
        && let Ok(parent_legs) = get_committed_legs(&parent)
        && record.legs.iter().all(|&(leg_index, _)| leg_index < parent_legs.len())
    {
        for source in &mut sources {
            let leg_index = record.legs[source.0].0;
            *source = (leg_index, parent_legs[leg_index]);
        }
        (stored, depth) = (parent, depth + 1);
    }
    Ok((sources.into_iter().map(|(_, leg)| leg.from).collect(), depth))
}

/// Outcomes are immutable, so only a missing one needs the caller's consistency. A parent precedes
/// `child_block`, unless an import or a replay has reordered them.
async fn find_parent(
    ledger: &impl Ledger,
    parent: PaymentId,
    child_block: BlockNumber,
) -> Result<Option<StoredOperation>, ClientError> {
    match ledger.find_operation_at(parent, child_block).await? {
        None => Ok(ledger.find_operations(&[parent]).await?.pop().flatten()),
        stored => Ok(stored),
    }
}

/// Doubles the range of indices until a lookup finds nothing new.
pub(super) async fn find_new_settlements(
    ledger: &impl Ledger,
    payment: PaymentId,
    known: &BTreeMap<u32, StoredOperation>,
) -> Result<BTreeMap<u32, StoredOperation>, ClientError> {
    let mut found = BTreeMap::new();
    loop {
        let last_index = known.keys().next_back().max(found.keys().next_back());
        let lookahead_count = MIN_LOOKAHEAD_COUNT.max(found.len() as u32);
        let (indices, ids): (Vec<_>, Vec<_>) = (0..last_index.map_or(0, |index| index + 1)
            + lookahead_count)
            .filter(|index| !known.contains_key(index) && !found.contains_key(index))
            .map(|index| (index, derive_settlement_id(payment, index)))
            .unzip();
        let operations = ledger.find_operations(&ids).await?;
        if operations.iter().all(Option::is_none) {
            return Ok(found);
        }
        let entries = indices.into_iter().zip(operations);
        found.extend(entries.filter_map(|(index, stored)| Some((index, stored?))));
    }
}
