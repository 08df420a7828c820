//! The payload of a stream entry: a marker, the checked block (a varint), and [batches](crate::batch).
//!
//! An entry without batches is an *expiry trigger*: its block releases the shard's due holds.
//! An entry of disk format 1 has only batches, none of which starts with the marker.

use mergeledger_types::BlockNumber;

use crate::{DecodeError, decode_prefix, encode_into};

const MARKER: [u8; 2] = [0xFF; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryPayload<'a> {
    /// No block up to this one decided an ID of `batches`. `None` if the writer did not check.
    pub checked_block: Option<BlockNumber>,
    pub batches: &'a [u8],
}

impl<'a> EntryPayload<'a> {
    pub fn encode(checked_block: BlockNumber, batches: &[&[u8]]) -> Vec<u8> {
        let batch_bytes: usize = batches.iter().map(|batch| batch.len()).sum();
        let mut output = Vec::with_capacity(16 + batch_bytes);
        encode_into(&(MARKER, checked_block), &mut output);
        batches.iter().for_each(|batch| output.extend_from_slice(batch));
        output
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let Some(mut batches) = bytes.strip_prefix(&MARKER) else {
            return Ok(Self { checked_block: None, batches: bytes });
        };
        Ok(Self { checked_block: Some(decode_prefix(&mut batches)?), batches })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{batch::MAX_BATCH_OPERATION_COUNT, encode};

    #[test]
    fn payload_has_fixed_bytes() {
        let bytes = EntryPayload::encode(BlockNumber(300), &[b"a", b"bc"]);
        assert_eq!(bytes, b"\xFF\xFF\xAC\x02abc");
        let expected = EntryPayload { checked_block: Some(BlockNumber(300)), batches: b"abc" };
        assert_eq!(EntryPayload::decode(&bytes), Ok(expected));
    }

    #[test]
    fn batch_of_any_operation_count_is_an_unchecked_payload() {
        for operation_count in 0..=MAX_BATCH_OPERATION_COUNT {
            let bytes = encode(&(operation_count, operation_count));
            let expected = EntryPayload { checked_block: None, batches: &bytes };
            assert_eq!(EntryPayload::decode(&bytes), Ok(expected));
        }
    }
}
