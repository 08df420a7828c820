//! The byte layout of the log. All integers are little-endian.
//!
//! A segment is a sequence of *groups*, one per append, each padded to whole pages.
//!
//! - Group: checksum (8 bytes), format version (4), sequence number (8), segment of the previous
//!   group (8), length of the records (8), digest of the records' checksums (8), the records.
//! - Record: checksum (8), header length (4), payload length (4), header, payload.
//!
//! Every checksum is seeded with the segment's random salt and its own offset, so neither the stale
//! content of a recycled file nor a payload that imitates a group is ever accepted.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LogLocation, LogRecord};
use crate::FORMAT_VERSION;
use crate::disk::PageBuffer;

pub(super) const GROUP_HEADER_BYTES: usize = 44;
const RECORD_HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 8;
/// The upper 16 bits of a random salt.
const RANDOM_SALT_TAG: u64 = 0x5a17;
const RANDOM_BIT_COUNT: u32 = 48;

/// What a segment's file name encodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentId {
    pub number: u64,
    pub salt: u64,
}

impl SegmentId {
    pub fn new(number: u64, random_bits: u64) -> Self {
        let random_bits = random_bits >> (u64::BITS - RANDOM_BIT_COUNT);
        Self { number, salt: RANDOM_SALT_TAG << RANDOM_BIT_COUNT | random_bits }
    }

    /// Up to release 0.3.0, the salt is the digest of `preceding_group`, or 0 in a new log. A caller
    /// can compute that, and so the checksums of the segment.
    pub fn has_random_salt(self, preceding_group: LogTail) -> bool {
        self.salt >> RANDOM_BIT_COUNT == RANDOM_SALT_TAG && self.salt != preceding_group.digest
    }

    pub fn format_file_name(self, prefix: &str) -> String {
        format!("{prefix}-{:012}-{:016x}.log", self.number, self.salt)
    }

    pub fn parse_file_name(prefix: &str, name: &str) -> Option<Self> {
        let fields = name.strip_prefix(prefix)?.strip_prefix('-')?.strip_suffix(".log")?;
        let (number, salt) = fields.split_once('-')?;
        Some(Self { number: number.parse().ok()?, salt: u64::from_str_radix(salt, 16).ok()? })
    }

    fn compute_checksum(self, offset: u64, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.salt ^ self.number.rotate_left(40) ^ offset)
    }

    /// Fills the checksum field at the start of `frame`, and returns the checksum.
    fn write_checksum(self, offset: u64, frame: &mut [u8]) -> u64 {
        let (field, covered_bytes) = frame.split_at_mut(CHECKSUM_BYTES);
        let checksum = self.compute_checksum(offset, covered_bytes);
        field.copy_from_slice(&checksum.to_le_bytes());
        checksum
    }
}

/// Describes the last group of the log, to which the next group links.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogTail {
    /// Groups are numbered consecutively from 1, so a gap proves that a synced group was lost.
    pub sequence: u64,
    pub segment: u64,
    pub digest: u64,
}

impl LogTail {
    /// Wraps, so that no decoded value can panic.
    pub fn get_next_sequence(self) -> u64 {
        self.sequence.wrapping_add(1)
    }
}

pub(super) struct GroupHeader {
    pub version: u32,
    pub sequence: u64,
    pub previous_segment: u64,
    pub records_bytes: u64,
    pub digest: u64,
}

pub(super) struct RecordView<'a> {
    pub location: LogLocation,
    pub header: &'a [u8],
    pub payload: &'a [u8],
    checksum: u64,
}

/// Binds a group to its records: after a retried append, a torn write could otherwise combine
/// intact records of both attempts.
fn extend_digest(digest: u64, record_checksum: u64) -> u64 {
    xxh3_64_with_seed(&record_checksum.to_le_bytes(), digest)
}

