//! The disk implementations and atomic files.

use std::{collections::BTreeSet, sync::Arc};

use mergeledger_storage::*;

fn check_atomic_files(disk: &dyn Disk) {
    assert_eq!(read_atomic_file(disk, "state").unwrap(), None);
    for length in [0, 1, PAGE_BYTES - 28, PAGE_BYTES, (1 << 20) - 28, (3 << 20) + 5] {
        let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        write_atomic_file(disk, "state", &bytes).unwrap();
        assert_eq!(read_atomic_file(disk, "state").unwrap(), Some(bytes));
    }
    assert_eq!(disk.list_files("").unwrap(), ["state"]);
    assert!(disk.get_free_bytes().unwrap() > 0);
    disk.remove_file("state").unwrap();
    disk.remove_file("state").unwrap();
    assert_eq!(disk.list_files("").unwrap(), [""; 0]);
}

#[test]
fn atomic_files_round_trip_on_both_disks() {
    let directory = tempfile::tempdir().unwrap();
    check_atomic_files(&FileDisk::open(directory.path().join("missing/data")).unwrap());
    check_atomic_files(&MemoryDisk::new(1));
}

#[test]
fn shared_reader_follows_renames_and_removals() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    let get_length = |name| disk.open_shared_reader(name).and_then(|it| it.get_length()).ok();
    for (name, length) in [("first", 1), ("second", 2)] {
        std::fs::write(directory.path().join(name), vec![0; length]).unwrap();
    }
    assert_eq!(["first", "second"].map(get_length), [Some(1), Some(2)]);
    disk.rename_file("first", "second").unwrap();
    assert_eq!(["first", "second"].map(get_length), [None, Some(1)]);
    disk.remove_file("second").unwrap();
    assert_eq!(get_length("second"), None);
}

/// tmpfs has no device, and depending on the kernel it rejects or ignores the flag for direct I/O.
#[test]
#[cfg(target_os = "linux")]
fn atomic_files_and_the_log_work_on_tmpfs() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    check_atomic_files(&*disk);

    let options = LogOptions { name_prefix: "log", segment_bytes: 1 };
    let (mut log, _) = Log::open(disk.clone(), options, |_, _, _| Ok(())).unwrap();
    for index in 0..4 {
        let record = LogRecord { header: vec![index], payload: vec![index; 5_000].into() };
        let location = log.append(&[record]).unwrap()[0];
        log.remove_segments_before(location.segment - 1).unwrap();
    }
    let mut headers = Vec::new();
    Log::open(disk, options, |_, header, _| {
        headers.push(header[0]);
        Ok(())
    })
    .unwrap();
    assert_eq!(headers, [2, 3]);
}

#[test]
fn directory_is_locked_until_the_disk_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    let error = FileDisk::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("locked by another process"), "{error}");
    drop(disk);
    FileDisk::open(directory.path()).unwrap();
}

#[test]
fn interrupted_write_leaves_the_old_or_the_new_content() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..400 {
        let disk = MemoryDisk::new(seed);
        write_atomic_file(&disk, "state", &[1; 6_000]).unwrap();
        disk.fail_after_operations(seed % 7);
        let is_confirmed = write_atomic_file(&disk, "state", &[2; 9_000]).is_ok();
        disk.crash();
        let bytes = read_atomic_file(&disk, "state").unwrap().unwrap();
        assert!(bytes == [2; 9_000] || (bytes == [1; 6_000] && !is_confirmed));
        outcomes.insert((is_confirmed, bytes[0]));
    }
    assert_eq!(outcomes, BTreeSet::from([(false, 1), (false, 2), (true, 2)]));
}

#[test]
fn full_disk_keeps_the_old_content_and_leaks_no_space() {
    let disk = MemoryDisk::new(1);
    disk.set_capacity_bytes(2 * PAGE_BYTES as u64);
    write_atomic_file(&disk, "state", b"old").unwrap();
    assert!(matches!(write_atomic_file(&disk, "state", &[0; 9_000]), Err(StorageError::NoSpace)));
    assert_eq!(read_atomic_file(&disk, "state").unwrap().unwrap(), b"old");
    assert_eq!(disk.get_used_bytes(), PAGE_BYTES as u64);
}

#[test]
fn every_corrupt_byte_of_an_atomic_file_is_detected() {
    for offset in 0..28 + 7 {
        let disk = MemoryDisk::new(1);
        write_atomic_file(&disk, "state", b"content").unwrap();
        disk.corrupt_byte("state", offset);
        assert!(matches!(read_atomic_file(&disk, "state"), Err(StorageError::Corrupt { .. })));
    }
}

#[test]
fn simulated_crash_keeps_drops_or_tears_unsynced_writes() {
    #[repr(align(4096))]
    struct AlignedPages([u8; 2 * PAGE_BYTES]);

    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let disk = MemoryDisk::new(seed);
        let mut writer = disk.open_writer("file", WriteMode::Create).unwrap();
        writer.write_pages(0, &AlignedPages([1; _]).0).unwrap();
        writer.sync_data().unwrap();
        disk.sync_directory().unwrap();
        writer.write_pages(PAGE_BYTES as u64, &AlignedPages([2; _]).0[..PAGE_BYTES]).unwrap();
        disk.crash();

        let mut bytes = [0; 2 * PAGE_BYTES];
        disk.open_reader("file").unwrap().read_at(0, &mut bytes).unwrap();
        assert_eq!(bytes[..PAGE_BYTES], [1; PAGE_BYTES]);
        outcomes.insert((bytes[PAGE_BYTES..] == [2; PAGE_BYTES], bytes[PAGE_BYTES..].contains(&2)));
    }
    assert_eq!(outcomes, BTreeSet::from([(false, false), (false, true), (true, true)]));
}
