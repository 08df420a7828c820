//! Callers choose stored bytes, so a torn or truncated file can end with any trailer.

use std::sync::Arc;

use mergeledger_storage::*;
use mergeledger_types::{AccountId, AssetId, BlockNumber, Leg, Operation, PaymentId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::chain::{Chain, IdKind, list_ids};
use crate::replica::{GROWING_OPTIONS, Replica, TINY_OPTIONS};

const MANIFEST_NAME: &str = "shard-00007-manifest";
const CHECKPOINT_NAME: &str = "shard-00007-checkpoint";
/// The directory of a segment of disk format 1 without blocks, or of a run without entries.
const EMPTY_DIRECTORY: &[u8] = &[0];

#[repr(align(4096))]
struct Page([u8; PAGE_BYTES]);

fn generate_chain(seed: u64, kind: IdKind) -> Chain {
    let mut chain = Chain::new(seed);
    (0..5).for_each(|_| _ = chain.push_block(50, &[kind]));
    chain
}

/// Returns a replica with one grown segment, and that segment's name. Releases up to 0.3.0 wrote
/// the same files without a manifest.
fn create_replica(chain: &Chain, has_manifest: bool) -> (Replica, String) {
    let replica = Replica::create_at_block(chain, 5, GROWING_OPTIONS);
    if !has_manifest {
        replica.disk.remove_file(MANIFEST_NAME).unwrap();
    }
    let [name] = replica.list_files(".segment").try_into().unwrap();
    (replica, name)
}

fn write_file(replica: &Replica, name: &str, bytes: &[u8]) {
    let mut writer = replica.disk.open_writer(name, WriteMode::Create).unwrap();
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES)) {
        writer.write_pages(offset, &Page(page.try_into().unwrap()).0).unwrap();
    }
}

/// Makes `bytes` end with `directory` and its trailer for the file `name`.
fn forge_trailer(bytes: &mut [u8], name: &str, version: u32, directory: &[u8]) {
    forge_directory_at(bytes, bytes.len() - 32 - directory.len(), name, version, directory);
}

fn forge_directory_at(bytes: &mut [u8], offset: usize, name: &str, version: u32, directory: &[u8]) {
    let fields = [
        &version.to_le_bytes()[..],
        &(offset as u64).to_le_bytes(),
        &(directory.len() as u32).to_le_bytes(),
        &xxh3_64_with_seed(directory, xxh3_64(name.as_bytes())).to_le_bytes(),
    ]
    .concat();
    let trailer_offset = bytes.len() - 32;
    bytes[offset..][..directory.len()].copy_from_slice(directory);
    bytes[trailer_offset..]
        .copy_from_slice(&[&xxh3_64(&fields).to_le_bytes()[..], &fields].concat());
}

fn restart_with_version_check(replica: &mut Replica) {
    Store::new(Arc::new(replica.disk.clone()), replica.options).check_format_versions().unwrap();
    replica.restart().unwrap();
}

fn assert_repair_is_needed(replica: &mut Replica, chain: &Chain) {
    restart_with_version_check(replica);
    assert_eq!(replica.history.get_last_block(), BlockNumber(0));
    assert!(replica.history.is_repair_due());
    replica.repair_from(&Replica::create_at_block(chain, 5, TINY_OPTIONS)).unwrap();
    assert_eq!(replica.applied_block, chain.get_last_block());
    replica.verify_history(chain).unwrap();
}

#[test]
fn forged_trailer_in_an_interrupted_append_is_ignored() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    for (has_manifest, version) in [(true, 2), (true, 99), (false, 2), (false, 99)] {
        for later_page_count in [0, 1] {
            let (mut replica, name) = create_replica(&chain, has_manifest);
            let mut bytes = [replica.read_file(&name), vec![1; PAGE_BYTES]].concat();
            forge_trailer(&mut bytes, &name, version, EMPTY_DIRECTORY);
            write_file(&replica, &name, &[bytes, vec![1; later_page_count * PAGE_BYTES]].concat());
            restart_with_version_check(&mut replica);
            assert_eq!(replica.applied_block, chain.get_last_block());
            replica.verify_history(&chain).unwrap();
            assert_eq!(replica.list_files("manifest"), [MANIFEST_NAME]);
        }
    }
}

#[test]
fn segment_that_is_truncated_after_a_forged_trailer_is_corrupt() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    for (has_manifest, version) in [(true, 2), (true, 99), (false, 2), (false, 99)] {
        let (mut replica, name) = create_replica(&chain, has_manifest);
        let bytes = &mut replica.read_file(&name)[..2 * PAGE_BYTES];
        forge_trailer(bytes, &name, version, EMPTY_DIRECTORY);
        write_file(&replica, &name, bytes);
        assert_repair_is_needed(&mut replica, &chain);
    }
}

/// No forgery is better than a well-formed segment of the same name.
#[test]
fn well_formed_segment_with_another_trailer_than_the_manifest_is_corrupt() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    let (mut replica, name) = create_replica(&chain, true);
    let (other, _) = create_replica(&generate_chain(2, IdKind::TimeOrdered), true);
    write_file(&replica, &name, &other.read_file(&name));
    assert_repair_is_needed(&mut replica, &chain);
}

