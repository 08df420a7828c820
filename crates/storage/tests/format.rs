//! The disk formats: their bytes are fixed, a newer version is refused, and garbage is survived.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use mergeledger_fixtures::check_samples;
use mergeledger_storage::*;
use mergeledger_types::*;
use proptest::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const LOG_OPTIONS: LogOptions = LogOptions { name_prefix: "log", segment_bytes: 1 << 20 };
const LOG_NAME: &str = "log-000000000001-0000000000000000.log";
const LOG_CHECKSUM_SEED: u64 = 1 << 40;
const OWN_FILES_NAME: &str = "shard-00003-own-files";
const CHECKPOINT_NAME: &str = "shard-00003-0-8192-aee954c4cd3b4d92.checkpoint";
const INDEX_NAME: &str = "shard-00003-000000000001-000000000001.0-4096-77a6d2097a8b6e01.index";
const SEGMENT_NAME: &str = "shard-00003-000000000001-000000000001.0-8192-88454ea59a06c5b2.segment";
const CATALOG_NAME: &str = "shard-00003-000000000001-000000000001.0-4096-462859617a94f86a.catalog";
const FILTER_NAME: &str = "shard-00003-000000000001-000000000001.0-4096-4cbc421d9408bc9e.filter";
const OBJECT_NAME: &str = "0000000000000005/history/00003/000000000001";

fn create_block(block: u64) -> DecidedBlock {
    let millis = 1_800_000_000_000 + block * 200;
    let create_operation = |index: u64| {
        let bits = u128::from(block * 1000 + index)
            .wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645);
        let id = if index.is_multiple_of(10) {
            bits
        } else {
            u128::from(millis - index) << 80 | bits >> 48
        };
        let leg = Leg {
            from: AccountId(index),
            to: AccountId(1 << 40),
            amount: index + 1,
            asset: AssetId(1),
        };
        Operation { id: PaymentId(id), body: if index == 7 { Body::Cancel } else { leg.into() } }
    };
    DecidedBlock {
        block: BlockNumber(block),
        timestamp_micros: millis * 1000,
        operations: (0..200).map(create_operation).collect(),
        refusals: vec![(7, Refusal { reason: RefusalReason::Cancelled, account: None })],
        ..DecidedBlock::default()
    }
}

fn create_store(disk: Arc<dyn Disk>) -> Store {
    let options = HistoryOptions {
        flush_operation_count: 1,
        recent_block_count: 1,
        // With more memory, a small run gets a larger filter of the same format.
        index_memory_bytes: 2048,
        ..HistoryOptions::default()
    };
    Store::new(disk, options)
}

/// Returns the first group of a log, with one record, as it is at `offset` of a segment.
fn encode_log_group(seed: u64, offset: u64, version: u32, payload: &[u8]) -> Vec<u8> {
    let prepend_checksum = |bytes: Vec<u8>, offset: u64| {
        [&xxh3_64_with_seed(&bytes, seed ^ offset).to_le_bytes()[..], &bytes].concat()
    };
    let lengths = [6, payload.len() as u32].map(u32::to_le_bytes).concat();
    let record = prepend_checksum([&lengths[..], b"header", payload].concat(), offset + 44);
    let fields = [1, 0, record.len() as u64, xxh3_64(&record[..8])].map(u64::to_le_bytes).concat();
    let header = prepend_checksum([&version.to_le_bytes()[..], &fields].concat(), offset);
    let mut group = [header, record].concat();
    group.resize(group.len().next_multiple_of(PAGE_BYTES), 0);
    group
}

fn write_sample_files(path: &Path) {
    let disk = Arc::new(FileDisk::open(path).unwrap());
    write_atomic_file(&*disk, "state", b"content").unwrap();
    fs::write(path.join(LOG_NAME), encode_log_group(LOG_CHECKSUM_SEED, 0, 2, b"payload")).unwrap();
    let (history, _) = create_store(disk).open_shard(ShardId(3)).unwrap();
    (1..=2).for_each(|block| history.append_block(create_block(block)));
    history.write_checkpoint(BlockNumber(2), b"ledger").unwrap();
}

fn open_sample_files(path: &Path) -> Result<(), StorageError> {
    let disk = Arc::new(FileDisk::open(path)?);
    Log::open(disk.clone(), LOG_OPTIONS, |_, _, _| Ok(()))?;
    create_store(disk.clone()).open_shard(ShardId(3))?;
    read_atomic_file(&*disk, "state").map(drop)
}

