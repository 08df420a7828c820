//! Reads the old settlements of a transfer, and computes its remainders.

use std::collections::BTreeMap;

use futures_util::future::try_join;
use mergeledger_types::{
    AccountId, Body, Leg, LegacyState, PaymentId, RefusalReason, Settlement, StoredOperation,
};

use super::encoding::{SettlementRecord, derive_settlement_id};
use crate::ClientError;

/// A read ends at this many unused indices. Clients left no gap, and a replay of only some
/// settlements left a shorter one.
const MIN_LOOKAHEAD_COUNT: u32 = 4;

pub(super) trait History {
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError>;

    async fn find_ancestor(&self, id: PaymentId) -> Result<Option<StoredOperation>, ClientError>;
}

pub(super) struct LegacyChain {
    payment: PaymentId,
    /// Each with the account that a refund pays: its `from` or, for a capture, the first payer.
    legs: Vec<(Leg, AccountId)>,
    /// By index, which is the order of their outcomes. It includes the refused ones.
    settlements: BTreeMap<u32, StoredOperation>,
}

impl LegacyChain {
    /// `payment` must be a committed transfer.
    pub async fn read(history: &impl History, payment: PaymentId) -> Result<Self, ClientError> {
        let (legs, settlements) =
            try_join(read_legs(history, payment), read_settlements(history, payment)).await?;
        Ok(Self { payment, legs, settlements })
    }

    pub fn into_settlements(self) -> impl Iterator<Item = StoredOperation> {
        self.settlements.into_values()
    }

    pub fn compute_state(&self) -> LegacyState {
        let payers = self.legs.iter().map(|&(_, payer)| payer);
        LegacyState { legs: payers.zip(self.compute_remainders(u32::MAX)).collect() }
    }

    /// Returns the outcome of the key of `settlement` if it has one, or `IdConflict` if that is
    /// the outcome of another request.
    pub fn find_key(
        &self,
        settlement: &Settlement,
    ) -> Option<Result<&StoredOperation, RefusalReason>> {
        self.settlements.values().find_map(|stored| {
            let record = SettlementRecord::decode_operation(&stored.operation)
                .filter(|record| record.has_key(settlement.key))?;
            let is_repeat =
                record.matches_request(settlement, &self.compute_remainders(record.index));
            Some(is_repeat.then_some(stored).ok_or(RefusalReason::IdConflict))
        })
    }

    /// Returns the remainder of each leg before the settlement with `end_index`.
    fn compute_remainders(&self, end_index: u32) -> Vec<u64> {
        let get_amount = |&(leg, payer): &(Leg, _)| if leg.to == payer { 0 } else { leg.amount };
        let mut remainders = Vec::from_iter(self.legs.iter().map(get_amount));
        for (_, stored) in self.settlements.range(..end_index) {
            let record = SettlementRecord::decode_operation(&stored.operation);
            let record = record.filter(|record| record.payment == self.payment);
            for (position, leg) in get_committed_legs(stored).iter().enumerate() {
                let index = match &record {
                    Some(record) => Some(record.legs[position].0),
                    // A row that was replayed without its code and reference has moved money too.
                    None => (0..remainders.len())
                        .find(|&index| self.legs[index].0.to == leg.from && remainders[index] > 0),
                };
                if let Some(remainder) = index.and_then(|index| remainders.get_mut(index)) {
                    *remainder = remainder.saturating_sub(leg.amount);
                }
            }
        }
        remainders
    }
}

/// Returns none unless `stored` is a committed transfer.
fn get_committed_legs(stored: &StoredOperation) -> &[Leg] {
    match (&stored.operation.body, stored.outcome.get_refusal()) {
        (Body::Transfer { legs, .. }, None) => legs,
        _ => &[],
    }
}

/// Follows each leg of `payment` back to a transfer that is not a settlement, for its payer.
async fn read_legs(
    history: &impl History,
    payment: PaymentId,
) -> Result<Vec<(Leg, AccountId)>, ClientError> {
    let stored = history.find_operations(&[payment]).await?.pop().flatten();
    let mut stored = stored.ok_or(ClientError::UnexpectedResponse)?;
    let legs = get_committed_legs(&stored).to_vec();
    let mut sources = Vec::from_iter(legs.iter().copied().enumerate());
    while let Some(record) = SettlementRecord::decode_operation(&stored.operation)
        && record.has_key_hash()
        && let Some(parent) = history.find_ancestor(record.payment).await?
        && let parent_legs = get_committed_legs(&parent)
        && record.legs.iter().all(|&(leg_index, _)| leg_index < parent_legs.len())
    {
        for source in &mut sources {
            let leg_index = record.legs[source.0].0;
            *source = (leg_index, parent_legs[leg_index]);
        }
        stored = parent;
    }
    Ok(legs.into_iter().zip(sources.into_iter().map(|(_, source)| source.from)).collect())
}

/// Doubles the range of indices until a lookup finds nothing.
async fn read_settlements(
    history: &impl History,
    payment: PaymentId,
) -> Result<BTreeMap<u32, StoredOperation>, ClientError> {
    let mut found = BTreeMap::new();
    loop {
        let first_index = found.keys().next_back().map_or(0, |index| index + 1);
        let indices = first_index..first_index + MIN_LOOKAHEAD_COUNT.max(found.len() as u32);
        let ids = Vec::from_iter(indices.clone().map(|index| derive_settlement_id(payment, index)));
        let operations = history.find_operations(&ids).await?;
        if operations.iter().all(Option::is_none) {
            return Ok(found);
        }
        found.extend(indices.zip(operations).filter_map(|(index, stored)| Some((index, stored?))));
    }
}
