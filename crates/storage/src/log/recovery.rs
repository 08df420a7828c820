//! The scan of existing segments at start-up.

use super::LogLocation;
use super::format::{GROUP_HEADER_BYTES, LogTail, SegmentId};
use super::format::{decode_group_header, decode_group_records};
use crate::error::check_format_version;
use crate::{PAGE_BYTES, StorageError};

/// What [`Log::open`](super::Log::open) found.
///
/// Damage to the last appends cannot be distinguished from a crash before they were synced, just
/// as a rolled-back disk looks intact. Replication must cover both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogRecovery {
    pub record_count: u64,
    /// An incomplete append follows the last intact one.
    pub has_torn_tail: bool,
    /// An append that is followed by an intact one, and so was synced, is damaged or missing.
    pub has_corruption: bool,
}

#[derive(Default)]
pub(super) struct LogScanner {
    pub recovery: LogRecovery,
    pub tail: LogTail,
    first_segment: Option<u64>,
}

impl LogScanner {
    /// Visits the records of the intact groups, and returns the end offset of the last one.
    pub fn scan_segment(
        &mut self,
        segment: SegmentId,
        file_name: &str,
        bytes: &[u8],
        visit: &mut impl FnMut(LogLocation, &[u8], &[u8]),
    ) -> Result<u64, StorageError> {
        let first_segment = *self.first_segment.get_or_insert(segment.number);
        let mut end = 0;
        // Groups start at page boundaries, so the scan finds the next one after any damage.
        for offset in (0..bytes.len()).step_by(PAGE_BYTES) {
            let group = &bytes[offset..];
            if offset < end {
                continue;
            }
            let Some(header) = decode_group_header(segment, offset as u64, group) else { continue };
            check_format_version(file_name, header.version)?;
            let records = decode_group_records(segment, offset as u64, group, &header);
            self.recovery.has_torn_tail = records.is_none();
            let Some(records) = records else { continue };

            let is_predecessor_retained = header.previous_segment >= first_segment;
            self.recovery.has_corruption |=
                is_predecessor_retained && header.sequence != self.tail.get_next_sequence();
            self.recovery.record_count += records.len() as u64;
            for record in records {
                visit(record.location, record.header, record.payload);
            }
            self.tail = LogTail {
                sequence: header.sequence,
                segment: segment.number,
                digest: header.digest,
            };
            end = offset + GROUP_HEADER_BYTES + header.records_bytes as usize;
        }
        Ok(end.next_multiple_of(PAGE_BYTES) as u64)
    }
}
