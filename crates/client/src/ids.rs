//! Time-ordered operation IDs, which keep the cluster's duplicate check cheap.

use mergeledger_types::PaymentId;
use ring::digest::{SHA256, digest};
use uuid::{Builder, ContextV7, Timestamp, Uuid};

/// Returns a new UUIDv7.
pub fn generate_payment_id() -> PaymentId {
    // `Uuid::now_v7` takes a global lock. IDs of different threads need no order within a millisecond.
    thread_local!(static CONTEXT: ContextV7 = const { ContextV7::new() });
    PaymentId(Uuid::new_v7(CONTEXT.with(|context| Timestamp::now(context))).as_u128())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeriveIdError {
    #[error("created_at must be 10^11 to 2^48 - 1 milliseconds, got {0}")]
    TimeOutOfRange(u64),
    #[error("key must not be empty")]
    EmptyKey,
}

/// Returns the UUIDv7 of the business key `key`, which is the same in every library.
///
/// `created_at` is in milliseconds since 1970. Another time is another payment, so take it from
/// your stored order, and never from the clock.
pub fn derive_id(created_at: u64, key: &str) -> Result<PaymentId, DeriveIdError> {
    if !(100_000_000_000..1 << 48).contains(&created_at) {
        return Err(DeriveIdError::TimeOutOfRange(created_at));
    }
    if key.is_empty() {
        return Err(DeriveIdError::EmptyKey);
    }
    let hash = digest(&SHA256, format!("{created_at}:{key}").as_bytes());
    let suffix = hash.as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes");
    Ok(PaymentId(Builder::from_unix_timestamp_millis(created_at, suffix).into_uuid().as_u128()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_ids_match_the_vectors_of_all_libraries() {
        let text = include_str!("../../../clients/conformance/derive_id.json");
        let vectors: Vec<serde_json::Value> = serde_json::from_str(text).unwrap();
        assert!(!vectors.is_empty());
        for vector in vectors {
            let created_at = vector["created_at"].as_u64().unwrap();
            let actual = derive_id(created_at, vector["key"].as_str().unwrap());
            assert_eq!(actual.ok().map(|id| id.to_string()).as_deref(), vector["id"].as_str());
        }
    }
}
