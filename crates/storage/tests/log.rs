//! The write-ahead log under crashes, corruption and lack of space.

use std::sync::Arc;

use mergeledger_storage::*;
use proptest::prelude::*;

type Entries = Vec<(LogLocation, LogRecord)>;

const OPTIONS: LogOptions = LogOptions { name_prefix: "log", segment_bytes: 5 * PAGE_BYTES as u64 };

fn open_log(disk: Arc<dyn Disk>) -> (Log, LogRecovery, Entries) {
    let mut entries = Vec::new();
    let (log, recovery) = Log::open(disk, OPTIONS, |location, header, payload| {
        entries.push((
            location,
            LogRecord { header: header.to_vec(), payload: payload.to_vec().into() },
        ));
        Ok(())
    })
    .unwrap();
    assert_eq!(recovery.record_count, entries.len() as u64);
    assert!(entries.is_sorted_by_key(|entry| entry.0));
    (log, recovery, entries)
}

#[test]
fn unreadable_page_is_corruption_unless_it_may_hold_the_last_append() {
    let disk = MemoryDisk::new(0);
    let (mut log, ..) = open_log(Arc::new(disk.clone()));
    let locations = [0, 1, 2].map(|number| log.append(&[create_record(number, 9)]).unwrap()[0]);
    let name = disk.list_files("").unwrap().remove(0);
    disk.set_unreadable_offset(&name, Some(locations[1].offset));
    assert_eq!(log.create_reader().read_record(locations[1]).unwrap(), None);
    let (_, recovery, entries) = open_log(Arc::new(disk.clone()));
    assert!(recovery.has_corruption);
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.0)), [locations[0], locations[2]]);

    disk.set_unreadable_offset(&name, Some(locations[2].offset));
    let error = Log::open(Arc::new(disk), OPTIONS, |_, _, _| Ok(())).err().unwrap();
    assert!(error.to_string().contains(&format!("{name} is corrupt: the page at offset 8192")));
}

fn create_record(number: usize, payload_bytes: usize) -> LogRecord {
    let payload = (0..payload_bytes).map(|index| (index * 31 + number) as u8).collect();
    LogRecord { header: number.to_le_bytes().to_vec(), payload }
}

fn append_records(log: &mut Log, records: &[LogRecord]) -> Result<Entries, StorageError> {
    Ok(log.append(records)?.into_iter().zip(records.iter().cloned()).collect())
}

/// Each append takes three pages, so each segment has two.
fn fill_log(log: &mut Log, append_count: usize) -> Entries {
    let append = |number| append_records(log, &[create_record(number, 9_000)]).unwrap();
    (0..append_count).flat_map(append).collect()
}

#[derive(Clone, Debug)]
enum Action {
    Append { payload_lengths: Vec<usize> },
    RemoveSegments { kept_count: usize },
    Restart { is_power_loss: bool },
    FailAfter(u64),
    SetFreeBytes(u64),
}

fn generate_action() -> impl Strategy<Value = Action> {
    let payload_lengths = prop::collection::vec(prop_oneof![0..50_usize, 0..9_000_usize], 0..4);
    prop_oneof![
        12 => payload_lengths.prop_map(|payload_lengths| Action::Append { payload_lengths }),
        2 => (0..3_usize).prop_map(|kept_count| Action::RemoveSegments { kept_count }),
        1 => any::<bool>().prop_map(|is_power_loss| Action::Restart { is_power_loss }),
        3 => (0..8_u64).prop_map(Action::FailAfter),
        1 => prop_oneof![0..20_000_u64, Just(1 << 30)].prop_map(Action::SetFreeBytes),
    ]
}

struct Harness {
    disk: MemoryDisk,
    log: Log,
    durable: Entries,
}