/// Block 1 has one transfer for each 32 bytes of `rows`, which its page stores unchanged.
fn create_chain_with_rows(rows: &[u8]) -> Chain {
    let create_transfer = |row: &[u8]| {
        let get_account = |bytes: &[u8]| AccountId(u64::from_le_bytes(bytes.try_into().unwrap()));
        let (from, to) = (get_account(&row[16..24]), get_account(&row[24..]));
        let id = PaymentId(u128::from_le_bytes(row[..16].try_into().unwrap()));
        Operation { id, body: Leg { from, to, amount: 1, asset: AssetId(1) }.into() }
    };
    let mut chain = generate_chain(1, IdKind::Random);
    chain.blocks[0].operations = rows.chunks(32).map(create_transfer).collect();
    chain.blocks[0].refusals.clear();
    chain
}

/// The segment's first page is a segment of one block that claims `operation_count` of its 128 rows.
fn create_chain_with_forged_prefix(operation_count: u32) -> Chain {
    let mut rows = vec![0; PAGE_BYTES];
    // The first row gives each field the minimum 0.
    SmallRng::seed_from_u64(2).fill(&mut rows[32..]);
    let (replica, name) = create_replica(&create_chain_with_rows(&rows), false);
    let mut bytes = replica.read_file(&name);
    let rows_offset = bytes.windows(rows.len()).position(|window| window == rows).unwrap();
    // The block has 15 further fields, no filter, one page from offset 0, and the body offset 0.
    let encode_directory = |page: &[u8]| {
        let get_extent = |bytes: &[u8]| (0_u8, bytes.len(), xxh3_64(bytes).to_le_bytes());
        mergeledger_protocol::encode(&(
            [1_u8; 3],
            operation_count,
            [1_u8; 15],
            get_extent(&[]),
            1_u8,
            get_extent(page),
            0_u8,
        ))
    };
    let directory_offset = PAGE_BYTES - 32 - encode_directory(&rows).len();
    let directory = encode_directory(&bytes[..directory_offset]);
    forge_trailer(&mut bytes[..PAGE_BYTES], &name, 1, &directory);
    create_chain_with_rows(&bytes[rows_offset..][..rows.len()])
}

