//! The sequencer's files, and the queue of writes to them.
//!
//! - The log `sequencer-log*` holds a member's snapshots and entries, and the promised ballot. Each
//!   write is one record, so a gap between records is corruption and never a torn write.
//! - The file `sequencer-marker` holds the lineage that the node follows, the nodes it knows, and
//!   the revoked certificates.
//!
//! Raft terms and votes are not stored, because no member outlives its process.

use std::{fmt, sync::Arc};

use mergeledger_protocol::{config::NodeRecord, extensible};
use mergeledger_storage::{
    Disk, Log, LogOptions, LogRecord, StorageError, check_format_version, read_atomic_file,
    write_atomic_file,
};
use mergeledger_types::{MonotonicTime, NodeId};
use serde::{Deserialize, Serialize};

use crate::SequencerOutput;
use crate::ancestry::PromisedBallots;
use crate::context::Context;
use crate::marker::Marker;
use crate::released::{self, LogConverter};
use crate::revocations::Revocations;
use crate::state::{Ballot, State};
use crate::voter_log::{LogAppend, LogEntry, VoterLog};

const FORMAT_VERSION: u8 = mergeledger_storage::FORMAT_VERSION as u8;
const LOG_NAME_PREFIX: &str = "sequencer-log";
const MARKER_FILE_NAME: &str = "sequencer-marker";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MarkerFile {
    pub marker: Marker,
    pub config_version: u64,
    pub nodes: Vec<NodeRecord>,
    pub voters: Vec<NodeId>,
    #[serde(default)]
    pub revocations: Revocations,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// With `sequence`, identifies the previous record.
    boot_nonce: u64,
    sequence: u64,
    promised_ballot: Ballot,
    /// Replaces the whole log, before `appends`.
    snapshot: Option<VoterLog>,
    appends: Vec<LogAppend>,
}

#[derive(Default)]
pub(crate) struct StoredState {
    pub marker_file: MarkerFile,
    pub promised_ballot: Ballot,
    pub promised_ballots: PromisedBallots,
    pub log: Option<VoterLog>,
    /// The boot nonce and sequence number of the last record in `log`.
    last_record_id: (u64, u64),
    /// Present while the entries of `log` have a released format.
    converter: Option<LogConverter>,
}

impl StoredState {
    /// Returns the newest committed position in either file. The marker file is rarely written.
    pub fn compute_marker(&self) -> Marker {
        let marker = self.marker_file.marker;
        match self.log.as_ref().map(|log| &log.state) {
            // An initial snapshot is committed only together with the next entry.
            Some(state) if state.position != state.get_generation_start() => {
                marker.advance_to(state)
            }
            _ => marker,
        }
    }

    /// Returns whether `node` has a log, and is a voter according to the newer of the two files.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.log.as_ref().map(VoterLog::create_summary).is_some_and(|log| {
            if self.marker_file.marker.get_position() > Some(log.last_position) {
                self.marker_file.voters.contains(&node)
            } else {
                log.voter_sets.concat().contains(&node)
            }
        })
    }

    fn finish_conversion(&mut self, node: Option<NodeId>) -> Result<(), StorageError> {
        let Some((converter, log)) = self.converter.take().zip(self.log.as_mut()) else {
            return Ok(());
        };
        let result = converter.convert_tail(log);
        // A former voter's log ends before the lock's release, and no recovery needs it.
        if result.is_err() && node.is_some_and(|node| !self.is_voter(node)) {
            self.log = None;
            return Ok(());
        }
        result
    }

    fn replay_record(&mut self, format_version: u8, record: Record) {
        self.promised_ballot = self.promised_ballot.max(record.promised_ballot);
        if record.snapshot.is_some() {
            self.promised_ballots = PromisedBallots::default();
        }
        self.promised_ballots.insert_ballot(record.promised_ballot);
        let id = (record.boot_nonce, record.sequence);
        // A write that was repeated after a full disk can appear twice.
        if id == self.last_record_id {
            return;
        }
        let is_continuous =
            record.snapshot.is_some() || self.last_record_id == (id.0, id.1.wrapping_sub(1));
        if let Some(mut log) = record.snapshot {
            self.converter = (format_version <= released::LAST_FORMAT_VERSION)
                .then(|| LogConverter::convert_snapshot(&mut log.state));
            self.log = Some(log);
        }
        let Some(log) = &mut self.log else { return };
        if is_continuous {
            self.last_record_id = id;
        }
        // One process writes a snapshot and its appends, so they have one format.
        let mut apply_entry = |state: &mut State, entry: &LogEntry| match &mut self.converter {
            Some(converter) => converter.apply_entry(state, entry),
            None => state.apply_entry(&entry.decode()),
        };
        for append in record.appends {
            log.is_corrupt =
                log.is_corrupt || !is_continuous || !log.replay_append(append, &mut apply_entry);
        }
    }
}

