//! One replica's part in extending a shard's archive: it writes the next object, or compares the
//! existing one with its own blocks.

use std::io;

use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_types::{BlockNumber, DecidedBlock, Lineage};

use super::id_digest::write_id_digest;
use super::name::HistoryObjectId;
use super::object::{HistoryObject, encode_object};
use super::verification::record_verification;
use crate::history::ShardStore;
use crate::history::block::EncodedBlock;
use crate::history::export::{estimate_transfer_bytes, read_encoded_blocks};
use crate::history::files::BlockRange;
use crate::history::filter::visit_filter_matches;
use crate::history::key::{IdHash, get_id_key};
use crate::{ArchiveFailure, ObjectStore, StorageError};

#[derive(Clone, Copy, Debug)]
pub struct ArchiveTask {
    pub lineage: Lineage,
    /// The position that the sequencer has recorded.
    pub base: ArchivePosition,
    /// The position that a replica has proposed to follow `base`.
    pub proposed: Option<ArchivePosition>,
    /// Whether this replica writes a proposed object again if it is missing or corrupt.
    pub may_rewrite_object: bool,
    pub watermark: BlockNumber,
    /// An object ends with the block that reaches this size.
    pub object_bytes: u64,
}

/// A position up to which the archive agrees with this replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveStep {
    pub position: ArchivePosition,
    /// The size of the object, if this step wrote it.
    pub uploaded_bytes: Option<u64>,
}

impl ShardStore {
    /// Returns `None` if this replica lacks the blocks for the next step.
    pub fn advance_archive(
        &self,
        archive: &dyn ObjectStore,
        task: ArchiveTask,
    ) -> Result<Option<ArchiveStep>, StorageError> {
        let ArchiveTask { lineage, base, proposed, watermark, object_bytes, .. } = task;
        let shard = self.get_files().shard;
        let id = HistoryObjectId { lineage, shard, first_block: base.object_block + 1 };
        let available_block = watermark.min(self.get_last_block());
        let last = proposed.map_or(available_block, |position| position.block);
        if last <= base.block || last > available_block {
            return Ok(None);
        }
        let (name, mut corruption) = (id.to_name(), None);
        let read_object =
            || record_verification(archive, &name.0, || HistoryObject::read(archive, id));
        let compare_object = |object| self.compare_object(id, object, base, available_block);
        if proposed.is_some_and(|position| position.object_block > base.object_block) {
            match read_object() {
                Ok(object) => return compare_object(object),
                Err(error) if !task.may_rewrite_object || !error.is_object_loss() => {
                    return Err(error);
                }
                Err(StorageError::Archive { failure: ArchiveFailure::Missing, .. }) => {}
                Err(error) => corruption = Some(error),
            }
        }
        // An offline backup copies also the blocks that were deleted locally.
        let range = BlockRange { first: base.block + 1, last };
        let (blocks, last) = self.read_any_blocks(range, object_bytes, estimate_transfer_bytes)?;
        if blocks.is_empty() {
            let position = ArchivePosition { block: last, ..base };
            return Ok(Some(ArchiveStep { position, uploaded_bytes: None }));
        }
        // A replica that takes over would otherwise send the whole object only to have it refused.
        match HistoryObject::read_header(archive, id) {
            Err(StorageError::Archive { failure: ArchiveFailure::Missing, .. }) => {}
            _ if corruption.is_some() => {}
            result => {
                drop(blocks);
                return result.and_then(|_| compare_object(read_object()?));
            }
        }
        write_id_digest(archive, id, last, &blocks)?;
        let (bytes, object_hash) = encode_object(&name, last, base.object_hash, &blocks);
        drop(blocks);
        let position = ArchivePosition { block: last, object_block: last, object_hash };
        let step = Some(ArchiveStep { position, uploaded_bytes: Some(bytes.len() as u64) });
        match corruption {
            // Another range could overwrite the object after it was repaired and recorded.
            Some(error) if proposed != Some(position) => Err(error),
            Some(_) => name.overwrite_object(archive, bytes).map(|()| step),
            None => match archive.create_object(&name.0, bytes) {
                Ok(()) => Ok(step),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    compare_object(read_object()?)
                }
                Err(error) => Err(name.create_error(ArchiveFailure::Unavailable(error))),
            },
        }
    }

    fn compare_object(
        &self,
        id: HistoryObjectId,
        HistoryObject { last_block, hash, previous_hash, blocks }: HistoryObject,
        base: ArchivePosition,
        available_block: BlockNumber,
    ) -> Result<Option<ArchiveStep>, StorageError> {
        if last_block > available_block {
            return Ok(None);
        }
        // A wrong `last_block` must not make the replica read its whole history into memory.
        let object_bytes: u64 =
            blocks.iter().map(|block| estimate_transfer_bytes(&block.header)).sum();
        let range = BlockRange { first: id.first_block, last: last_block };
        let own_blocks = self.read_view(|files, view| {
            read_encoded_blocks(files, view, range, 4 * object_bytes, estimate_transfer_bytes)
        })?;
        let Some((own_blocks, own_last_block)) = own_blocks else { return Ok(None) };
        let is_equal = (previous_hash, last_block) == (base.object_hash, own_last_block)
            && last_block > base.block
            && blocks.len() == own_blocks.len()
            && blocks.iter().zip(&own_blocks).all(|(block, own)| is_equivalent_block(block, own));
        if !is_equal {
            return Err(id
                .to_name()
                .create_corruption_error("it differs from this replica's history"));
        }
        let position =
            ArchivePosition { block: last_block, object_block: last_block, object_hash: hash };
        Ok(Some(ArchiveStep { position, uploaded_bytes: None }))
    }
}

/// Replicas may choose different dense ranges for a block. Then the operations must be equal, and
/// a lookup must find each of them through the header and filter of `archived`.
fn is_equivalent_block(archived: &EncodedBlock, own: &EncodedBlock) -> bool {
    let header = &archived.header;
    if archived.body == own.body
        && mergeledger_protocol::encode(header) == mergeledger_protocol::encode(&own.header)
    {
        return true;
    }
    let Ok(decided) = archived.decode_operations() else { return false };
    let ids = decided.operations.get_rows().iter().map(|row| row.id);
    let dense_ids: Vec<_> =
        ids.filter(|id| header.dense_range.contains_key(get_id_key(*id))).collect();
    let mut match_count = 0;
    let filter = archived.get_section(header.filter);
    visit_filter_matches(filter, &dense_ids, |&id| IdHash::new(id), |_| match_count += 1);
    let is_indexed = match_count == dense_ids.len()
        && dense_ids.len() + header.outlier_count as usize == decided.operations.len();
    // Releases up to 0.4.0 gave a reserved ID another key.
    (is_indexed || decided.has_reserved_id())
        && header.pages.len() == own.header.pages.len()
        && DecidedBlock::are_equivalent(own.decode_operations().ok().as_ref(), Some(&decided))
}