#[test]
fn segment_opens_although_its_first_page_is_an_invalid_forged_segment() {
    let chain = create_chain_with_forged_prefix(1);
    for torn_page_count in [0, 1] {
        let (mut replica, name) = create_replica(&chain, false);
        let bytes = [replica.read_file(&name), vec![1; torn_page_count * PAGE_BYTES]].concat();
        write_file(&replica, &name, &bytes);
        restart_with_version_check(&mut replica);
        assert_eq!(replica.history.get_last_block(), chain.get_last_block());
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn forged_prefix_never_replaces_a_corrupt_segment() {
    let chain = create_chain_with_forged_prefix(128);
    let (mut replica, name) = create_replica(&chain, false);
    replica.disk.corrupt_byte(&name, PAGE_BYTES as _);
    assert_repair_is_needed(&mut replica, &chain);
}

#[test]
#[should_panic(expected = "versions-1: an intact segment needs a repair")]
fn known_bug_valid_forged_prefix_makes_an_older_segment_ambiguous() {
    let (mut replica, _) = create_replica(&create_chain_with_forged_prefix(128), false);
    restart_with_version_check(&mut replica);
    assert!(!replica.history.is_repair_due(), "versions-1: an intact segment needs a repair");
}

#[test]
fn segment_without_a_manifest_entry_keeps_its_intact_blocks() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    let (mut replica, name) = create_replica(&chain, false);
    replica.disk.corrupt_byte(&name, 0);
    replica.restart().unwrap();
    let (ids, block) = (list_ids(&chain.blocks[2]), BlockNumber(3));
    assert_eq!(replica.history.find_operations_in_range(&ids, block..=block).unwrap().len(), 50);
}

#[test]
fn checkpoint_or_run_that_ends_with_a_forged_trailer_is_corrupt() {
    let chain = generate_chain(1, IdKind::Random);
    // Block 1, a state of 0 bytes and its checksum, no chunk, no needed segment and no tail.
    let checkpoint_directory =
        mergeledger_protocol::encode(&(1_u64, 0_u64, xxh3_64(&[]), [0_u8; 3]));
    for version in [2, 99] {
        let (mut replica, _) = create_replica(&chain, true);
        let run_name = replica.list_files(".index").pop().unwrap();
        for (name, directory) in
            [(CHECKPOINT_NAME, &checkpoint_directory[..]), (&run_name, EMPTY_DIRECTORY)]
        {
            let bytes = &mut replica.read_file(name)[..PAGE_BYTES];
            forge_trailer(bytes, name, version, directory);
            write_file(&replica, name, bytes);
        }
        restart_with_version_check(&mut replica);
        assert!(replica.history.has_corrupt_checkpoint());
        replica.applied_block = replica.history.get_last_block();
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn well_formed_run_with_another_trailer_than_the_manifest_is_rebuilt() {
    let chain = generate_chain(1, IdKind::Random);
    let (mut replica, _) = create_replica(&chain, true);
    let (other, _) = create_replica(&generate_chain(2, IdKind::Random), true);
    let name = replica.list_files(".index").remove(0);
    write_file(&replica, &name, &other.read_file(&name));
    restart_with_version_check(&mut replica);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn run_that_is_truncated_after_a_forged_partition_is_rebuilt() {
    let chain = generate_chain(1, IdKind::Random);
    for (has_manifest, version) in [(true, 2), (true, 99), (false, 2), (false, 99)] {
        let (mut replica, _) = create_replica(&chain, has_manifest);
        let name = replica.list_files(".index").remove(0);
        let bytes = &mut replica.read_file(&name)[..PAGE_BYTES];
        let get_extent =
            |offset: usize, bytes: &[u8]| (offset, bytes.len(), xxh3_64(bytes).to_le_bytes());
        // One fence has the keys 0 to 0, and one page that extends from offset 0 to the fences.
        let encode_sections = |page: &[u8]| {
            let fences = mergeledger_protocol::encode(&([1_u8, 0, 0], get_extent(0, page)));
            let filter = vec![0; 32];
            let extents =
                [get_extent(page.len(), &fences), get_extent(page.len() + fences.len(), &filter)];
            [fences, filter, mergeledger_protocol::encode(&([1_u8, 0, 0, 1], extents))]
        };
        let page_bytes = PAGE_BYTES - 32 - encode_sections(bytes).concat().len();
        let sections = encode_sections(&bytes[..page_bytes]);
        bytes[page_bytes..PAGE_BYTES - 32].copy_from_slice(&sections.concat());
        forge_trailer(bytes, &name, version, &sections[2]);
        write_file(&replica, &name, bytes);
        restart_with_version_check(&mut replica);
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn merged_runs_without_a_manifest_entry_are_intact() {
    let mut chain = Chain::new(1);
    (0..40).for_each(|_| _ = chain.push_block(200, &[IdKind::Random]));
    let mut replica = Replica::create_at_block(&chain, 40, TINY_OPTIONS);
    replica.disk.remove_file(MANIFEST_NAME).unwrap();
    let names = replica.list_files(".index");
    assert!(names.iter().any(|name| replica.read_file(name).len() > 8 * PAGE_BYTES));
    restart_with_version_check(&mut replica);
    assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0]);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn checkpoint_whose_directory_covers_only_its_first_byte_is_corrupt() {
    let chain = generate_chain(1, IdKind::Random);
    for version in [2, 99] {
        let (mut replica, _) = create_replica(&chain, true);
        let bytes = &mut replica.read_file(CHECKPOINT_NAME)[..PAGE_BYTES];
        let checksum = xxh3_64(&bytes[..1]);
        // Block 5, a state of one byte in one chunk, no needed segment and no tail.
        let directory = ([5_u8, 1], checksum, [1_u8, 0, 1], checksum.to_le_bytes(), [0_u8; 2]);
        forge_trailer(bytes, CHECKPOINT_NAME, version, &mergeledger_protocol::encode(&directory));
        write_file(&replica, CHECKPOINT_NAME, bytes);
        restart_with_version_check(&mut replica);
        assert!(replica.history.has_corrupt_checkpoint());
    }
}

#[test]
fn run_whose_forged_directory_extends_a_real_filter_is_rebuilt() {
    type Extent = (usize, usize, [u8; 8]);
    let mut chain = Chain::new(1);
    (0..3).for_each(|_| _ = chain.push_block(1000, &[IdKind::Random]));
    let mut replica = Replica::create_at_block(&chain, 3, TINY_OPTIONS);
    replica.disk.remove_file(MANIFEST_NAME).unwrap();
    let name = replica.list_files(".index").remove(0);
    let mut bytes = replica.read_file(&name);
    let offset = u64::from_le_bytes(bytes[bytes.len() - 20..][..8].try_into().unwrap());
    let mut partitions: Vec<([u128; 2], u32, Extent, Extent)> =
        mergeledger_protocol::decode_prefix(&mut &bytes[offset as usize..]).unwrap();
    partitions.truncate(1);
    let (filter_offset, filter_bytes, checksum) = &mut partitions[0].3;
    *filter_bytes += 64;
    let directory_offset = *filter_offset + *filter_bytes;
    *checksum = xxh3_64(&bytes[*filter_offset..directory_offset]).to_le_bytes();
    bytes.truncate(PAGE_BYTES);
    let directory = mergeledger_protocol::encode(&partitions);
    forge_directory_at(&mut bytes, directory_offset, &name, 2, &directory);
    write_file(&replica, &name, &bytes);
    restart_with_version_check(&mut replica);
    replica.verify_history(&chain).unwrap();
}