/// A change of a hash function, a filter or a layout would make lookups miss the payments in
/// existing files. It needs a new `FORMAT_VERSION`, and a reader for the old one.
#[test]
fn files_have_fixed_bytes() {
    let directory = tempfile::tempdir().unwrap();
    write_sample_files(directory.path());
    let names = FileDisk::open(directory.path()).unwrap().list_files("").unwrap();
    let compute_digest = |name| xxh3_64(&fs::read(directory.path().join(name)).unwrap());
    let digests =
        BTreeMap::from_iter(names.iter().map(|name| (name.as_str(), compute_digest(name))));
    let expected = [
        (LOG_NAME, 0xbe46_8f09_0bd6_b5c5),
        (INDEX_NAME, 0x89c4_e7bd_15a3_513d),
        (SEGMENT_NAME, 0x1725_fa95_8a4b_bfe7),
        (CHECKPOINT_NAME, 0x2649_359e_41ba_69ee),
        (OWN_FILES_NAME, 0x41c5_e32e_2615_5bf6),
        ("state", 0x89a5_b285_c306_149a),
    ];
    assert_eq!(digests, BTreeMap::from(expected));
}

#[test]
fn index_with_the_default_filter_size_has_fixed_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let store =
        Store::new(Arc::new(FileDisk::open(directory.path()).unwrap()), HistoryOptions::default());
    let (history, _) = store.open_shard(ShardId(3)).unwrap();
    history.append_block(create_block(1));
    history.flush_blocks(BlockNumber(1)).unwrap();
    let mut paths = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("index".as_ref())).unwrap();
    assert_eq!(xxh3_64(&fs::read(path).unwrap()), 0xc2d9_5ac4_9aa9_0666);
}

/// Writes the sample files to `path`, and archives their blocks as one object.
fn archive_sample_files(path: &Path) -> (ShardStore, MemoryObjectStore, RecordedChain) {
    write_sample_files(path);
    let (archive, lineage) = (MemoryObjectStore::default(), Lineage(5));
    let store = create_store(Arc::new(FileDisk::open(path).unwrap()));
    let store = store.with_archive(Some(Arc::new(archive.clone())));
    let (history, _) = store.open_shard(ShardId(3)).unwrap();
    let (base, watermark) = (Default::default(), BlockNumber(2));
    let task = ArchiveTask {
        lineage,
        base,
        proposed: None,
        may_rewrite_object: true,
        watermark,
        object_bytes: u64::MAX,
    };
    let end = history.advance_archive(&archive, task).unwrap().unwrap().position;
    (history, archive, RecordedChain { lineage, end, head_number: 0 })
}

/// The archive outlives every release that writes to it.
#[test]
fn archive_object_and_catalog_have_fixed_bytes_and_a_newer_object_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (history, archive, chain) = archive_sample_files(directory.path());
    let task = DeletionTask {
        chain,
        audited_block: chain.end.block,
        is_paced: false,
        retained_block_count: 0,
        time_micros: 1 << 55,
    };
    history.delete_oldest_segment(&task).unwrap();
    let mut bytes = archive.read_object(OBJECT_NAME).unwrap().to_vec();
    let catalog = fs::read(directory.path().join(CATALOG_NAME)).unwrap();
    assert_eq!(
        [xxh3_64(&bytes), xxh3_64(&catalog)],
        [0x2627_fe96_e85d_1b27, 0xd76f_8b72_d1d3_cc17]
    );

    let (checksum, fields) = bytes[..24].split_at_mut(8);
    fields[..4].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
    checksum.copy_from_slice(&xxh3_64(fields).to_le_bytes());
    let id = OBJECT_NAME.parse().unwrap();
    let message = HistoryObject::parse(id, bytes.into()).err().unwrap().to_string();
    assert!(message.contains(&format!("has format version {},", FORMAT_VERSION + 1)), "{message}");
}

