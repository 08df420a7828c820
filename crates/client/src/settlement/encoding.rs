//! How a settlement is stored as a transfer. Stored settlements depend on it, so it can never change.
//!
//! | Field | Content |
//! | --- | --- |
//! | ID | A permutation of the payment's ID, selected by the settlement's index |
//! | `reference` | From the high bits: the key's hash (64), the request's hash (32), the index (32) |
//! | `code` | One bit for each leg of the payment that is settled |

use mergeledger_types::{Body, Leg, MAX_LEG_COUNT, Operation, PaymentId};
use xxhash_rust::xxh3::xxh3_64;

use super::{LegPortion, SettlementRequest};

const FEISTEL_ROUNDS: [u32; 4] = [0, 1, 2, 3];
/// The hash covers the portions in the caller's order. A repeat tries every order of this many.
const MAX_PERMUTED_PORTION_COUNT: usize = 7;

/// The result is pseudorandom, so its duplicate check needs no archive however old the payment is.
pub fn derive_settlement_id(payment: PaymentId, index: u32) -> PaymentId {
    permute_id(payment, index, FEISTEL_ROUNDS.into_iter())
}

/// A Feistel network: the same `rounds` in reverse order invert it.
fn permute_id(id: PaymentId, index: u32, rounds: impl Iterator<Item = u32>) -> PaymentId {
    let (mut high, mut low) = ((id.0 >> 64) as u64, id.0 as u64);
    for round in rounds {
        (high, low) = (low, high ^ xxh3_64(&pack_fields(low, round, index).to_le_bytes()));
    }
    PaymentId(u128::from(low) << 64 | u128::from(high))
}

fn pack_fields(high: u64, middle: u32, low: u32) -> u128 {
    u128::from(high) << 64 | u128::from(middle) << 32 | u128::from(low)
}

/// Identifies a call among the settlements of one payment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Fingerprint {
    pub key_hash: u64,
    request_hash: u32,
}

impl Fingerprint {
    pub fn new(key: PaymentId, request: &SettlementRequest) -> Self {
        Self { key_hash: xxh3_64(&key.0.to_le_bytes()), request_hash: hash_request(request) }
    }

    /// Returns whether the request's hash is that of `request`, with its portions in any order.
    /// `has_same_effect` decides instead where there are too many orders.
    pub fn matches_request(
        self,
        request: &SettlementRequest,
        has_same_effect: impl FnOnce() -> bool,
    ) -> bool {
        self.request_hash == hash_request(request)
            || match request {
                SettlementRequest::Refund(portions)
                    if portions.len() > MAX_PERMUTED_PORTION_COUNT =>
                {
                    has_same_effect()
                }
                SettlementRequest::Refund(portions) => {
                    self.matches_permutation(&mut portions.clone(), 0)
                }
                _ => false,
            }
    }

    /// Tries every order of the portions from `start` on.
    fn matches_permutation(self, portions: &mut [LegPortion], start: usize) -> bool {
        if start == portions.len() {
            return self.request_hash
                == hash_request(&SettlementRequest::Refund(portions.to_vec()));
        }
        (start..portions.len()).any(|index| {
            portions.swap(start, index);
            let is_match = self.matches_permutation(portions, start + 1);
            portions.swap(start, index);
            is_match
        })
    }
}

fn hash_request(request: &SettlementRequest) -> u32 {
    xxh3_64(&postcard::to_stdvec(request).expect("a request serializes")) as u32
}

/// A transfer, interpreted as a settlement.
pub struct SettlementRecord {
    pub payment: PaymentId,
    pub index: u32,
    pub fingerprint: Fingerprint,
    /// Each with the index of the payment's leg. These are all equal, or strictly ascending.
    pub legs: Vec<(usize, Leg)>,
}

impl SettlementRecord {
    pub fn encode_operation(&self, memo: &str) -> Operation {
        let Self { payment, index, fingerprint, ref legs } = *self;
        let code = legs.iter().fold(0u16, |mask, (leg_index, _)| mask | 1 << leg_index);
        assert!(
            code.is_power_of_two() || legs.is_sorted_by(|left, right| left.0 < right.0),
            "code {code:#b} cannot represent the leg indices of {legs:?}"
        );
        let reference = pack_fields(fingerprint.key_hash, fingerprint.request_hash, index);
        let body = Body::Transfer {
            legs: legs.iter().map(|leg| leg.1).collect(),
            code,
            reference,
            memo: memo.into(),
        };
        Operation { id: derive_settlement_id(payment, index), body }
    }

    /// A plain transfer may decode too. Its `payment` is then a pseudorandom, unused ID.
    pub fn decode_operation(operation: &Operation) -> Option<Self> {
        let Body::Transfer { ref legs, code, reference, .. } = operation.body else { return None };
        let leg_indices = (0..MAX_LEG_COUNT).filter(|leg_index| code & 1 << leg_index != 0);
        let (key_hash, request_hash) = ((reference >> 64) as u64, (reference >> 32) as u32);
        let index = reference as u32;
        (code.is_power_of_two() || code.count_ones() as usize == legs.len()).then(|| Self {
            payment: permute_id(operation.id, index, FEISTEL_ROUNDS.into_iter().rev()),
            index,
            fingerprint: Fingerprint { key_hash, request_hash },
            legs: leg_indices.cycle().zip(legs.iter().copied()).collect(),
        })
    }
}
