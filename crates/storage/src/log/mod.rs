//! The write-ahead log: group commit over a sequence of segment files.
//!
//! - An append is atomic: recovery returns all of its records or none.
//! - An append starts on a new page, so a torn write cannot corrupt an earlier one.
//! - Segments disappear oldest first, so a crash never leaves a gap between them.
//!
//! Removed segments are recycled, because overwriting allocated blocks changes no file metadata.
//! See `journal/write-ahead-log.md`.

mod format;
mod recovery;

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use mergeledger_protocol::DecodeError;
use parking_lot::Mutex;

use self::format::{LogTail, SegmentId, decode_record, encode_group};
pub use self::recovery::LogRecovery;
use self::recovery::LogScanner;
use crate::disk::PageBuffer;
use crate::{Disk, FileWriter, StorageError, WriteMode};

/// Removed segments beyond this count are deleted instead of being kept for reuse.
const MAX_SPARE_FILE_COUNT: usize = 16;

/// Ordered like the records in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogLocation {
    pub segment: u64,
    pub offset: u64,
    pub length: u32,
}

/// The log interprets neither field.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogRecord {
    pub header: Vec<u8>,
    pub payload: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// Starts every file name, and distinguishes the logs of one disk.
    pub name_prefix: &'static str,
    /// An append starts a new segment once the active one has at least this size.
    pub segment_bytes: u64,
}

#[derive(Clone, Copy)]
struct Segment {
    id: SegmentId,
    used_bytes: u64,
}

pub struct Log {
    /// Shares the disk and the segment list with all readers.
    reader: LogReader,
    /// Writes to the newest segment. `None` until the first append.
    writer: Option<Box<dyn FileWriter>>,
    spare_file_names: Vec<String>,
    tail: LogTail,
    buffer: PageBuffer,
    has_failed: bool,
}

impl Log {
    /// Visits the location, header and payload of every record of every intact append, in order.
    /// All visited records are durable. Later appends go to a new segment.
    ///
    /// An error of `visit` ends the scan with [`StorageError::MalformedRecord`].
    pub fn open(
        disk: Arc<dyn Disk>,
        options: LogOptions,
        mut visit: impl FnMut(LogLocation, &[u8], &[u8]) -> Result<(), DecodeError>,
    ) -> Result<(Self, LogRecovery), StorageError> {
        // A killed process may have left names and data that are only in the page cache.
        disk.sync_directory()?;
        let prefix = options.name_prefix;
        let mut scanner = LogScanner::default();
        let mut segments = BTreeMap::new();
        for name in disk.list_files(prefix)? {
            let Some(id) = SegmentId::parse_file_name(prefix, &name) else { continue };
            disk.open_writer(&name, WriteMode::Overwrite)?.sync_data()?;
            let reader = disk.open_reader(&name)?;
            let used_bytes = scanner.scan_segment(id, &name, &*reader, &mut visit)?;
            segments.insert(id.number, Segment { id, used_bytes });
        }
        if let Some(error) = scanner.tail_error {
            return Err(error);
        }
        let log = Self {
            spare_file_names: disk.list_files(&format!("{prefix}-spare-"))?,
            reader: LogReader {
                disk,
                options,
                segments: Arc::new(Mutex::new(segments)),
                is_cached: true,
            },
            writer: None,
            tail: scanner.tail,
            buffer: PageBuffer::default(),
            has_failed: false,
        };
        Ok((log, scanner.recovery))
    }

    /// Makes `records` durable with one write and one sync. After [`StorageError::NoSpace`] none
    /// of them is in the log. After any other error, every later append fails too.
    pub fn append(&mut self, records: &[LogRecord]) -> Result<Vec<LogLocation>, StorageError> {
        if self.has_failed {
            return Err(StorageError::Io(io::Error::other("an earlier log append failed")));
        }
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let result = self.write_group(records);
        self.has_failed = matches!(result, Err(StorageError::Io(_)));
        result
    }

    /// Makes the next append start a new segment. The last append must have succeeded.
    pub fn close_segment(&mut self) {
        self.writer = None;
    }