/// Replaces the content of `buffer` with the group that follows `tail`, to be written at `offset`.
pub(super) fn encode_group(
    records: &[LogRecord],
    segment: SegmentId,
    offset: u64,
    tail: LogTail,
    buffer: &mut PageBuffer,
) -> (Vec<LogLocation>, LogTail) {
    let get_record_bytes =
        |record: &LogRecord| RECORD_HEADER_BYTES + record.header.len() + record.payload.len();
    let records_bytes: usize = records.iter().map(get_record_bytes).sum();
    buffer.clear();
    buffer.reserve_bytes(GROUP_HEADER_BYTES + records_bytes);
    buffer.append_bytes(&[0; GROUP_HEADER_BYTES]);

    let mut digest = 0;
    let mut locations = Vec::with_capacity(records.len());
    for record in records {
        let start = buffer.get_length();
        let length = u32::try_from(get_record_bytes(record)).expect("a record is below 4 GiB");
        let location =
            LogLocation { segment: segment.number, offset: offset + start as u64, length };
        buffer.append_bytes(&[0; CHECKSUM_BYTES]);
        buffer.append_bytes(&(record.header.len() as u32).to_le_bytes());
        buffer.append_bytes(&(record.payload.len() as u32).to_le_bytes());
        buffer.append_bytes(&record.header);
        buffer.append_bytes(&record.payload);
        let frame = &mut buffer.get_bytes_mut()[start..];
        digest = extend_digest(digest, segment.write_checksum(location.offset, frame));
        locations.push(location);
    }

    let sequence = tail.get_next_sequence();
    let header = &mut buffer.get_bytes_mut()[..GROUP_HEADER_BYTES];
    let mut fields = &mut header[CHECKSUM_BYTES..];
    fields.put_u32_le(FORMAT_VERSION);
    for value in [sequence, tail.segment, records_bytes as u64, digest] {
        fields.put_u64_le(value);
    }
    segment.write_checksum(offset, header);
    (locations, LogTail { sequence, segment: segment.number, digest })
}

/// `bytes` starts at `offset` of the segment, here and in the other decoders.
pub(super) fn decode_group_header(
    segment: SegmentId,
    offset: u64,
    bytes: &[u8],
) -> Option<GroupHeader> {
    let mut header = bytes.get(..GROUP_HEADER_BYTES)?;
    (header.get_u64_le() == segment.compute_checksum(offset, header)).then(|| GroupHeader {
        version: header.get_u32_le(),
        sequence: header.get_u64_le(),
        previous_segment: header.get_u64_le(),
        records_bytes: header.get_u64_le(),
        digest: header.get_u64_le(),
    })
}

/// Returns `None` unless every record of the group is intact.
pub(super) fn decode_group_records<'a>(
    segment: SegmentId,
    offset: u64,
    bytes: &'a [u8],
    header: &GroupHeader,
) -> Option<Vec<RecordView<'a>>> {
    let mut remainder = bytes.get(GROUP_HEADER_BYTES..)?.get(..header.records_bytes as usize)?;
    let mut record_offset = offset + GROUP_HEADER_BYTES as u64;
    let mut records = Vec::new();
    while !remainder.is_empty() {
        let record = decode_record(segment, record_offset, remainder)?;
        remainder = &remainder[record.location.length as usize..];
        record_offset += u64::from(record.location.length);
        records.push(record);
    }
    let digest = records.iter().fold(0, |digest, record| extend_digest(digest, record.checksum));
    (digest == header.digest).then_some(records)
}

pub(super) fn decode_record(
    segment: SegmentId,
    offset: u64,
    bytes: &[u8],
) -> Option<RecordView<'_>> {
    let mut fields = bytes.get(..RECORD_HEADER_BYTES)?;
    let (checksum, header_bytes) = (fields.get_u64_le(), fields.get_u32_le());
    let length =
        header_bytes.checked_add(fields.get_u32_le())?.checked_add(RECORD_HEADER_BYTES as u32)?;
    let frame = bytes.get(..length as usize)?;
    let (header, payload) = frame[RECORD_HEADER_BYTES..].split_at(header_bytes as usize);
    let location = LogLocation { segment: segment.number, offset, length };
    (checksum == segment.compute_checksum(offset, &frame[CHECKSUM_BYTES..])).then_some(RecordView {
        location,
        header,
        payload,
        checksum,
    })
}
