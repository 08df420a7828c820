//! A history object: the non-empty blocks of one block range of one shard.
//!
//! It is a preamble, a directory (postcard), and the blocks' bodies. The preamble is, little-endian:
//! its checksum (8 bytes), the format version (4), and the directory's length (4) and hash (8).
//! That hash is seeded with the object's name, and the directory holds the checksum of every page
//! and the previous object's hash. So one hash covers a shard's whole history.

use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut, Bytes};
use mergeledger_protocol::{decode, encode};
use mergeledger_types::{BlockNumber, DecidedBlock};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::name::{HistoryObjectId, ObjectName, RepairListing};
use crate::history::block::EncodedBlock;
use crate::history::files::BlockRange;
use crate::history::part::StoredBlock;
use crate::{ArchiveFailure, FORMAT_VERSION, ObjectStore, StorageError};

const PREAMBLE_BYTES: usize = 24;
/// Contains the directory of a typical object, which saves a request.
const HEADER_READ_BYTES: u64 = 128 << 10;

/// Both hashes of a replacement, which is not part of the hash chain.
pub(super) const UNKNOWN_HASH: u64 = u64::MAX;

/// Returns whether two statements of an object's hash agree. That of a replacement agrees with any.
pub(super) fn is_hash_compatible(hash: u64, other_hash: u64) -> bool {
    hash == other_hash || hash == UNKNOWN_HASH || other_hash == UNKNOWN_HASH
}

/// How much of an object is read and verified.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadDepth {
    Directory,
    Content,
}

/// The blocks are empty at [`ReadDepth::Directory`].
pub(super) type ObjectContent = (HistoryObjectHeader, Vec<EncodedBlock>);

#[derive(Serialize, Deserialize)]
struct Directory {
    last_block: BlockNumber,
    previous_hash: u64,
    /// Their offsets are relative to the end of the directory.
    blocks: Vec<StoredBlock>,
}

pub struct HistoryObjectHeader {
    pub last_block: BlockNumber,
    pub hash: u64,
    /// 0 in a shard's first object.
    pub previous_hash: u64,
    /// In ascending order, with offsets from the start of the object.
    pub(super) blocks: Vec<StoredBlock>,
}

impl HistoryObjectHeader {
    pub(super) fn read(
        archive: &dyn ObjectStore,
        name: &ObjectName,
        first_block: BlockNumber,
        depth: ReadDepth,
    ) -> Result<ObjectContent, StorageError> {
        if depth == ReadDepth::Content {
            return Self::parse_content(name, first_block, name.read_object(archive)?);
        }
        let prefix = match name.read_range(archive, 0..HEADER_READ_BYTES) {
            // The object is shorter.
            Err(StorageError::Archive { failure: ArchiveFailure::Corrupt(_), .. }) => {
                name.read_object(archive)?
            }
            result => result?,
        };
        let read_range =
            |range: Range<u64>| match prefix.get(range.start as usize..range.end as usize) {
                Some(section) => Ok(prefix.slice_ref(section)),
                None => name.read_range(archive, range),
            };
        Ok((Self::parse(name, first_block, read_range)?, Vec::new()))
    }

    /// Like [`Self::read`], for the blocks of a replacement from `id` up to at most `max_block`.
    /// Returns `original_error` unless it is a loss and an intact replacement exists.
    pub(super) fn read_replacement(
        archive: &dyn ObjectStore,
        id: HistoryObjectId,
        max_block: BlockNumber,
        depth: ReadDepth,
        original_error: StorageError,
    ) -> Result<ObjectContent, StorageError> {
        if !original_error.is_object_loss() {
            return Err(original_error);
        }
        let read_object = |name, first_block| {
            Self::read_part(archive, (&name, first_block), id.first_block..=max_block, depth)
        };
        RepairListing::read(archive, id)?
            .read_replacement(archive, id.first_block, read_object)?
            .ok_or(original_error)
    }