    /// Durably removes the segments numbered below `segment`, except the newest one.
    pub fn remove_segments_before(&mut self, segment: u64) -> Result<(), StorageError> {
        let LogReader { disk, options, segments, .. } = &self.reader;
        let mut ids: Vec<SegmentId> = segments.lock().values().map(|entry| entry.id).collect();
        ids.pop();
        for id in ids.into_iter().take_while(|id| id.number < segment) {
            let name = id.format_file_name(options.name_prefix);
            // Spare files must not occupy space that history or a checkpoint needs.
            let has_free_space =
                disk.get_free_bytes()? / MAX_SPARE_FILE_COUNT as u64 >= options.segment_bytes;
            if has_free_space && self.spare_file_names.len() < MAX_SPARE_FILE_COUNT {
                let spare_name = format!("{}-spare-{}", options.name_prefix, id.number);
                if rename_existing_file(&**disk, &name, &spare_name)? {
                    self.spare_file_names.push(spare_name);
                }
            } else {
                disk.remove_file(&name)?;
            }
            while let Some(spare_name) = self.spare_file_names.pop_if(|_| !has_free_space) {
                disk.remove_file(&spare_name)?;
            }
            segments.lock().remove(&id.number);
            disk.sync_directory()?;
        }
        Ok(())
    }

    /// Returns the number and the used bytes of each segment, oldest first.
    pub fn get_segments(&self) -> Vec<(u64, u64)> {
        let segments = self.reader.segments.lock();
        segments.iter().map(|(&number, segment)| (number, segment.used_bytes)).collect()
    }

    pub fn create_reader(&self) -> LogReader {
        self.reader.clone()
    }

    fn write_group(&mut self, records: &[LogRecord]) -> Result<Vec<LogLocation>, StorageError> {
        let Segment { id, used_bytes } = self.prepare_active_segment()?;
        let (locations, tail) = encode_group(records, id, used_bytes, self.tail, &mut self.buffer);
        let pages = self.buffer.pad_to_page();
        let writer = self.writer.as_mut().expect("the active segment has a writer");
        writer.write_pages(used_bytes, pages)?;
        writer.sync_data()?;
        let used_bytes = used_bytes + pages.len() as u64;
        self.reader.segments.lock().insert(id.number, Segment { id, used_bytes });
        self.tail = tail;
        Ok(locations)
    }

    fn prepare_active_segment(&mut self) -> Result<Segment, StorageError> {
        let LogReader { disk, options, segments, .. } = &self.reader;
        let newest = segments.lock().values().next_back().copied();
        let is_writable = |segment: &Segment| {
            self.writer.is_some() && segment.used_bytes < options.segment_bytes.max(1)
        };
        if let Some(segment) = newest.filter(is_writable) {
            return Ok(segment);
        }
        let number = newest.map_or(1, |segment| segment.id.number + 1);
        let segment = Segment { id: SegmentId::new(number, disk.generate_salt()), used_bytes: 0 };
        let name = segment.id.format_file_name(options.name_prefix);
        let mut mode = WriteMode::Create;
        if let Some(spare_name) = self.spare_file_names.pop()
            && rename_existing_file(&**disk, &spare_name, &name)?
        {
            mode = WriteMode::Overwrite;
        }
        let writer = disk.open_writer(&name, mode)?;
        disk.sync_directory()?;
        self.writer = Some(writer);
        segments.lock().insert(number, segment);
        Ok(segment)
    }
}

/// Reads records on any thread, concurrently with appends and removals.
#[derive(Clone)]
pub struct LogReader {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    segments: Arc<Mutex<BTreeMap<u64, Segment>>>,
    is_cached: bool,
}

impl LogReader {
    /// For large, scattered records that are read once. Appends bypass the page cache, so a cached read
    /// would allocate pages for them and for the read-ahead. See `journal/catch-up.md`.
    pub fn disable_cache(self) -> Self {
        Self { is_cached: false, ..self }
    }

    /// Returns `None` if the record was removed or is corrupt.
    pub fn read_record(&self, location: LogLocation) -> Result<Option<LogRecord>, StorageError> {
        let end = location.offset.saturating_add(location.length.into());
        let segment = self.segments.lock().get(&location.segment).copied();
        let Some(Segment { id, .. }) = segment.filter(|segment| end <= segment.used_bytes) else {
            return Ok(None);
        };
        let mut bytes = vec![0; location.length as usize];
        let name = id.format_file_name(self.options.name_prefix);
        let reader = if self.is_cached {
            self.disk.open_reader(&name)
        } else {
            self.disk.open_uncached_reader(&name)
        };
        if let Err(error) = reader.and_then(|reader| reader.read_at(location.offset, &mut bytes)) {
            return match StorageError::from_read_error(&name, error) {
                StorageError::Corrupt { .. } => Ok(None),
                error => Err(error),
            };
        }
        let bytes = Bytes::from(bytes);
        Ok(decode_record(id, location.offset, &bytes).map(|record| LogRecord {
            header: record.header.to_vec(),
            payload: bytes.slice_ref(record.payload),
        }))
    }
}

/// Returns false if `old_name` is missing, as after an operator has deleted it to free space.
fn rename_existing_file(disk: &dyn Disk, old_name: &str, new_name: &str) -> std::io::Result<bool> {
    match disk.rename_file(old_name, new_name) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}
