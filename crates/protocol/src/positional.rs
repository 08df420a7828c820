//! Postcard inside an [`extensible`](crate::extensible) value, for lists that grow with the shard count.
//!
//! Use `#[serde(with = "positional")]`. Field names would multiply the size of such a list. Its
//! element type is fixed within a wire version, so add a second list instead of a field.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&crate::encode(value))
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    crate::decode(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}