#[test]
fn repair_objects_and_id_filter_have_fixed_names_and_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let (history, archive, chain) = archive_sample_files(directory.path());
    let time_micros = create_block(2).timestamp_micros;
    let task = DeletionTask {
        chain,
        audited_block: chain.end.block,
        is_paced: false,
        retained_block_count: 0,
        time_micros,
    };
    history.delete_oldest_segment(&task).unwrap();
    create_archive_marker(&archive, chain.lineage).unwrap();
    archive.replace_object(OBJECT_NAME, None);
    // Block 1 is lost, and the checkpoint still has block 2.
    let check = history.check_archive_link(chain, BlockNumber(1).into()).unwrap();
    history.check_archive_link(chain, check.next_cursor.into()).unwrap();
    declare_blocks_lost(
        &archive,
        OBJECT_NAME.parse().unwrap(),
        BlockNumber(1),
        chain.end.object_block,
        None,
    )
    .unwrap();

    let read_repair =
        |name| archive.read_object(&format!("0000000000000005/repairs/00003/{name}")).unwrap();
    let filter = fs::read(directory.path().join(FILTER_NAME)).unwrap();
    let samples = [
        read_repair("000000000001-000000000001.ids"),
        read_repair("000000000001-000000000001.lost"),
        read_repair("000000000002-000000000002.blocks"),
        filter.into(),
    ];
    assert_eq!(
        samples.map(|bytes| xxh3_64(&bytes)),
        [
            0x2ec1_0167_1be0_be6f,
            0x4fa8_aaba_75f8_7bb9,
            0xa396_bee7_381a_ee1f,
            0x8f1c_da24_6b03_fbbf
        ]
    );
}

