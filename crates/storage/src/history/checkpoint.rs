//! The checkpoint file: the ledger's state at a block, and the blocks that no segment holds yet.
//!
//! Because that *tail* of history is stored here, a checkpoint never forces a small segment, and
//! empty blocks need no file. The segment count depends only on the number of operations.

use std::collections::BTreeSet;

use mergeledger_types::BlockNumber;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::block::MemoryBlock;
use super::comparison::{BlockFingerprint, find_last_fingerprint};
use super::container::{ContainerReader, Extent, write_directory, write_section};
use super::files::{FileKind, ShardFiles};
use super::own_files::Entry;
use super::part::{BlockDirectory, write_blocks};
use super::state::View;
use crate::StorageError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub block: BlockNumber,
    /// The ledger's state. Storage does not interpret it.
    pub bytes: Vec<u8>,
}

/// Identifies the content of a checkpoint, also across replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CheckpointId {
    pub block: BlockNumber,
    pub length: u64,
    pub checksum: u64,
}

impl CheckpointId {
    pub fn new(block: BlockNumber, bytes: &[u8]) -> Self {
        Self { block, length: bytes.len() as u64, checksum: xxh3_64(bytes) }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct CheckpointDirectory {
    pub id: CheckpointId,
    /// The state, from offset 0 of the file, in chunks that a transfer can verify one at a time.
    pub chunks: Vec<Extent>,
    /// The checkpoint is usable only if the segments reach this block.
    segment_block: BlockNumber,
    pub tail: BlockDirectory,
    /// The last non-empty block up to `segment_block`, if it was readable locally.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    pub fingerprint: Option<BlockFingerprint>,
    /// The replica's other files when this one was written.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    pub own_files: BTreeSet<Entry>,
}

/// The directories of disk formats 1 and 2 end before this field.
fn deserialize_trailing_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

pub(super) struct LoadedCheckpoint {
    pub checkpoint: Checkpoint,
    pub segment_block: BlockNumber,
    /// The non-empty blocks after `segment_block`, up to the checkpoint's block.
    pub tail: Vec<MemoryBlock>,
    pub fingerprint: Option<BlockFingerprint>,
}

/// Returns the size of the state and the tail.
pub(super) fn write_checkpoint_file(
    files: &ShardFiles,
    view: &View,
    block: BlockNumber,
    bytes: &[u8],
) -> Result<u64, StorageError> {
    assert!(
        block <= view.last_block,
        "checkpoint block {block} exceeds last_block {}",
        view.last_block
    );
    let segment_block = view.segments.get_last_block().min(block);
    let fingerprint = find_last_fingerprint(files, view, segment_block)?;
    files.replace_file(FileKind::Checkpoint, |writer, name| {
        let chunks = bytes.chunks(files.options.snapshot_chunk_bytes.max(1));
        let directory = CheckpointDirectory {
            id: CheckpointId::new(block, bytes),
            chunks: chunks.map(|chunk| write_section(writer, chunk)).collect::<Result<_, _>>()?,
            segment_block,
            tail: write_blocks(writer, view.get_memory_blocks_through(block))?,
            fingerprint,
            own_files: files.list_own_history_files(),
        };
        let byte_count = writer.get_offset();
        write_directory(writer, name, &directory).map(|end| (end, byte_count))
    })
}

pub(super) fn read_checkpoint_file(
    reader: ContainerReader,
) -> Result<LoadedCheckpoint, StorageError> {
    let CheckpointDirectory { id, segment_block, tail, fingerprint, .. } =
        reader.read_directory()?;
    let bytes = reader.read_span(0, id.length)?;
    if CheckpointId::new(id.block, &bytes) != id {
        return Err(reader.create_corruption_error("state checksum mismatch"));
    }
    let tail = tail.iter().map(|block| {
        MemoryBlock::load(block.read_block(&reader)?)
            .map_err(|error| reader.create_corruption_error(error))
    });
    let tail = tail.collect::<Result<_, _>>()?;
    Ok(LoadedCheckpoint {
        checkpoint: Checkpoint { block: id.block, bytes },
        segment_block,
        tail,
        fingerprint,
    })
}
