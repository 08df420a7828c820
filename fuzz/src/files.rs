//! Raw access to the files of a memory disk, and a sample history.

use std::sync::Arc;

use mergeledger_storage::*;
use mergeledger_types::{BlockNumber, DecidedBlock, PaymentId, ShardId};

use crate::samples::create_operations;

pub const SHARD: ShardId = ShardId(0);
const LAST_BLOCK: BlockNumber = BlockNumber(3);

pub fn read_file(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let reader = disk.open_reader(name).unwrap();
    let mut bytes = vec![0; reader.get_length().unwrap() as usize];
    reader.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Replaces the file `name` with `bytes` and zeros up to a page boundary.
pub fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    let length = bytes.len().next_multiple_of(PAGE_BYTES);
    let mut buffer = vec![0; length + PAGE_BYTES];
    let offset = buffer.as_ptr().align_offset(PAGE_BYTES);
    buffer[offset..][..bytes.len()].copy_from_slice(bytes);
    let mut writer = disk.open_writer(name, WriteMode::Create).unwrap();
    writer.write_pages(0, &buffer[offset..][..length]).unwrap();
}

/// Removes the padding that [`write_file`] restores.
pub fn trim_padding(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}

pub fn create_store(disk: &MemoryDisk) -> Store {
    let options = HistoryOptions {
        flush_operation_count: 1,
        recent_block_count: 1,
        ..HistoryOptions::default()
    };
    Store::new(Arc::new(disk.clone()), options)
}

/// Writes segments, index runs and a checkpoint to `disk`.
pub fn write_history(disk: &MemoryDisk) -> ShardStore {
    let (history, _) = create_store(disk).open_shard(SHARD).unwrap();
    for block in 1..=LAST_BLOCK.0 {
        // IDs that are far apart go to the index, and adjacent ones to the dense range.
        let operations =
            [create_operations((block * 40).into()), create_operations(1 << (block * 40))];
        history.append_block(DecidedBlock::new(
            BlockNumber(block),
            block,
            operations.concat().into_iter().collect(),
        ));
    }
    history.write_checkpoint(LAST_BLOCK, b"ledger").unwrap();
    history
}

/// Returns stored and new IDs.
pub fn list_lookup_ids() -> Vec<PaymentId> {
    (0..128).flat_map(|index| [index, 1 << index]).map(PaymentId).collect()
}

/// Opens the history on `disk`, and runs lookups, an export and maintenance on it.
pub fn read_history(disk: &MemoryDisk) -> Result<(), StorageError> {
    let (history, _) = create_store(disk).open_shard(SHARD)?;
    history.find_operations(&list_lookup_ids(), history.get_last_block())?;
    history.read_blocks(BlockNumber(1), history.get_last_block(), usize::MAX)?;
    history.run_maintenance(history.get_last_block())
}
