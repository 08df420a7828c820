//! The payload of a stream entry: a marker, the checked block (a varint), and [batches](crate::batch).
//!
//! An entry without batches is an *expiry trigger*: its block releases the shard's due holds.
//! A *retraction* has another marker, and a varint instead of batches: its distance to an earlier entry of
//! its stream and block, which that block skips.
//! An entry of disk format 1 has only batches, none of which starts with a marker.

use mergeledger_types::BlockNumber;

use crate::{DecodeError, decode, decode_prefix, encode, encode_into};

const MARKER: [u8; 2] = [0xFF; 2];
const RETRACTION_MARKER: [u8; 2] = [0xFF, 0xFE];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryPayload<'a> {
    /// No block up to this one decided an ID of `batches`. `None` if the writer did not check.
    pub checked_block: Option<BlockNumber>,
    pub batches: &'a [u8],
    /// `None` unless the entry is a retraction.
    pub retracted_distance: Option<u64>,
}

impl<'a> EntryPayload<'a> {
    pub fn encode(checked_block: BlockNumber, batches: &[&[u8]]) -> Vec<u8> {
        let batch_bytes: usize = batches.iter().map(|batch| batch.len()).sum();
        let mut output = Vec::with_capacity(16 + batch_bytes);
        encode_into(&(MARKER, checked_block), &mut output);
        batches.iter().for_each(|batch| output.extend_from_slice(batch));
        output
    }

    pub fn encode_retraction(checked_block: BlockNumber, distance: u64) -> Vec<u8> {
        encode(&(RETRACTION_MARKER, checked_block, distance))
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if let Some(fields) = bytes.strip_prefix(&RETRACTION_MARKER) {
            let (block, distance) = decode(fields)?;
            return Ok(Self {
                checked_block: Some(block),
                batches: &[],
                retracted_distance: Some(distance),
            });
        }
        let Some(mut batches) = bytes.strip_prefix(&MARKER) else {
            return Ok(Self { checked_block: None, batches: bytes, retracted_distance: None });
        };
        Ok(Self {
            checked_block: Some(decode_prefix(&mut batches)?),
            batches,
            retracted_distance: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::MAX_BATCH_OPERATION_COUNT;

    #[test]
    fn payload_has_fixed_bytes() {
        let bytes = EntryPayload::encode(BlockNumber(300), &[b"a", b"bc"]);
        assert_eq!(bytes, b"\xFF\xFF\xAC\x02abc");
        let expected = EntryPayload {
            checked_block: Some(BlockNumber(300)),
            batches: b"abc",
            retracted_distance: None,
        };
        assert_eq!(EntryPayload::decode(&bytes), Ok(expected));
    }

    #[test]
    fn retraction_has_fixed_bytes() {
        let bytes = EntryPayload::encode_retraction(BlockNumber(300), 2);
        assert_eq!(bytes, b"\xFF\xFE\xAC\x02\x02");
        assert_eq!(EntryPayload::decode(&bytes).unwrap().retracted_distance, Some(2));
    }

    #[test]
    fn batch_of_any_operation_count_is_an_unchecked_payload() {
        for operation_count in 0..=MAX_BATCH_OPERATION_COUNT {
            let bytes = encode(&(operation_count, operation_count));
            let expected =
                EntryPayload { checked_block: None, batches: &bytes, retracted_distance: None };
            assert_eq!(EntryPayload::decode(&bytes), Ok(expected));
        }
    }
}