impl Harness {
    fn run_action(&mut self, step: usize, action: Action) {
        let is_power_loss = !step.is_multiple_of(3);
        match action {
            Action::Append { payload_lengths } => {
                let records: Vec<_> =
                    payload_lengths.iter().map(|&length| create_record(step, length)).collect();
                match append_records(&mut self.log, &records) {
                    Ok(entries) => self.durable.extend(entries),
                    Err(StorageError::NoSpace) => {}
                    Err(_) => self.restart_log(is_power_loss, &records, 0),
                }
            }
            Action::RemoveSegments { kept_count } => {
                let segments = self.log.get_segments();
                let first_kept =
                    segments.iter().rev().nth(kept_count).map_or(0, |segment| segment.0);
                match self.log.remove_segments_before(first_kept) {
                    Ok(()) => self.durable.retain(|entry| entry.0.segment >= first_kept),
                    Err(_) => self.restart_log(is_power_loss, &[], first_kept),
                }
            }
            Action::Restart { is_power_loss } => self.restart_log(is_power_loss, &[], 0),
            Action::FailAfter(operation_count) => self.disk.fail_after_operations(operation_count),
            Action::SetFreeBytes(bytes) => {
                self.disk.set_capacity_bytes(self.disk.get_used_bytes() + bytes)
            }
        }
    }

    /// `pending` may be recovered, entirely or not at all. Segments before `first_kept` may be gone.
    fn restart_log(&mut self, is_power_loss: bool, pending: &[LogRecord], first_kept: u64) {
        if is_power_loss {
            self.disk.crash()
        } else {
            self.disk.clear_failure()
        }
        let (log, recovery, entries) = open_log(Arc::new(self.disk.clone()));
        assert!(!recovery.has_corruption);
        let first_segment = log.get_segments().first().map_or(0, |segment| segment.0);
        self.durable.retain(|entry| entry.0.segment >= first_kept.min(first_segment));
        let (confirmed, extra) = entries.split_at(self.durable.len());
        assert_eq!(confirmed, self.durable);
        assert!(extra.is_empty() || extra.iter().map(|entry| &entry.1).eq(pending));
        for (location, record) in &entries {
            assert_eq!(log.create_reader().read_record(*location).unwrap().as_ref(), Some(record));
        }
        (self.log, self.durable) = (log, entries);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 8, ..ProptestConfig::default() })]

    #[test]
    fn synced_records_survive_every_crash(seed: u64, actions in prop::collection::vec(generate_action(), 0..60)) {
        let disk = MemoryDisk::new(seed);
        let mut harness = Harness { log: open_log(Arc::new(disk.clone())).0, disk, durable: Vec::new() };
        for (step, action) in actions.into_iter().enumerate() {
            harness.run_action(step, action);
        }
        harness.restart_log(true, &[], 0);
    }

    #[test]
    fn corruption_drops_only_the_corrupt_appends(seed: u64) {
        let disk = MemoryDisk::new(seed);
        let written = fill_log(&mut open_log(Arc::new(disk.clone())).0, 7);
        disk.corrupt_random_range("log").unwrap();
        let (_, recovery, entries) = open_log(Arc::new(disk));
        prop_assert!(entries.len() >= written.len() - 2);
        prop_assert!(entries.iter().all(|entry| written.contains(entry)));
        prop_assert_eq!(recovery.has_corruption, !written.starts_with(&entries));
    }
}

#[test]
fn torn_tail_is_not_corruption_after_later_restarts() {
    let disk = MemoryDisk::new(1);
    let written = fill_log(&mut open_log(Arc::new(disk.clone())).0, 2);
    disk.corrupt_byte(&disk.list_files("log").unwrap()[0], written[1].0.offset as usize + 100);
    let (mut log, recovery, _) = open_log(Arc::new(disk.clone()));
    assert_eq!(
        recovery,
        LogRecovery { record_count: 1, has_torn_tail: true, has_corruption: false }
    );

    fill_log(&mut log, 1);
    let (_, recovery, _) = open_log(Arc::new(disk));
    assert_eq!(recovery, LogRecovery { record_count: 2, ..LogRecovery::default() });
}

