//! Frames, codecs, cuts and cluster configuration.
//!
//! Bulk data is encoded by column ([`batch`], [`column`], [`packed`]) or in packed fields ([`body`]);
//! status, configuration, commands and the sequencer's messages by field name ([`extensible`]); and
//! everything else with postcard, in which the order of fields and variants is part of the format.

pub mod archive;
pub mod audit_log;
pub mod backup;
pub mod batch;
mod batch_v1;
pub mod body;
pub mod client;
pub mod column;
pub mod config;
pub mod cut;
pub mod decisions;
pub mod digest;
pub mod early_cuts;
pub mod entry;
mod error;
pub mod extensible;
pub mod flow;
pub mod index;
mod legs;
pub mod packed;
pub mod peer;
pub mod placement;
pub mod positional;
pub mod regions;
mod response_size;
pub mod routes;
pub mod rules;
pub mod status;
pub mod timing;
pub mod trace;
pub mod varint;

use mergeledger_types::ProtocolVersions;
use serde::{Serialize, de::DeserializeOwned};

pub use error::DecodeError;

/// The wire versions that a TLS handshake accepts. They are independent of [`rules::RulesVersion`].
pub const PROTOCOL_VERSIONS: ProtocolVersions = ProtocolVersions { client: 6..=6, peer: 6..=6 };

/// A node closes the connection on a longer request frame. It sends longer frames in fragments.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// Appends the postcard encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("writing to a vector cannot fail");
}

/// Appends to a vector. Most writes are varints, for which a call to `memcpy` costs the most.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        const MAX_VARINT_BYTES: usize = 10;
        if bytes.len() <= MAX_VARINT_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Decodes one value from the start of `input`, and advances `input` past it.
pub fn decode_prefix<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(input)?;
    *input = remainder;
    Ok(value)
}

/// Decodes a value that fills `input`.
pub fn decode<T: DeserializeOwned>(mut input: &[u8]) -> Result<T, DecodeError> {
    let value = decode_prefix(&mut input)?;
    if input.is_empty() {
        Ok(value)
    } else {
        Err(DecodeError::from_value("trailing byte count", input.len(), 0))
    }
}