#[test]
fn malformed_block_under_correct_checksums_fails_only_its_read() {
    const NAME: &str = "0000000000000005/repairs/00003/000000000001-000000000002.blocks";
    let directory = tempfile::tempdir().unwrap();
    let (history, archive, chain) = archive_sample_files(directory.path());
    let task = DeletionTask {
        chain,
        audited_block: chain.end.block,
        is_paced: false,
        retained_block_count: 0,
        time_micros: 1 << 55,
    };
    history.delete_oldest_segment(&task).unwrap();
    drop(history);
    let object = archive.replace_object(OBJECT_NAME, None).unwrap();
    let directory_range = 24..24 + u32::from_le_bytes(object[12..16].try_into().unwrap()) as usize;
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let read_with_changed_byte = |offset: usize| {
        let mut bytes = object.to_vec();
        bytes[offset] ^= 8;
        let hash = xxh3_64_with_seed(&bytes[directory_range.clone()], xxh3_64(NAME.as_bytes()));
        bytes[16..24].copy_from_slice(&hash.to_le_bytes());
        let checksum = xxh3_64(&bytes[8..24]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        archive.replace_object(NAME, Some(bytes.into()));
        let store = create_store(disk.clone()).with_archive(Some(Arc::new(archive.clone())));
        let (history, _) = store.open_shard(ShardId(3)).unwrap();
        history.read_blocks(BlockNumber(1), BlockNumber(1), usize::MAX).err()
    };
    let errors = Vec::from_iter(directory_range.clone().filter_map(read_with_changed_byte));
    assert!(errors.iter().any(|error| error.to_string().contains("field width")), "{errors:?}");
}

#[test]
fn snapshot_messages_match_fixtures() {
    let directory = tempfile::tempdir().unwrap();
    write_sample_files(directory.path());
    let source = create_store(Arc::new(FileDisk::open(directory.path()).unwrap()));
    let (history, _) = source.open_shard(ShardId(3)).unwrap();
    let target = create_store(Arc::new(MemoryDisk::new(0)));
    let mut receiver = SnapshotReceiver::new(&target, ShardId(3)).unwrap();
    let request = receiver.create_request();
    let response = history.serve_snapshot_request(&request).unwrap();

    let samples = check_samples("snapshot", [("request", request), ("response", response)]);
    assert_eq!(receiver.handle_response(&samples[1]).unwrap(), SnapshotProgress::Installed);
    let expected = Checkpoint { block: BlockNumber(2), bytes: b"ledger".to_vec() };
    assert_eq!(target.open_shard(ShardId(3)).unwrap().1, Some(expected));
}

#[test]
fn newer_format_is_refused_and_kept() {
    for name in ["state", LOG_NAME, CHECKPOINT_NAME, INDEX_NAME, SEGMENT_NAME] {
        let directory = tempfile::tempdir().unwrap();
        write_sample_files(directory.path());
        let path = directory.path().join(name);
        let mut bytes = fs::read(&path).unwrap();
        let (header_range, seed) = match name {
            "state" => (0..28, 0),
            LOG_NAME => (0..44, 1 << 40),
            _ => (bytes.len() - 32..bytes.len(), 0),
        };
        let (checksum, fields) = bytes[header_range].split_at_mut(8);
        fields[..4].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
        checksum.copy_from_slice(&xxh3_64_with_seed(fields, seed).to_le_bytes());
        fs::write(&path, &bytes).unwrap();

        let message = open_sample_files(directory.path()).unwrap_err().to_string();
        let expected = format!("file {name} has format version {},", FORMAT_VERSION + 1);
        assert!(message.starts_with(&expected), "{message}");
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
}

#[test]
fn log_continues_after_the_maximum_sequence_number() {
    let directory = tempfile::tempdir().unwrap();
    write_sample_files(directory.path());
    let path = directory.path().join(LOG_NAME);
    let mut bytes = fs::read(&path).unwrap();
    let (checksum, fields) = bytes[..44].split_at_mut(8);
    fields[4..12].fill(u8::MAX);
    checksum.copy_from_slice(&xxh3_64_with_seed(fields, 1 << 40).to_le_bytes());
    fs::write(&path, bytes).unwrap();

    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    for expected_count in 1..=2 {
        let (mut log, recovery) = Log::open(disk.clone(), LOG_OPTIONS, |_, _, _| Ok(())).unwrap();
        assert_eq!(recovery.record_count, expected_count);
        log.append(&[LogRecord { header: Vec::new(), payload: "payload".into() }]).unwrap();
    }
}

#[test]
fn each_log_has_a_random_salt_and_the_fixed_layout() {
    let salts = [(); 2].map(|()| {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let (mut log, _) = Log::open(disk.clone(), LOG_OPTIONS, |_, _, _| Ok(())).unwrap();
        log.append(&[LogRecord { header: b"header".to_vec(), payload: "payload".into() }]).unwrap();
        let name = disk.list_files("").unwrap().remove(0);
        let salt = u64::from_str_radix(&name["log-000000000001-".len()..][..16], 16).unwrap();
        let expected = encode_log_group(LOG_CHECKSUM_SEED ^ salt, 0, FORMAT_VERSION, b"payload");
        assert_eq!(fs::read(directory.path().join(name)).unwrap(), expected);
        salt
    });
    assert_ne!(salts[0], salts[1]);
}

/// Releases up to 0.3.0 gave the first segment salt 0.
#[test]
fn group_inside_a_torn_append_of_a_log_without_salt_is_not_recovered() {
    for (version, is_header_lost) in [(2, false), (99, false), (2, true), (99, true)] {
        let page_bytes = PAGE_BYTES as u64;
        let mut bytes = encode_log_group(LOG_CHECKSUM_SEED, 0, 2, b"real");
        let forged = encode_log_group(LOG_CHECKSUM_SEED, 2 * page_bytes, version, b"forged");
        let payload = [vec![1; PAGE_BYTES - 66], forged, vec![1; PAGE_BYTES]].concat();
        bytes.extend(
            &encode_log_group(LOG_CHECKSUM_SEED, page_bytes, 2, &payload)[..2 * PAGE_BYTES],
        );
        if is_header_lost {
            bytes[PAGE_BYTES..2 * PAGE_BYTES].fill(0);
        }
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(LOG_NAME), bytes).unwrap();

        let (disk, mut payloads) = (FileDisk::open(directory.path()).unwrap(), Vec::new());
        let (_, recovery) = Log::open(Arc::new(disk), LOG_OPTIONS, |_, _, payload| {
            payloads.push(payload.to_vec());
            Ok(())
        })
        .unwrap();
        assert_eq!(payloads, [b"real"]);
        assert_eq!(recovery.has_corruption, is_header_lost);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn garbage_files_are_rejected_and_kept(bytes in prop::collection::vec(any::<u8>(), 0..9_000)) {
        let directory = tempfile::tempdir().unwrap();
        for name in ["state", LOG_NAME, CHECKPOINT_NAME, INDEX_NAME, SEGMENT_NAME] {
            fs::write(directory.path().join(name), &bytes).unwrap();
        }
        let error = open_sample_files(directory.path()).unwrap_err();
        prop_assert!(error.to_string().starts_with("file state is corrupt"));
        let names = FileDisk::open(directory.path()).unwrap().list_files("").unwrap();
        let [index_name, segment_name] = [INDEX_NAME, SEGMENT_NAME].map(|name| format!("quarantine-{name}.1"));
        let list_name = "shard-00003-corrupt-files";
        prop_assert_eq!(names, [LOG_NAME, &index_name, &segment_name, CHECKPOINT_NAME, list_name, OWN_FILES_NAME, "state"]);
    }
}
