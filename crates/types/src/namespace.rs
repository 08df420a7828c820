//! Disjoint parts of the ID space. Stored data depends on this mapping, so it can never change.
//!
//! | Bits, from the most significant | Content of a *ledger-wide* ID |
//! | --- | --- |
//! | 48 | Those of the caller's ID, so a UUIDv7 stays ordered by time |
//! | 4 | The version 14, which no UUID of RFC 9562 has |
//! | 16 | The *tag*: a hash of the namespace's name |
//! | 60 | Those of the caller's ID, XOR a hash of its 20 replaced bits |
//!
//! A client maps its IDs, and a node checks only the version and the tag. The sequencer rejects a
//! name whose tag another name has.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::PaymentId;

const PAYLOAD_BIT_COUNT: u32 = 60;
const PAYLOAD_MASK: u128 = (1 << PAYLOAD_BIT_COUNT) - 1;
const VERSION_MASK: u128 = 0xF << 76;
const VERSION: u128 = 0xE << 76;
const PREFIX_MASK: u128 = VERSION_MASK | 0xFFFF << PAYLOAD_BIT_COUNT;
const GLOBAL_NAME: &str = "global";

/// The default is `global`, in which every ID is its own ledger-wide ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Namespace(Option<(String, u16)>);

impl Namespace {
    #[inline]
    pub fn is_global(&self) -> bool {
        self.0.is_none()
    }

    /// Returns whether two different names would share their IDs.
    pub fn collides_with(&self, other: &Self) -> bool {
        self != other && self.find_prefix() == other.find_prefix()
    }

    /// Returns whether the ledger-wide `id` is in this namespace.
    #[inline]
    pub fn contains(&self, id: PaymentId) -> bool {
        match self.find_prefix() {
            Some(prefix) => id.0 & PREFIX_MASK == prefix,
            None => id.0 & VERSION_MASK != VERSION,
        }
    }

    /// Returns the ledger-wide ID of a caller's `id`. It is `id` itself if that is a settlement's, or
    /// is already in any namespace, so that an ID never has two meanings.
    #[inline]
    pub fn derive_ledger_id(&self, id: PaymentId) -> PaymentId {
        let Some(prefix) = self.find_prefix() else { return id };
        if id.0 & VERSION_MASK == VERSION || id.is_settlement() {
            return id;
        }
        let replaced_bits = ((id.0 & PREFIX_MASK) >> PAYLOAD_BIT_COUNT) as u32;
        let hash = u128::from(xxh3_64(&replaced_bits.to_le_bytes())) & PAYLOAD_MASK;
        PaymentId((id.0 & !PREFIX_MASK | prefix) ^ hash)
    }

    #[inline]
    fn find_prefix(&self) -> Option<u128> {
        self.0.as_ref().map(|&(_, tag)| VERSION | u128::from(tag) << PAYLOAD_BIT_COUNT)
    }
}

impl FromStr for Namespace {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
        if !(1..=64).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(format!(
                "namespace must be 1 to 64 lowercase letters, digits or characters of \"-_.\", got {name:?}"
            ));
        }
        Ok(Self((name != GLOBAL_NAME).then(|| (name.to_owned(), xxh3_64(name.as_bytes()) as u16))))
    }
}

impl TryFrom<String> for Namespace {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<Namespace> for String {
    fn from(namespace: Namespace) -> Self {
        namespace.to_string()
    }
}

impl fmt::Display for Namespace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.0.as_ref().map_or(GLOBAL_NAME, |(name, _)| name))
    }
}