/// A blocking write. Run it off the event loop.
pub struct WriteJob(Box<Write>);

pub struct WriteResult {
    /// Without the parts that have succeeded.
    write: Box<Write>,
    result: Result<(), StorageError>,
}

struct Write {
    disk: Arc<dyn Disk>,
    log: Log,
    record: Option<Record>,
    marker_file: Option<MarkerFile>,
}

impl WriteJob {
    pub fn run(self) -> WriteResult {
        let mut write = self.0;
        let result = write.write_record().and_then(|()| write.write_marker_file());
        WriteResult { write, result }
    }
}

impl Write {
    fn write_record(&mut self) -> Result<(), StorageError> {
        let Some(record) = &self.record else { return Ok(()) };
        let log_record =
            LogRecord { header: vec![FORMAT_VERSION], payload: extensible::encode(record).into() };
        let locations = self.log.append(&[log_record])?;
        if self.record.take().is_some_and(|record| record.snapshot.is_some()) {
            self.log.remove_segments_before(locations[0].segment)?;
        }
        Ok(())
    }

    fn write_marker_file(&mut self) -> Result<(), StorageError> {
        let Some(marker_file) = &self.marker_file else { return Ok(()) };
        write_atomic_file(
            &*self.disk,
            MARKER_FILE_NAME,
            &[vec![FORMAT_VERSION], extensible::encode(marker_file)].concat(),
        )?;
        self.marker_file = None;
        Ok(())
    }
}

impl fmt::Debug for WriteJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("WriteJob").finish_non_exhaustive()
    }
}

impl fmt::Debug for WriteResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("WriteResult").field("result", &self.result).finish_non_exhaustive()
    }
}

/// Identifies the log record that will contain a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteTicket(u64);

/// Makes changes durable in order, and merges those that arrive during a write.
pub(crate) struct WriteQueue {
    /// `None` while a job has it.
    idle_write: Option<Box<Write>>,
    pending_record: Option<Record>,
    pending_marker_file: Option<MarkerFile>,
    promised_ballot: Ballot,
    promised_ballots: PromisedBallots,
    started_ticket: WriteTicket,
    durable_ticket: WriteTicket,
    /// When the unfinished write was first attempted.
    write_start_time: Option<MonotonicTime>,
    /// The log counts as failed from then on, unless the unfinished write succeeds.
    log_failure_time: Option<MonotonicTime>,
    retry_time: MonotonicTime,
    is_writing_marker: bool,
    is_lineage_durable: bool,
}

impl WriteQueue {
    pub fn open(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
    ) -> Result<(Self, StoredState), StorageError> {
        Self::open_for_node(disk, segment_bytes, None)
    }

