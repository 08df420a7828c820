//! How releases 0.3.0 and 0.4.0 stored a settlement as a transfer.
//!
//! | Field | Content |
//! | --- | --- |
//! | ID | A permutation of the payment's ID, selected by the settlement's index |
//! | `reference` | From the high bits: the key's hash (64), the request's hash (32), the index (32) |
//! | `code` | One bit for each leg of the payment that is settled |

use mergeledger_types::{
    AccountId, Body, Leg, LegPortion, MAX_LEG_COUNT, Operation, PaymentId, Settlement,
    SettlementAction,
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

const FEISTEL_ROUNDS: [u32; 4] = [0, 1, 2, 3];
/// The hash covers the portions in the caller's order. A repeat tries every order of this many.
const MAX_PERMUTED_PORTION_COUNT: usize = 7;

pub(super) fn derive_settlement_id(payment: PaymentId, index: u32) -> PaymentId {
    permute_id(payment, index, FEISTEL_ROUNDS.into_iter())
}

/// A Feistel network: the same `rounds` in reverse order invert it.
fn permute_id(id: PaymentId, index: u32, rounds: impl Iterator<Item = u32>) -> PaymentId {
    let (mut high, mut low) = ((id.0 >> 64) as u64, id.0 as u64);
    for round in rounds {
        let input = u128::from(low) << 64 | u128::from(round) << 32 | u128::from(index);
        (high, low) = (low, high ^ xxh3_64(&input.to_le_bytes()));
    }
    PaymentId(u128::from(low) << 64 | u128::from(high))
}

/// The stored hash is of the serialized value, so the order of variants and fields is fixed.
#[derive(Serialize)]
pub(super) enum HashedRequest<'a> {
    RefundRemainder,
    Refund(&'a [LegPortion]),
    Capture { portion: LegPortion, to: AccountId, release_remainder: bool },
}

impl HashedRequest<'_> {
    pub fn compute_hash(&self) -> u32 {
        xxh3_64(&postcard::to_stdvec(self).expect("a request serializes")) as u32
    }
}

pub(super) fn hash_key(key: PaymentId) -> u64 {
    xxh3_64(&key.0.to_le_bytes())
}

/// A transfer, interpreted as a settlement.
pub(super) struct SettlementRecord {
    pub payment: PaymentId,
    pub key_hash: u64,
    request_hash: u32,
    /// Each with the index of the payment's leg. These are all equal, or strictly ascending.
    pub legs: Vec<(usize, Leg)>,
}

impl SettlementRecord {
    /// A plain transfer may decode too. Its `payment` is then a pseudorandom ID, which a caller can take.
    pub fn decode_operation(operation: &Operation) -> Option<Self> {
        let Body::Transfer { ref legs, code, reference, .. } = operation.body else { return None };
        let leg_indices = (0..MAX_LEG_COUNT).filter(|leg_index| code & 1 << leg_index != 0);
        let index = reference as u32;
        (code.is_power_of_two() || code.count_ones() as usize == legs.len()).then(|| Self {
            payment: permute_id(operation.id, index, FEISTEL_ROUNDS.into_iter().rev()),
            key_hash: (reference >> 64) as u64,
            request_hash: (reference >> 32) as u32,
            legs: leg_indices.cycle().zip(legs.iter().copied()).collect(),
        })
    }

    /// False for a plain transfer with a reference below 2^64, which then needs no lookup.
    pub fn has_key_hash(&self) -> bool {
        self.key_hash != 0
    }

    /// Returns whether each leg debits the payee of its leg in `payment_legs`, in that leg's asset.
    pub fn debits_payees(&self, payment_legs: &[Leg]) -> bool {
        self.legs.iter().all(|&(index, leg)| {
            payment_legs.get(index).is_some_and(|it| (it.to, it.asset) == (leg.from, leg.asset))
        })
    }

    /// Like [`Self::debits_payees`], but the record must also take at most the amount of each leg.
    pub fn is_covered_by(&self, payment_legs: &[Leg]) -> bool {
        self.debits_payees(payment_legs)
            && self.legs.chunk_by(|left, right| left.0 == right.0).all(|legs| {
                let amount: u128 = legs.iter().map(|(_, leg)| u128::from(leg.amount)).sum();
                amount <= payment_legs[legs[0].0].amount.into()
            })
    }

    /// `remainders` are those of the payment's legs just before this record. The hash has only 32
    /// bits, so the legs must also have every value that the request states.
    pub fn matches_request(&self, settlement: &Settlement, remainders: &[u64]) -> bool {
        let has_hash = |request: HashedRequest| request.compute_hash() == self.request_hash;
        let matches_portion = |portion: &LegPortion, &(leg_index, leg): &(usize, Leg)| {
            portion.leg_index.is_none_or(|index| usize::from(index) == leg_index)
                && portion.amount.or(remainders.get(leg_index).copied()) == Some(leg.amount)
        };
        let has_caller_data = settlement.code.is_some()
            || settlement.reference.is_some()
            || !settlement.memo.is_empty();
        match &settlement.action {
            _ if has_caller_data => false,
            SettlementAction::Refund(portions) if portions.is_empty() => {
                let is_taken = |(index, &remainder): (usize, &u64)| {
                    remainder == 0
                        || self.legs.iter().any(|it| it.0 == index && it.1.amount >= remainder)
                };
                has_hash(HashedRequest::RefundRemainder)
                    && remainders.iter().enumerate().all(is_taken)
            }
            SettlementAction::Refund(portions) => {
                portions.len() == self.legs.len()
                    && portions
                        .iter()
                        .all(|it| self.legs.iter().any(|leg| matches_portion(it, leg)))
                    && (portions.len() > MAX_PERMUTED_PORTION_COUNT
                        || self.matches_permutation(&mut portions.clone(), 0))
            }
            &SettlementAction::Capture { portion, to, release_remainder, ref extra_legs } => {
                let leg = &self.legs[0];
                extra_legs.is_empty()
                    && to == Some(leg.1.to)
                    && matches_portion(&portion, leg)
                    && has_hash(HashedRequest::Capture { portion, to: leg.1.to, release_remainder })
            }
            SettlementAction::Void | SettlementAction::Expire => false,
        }
    }

    /// Tries every order of the portions from `start` on.
    fn matches_permutation(&self, portions: &mut [LegPortion], start: usize) -> bool {
        if start == portions.len() {
            return self.request_hash == HashedRequest::Refund(portions).compute_hash();
        }
        (start..portions.len()).any(|index| {
            portions.swap(start, index);
            let is_match = self.matches_permutation(portions, start + 1);
            portions.swap(start, index);
            is_match
        })
    }
}
