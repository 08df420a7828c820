//! The objects that stand in for a lost history object, read by a replica that has deleted its
//! blocks and must rebuild their index.

#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Buf;
use mergeledger_fuzz::{define_target, files::*, prepend_selector, split_selector};
use mergeledger_protocol::{decode_prefix, encode};
use mergeledger_storage::*;
use mergeledger_types::{BlockNumber, Lineage};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

define_target!(create_seeds, run_input);

const LINEAGE: Lineage = Lineage(1);
const EXTENSIONS: [&str; 3] = ["blocks", "ids", "lost"];
const PREAMBLE_BYTES: usize = 24;

struct Fixture {
    /// Without the index.
    files: Vec<(String, Vec<u8>)>,
    chain: RecordedChain,
    /// A valid content for each of [`EXTENSIONS`].
    contents: [Vec<u8>; 3],
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (disk, archive) = (MemoryDisk::new(0), MemoryObjectStore::default());
    drop(write_history(&disk));
    let history = open_history(&disk, &archive);
    let task = ArchiveTask {
        lineage: LINEAGE,
        base: Default::default(),
        proposed: None,
        may_rewrite_object: true,
        watermark: history.get_last_block(),
        object_bytes: u64::MAX,
    };
    let end = history.advance_archive(&archive, task).unwrap().unwrap().position;
    let chain = RecordedChain { lineage: LINEAGE, end, head_number: 0 };
    let deletion = DeletionTask {
        chain,
        audited_block: chain.end.block,
        is_paced: false,
        retained_block_count: 0,
        time_micros: 1 << 55,
    };
    while history.delete_oldest_segment(&deletion).unwrap() > 0 {}
    let id = HistoryObjectId { lineage: LINEAGE, shard: SHARD, first_block: BlockNumber(1) };
    let object = archive.replace_object(&id.format_name(), None).unwrap();
    history.check_archive_link(chain, id.first_block.into()).unwrap();
    let list_name = archive.list_objects().into_iter().find(|name| name.ends_with(".ids"));
    let id_list = archive.read_object(&list_name.unwrap()).unwrap();
    let names = disk.list_files("").unwrap().into_iter().filter(|name| !name.ends_with(".index"));
    let files = names.map(|name| (name.clone(), read_file(&disk, &name))).collect();
    Fixture { files, chain, contents: [object.into(), id_list.into(), Vec::new()] }
});

fn open_history(disk: &MemoryDisk, archive: &MemoryObjectStore) -> ShardStore {
    create_archive_marker(archive, LINEAGE).unwrap();
    let store = create_store(disk).with_archive(Some(Arc::new(archive.clone())));
    store.open_shard(SHARD).unwrap().0
}

/// A seed is the index of an extension, the blocks in the object's name, and its content.
fn create_seeds() -> Vec<Vec<u8>> {
    let blocks = encode(&(BlockNumber(1), FIXTURE.chain.end.object_block));
    let create_seed =
        |(index, content): (_, &Vec<u8>)| prepend_selector(index, &[&blocks[..], content].concat());
    FIXTURE.contents.iter().enumerate().map(create_seed).collect()
}

fn correct_checksums(name: &str, bytes: &mut [u8]) -> Option<()> {
    let compute_hash = |bytes| xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes();
    if name.ends_with(".ids") {
        let (payload, hash) = bytes.split_last_chunk_mut()?;
        *hash = compute_hash(payload);
    } else if let Some((preamble, content)) = bytes.split_first_chunk_mut::<PREAMBLE_BYTES>() {
        let directory = content.get(..(&preamble[12..]).get_u32_le() as usize)?;
        preamble[16..].copy_from_slice(&compute_hash(directory));
        let checksum = xxh3_64(&preamble[8..]);
        preamble[..8].copy_from_slice(&checksum.to_le_bytes());
    }
    Some(())
}

fn run_input(input: &[u8]) -> Option<()> {
    let (index, mut input) = split_selector(input, EXTENSIONS.len())?;
    let (first, last): (u64, u64) = decode_prefix(&mut input).ok()?;
    let name = format!("{LINEAGE}/repairs/{SHARD:05}/{first:012}-{last:012}.{}", EXTENSIONS[index]);
    let mut bytes = input.to_vec();
    correct_checksums(&name, &mut bytes)?;
    let (disk, archive) = (MemoryDisk::new(0), MemoryObjectStore::default());
    archive.replace_object(&name, Some(bytes.into()));
    FIXTURE.files.iter().for_each(|(name, bytes)| write_file(&disk, name, bytes));

    let history = open_history(&disk, &archive);
    let (first_block, last_block) = (BlockNumber(1), history.get_last_block());
    let _ = history.index_archived_blocks();
    let _ = history.find_intact_operations(&list_lookup_ids(), first_block..=last_block);
    let _ = history.read_blocks(first_block, last_block, usize::MAX);
    let _ = history.update_id_filters(0);
    let _ = history.check_archive_link(FIXTURE.chain, first_block.into());
    history.run_maintenance(last_block).ok()
}