    /// An unknown `node` counts as a voter.
    pub fn open_for_node(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        node: Option<NodeId>,
    ) -> Result<(Self, StoredState), StorageError> {
        let mut stored =
            StoredState { marker_file: read_marker_file(&*disk)?, ..Default::default() };
        let mut newest_version = FORMAT_VERSION;
        let options = LogOptions { name_prefix: LOG_NAME_PREFIX, segment_bytes };
        let (log, _) = Log::open(disk.clone(), options, |_, header, payload| {
            let version = header.first().copied().unwrap_or_default();
            newest_version = newest_version.max(version);
            if newest_version == FORMAT_VERSION {
                let record = match version {
                    ..=released::LAST_FORMAT_VERSION => released::decode_record(version, payload)?,
                    _ => extensible::decode(payload)?,
                };
                stored.replay_record(version, record);
            }
            Ok(())
        })?;
        check_format_version(LOG_NAME_PREFIX, newest_version.into())?;
        stored.finish_conversion(node)?;
        let queue = Self {
            idle_write: Some(Box::new(Write { disk, log, record: None, marker_file: None })),
            pending_record: None,
            pending_marker_file: None,
            promised_ballot: stored.promised_ballot,
            promised_ballots: stored.promised_ballots.clone(),
            started_ticket: WriteTicket::default(),
            durable_ticket: WriteTicket::default(),
            write_start_time: None,
            log_failure_time: None,
            retry_time: MonotonicTime::default(),
            is_writing_marker: false,
            is_lineage_durable: matches!(stored.marker_file.marker, Marker::Present { .. }),
        };
        Ok((queue, stored))
    }

    pub fn push_snapshot(&mut self, log: VoterLog) {
        self.promised_ballots = PromisedBallots::default();
        self.promised_ballots.insert_ballot(self.promised_ballot);
        self.pending_record = Some(Record { snapshot: Some(log), ..Record::default() });
    }

    pub fn push_append(&mut self, append: LogAppend) {
        self.pending_record.get_or_insert_default().appends.push(append);
    }

    pub fn push_promise(&mut self, ballot: Ballot) {
        self.promised_ballot = ballot;
        self.promised_ballots.insert_ballot(ballot);
        self.pending_record.get_or_insert_default();
    }

    pub fn push_marker_file(&mut self, marker_file: MarkerFile) {
        self.pending_marker_file = Some(marker_file);
    }

    pub fn get_promised_ballot(&self) -> Ballot {
        self.promised_ballot
    }

    pub fn get_promised_ballots(&self) -> &PromisedBallots {
        &self.promised_ballots
    }

    /// Returns the ticket that covers every change to the log so far.
    pub fn get_last_ticket(&self) -> WriteTicket {
        WriteTicket(self.started_ticket.0 + u64::from(self.pending_record.is_some()))
    }

    pub fn is_durable(&self, ticket: WriteTicket) -> bool {
        ticket <= self.durable_ticket
    }

    pub fn is_lineage_durable(&self) -> bool {
        self.is_lineage_durable
    }

    /// Returns whether the disk is full, or too slow for a voter.
    pub fn is_stalled(&self, context: &Context) -> bool {
        self.write_start_time
            .is_some_and(|time| context.now - time >= context.limits.recovery_timeout)
    }

    /// Returns whether a record has lacked space for `recovery_timeout`, or a write has hung for
    /// `voter_replacement_timeout`. A disk that is only stalled may still complete a majority.
    pub fn has_log_failed(&self, context: &Context) -> bool {
        self.log_failure_time.is_some_and(|time| context.now >= time)
    }

