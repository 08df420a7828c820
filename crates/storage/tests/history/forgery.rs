//! Callers choose stored bytes, so a torn or truncated file can end with any trailer.

use std::sync::Arc;

use mergeledger_storage::*;
use mergeledger_types::{AccountId, AssetId, BlockNumber, DecidedBlock, Leg, Operation, PaymentId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::chain::{Chain, IdKind, list_ids};
use crate::migration::{FileNaming, convert_files, get_base_name};
use crate::replica::{GROWING_OPTIONS, Replica, SHARD, TINY_OPTIONS};

/// The directory of a segment of disk format 1 without blocks, or of a run without entries.
const EMPTY_DIRECTORY: &[u8] = &[0];

#[repr(align(4096))]
struct Page([u8; PAGE_BYTES]);

fn generate_chain(seed: u64, kind: IdKind) -> Chain {
    let mut chain = Chain::new(seed);
    (0..5).for_each(|_| _ = chain.push_block(50, &[kind]));
    chain
}

/// Returns a replica with one grown segment, and that segment's name.
fn create_replica(chain: &Chain, naming: FileNaming) -> (Replica, String) {
    let replica = Replica::create_at_block(chain, 5, GROWING_OPTIONS);
    convert_files(&replica, naming);
    let [name] = replica.list_files(".segment").try_into().unwrap();
    (replica, name)
}

pub fn write_file(replica: &Replica, name: &str, bytes: &[u8]) {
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
        &xxh3_64_with_seed(directory, xxh3_64(get_base_name(name).as_bytes())).to_le_bytes(),
    ]
    .concat();
    let trailer_offset = bytes.len() - 32;
    bytes[offset..][..directory.len()].copy_from_slice(directory);
    bytes[trailer_offset..]
        .copy_from_slice(&[&xxh3_64(&fields).to_le_bytes()[..], &fields].concat());
}

/// Returns each naming with each forged format version.
fn list_cases() -> impl Iterator<Item = (FileNaming, u32)> {
    FileNaming::ALL.into_iter().flat_map(|naming| [(naming, 2), (naming, 99)])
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
    for (naming, version) in list_cases() {
        for later_page_count in [0, 1] {
            let (mut replica, name) = create_replica(&chain, naming);
            let mut bytes = [replica.read_file(&name), vec![1; PAGE_BYTES]].concat();
            forge_trailer(&mut bytes, &name, version, EMPTY_DIRECTORY);
            write_file(&replica, &name, &[bytes, vec![1; later_page_count * PAGE_BYTES]].concat());
            restart_with_version_check(&mut replica);
            assert_eq!(replica.applied_block, chain.get_last_block());
            replica.verify_history(&chain).unwrap();
        }
    }
}

#[test]
fn segment_that_is_truncated_after_a_forged_trailer_is_corrupt() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    for (naming, version) in list_cases() {
        let (mut replica, name) = create_replica(&chain, naming);
        let bytes = &mut replica.read_file(&name)[..2 * PAGE_BYTES];
        forge_trailer(bytes, &name, version, EMPTY_DIRECTORY);
        write_file(&replica, &name, bytes);
        assert_repair_is_needed(&mut replica, &chain);
    }
}

/// No forgery is better than a well-formed file of the same base name and length.
#[test]
fn well_formed_segment_with_another_trailer_than_the_recorded_one_is_corrupt() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    for naming in FileNaming::WITH_RECORDED_ENDS {
        let (mut replica, name) = create_replica(&chain, naming);
        let (other, other_name) = create_replica(&generate_chain(2, IdKind::TimeOrdered), naming);
        assert_eq!(replica.read_file(&name).len(), other.read_file(&other_name).len());
        write_file(&replica, &name, &other.read_file(&other_name));
        assert_repair_is_needed(&mut replica, &chain);
    }
}

