//! The mapping from a caller's strings to the IDs that the ledger stores.

use std::str::FromStr;

use mergeledger_types::{AccountId, Body, Namespace, PaymentId};
use uuid::{Uuid, fmt::Hyphenated, uuid};

use crate::parse_integer;

pub const MAX_ID_BYTES: usize = 255;

/// Stored IDs depend on this value, so it can never change.
const ID_NAMESPACE: Uuid = uuid!("6d657267-656c-4564-a765-722d69647331");

/// An operation ID, with the caller's spelling.
///
/// A UUID in the hyphenated form, in either case, is itself. Any other string maps to the version 5
/// UUID (RFC 9562) of its UTF-8 bytes in a fixed namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OperationId {
    pub id: PaymentId,
    pub text: String,
}

impl OperationId {
    pub fn derive_payment_id(text: &str) -> Result<PaymentId, String> {
        if !(1..=MAX_ID_BYTES).contains(&text.len()) {
            return Err(format!("expected 1 to {MAX_ID_BYTES} bytes, got {}", text.len()));
        }
        let parsed = (text.len() == Hyphenated::LENGTH).then(|| Uuid::try_parse(text).ok());
        let uuid = parsed.flatten().unwrap_or_else(|| Uuid::new_v5(&ID_NAMESPACE, text.as_bytes()));
        Ok(PaymentId(uuid.as_u128()))
    }
}

impl OperationId {
    /// Returns the ledger-wide ID of a parent, or of the target of a lookup. In a namespace, `ledger:UUID` spells one.
    pub fn resolve_parent_id(&self, client: &mergeledger_client::Client) -> PaymentId {
        let namespace = &client.get_scope().namespace;
        parse_ledger_id(&self.text, namespace)
            .unwrap_or_else(|| namespace.derive_ledger_id(self.id))
    }

    /// Rejects `ledger:UUID` as the ID of a submission, because it names another operation in reads.
    pub fn check_own_id(text: &str, namespace: &Namespace) -> Result<(), String> {
        let Some(ledger_id) = parse_ledger_id(text, namespace) else { return Ok(()) };
        Err(format!(
            "has the ID {text}, but a namespace can only look up or settle a ledger-wide ID, so this \
             says nothing about the outcome of {ledger_id}. To repeat or cancel an own operation that \
             release 0.5.0 accepted with this text, use the ID {}",
            Self::derive_payment_id(text)?
        ))
    }

    /// Like [`Self::check_own_id`]. In `global`, the text is an own ID, but the answer to its cancel
    /// would be taken for the outcome of the UUID.
    pub fn check_submitted_id(
        text: &str,
        body: &Body,
        namespace: &Namespace,
    ) -> Result<(), String> {
        Self::check_own_id(text, namespace)?;
        let Some(ledger_id) = parse_prefixed_id(text).filter(|_| *body == Body::Cancel) else {
            return Ok(());
        };
        Err(format!(
            "cancels {text}, but that prefix marks a ledger-wide ID only in a namespace. Cancel \
             {ledger_id} without it, or {} for an own operation that was submitted with this text",
            Self::derive_payment_id(text)?
        ))
    }
}

fn parse_ledger_id(text: &str, namespace: &Namespace) -> Option<PaymentId> {
    parse_prefixed_id(text).filter(|_| !namespace.is_global())
}

fn parse_prefixed_id(text: &str) -> Option<PaymentId> {
    text.strip_prefix("ledger:")?.parse().ok()
}

impl FromStr for OperationId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self { id: Self::derive_payment_id(text)?, text: text.to_owned() })
    }
}

impl From<PaymentId> for OperationId {
    fn from(id: PaymentId) -> Self {
        Self { id, text: id.to_string() }
    }
}

pub fn parse_account_id(text: &str) -> Result<AccountId, String> {
    parse_integer(text).map(AccountId)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_uuid(text: &str) -> String {
        OperationId::derive_payment_id(text).unwrap().to_string()
    }

    #[test]
    fn hyphenated_uuid_maps_to_itself_in_either_case() {
        let uuid = "0190163d-8694-739b-aea5-966c26f8ad91";
        assert_eq!(derive_uuid(uuid), uuid);
        assert_eq!(derive_uuid(&uuid.to_uppercase()), uuid);
        assert_ne!(derive_uuid(&uuid.replace('-', "")), uuid);
    }

    /// The expected values come from Python's `uuid.uuid5`.
    #[test]
    fn other_strings_map_to_version_5_uuids() {
        assert_eq!(derive_uuid("order-1"), "30bd511c-e53a-582c-9279-aff857ef71bd");
        assert_eq!(derive_uuid("überweisung 7"), "e2aa50dd-a539-5f21-a090-e7d5f985a802");
    }

    #[test]
    fn length_is_bounded_in_bytes() {
        assert!(OperationId::from_str("").is_err());
        assert!(OperationId::from_str(&"x".repeat(255)).is_ok());
        assert!(OperationId::from_str(&"ü".repeat(128)).is_err());
    }
}
