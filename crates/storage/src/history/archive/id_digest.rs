//! The count and a hash of the IDs of a history object, which outlive that object.
//!
//! An *ID digest* is an empty object whose name has both. It verifies an operator's list of the IDs of
//! lost blocks: an ID that such a list omitted could be paid again.

use std::{cmp::Reverse, io};

use bytes::Bytes;
use mergeledger_types::{BlockNumber, PaymentId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::loss::DeclarationError;
use super::name::HistoryObjectId;
use crate::history::block::EncodedBlock;
use crate::history::files::BlockRange;
use crate::{ArchiveFailure, ObjectStore, StorageError};

const DIRECTORY: &str = "id-digests";

/// Does not depend on the order of the IDs.
#[derive(Clone, Copy, Default, PartialEq)]
struct IdDigest {
    id_count: u64,
    hash: u64,
}

impl IdDigest {
    fn add_id(&mut self, id: PaymentId, block: BlockNumber) {
        self.id_count += 1;
        self.hash = self.hash.wrapping_add(xxh3_64_with_seed(&id.0.to_le_bytes(), block.0));
    }

    fn parse_name(name: &str) -> Option<(BlockRange, Self)> {
        let (range, fields) = BlockRange::parse_file_name(name)?;
        let (id_count, hash) = fields.split_once('-')?;
        let (id_count, hash) = (id_count.parse().ok()?, u64::from_str_radix(hash, 16).ok()?);
        Some((range, Self { id_count, hash }))
    }
}

/// Must precede the creation of the object `id`, which has `blocks` and ends at `last_block`.
pub(super) fn write_id_digest(
    archive: &dyn ObjectStore,
    id: HistoryObjectId,
    last_block: BlockNumber,
    blocks: &[EncodedBlock],
) -> Result<(), StorageError> {
    let (object_name, mut digest) = (id.to_name(), IdDigest::default());
    for block in blocks {
        for &page in &block.header.pages {
            let page = block
                .parse_page(page)
                .map_err(|error| object_name.create_corruption_error(error))?;
            page.iter_ids().for_each(|id| digest.add_id(id, block.header.block));
        }
    }
    let range = BlockRange { first: id.first_block, last: last_block };
    let name = range.format_file_name(&format!("{}-{:016x}", digest.id_count, digest.hash));
    let name = format!("{}/{name}", id.format_directory(DIRECTORY));
    match archive.create_object(&name, Bytes::new()) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
            Err(object_name.create_error(ArchiveFailure::Unavailable(error)))
        }
        _ => Ok(()),
    }
}

/// Fails unless `saved_ids` have exactly the IDs of the objects that held the blocks of `range`.
/// `id` names any object of that shard.
pub(super) fn verify_saved_ids(
    archive: &dyn ObjectStore,
    id: HistoryObjectId,
    mut range: BlockRange,
    saved_ids: &[(PaymentId, BlockNumber)],
) -> Result<(), DeclarationError> {
    let digests = id.list_directory(archive, DIRECTORY, IdDigest::parse_name)?;
    // A saved export has one row per leg.
    let mut rows = Vec::from_iter(saved_ids.iter().map(|&(id, block)| (block, id)));
    rows.sort_unstable();
    rows.dedup();
    while range.first <= range.last {
        let (first_block, last_block) = (range.first, range.last);
        // Competing uploads leave the digests of several ranges, all of which are correct.
        let (blocks, expected) = (digests.iter().filter(|it| it.0.contains_block(first_block)))
            .min_by_key(|(blocks, _)| (Reverse(blocks.first), blocks.last))
            .ok_or(DeclarationError::UnverifiableIds { first_block, last_block })?;
        let (mut actual, start) =
            (IdDigest::default(), rows.partition_point(|it| it.0 < blocks.first));
        for &(block, id) in rows[start..].iter().take_while(|row| row.0 <= blocks.last) {
            actual.add_id(id, block);
        }
        if actual != *expected {
            return Err(DeclarationError::WrongIds {
                first_block: blocks.first,
                last_block: blocks.last,
                expected_count: expected.id_count,
                saved_count: actual.id_count,
            });
        }
        range.first = blocks.last.min(last_block) + 1;
    }
    Ok(())
}