    /// Like [`Self::read`], for a non-empty prefix of `range`. The result is not part of the hash chain.
    pub(super) fn read_part(
        archive: &dyn ObjectStore,
        (name, first_block): (&ObjectName, BlockNumber),
        range: RangeInclusive<BlockNumber>,
        depth: ReadDepth,
    ) -> Result<ObjectContent, StorageError> {
        assert!(!range.is_empty(), "the range {range:?} of {} is empty", name.0);
        let (mut header, mut blocks) = Self::read(archive, name, first_block, depth)?;
        header.require_block(name, *range.start())?;
        let range = BlockRange { first: *range.start(), last: header.last_block.min(*range.end()) };
        header.blocks.retain(|block| range.contains_block(block.header.block));
        blocks.retain(|block| range.contains_block(block.header.block));
        let (hash, previous_hash) = (UNKNOWN_HASH, UNKNOWN_HASH);
        Ok((Self { last_block: range.last, hash, previous_hash, ..header }, blocks))
    }

    pub(super) fn require_block(
        &self,
        name: &ObjectName,
        block: BlockNumber,
    ) -> Result<(), StorageError> {
        let create_error = || name.create_corruption_error(format!("it ends before block {block}"));
        (block <= self.last_block).then_some(()).ok_or_else(create_error)
    }

    fn parse_content(
        name: &ObjectName,
        first_block: BlockNumber,
        bytes: Bytes,
    ) -> Result<ObjectContent, StorageError> {
        let read_range = |range: Range<u64>| {
            let section = bytes.get(range.start as usize..range.end as usize);
            let describe = || format!("its {} bytes end before offset {}", bytes.len(), range.end);
            Ok(bytes.slice_ref(section.ok_or_else(|| name.create_corruption_error(describe()))?))
        };
        let header = Self::parse(name, first_block, read_range)?;
        let load_block = |stored: &StoredBlock| {
            let body = read_range(get_body_range(stored))?;
            verify_block(name, EncodedBlock { header: stored.header.clone(), body })
        };
        let blocks = header.blocks.iter().map(load_block).collect::<Result<_, _>>()?;
        Ok((header, blocks))
    }

    /// `read_range` returns exactly the requested bytes of the object.
    fn parse(
        name: &ObjectName,
        first_block: BlockNumber,
        read_range: impl Fn(Range<u64>) -> Result<Bytes, StorageError>,
    ) -> Result<Self, StorageError> {
        let mut preamble = &read_range(0..PREAMBLE_BYTES as u64)?[..];
        if preamble.get_u64_le() != xxh3_64(preamble) {
            return Err(name.create_corruption_error("preamble checksum mismatch"));
        }
        let version = preamble.get_u32_le();
        if version > FORMAT_VERSION {
            return Err(name.create_error(ArchiveFailure::NewerFormat(version)));
        }
        let directory_end = PREAMBLE_BYTES as u64 + u64::from(preamble.get_u32_le());
        let (hash, bytes) =
            (preamble.get_u64_le(), read_range(PREAMBLE_BYTES as u64..directory_end)?);
        if name.compute_hash(&bytes) != hash {
            return Err(name.create_corruption_error("directory checksum mismatch"));
        }
        let Directory { last_block, previous_hash, mut blocks } =
            decode(&bytes).map_err(|error| name.create_corruption_error(error))?;
        let range = BlockRange { first: first_block, last: last_block };
        let is_in_range = |block: &StoredBlock| block.is_within_bounds(range, u64::MAX / 2);
        let is_ordered = |left: &StoredBlock, right: &StoredBlock| {
            left.header.block < right.header.block && get_body_range(left).end == right.body_offset
        };
        if last_block < first_block
            || !blocks.iter().all(is_in_range)
            || !blocks.is_sorted_by(is_ordered)
        {
            return Err(name.create_corruption_error("a block is out of order or out of bounds"));
        }
        for block in &mut blocks {
            block.body_offset = block.body_offset.saturating_add(directory_end);
        }
        Ok(Self { last_block, hash, previous_hash, blocks })
    }
}

pub struct HistoryObject {
    pub last_block: BlockNumber,
    pub hash: u64,
    /// 0 in a shard's first object.
    pub previous_hash: u64,
    pub(super) blocks: Vec<EncodedBlock>,
}

