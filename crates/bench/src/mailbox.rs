//! Write-once messages stored in the ledger, so that generators need no other channel.
//!
//! A message is a series of transfers in an asset that no account has. The ledger refuses them,
//! which changes no balance, but stores their content. Their IDs derive from the message's key, and
//! `id_conflict` tells a second writer that the key is taken.

use std::time::{Duration, Instant};

use mergeledger_types::{
    AccountId, AssetId, Body, Leg, MAX_LEG_COUNT, Operation, OperationTable, PaymentId,
    RefusalReason, StoredOperation,
};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_128;

use crate::BenchError;
use crate::session::Session;

/// Part of every ID, so that generators with different message formats do not see each other.
const FORMAT_VERSION: u32 = 2;
/// Each of a leg's three numbers has 7 bytes of data, and a top byte that keeps the leg valid.
const FIELD_BYTES: usize = 7;
const PART_BYTES: usize = MAX_LEG_COUNT * 3 * FIELD_BYTES;
const MAX_MESSAGE_BYTES: usize = 1 << 28;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns false if `key` has another message already.
pub async fn publish_message(
    session: &Session,
    key: &str,
    message: &impl Serialize,
) -> Result<bool, BenchError> {
    let bytes = postcard::to_stdvec(message).expect("every message has a postcard form");
    let outcomes = session.decide_operations(&encode_parts(key, &bytes)).await?;
    let mut reasons =
        outcomes.iter().filter_map(|outcome| outcome.get_refusal()).map(|refusal| refusal.reason);
    Ok(reasons.all(|reason| reason != RefusalReason::IdConflict))
}

/// Returns for each key whether at least the start of a message is stored.
pub async fn find_keys(
    session: &Session,
    keys: impl Iterator<Item = String>,
) -> Result<Vec<bool>, BenchError> {
    let ids: Vec<_> = keys.map(|key| derive_id(&key, 0)).collect();
    Ok(session.find_payments(&ids).await?.iter().map(Option::is_some).collect())
}

/// Returns `None` until all parts of the message are stored.
pub async fn read_message<T: DeserializeOwned>(
    session: &Session,
    key: &str,
) -> Result<Option<T>, BenchError> {
    let malformed = || BenchError::Coordination(format!("message {key:?} is malformed"));
    let mut parts = session.find_payments(&[derive_id(key, 0)]).await?;
    let Some(first_part) = &parts[0] else { return Ok(None) };
    let byte_count = decode_part(first_part, &mut Vec::new()).ok_or_else(malformed)?;
    let ids: Vec<_> = (1..count_parts(byte_count)).map(|index| derive_id(key, index)).collect();
    if !ids.is_empty() {
        parts.extend(session.find_payments(&ids).await?);
    }
    let mut bytes = Vec::new();
    for part in &parts {
        let Some(part) = part else { return Ok(None) };
        decode_part(part, &mut bytes).ok_or_else(malformed)?;
    }
    postcard::from_bytes(&bytes).map(Some).map_err(|_| malformed())
}

pub async fn wait_for_message<T: DeserializeOwned>(
    session: &Session,
    key: &str,
    timeout: Duration,
) -> Result<T, BenchError> {
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        if let Some(message) = read_message(session, key).await? {
            return Ok(message);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(BenchError::Coordination(format!("message {key:?} did not arrive within {timeout:?}")))
}

/// All IDs lie in one narrow range, below those of time-ordered payments.
fn derive_id(key: &str, part_index: usize) -> PaymentId {
    PaymentId(
        xxh3_128(format!("mergeledger-bench/{FORMAT_VERSION}/{key}/{part_index}").as_bytes()) >> 32,
    )
}

fn count_parts(byte_count: usize) -> usize {
    byte_count.div_ceil(PART_BYTES).max(1)
}

/// Every part has the message's length as its reference.
fn encode_parts(key: &str, bytes: &[u8]) -> OperationTable {
    let get_field = |offset: usize, top_byte: u8| {
        let get_byte = |index| {
            if index < FIELD_BYTES {
                bytes.get(offset + index).copied().unwrap_or(0)
            } else {
                top_byte
            }
        };
        u64::from_le_bytes(std::array::from_fn(get_byte))
    };
    let encode_leg = |offset| Leg {
        from: AccountId(get_field(offset, 1)),
        to: AccountId(get_field(offset + FIELD_BYTES, 2)),
        amount: get_field(offset + 2 * FIELD_BYTES, 3),
        asset: AssetId(u32::MAX),
    };
    let encode_part = |index: usize| {
        let offsets = index * PART_BYTES..bytes.len().clamp(1, (index + 1) * PART_BYTES);
        let legs = offsets.step_by(3 * FIELD_BYTES).map(encode_leg).collect();
        Operation {
            id: derive_id(key, index),
            body: Body::Transfer {
                legs,
                code: 0,
                reference: bytes.len() as u128,
                memo: Default::default(),
            },
        }
    };
    (0..count_parts(bytes.len())).map(encode_part).collect()
}

/// Appends the part's data with its padding to `bytes`, and returns the message's length.
fn decode_part(part: &StoredOperation, bytes: &mut Vec<u8>) -> Option<usize> {
    let Body::Transfer { legs, reference, .. } = &part.operation.body else { return None };
    for field in legs.iter().flat_map(|leg| [leg.from.0, leg.to.0, leg.amount]) {
        bytes.extend(&field.to_le_bytes()[..FIELD_BYTES]);
    }
    usize::try_from(*reference).ok().filter(|&byte_count| byte_count <= MAX_MESSAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, Outcome};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn round_trips_bytes_through_valid_operations(expected in prop::collection::vec(any::<u8>(), 0..1100)) {
            let mut actual = Vec::new();
            for operation in encode_parts("key", &expected).iter_operations() {
                prop_assert_eq!(operation.body.validate(), Ok(()));
                let part = StoredOperation::new(operation, Outcome::new(BlockNumber(1), None));
                prop_assert_eq!(decode_part(&part, &mut actual), Some(expected.len()));
            }
            prop_assert_eq!(&actual[..expected.len()], expected);
        }
    }
}
