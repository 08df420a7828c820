//! Group commit: records queue here, and each job writes and fsyncs all of them at once.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::{decode, encode};
use mergeledger_storage::{Disk, Log, LogLocation, LogOptions, LogReader, LogRecord, StorageError};
use mergeledger_types::{MonotonicTime, ShardId};

use super::ShardLog;
use super::record::RecordHeader;
use crate::NodeLimits;
use crate::lane::Work;
use crate::limits::STORAGE_RETRY_INTERVAL;

/// Records that nobody waits for are written once they reach this size.
const LAZY_WRITE_BYTES: usize = 4 << 20;
/// The queue is long above this fraction of `max_log_queue_bytes`.
const LONG_QUEUE_DIVISOR: usize = 16;
/// A segment ends once it has this fraction of `retained_log_record_count`.
const SEGMENT_RECORD_DIVISOR: u64 = 32;

/// The bytes take disk space, and each record takes memory in the index.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogSize {
    pub byte_count: u64,
    pub record_count: u64,
}

pub(crate) struct LogWriter {
    /// `None` while a job has it.
    log: Option<Log>,
    disk: Arc<dyn Disk>,
    reader: LogReader,
    /// The scan at the start missed synced records. A later start may be able to read them.
    pub has_missed_records: bool,
    queue: Vec<(RecordHeader, Bytes)>,
    /// Includes the records of the job in flight.
    queued_bytes: usize,
    max_queue_bytes: usize,
    /// With at most this much free space, the disk counts as full.
    full_disk_free_bytes: u64,
    is_write_requested: bool,
    finished_write_count: u64,
    /// Set while the disk is full.
    retry_time: Option<MonotonicTime>,
    /// The next job removes the segments before this one.
    first_retained_segment: u64,
    /// Segment numbers and sizes, oldest first.
    segments: BTreeMap<u64, LogSize>,
    max_segment_record_count: u64,
    written_bytes: u64,
    written_record_count: u64,
    disk_free_bytes: u64,
}

pub(crate) struct LogWriteResult {
    log: Log,
    records: Vec<(RecordHeader, Bytes)>,
    locations: Result<Vec<LogLocation>, StorageError>,
    disk_free_bytes: u64,
}

impl LogWriteResult {
    pub fn count_bytes(&self) -> usize {
        self.records.iter().map(|(_, bytes)| bytes.len()).sum()
    }
}

impl LogWriter {
    /// Scans the log, and returns the index of each shard that has records in it.
    pub fn open(
        disk: Arc<dyn Disk>,
        limits: &NodeLimits,
    ) -> Result<(Self, BTreeMap<ShardId, ShardLog>), StorageError> {
        let mut shard_logs = BTreeMap::<ShardId, ShardLog>::new();
        let mut segments = BTreeMap::<u64, LogSize>::new();
        let options = LogOptions { name_prefix: "log", segment_bytes: limits.log_segment_bytes };
        let (log, recovery) =
            Log::open(Arc::clone(&disk), options, |location, header, payload| {
                let header: RecordHeader = decode(header)?;
                let shard_log = shard_logs.entry(header.get_shard()).or_default();
                shard_log.recover_record(header, location, payload);
                segments.entry(location.segment).or_default().record_count += 1;
                Ok(())
            })?;
        // Corruption needs no special repair: a starting replica fetches whatever its log lacks.
        if recovery.has_corruption {
            tracing::warn!(
                ?recovery,
                "synced records of the write-ahead log are corrupt or unreadable; check the disk, \
                 and restart the node unless a sibling supplies them"
            );
        } else {
            tracing::info!(?recovery, "opened the write-ahead log");
        }
        let writer = Self {
            reader: log.create_reader(),
            has_missed_records: recovery.has_corruption,
            segments: measure_segments(&log, &segments),
            max_segment_record_count: limits.retained_log_record_count / SEGMENT_RECORD_DIVISOR,
            log: Some(log),
            disk_free_bytes: disk.get_free_bytes()?,
            disk,
            queue: Vec::new(),
            queued_bytes: 0,
            max_queue_bytes: limits.max_log_queue_bytes,
            full_disk_free_bytes: limits.disk_reserve_bytes / 8,
            is_write_requested: false,
            finished_write_count: 0,
            retry_time: None,
            first_retained_segment: 0,
            written_bytes: 0,
            written_record_count: 0,
        };
        Ok((writer, shard_logs))
    }

    pub(super) fn queue_record(&mut self, header: RecordHeader, payload: Bytes) {
        self.queued_bytes += payload.len();
        self.queue.push((header, payload));
    }

    /// Makes the next poll write the queue, however short it is.
    pub fn request_write(&mut self) {
        self.is_write_requested = true;
    }

    pub fn remove_segments_before(&mut self, segment: u64) {
        self.first_retained_segment = segment;
        self.request_write();
    }