    fn schedule_log_failure(&mut self, time: MonotonicTime) {
        self.log_failure_time = Some(self.log_failure_time.map_or(time, |it| it.min(time)));
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        WriteResult { write, result }: WriteResult,
    ) {
        if write.record.is_none() {
            self.durable_ticket = self.started_ticket;
            self.log_failure_time = None;
        } else {
            self.schedule_log_failure(context.now + context.limits.recovery_timeout);
        }
        self.is_lineage_durable |= self.is_writing_marker && write.marker_file.is_none();
        self.idle_write = Some(write);
        match result {
            Ok(()) => self.write_start_time = None,
            Err(StorageError::NoSpace) => {
                self.retry_time = context.now + context.limits.retry_interval
            }
            Err(error) => {
                context.stop_process(format!("the sequencer cannot write to disk: {error}"))
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let has_work = self.write_start_time.is_some()
            || self.pending_record.is_some()
            || self.pending_marker_file.is_some();
        let is_ready = |_: &mut _| has_work && context.poll_deadline(self.retry_time);
        let Some(mut write) = self.idle_write.take_if(is_ready) else { return };
        if write.record.is_none()
            && let Some(record) = self.pending_record.take()
        {
            self.started_ticket.0 += 1;
            write.record = Some(Record {
                boot_nonce: context.boot_nonce,
                sequence: self.started_ticket.0,
                promised_ballot: self.promised_ballot,
                ..record
            });
        }
        write.marker_file = self.pending_marker_file.take().or(write.marker_file.take());
        self.is_writing_marker = write.marker_file.is_some();
        self.write_start_time.get_or_insert(context.now);
        self.schedule_log_failure(context.now + context.limits.voter_replacement_timeout);
        context.outputs.push(SequencerOutput::Write(WriteJob(write)));
    }
}

pub(crate) fn has_released_marker_file(disk: &dyn Disk) -> bool {
    let bytes = read_atomic_file(disk, MARKER_FILE_NAME).ok().flatten().unwrap_or_default();
    bytes.first().is_some_and(|&version| version <= released::LAST_FORMAT_VERSION)
}

fn read_marker_file(disk: &dyn Disk) -> Result<MarkerFile, StorageError> {
    let corrupt_file = MarkerFile { marker: Marker::Corrupt, ..MarkerFile::default() };
    let bytes = match read_atomic_file(disk, MARKER_FILE_NAME) {
        Ok(Some(bytes)) => bytes,
        Ok(None) => return Ok(MarkerFile::default()),
        Err(StorageError::Corrupt { .. }) => return Ok(corrupt_file),
        Err(error) => return Err(error),
    };
    let Some((&version, body)) = bytes.split_first() else { return Ok(corrupt_file) };
    check_format_version(MARKER_FILE_NAME, version.into())?;
    let file =
        if version == 1 { released::decode_marker_file_v1(body) } else { extensible::decode(body) };
    Ok(file.unwrap_or(corrupt_file))
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::config::{CertificateRecord, ClusterConfig};
    use mergeledger_protocol::extensible::{decode, encode};
    use mergeledger_storage::MemoryDisk;
    use mergeledger_types::{ClusterId, Role, ShardCount};
    use proptest::prelude::*;

    use super::*;
    use crate::fixtures::{create_entries, create_messages};
    use crate::state::Entry;

    fn create_snapshot_record() -> Record {
        let node =
            NodeRecord { id: NodeId(0), row: 0, address: "a:1".into(), accepts_replicas: true };
        let genesis =
            ClusterConfig::new(ClusterId(1), vec![node], 1, ShardCount(1), Default::default());
        Record {
            sequence: 1,
            snapshot: Some(VoterLog::new(State::new(genesis))),
            ..Record::default()
        }
    }

    fn create_append_record(sequence: u64, first_index: u64, terms: &[u64]) -> Record {
        let entries = terms.iter().map(|&term| LogEntry { term, bytes: Entry::Barrier.encode() });
        let append = LogAppend { first_index, entries: entries.collect(), commit_index: 0 };
        Record { sequence, appends: vec![append], ..Record::default() }
    }

    /// Returns the terms of the entries, and whether the log is corrupt.
    fn replay_after_snapshot(records: impl IntoIterator<Item = Record>) -> (Vec<u64>, bool) {
        let mut stored = StoredState::default();
        stored.replay_record(FORMAT_VERSION, create_snapshot_record());
        records.into_iter().for_each(|record| stored.replay_record(FORMAT_VERSION, record));
        let log = stored.log.unwrap();
        (log.tail.iter().map(|entry| entry.term).collect(), log.is_corrupt)
    }

    #[test]
    fn replay_overwrites_a_suffix_and_skips_a_repeated_record() {
        let records = [(2, 1, &[2, 2, 2][..]), (3, 2, &[3]), (3, 2, &[3]), (4, 3, &[3])];
        let records =
            records.map(|(sequence, index, terms)| create_append_record(sequence, index, terms));
        assert_eq!(replay_after_snapshot(records), (vec![2, 3, 3], false));
    }

    #[test]
    fn replay_ends_at_a_missing_record_even_if_the_indexes_are_contiguous() {
        let records = [create_append_record(2, 1, &[2, 2]), create_append_record(4, 3, &[3])];
        assert_eq!(replay_after_snapshot(records), (vec![2, 2], true));
    }

    #[test]
    fn locked_log_of_a_release_is_refused_on_a_voter_and_discarded_on_a_former_voter() {
        let mut record = create_snapshot_record();
        let lock =
            CertificateRecord { name: "\0replay lock ".into(), role: Role::Admin, scope: None };
        record.snapshot.as_mut().unwrap().state.edit_config().certificates.push(lock);
        let disk = Arc::new(MemoryDisk::new(0));
        let mut log = WriteQueue::open(disk.clone(), 4096).unwrap().0.idle_write.unwrap().log;
        log.append(&[LogRecord { header: vec![2], payload: encode(&record).into() }]).unwrap();

        let open_as = |node| WriteQueue::open_for_node(disk.clone(), 4096, Some(NodeId(node)));
        assert!(matches!(open_as(0), Err(StorageError::UnfinishedReplay)));
        assert_eq!(open_as(1).unwrap().1.log, None);
    }

    #[test]
    fn open_refuses_newer_formats() {
        let assert_refused = |disk: Arc<MemoryDisk>| {
            let result = WriteQueue::open(disk, 4096);
            let Err(StorageError::NewerFormat { version, .. }) = result else { panic!() };
            assert_eq!(version, u32::from(FORMAT_VERSION) + 1);
        };
        let disk = Arc::new(MemoryDisk::new(0));
        write_atomic_file(&*disk, MARKER_FILE_NAME, &[FORMAT_VERSION + 1]).unwrap();
        assert_refused(disk);

        let disk = Arc::new(MemoryDisk::new(0));
        let mut log = WriteQueue::open(disk.clone(), 4096).unwrap().0.idle_write.unwrap().log;
        log.append(&[LogRecord { header: vec![FORMAT_VERSION + 1], payload: Default::default() }])
            .unwrap();
        assert_refused(disk);
    }

    proptest! {
        #[test]
        fn records_round_trip(sequence: u64, first_index: u64, terms: Vec<u64>) {
            let snapshot = create_snapshot_record().snapshot;
            let record = Record { snapshot, ..create_append_record(sequence, first_index, &terms) };
            prop_assert_eq!(extensible::decode(&extensible::encode(&record)), Ok(record));
        }

        #[test]
        fn corrupted_encoding_is_rejected_or_round_trips(index: prop::sample::Index, byte: u8) {
            fn check_decoder<T>(value: T, index: prop::sample::Index, byte: u8) -> bool
            where
                T: Serialize + serde::de::DeserializeOwned + PartialEq,
            {
                let mut bytes = encode(&value);
                *index.get_mut(&mut bytes) = byte;
                decode::<T>(&bytes).ok().is_none_or(|value| decode(&encode(&value)) == Ok(value))
            }
            prop_assert!(check_decoder(create_snapshot_record(), index, byte));
            prop_assert!(check_decoder(MarkerFile::default(), index, byte));
            for message in create_messages() {
                prop_assert!(check_decoder(message, index, byte));
            }
            for entry in create_entries() {
                prop_assert!(check_decoder(entry, index, byte));
            }
        }
    }
}
