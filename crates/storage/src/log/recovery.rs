//! The scan of existing segments at start-up.

use mergeledger_protocol::DecodeError;

use super::LogLocation;
use super::format::{GROUP_HEADER_BYTES, LogTail, SegmentId};
use super::format::{decode_group_header, decode_group_records};
use crate::disk::read_whole_file;
use crate::error::check_format_version;
use crate::{FileReader, PAGE_BYTES, StorageError};

/// What [`Log::open`](super::Log::open) found.
///
/// Corruption of the last appends cannot be distinguished from a crash before they were synced, just
/// as a rolled-back disk looks intact. Replication must cover both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogRecovery {
    pub record_count: u64,
    /// An incomplete append follows the last intact one.
    pub has_torn_tail: bool,
    /// An append that is followed by an intact one, and so was synced, is corrupt or missing.
    pub has_corruption: bool,
}

#[derive(Default)]
pub(super) struct LogScanner {
    pub recovery: LogRecovery,
    pub tail: LogTail,
    first_segment: Option<u64>,
    /// The error of an unreadable page that no intact append follows. Such a page may hold a synced
    /// append, whose loss would look like a torn write.
    pub tail_error: Option<StorageError>,
    buffer: Vec<u8>,
}

impl LogScanner {
    /// Visits the records of the intact groups, and returns the end offset of the last one.
    pub fn scan_segment(
        &mut self,
        segment: SegmentId,
        file_name: &str,
        reader: &dyn FileReader,
        visit: &mut impl FnMut(LogLocation, &[u8], &[u8]) -> Result<(), DecodeError>,
    ) -> Result<u64, StorageError> {
        let first_segment = *self.first_segment.get_or_insert(segment.number);
        let unreadable_offset = read_segment(reader, file_name, &mut self.buffer)?;
        let has_random_salt = segment.has_random_salt(self.tail);
        let (bytes, mut end, mut next_group_offset) = (&self.buffer, 0, 0);
        // Groups start at page boundaries, so the scan finds the next one after any corruption.
        for offset in (0..bytes.len()).step_by(PAGE_BYTES) {
            let group = &bytes[offset..];
            if offset < next_group_offset {
                continue;
            }
            let Some(header) = decode_group_header(segment, offset as u64, group) else { continue };
            if offset > next_group_offset && !has_random_salt {
                // No header leads here, so this may be the payload of an append that lost its header.
                self.recovery.has_corruption = true;
                break;
            }
            check_format_version(file_name, header.version)?;
            let records_bytes = header.records_bytes.min(bytes.len() as u64) as usize;
            next_group_offset =
                (offset + GROUP_HEADER_BYTES + records_bytes).next_multiple_of(PAGE_BYTES);
            let records = decode_group_records(segment, offset as u64, group, &header);
            self.recovery.has_torn_tail = records.is_none();
            let Some(records) = records else { continue };

            let is_predecessor_retained = header.previous_segment >= first_segment;
            self.recovery.has_corruption |=
                is_predecessor_retained && header.sequence != self.tail.get_next_sequence();
            self.recovery.record_count += records.len() as u64;
            for record in records {
                visit(record.location, record.header, record.payload).map_err(|error| {
                    let (file_name, offset) = (file_name.to_owned(), record.location.offset);
                    StorageError::MalformedRecord { file_name, offset, error }
                })?;
            }
            self.tail = LogTail {
                sequence: header.sequence,
                segment: segment.number,
                digest: header.digest,
            };
            end = next_group_offset;
        }
        if let Some(offset) = unreadable_offset.filter(|&offset| offset >= end) {
            let reason =
                format!("the page at offset {offset} is unreadable, and may hold the last append");
            self.tail_error = Some(StorageError::new_corrupt(file_name, reason));
        } else if end > 0 {
            self.tail_error = None;
        }
        Ok(end as u64)
    }
}

/// Reads the file into `buffer`, with zeros for unreadable pages. Returns the last one's offset.
fn read_segment(
    reader: &dyn FileReader,
    file_name: &str,
    buffer: &mut Vec<u8>,
) -> Result<Option<usize>, StorageError> {
    if read_whole_file(reader, buffer).is_ok() {
        return Ok(None);
    }
    buffer.resize(reader.get_length()? as usize, 0);
    let mut unreadable_offset = None;
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(buffer.chunks_mut(PAGE_BYTES)) {
        let Err(error) = reader.read_at(offset as u64, page) else { continue };
        match StorageError::from_read_error(file_name, error) {
            StorageError::Corrupt { .. } => page.fill(0),
            error => return Err(error),
        }
        unreadable_offset = Some(offset);
    }
    Ok(unreadable_offset)
}