impl HistoryObject {
    /// Verifies every checksum.
    pub fn parse(id: HistoryObjectId, bytes: Bytes) -> Result<Self, StorageError> {
        HistoryObjectHeader::parse_content(&id.to_name(), id.first_block, bytes).map(Self::new)
    }

    pub fn read(archive: &dyn ObjectStore, id: HistoryObjectId) -> Result<Self, StorageError> {
        Self::parse(id, id.to_name().read_object(archive)?)
    }

    /// Reads and verifies only the directory.
    pub fn read_header(
        archive: &dyn ObjectStore,
        id: HistoryObjectId,
    ) -> Result<HistoryObjectHeader, StorageError> {
        HistoryObjectHeader::read(archive, &id.to_name(), id.first_block, ReadDepth::Directory)
            .map(|(header, _)| header)
    }

    /// If the object is missing or corrupt, reads the blocks of a replacement from `id` up to at most
    /// `max_block`. It verifies no hash of the chain, unlike a [`ChainWalker`](super::ChainWalker).
    pub fn read_or_replacement(
        archive: &dyn ObjectStore,
        id: HistoryObjectId,
        max_block: BlockNumber,
    ) -> Result<Self, StorageError> {
        Self::read(archive, id).or_else(|error| {
            HistoryObjectHeader::read_replacement(archive, id, max_block, ReadDepth::Content, error)
                .map(Self::new)
        })
    }

    pub(super) fn new((header, blocks): ObjectContent) -> Self {
        let HistoryObjectHeader { last_block, hash, previous_hash, .. } = header;
        Self { last_block, hash, previous_hash, blocks }
    }

    pub fn count_body_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.body.len() as u64).sum()
    }

    /// Yields the non-empty blocks in `range`, in ascending order. `id` is for errors.
    pub fn into_blocks(
        self,
        id: HistoryObjectId,
        range: RangeInclusive<BlockNumber>,
    ) -> impl Iterator<Item = Result<DecidedBlock, StorageError>> {
        let convert_error = move |error| id.to_name().create_corruption_error(error);
        (self.blocks.into_iter().filter(move |block| range.contains(&block.header.block)))
            .map(move |block| block.decode_operations().map_err(convert_error))
    }
}

/// Returns the object and its hash.
pub(super) fn encode_object(
    name: &ObjectName,
    last_block: BlockNumber,
    previous_hash: u64,
    blocks: &[EncodedBlock],
) -> (Bytes, u64) {
    let mut body_bytes = 0;
    let locate_block = |block: &EncodedBlock| {
        let body_offset = body_bytes as u64;
        body_bytes += block.body.len();
        StoredBlock { header: block.header.clone(), body_offset }
    };
    let stored_blocks = blocks.iter().map(locate_block).collect();
    let directory = encode(&Directory { last_block, previous_hash, blocks: stored_blocks });
    let hash = name.compute_hash(&directory);
    let mut bytes = Vec::with_capacity(PREAMBLE_BYTES + directory.len() + body_bytes);
    bytes.put_u64_le(0);
    bytes.put_u32_le(FORMAT_VERSION);
    bytes.put_u32_le(u32::try_from(directory.len()).expect("a directory is below 4 GiB"));
    bytes.put_u64_le(hash);
    let checksum = xxh3_64(&bytes[8..]);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    bytes.extend_from_slice(&directory);
    blocks.iter().for_each(|block| bytes.extend_from_slice(&block.body));
    (bytes.into(), hash)
}

pub(super) fn get_body_range(stored: &StoredBlock) -> Range<u64> {
    stored.body_offset..stored.body_offset.saturating_add(stored.header.get_body_bytes())
}

pub(super) fn verify_block(
    name: &ObjectName,
    block: EncodedBlock,
) -> Result<EncodedBlock, StorageError> {
    let describe = |_| format!("checksum mismatch in block {}", block.header.block);
    block.verify_body().map_err(|error| name.create_corruption_error(describe(error)))?;
    Ok(block)
}
