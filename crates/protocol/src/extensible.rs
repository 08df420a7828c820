//! A self-describing encoding, for values that gain fields between releases.
//!
//! It is MessagePack with field names. A reader ignores unknown fields, so a new field needs no new
//! version, only `#[serde(default)]`. Use `#[serde(with = "extensible")]` inside a postcard value.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::DecodeError;

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("writing to a vector cannot fail")
}

pub fn decode<T: DeserializeOwned>(input: &[u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(input).map_err(|error| DecodeError::MessagePack(error.to_string().into()))
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// Like [`deserialize`], for a value whose enums may have variants of a later release.
pub fn deserialize_or_default<'de, T: DeserializeOwned + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(decode(&Bytes::deserialize(deserializer)?).unwrap_or_default())
}