#[test]
fn torn_retry_never_mixes_records_of_two_attempts() {
    // The first two records end at sector boundaries.
    let create_records = |number| [444, 488, 9_000].map(|length| create_record(number, length));
    for seed in 0..500 {
        let disk = MemoryDisk::new(seed);
        let (mut log, ..) = open_log(Arc::new(disk.clone()));
        disk.set_capacity_bytes(PAGE_BYTES as u64);
        assert!(matches!(log.append(&create_records(1)), Err(StorageError::NoSpace)));
        let retried = &create_records(2)[..2];
        disk.fail_after_operations(1);
        log.append(retried).unwrap_err();
        disk.crash();
        let entries = open_log(Arc::new(disk)).2;
        assert!(entries.is_empty() || entries.iter().map(|entry| &entry.1).eq(retried));
    }
}

#[test]
fn recycled_file_never_yields_its_old_records() {
    let disk = MemoryDisk::new(1);
    let (mut log, ..) = open_log(Arc::new(disk.clone()));
    let old_entries = fill_log(&mut log, 6);
    log.remove_segments_before(u64::MAX).unwrap();
    assert_eq!(log.get_segments(), [(3, 6 * PAGE_BYTES as u64)]);
    let used_bytes = disk.get_used_bytes();
    let new_entries = fill_log(&mut log, 1);

    assert_eq!(disk.get_used_bytes(), used_bytes);
    assert_eq!(log.create_reader().read_record(old_entries[2].0).unwrap(), None);
    assert_eq!(open_log(Arc::new(disk)).2, [&old_entries[4..], &new_entries].concat());
}

#[test]
fn deleted_spare_and_obsolete_files_cause_no_error() {
    let disk = MemoryDisk::new(0);
    let (mut log, ..) = open_log(Arc::new(disk.clone()));
    let last_segment = fill_log(&mut log, 6)[5].0.segment;
    disk.remove_file(&disk.list_files("").unwrap()[0]).unwrap();
    log.remove_segments_before(last_segment).unwrap();
    let spare_names = disk.list_files("log-spare-").unwrap();
    assert_eq!(spare_names.len(), 1);
    disk.remove_file(&spare_names[0]).unwrap();
    let expected = fill_log(&mut log, 2);
    assert_eq!(open_log(Arc::new(disk)).2[2..], expected);
}

#[test]
fn reader_rejects_corrupt_records_and_invalid_locations() {
    let disk = MemoryDisk::new(1);
    let (mut log, ..) = open_log(Arc::new(disk.clone()));
    let location = fill_log(&mut log, 1)[0].0;
    disk.corrupt_byte(&disk.list_files("log").unwrap()[0], 5_000);
    for location in [
        location,
        LogLocation { offset: u64::MAX, ..location },
        LogLocation { length: u32::MAX, ..location },
    ] {
        assert_eq!(log.create_reader().read_record(location).unwrap(), None);
    }
}

#[test]
fn failed_sync_fails_all_later_appends() {
    let disk = MemoryDisk::new(1);
    let (mut log, ..) = open_log(Arc::new(disk.clone()));
    fill_log(&mut log, 1);
    disk.fail_after_operations(1);
    assert!(matches!(log.append(&[create_record(1, 1)]), Err(StorageError::Io(_))));
    disk.clear_failure();
    assert!(matches!(log.append(&[create_record(1, 1)]), Err(StorageError::Io(_))));
}

#[test]
fn log_works_on_a_real_directory() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, ..) = open_log(Arc::new(FileDisk::open(directory.path()).unwrap()));
    let mut written = fill_log(&mut log, 6);
    log.remove_segments_before(3).unwrap();
    written.extend(
        append_records(&mut log, &[create_record(1, 3 << 20), create_record(2, 0)]).unwrap(),
    );
    assert_eq!(
        log.create_reader().read_record(written[6].0).unwrap().as_ref(),
        Some(&written[6].1)
    );
    drop(log);
    assert_eq!(open_log(Arc::new(FileDisk::open(directory.path()).unwrap())).2, written[4..]);
}