#[test]
fn checkpoint_that_is_truncated_after_a_well_formed_checkpoint_in_its_state_is_corrupt() {
    let mut replica = Replica::new(1, HistoryOptions::default());
    replica.write_checkpoint().unwrap();
    let forged = replica.read_file(&replica.list_files(".checkpoint")[0]);
    replica.history.write_checkpoint(BlockNumber(0), &forged).unwrap();
    let [name] = replica.list_files(".checkpoint").try_into().unwrap();
    write_file(&replica, &name, &replica.read_file(&name)[..forged.len()]);
    assert_eq!(replica.read_file(&name), forged);
    restart_with_version_check(&mut replica);
    assert!(replica.history.has_corrupt_checkpoint());
    assert_eq!(replica.store.find_checkpoint_block(SHARD), None);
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
    let (replica, name) = create_replica(&create_chain_with_rows(&rows), FileNaming::Plain);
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
fn older_segment_opens_although_its_first_page_is_a_forged_segment() {
    for (operation_count, torn_page_count) in [(1, 0), (1, 1), (128, 0), (128, 1)] {
        let chain = create_chain_with_forged_prefix(operation_count);
        let (mut replica, name) = create_replica(&chain, FileNaming::Plain);
        let bytes = [replica.read_file(&name), vec![1; torn_page_count * PAGE_BYTES]].concat();
        write_file(&replica, &name, &bytes);
        restart_with_version_check(&mut replica);
        assert!(!replica.history.is_repair_due());
        assert_eq!(replica.history.get_last_block(), chain.get_last_block());
        replica.verify_history(&chain).unwrap();
    }
}

/// Returns a replica whose only file is a segment with one block, and that segment's name. The block
/// has a transfer for each of the first 128 rows of `row_bytes` in `bytes`.
fn create_segment_from_rows(bytes: &[u8], row_bytes: usize) -> (Replica, String) {
    let create_transfer = |row: &[u8]| {
        let mut fields = [0; 48];
        fields[..row_bytes].copy_from_slice(row);
        let [low, high, from, to, amount, asset] =
            std::array::from_fn(|index| u64::from_le_bytes(fields.as_chunks().0[index]));
        let (from, to, asset) = (AccountId(from), AccountId(to), AssetId(asset as u32));
        let id = PaymentId(u128::from(high) << 64 | u128::from(low));
        Operation { id, body: Leg { from, to, amount: amount + 1, asset }.into() }
    };
    let operations = bytes.chunks(row_bytes).take(128).map(create_transfer).collect();
    let (replica, block) = (Replica::new(1, GROWING_OPTIONS), BlockNumber(1));
    replica.history.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
    replica.history.flush_blocks(block).unwrap();
    convert_files(&replica, FileNaming::Plain);
    replica.list_files(".index").iter().for_each(|name| replica.disk.remove_file(name).unwrap());
    let [name] = replica.list_files("").try_into().unwrap();
    (replica, name)
}

/// The segment's first page is exactly what the writer produces for a block with narrower rows.
fn create_segment_with_exact_forgery() -> (Replica, String, Vec<DecidedBlock>) {
    const PAGE_HEADER_BYTES: usize = 4;
    let mut rows = vec![0; 2 * PAGE_BYTES];
    SmallRng::seed_from_u64(2).fill(&mut rows[36..]);
    let (mut other, name) = create_segment_from_rows(&rows, 24);
    let forged = other.read_file(&name);
    rows[..PAGE_BYTES - PAGE_HEADER_BYTES].copy_from_slice(&forged[PAGE_HEADER_BYTES..]);
    let (replica, name) = create_segment_from_rows(&rows, 36);
    assert_eq!(replica.read_file(&name).split_at(PAGE_BYTES).0, forged);
    other.restart().unwrap();
    let (forged_blocks, _) = other.history.read_blocks(BlockNumber(1), BlockNumber(1), 1).unwrap();
    assert_eq!(forged_blocks.len(), 1, "the forgery alone is a valid segment");
    (replica, name, forged_blocks)
}

#[test]
fn older_segment_opens_although_its_first_page_is_an_exact_forgery() {
    let (mut replica, _, forged_blocks) = create_segment_with_exact_forgery();
    restart_with_version_check(&mut replica);
    let (blocks, _) = replica.history.read_blocks(BlockNumber(1), BlockNumber(1), 1).unwrap();
    assert!(blocks.len() == 1 && blocks != forged_blocks);
}

/// The same bytes result if the first trailer is the writer's, and the second is in a torn append.
#[test]
fn older_segment_with_an_exact_forgery_and_a_torn_append_is_corrupt_and_kept() {
    let (mut replica, name, _) = create_segment_with_exact_forgery();
    write_file(&replica, &name, &[replica.read_file(&name), vec![1; PAGE_BYTES]].concat());
    restart_with_version_check(&mut replica);
    assert_eq!(replica.history.get_last_block(), BlockNumber(0));
    assert!(replica.history.has_corrupt_file());
    assert_eq!(replica.list_files(".segment"), [name]);
}

/// versions-1
#[test]
#[should_panic(expected = "the segment is ambiguous")]
fn known_bug_older_segment_with_an_exact_forgery_and_a_torn_append_does_not_open() {
    let (mut replica, name, _) = create_segment_with_exact_forgery();
    write_file(&replica, &name, &[replica.read_file(&name), vec![1; PAGE_BYTES]].concat());
    restart_with_version_check(&mut replica);
    assert!(!replica.history.has_corrupt_file(), "the segment is ambiguous");
}

/// storage-3. The remaining bytes are also those of an intact segment with the forged block.
#[test]
#[should_panic(expected = "the forged block has replaced the real one")]
fn known_bug_older_segment_that_is_truncated_at_an_exact_forgery_is_not_used() {
    let (mut replica, name, forged_blocks) = create_segment_with_exact_forgery();
    write_file(&replica, &name, &replica.read_file(&name)[..PAGE_BYTES]);
    let is_forgery_used = replica.restart().is_ok()
        && replica.history.get_last_block() == BlockNumber(1)
        && (replica.history.read_blocks(BlockNumber(1), BlockNumber(1), 1))
            .is_ok_and(|(blocks, _)| blocks == forged_blocks);
    assert!(!is_forgery_used, "the forged block has replaced the real one");
}

#[test]
fn forged_prefix_never_replaces_a_corrupt_segment() {
    let chain = create_chain_with_forged_prefix(128);
    let (mut replica, name) = create_replica(&chain, FileNaming::Plain);
    replica.disk.corrupt_byte(&name, PAGE_BYTES as _);
    restart_with_version_check(&mut replica);
    let result = replica.history.read_blocks(BlockNumber(1), BlockNumber(1), 1);
    assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
    assert!(replica.history.is_repair_due());
    replica.repair_from(&Replica::create_at_block(&chain, 5, TINY_OPTIONS)).unwrap();
    assert_eq!(replica.applied_block, chain.get_last_block());
    replica.verify_history(&chain).unwrap();

    let (mut replica, name, _) = create_segment_with_exact_forgery();
    replica.disk.corrupt_byte(&name, PAGE_BYTES);
    restart_with_version_check(&mut replica);
    assert_eq!(replica.history.get_last_block(), BlockNumber(0));
}

#[test]
fn segment_without_a_manifest_entry_keeps_its_intact_blocks() {
    let chain = generate_chain(1, IdKind::TimeOrdered);
    let (mut replica, name) = create_replica(&chain, FileNaming::Plain);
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
    for (naming, version) in list_cases() {
        let (mut replica, _) = create_replica(&chain, naming);
        let checkpoint_name = &replica.list_files("checkpoint")[0];
        let run_name = replica.list_files(".index").pop().unwrap();
        for (name, directory) in
            [(checkpoint_name, &checkpoint_directory[..]), (&run_name, EMPTY_DIRECTORY)]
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
fn well_formed_run_with_another_trailer_than_the_recorded_one_is_rebuilt() {
    let chain = generate_chain(1, IdKind::Random);
    for naming in FileNaming::WITH_RECORDED_ENDS {
        let (mut replica, _) = create_replica(&chain, naming);
        let (other, _) = create_replica(&generate_chain(2, IdKind::Random), naming);
        let [name, other_name] = [&replica, &other].map(|it| it.list_files(".index").remove(0));
        write_file(&replica, &name, &other.read_file(&other_name));
        restart_with_version_check(&mut replica);
        replica.verify_history(&chain).unwrap();
    }
}

#[test]
fn run_that_is_truncated_after_a_forged_partition_is_rebuilt() {
    let chain = generate_chain(1, IdKind::Random);
    for (naming, version) in list_cases() {
        let (mut replica, _) = create_replica(&chain, naming);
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
    convert_files(&replica, FileNaming::Plain);
    let names = replica.list_files(".index");
    assert!(names.iter().any(|name| replica.read_file(name).len() > 8 * PAGE_BYTES));
    restart_with_version_check(&mut replica);
    assert_eq!(replica.disk.list_files("quarantine-").unwrap(), [""; 0]);
    replica.verify_history(&chain).unwrap();
}

#[test]
fn checkpoint_whose_directory_covers_only_its_first_byte_is_corrupt() {
    let chain = generate_chain(1, IdKind::Random);
    for (naming, version) in list_cases() {
        let (mut replica, _) = create_replica(&chain, naming);
        let checkpoint_name = &replica.list_files("checkpoint")[0];
        let bytes = &mut replica.read_file(checkpoint_name)[..PAGE_BYTES];
        let checksum = xxh3_64(&bytes[..1]);
        // Block 5, a state of one byte in one chunk, no needed segment and no tail.
        let directory = ([5_u8, 1], checksum, [1_u8, 0, 1], checksum.to_le_bytes(), [0_u8; 2]);
        forge_trailer(bytes, checkpoint_name, version, &mergeledger_protocol::encode(&directory));
        write_file(&replica, checkpoint_name, bytes);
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
    convert_files(&replica, FileNaming::Plain);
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