    pub fn create_work(&mut self, now: MonotonicTime) -> Option<Work<LogWriteResult>> {
        // A full queue stops the node, so its write must not wait for a request.
        let lazy_write_bytes = LAZY_WRITE_BYTES.min(self.max_queue_bytes);
        let is_due = match self.retry_time {
            Some(retry_time) => now >= retry_time,
            None => self.is_write_requested || self.queued_bytes >= lazy_write_bytes,
        };
        let mut log = self.log.take_if(|_| is_due)?;
        self.is_write_requested = false;
        let records = mem::take(&mut self.queue);
        let (disk, first_retained_segment) = (Arc::clone(&self.disk), self.first_retained_segment);
        Some(Box::new(move || {
            let locations = write_records(&mut log, &records, first_retained_segment);
            let disk_free_bytes = disk.get_free_bytes().unwrap_or(0);
            LogWriteResult { log, records, locations, disk_free_bytes }
        }))
    }

    /// Calls `on_durable` for each record that the job has fsynced.
    pub fn handle_result(
        &mut self,
        now: MonotonicTime,
        result: LogWriteResult,
        mut on_durable: impl FnMut(&RecordHeader, LogLocation),
    ) -> Result<(), StorageError> {
        let LogWriteResult { log, mut records, locations, disk_free_bytes } = result;
        self.segments = measure_segments(&log, &self.segments);
        let log = self.log.insert(log);
        self.disk_free_bytes = disk_free_bytes;
        match locations {
            Ok(locations) => {
                self.retry_time = None;
                self.finished_write_count += 1;
                self.written_record_count += locations.len() as u64;
                if let Some(location) = locations.first() {
                    let size = self.segments.entry(location.segment).or_default();
                    size.record_count += locations.len() as u64;
                    if size.record_count >= self.max_segment_record_count {
                        log.close_segment();
                    }
                }
                for ((header, payload), location) in records.iter().zip(locations) {
                    self.queued_bytes -= payload.len();
                    self.written_bytes += payload.len() as u64;
                    on_durable(header, location);
                }
            }
            Err(StorageError::NoSpace) => {
                if self.retry_time.replace(now + STORAGE_RETRY_INTERVAL).is_none() {
                    tracing::error!(
                        "the disk is full; this node is out of service until space is freed"
                    );
                }
                records.append(&mut self.queue);
                self.queue = records;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// While this holds, the node must create no further records.
    pub fn is_blocked(&self) -> bool {
        self.retry_time.is_some() || self.queued_bytes > self.max_queue_bytes
    }

    /// Returns whether a new record would wait noticeably for the queued ones.
    pub fn has_long_queue(&self) -> bool {
        self.queued_bytes > self.max_queue_bytes / LONG_QUEUE_DIVISOR
    }

    /// Preallocated segments can hide a full disk from the log, and an idle node writes nothing.
    pub fn is_disk_full(&self) -> bool {
        self.retry_time.is_some() || self.disk_free_bytes <= self.full_disk_free_bytes
    }

    pub fn is_write_pending(&self) -> bool {
        self.log.is_none() || self.is_write_requested
    }

    /// Returns the number of the first write that has not started.
    pub fn get_next_write_number(&self) -> u64 {
        self.finished_write_count + u64::from(self.log.is_none())
    }

    pub fn is_write_finished(&self, number: u64) -> bool {
        number < self.finished_write_count
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    pub fn get_segments(&self) -> &BTreeMap<u64, LogSize> {
        &self.segments
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.segments.values().map(|size| size.byte_count).sum()
    }

    /// Returns the payload bytes written since the node started.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn get_written_record_count(&self) -> u64 {
        self.written_record_count
    }

    pub fn get_disk_free_bytes(&self) -> u64 {
        self.disk_free_bytes
    }
}

/// Returns the current segments of `log`, with the record counts of `known_sizes`.
fn measure_segments(log: &Log, known_sizes: &BTreeMap<u64, LogSize>) -> BTreeMap<u64, LogSize> {
    let measure_segment = |(segment, byte_count)| {
        let record_count = known_sizes.get(&segment).map_or(0, |size| size.record_count);
        (segment, LogSize { byte_count, record_count })
    };
    log.get_segments().into_iter().map(measure_segment).collect()
}

fn write_records(
    log: &mut Log,
    records: &[(RecordHeader, Bytes)],
    first_retained_segment: u64,
) -> Result<Vec<LogLocation>, StorageError> {
    // Removal comes first, because it may be what makes room for the records.
    if log.get_segments().first().is_some_and(|&(segment, _)| segment < first_retained_segment) {
        log.remove_segments_before(first_retained_segment)?;
    }
    if records.is_empty() {
        return Ok(Vec::new());
    }
    let encode_record = |(header, payload): &(RecordHeader, Bytes)| LogRecord {
        header: encode(header),
        payload: payload.clone(),
    };
    log.append(&records.iter().map(encode_record).collect::<Vec<_>>())
}
