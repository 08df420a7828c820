//! The object `ID/tails/BLOCK-NODE-NONCE-BYTES`: a directory of `BYTES` bytes, and then one section per shard.
//!
//! `BLOCK` is its highest block. The name locates the directory, which locates and checksums each
//! section. So no byte that a caller has chosen can act as a boundary.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use mergeledger_archive::{Archive, ArchiveError};
use mergeledger_protocol::audit_log::AuditLogTail;
use mergeledger_protocol::config::Asset;
use mergeledger_protocol::extensible;
use mergeledger_storage::{
    ObjectVersion, StorageError, append_object_trailer, decode_tail_section, verify_object_trailer,
};
use mergeledger_types::{BlockNumber, DecidedBlock, NodeId, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::objects::{BackupObjects, MAX_BLOCK, parse_block};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TailName {
    pub last_block: BlockNumber,
    pub object_name: String,
    directory_bytes: u32,
    /// An overwritten tail counts as another one.
    pub version: ObjectVersion,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TailDirectory {
    pub sections: Vec<Section>,
    /// Those whose first block is not before all sections.
    pub new_assets: Vec<Asset>,
    #[serde(default)]
    pub audit_log_tail: AuditLogTail,
    /// No section has a later block.
    pub last_cut_block: BlockNumber,
    pub last_cut_micros: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Section {
    pub shard: ShardId,
    /// The section has each of them that is not empty.
    pub blocks: RangeInclusive<BlockNumber>,
    /// Relative to the end of the directory.
    extent: Range<u64>,
    checksum: u64,
}

impl Section {
    pub fn get_byte_count(&self) -> u64 {
        self.extent.end.saturating_sub(self.extent.start)
    }

    /// Returns whether `next` follows so closely that one request is cheaper than two.
    pub fn can_share_request(&self, next: &Self) -> bool {
        const MAX_GAP_BYTES: u64 = 64 << 10;
        next.extent.start.checked_sub(self.extent.end).is_some_and(|gap| gap <= MAX_GAP_BYTES)
    }
}

impl TailDirectory {
    pub fn append_section(
        &mut self,
        (shard, blocks): (ShardId, RangeInclusive<BlockNumber>),
        bytes: &[u8],
        body: &mut Vec<u8>,
    ) {
        assert!(self.sections.last().is_none_or(|last| last.shard < shard), "shards must ascend");
        let extent = body.len() as u64..(body.len() + bytes.len()) as u64;
        body.extend_from_slice(bytes);
        self.sections.push(Section { shard, blocks, extent, checksum: xxh3_64(bytes) });
    }

    pub fn find_section(&self, shard: ShardId) -> Option<&Section> {
        let index = self.sections.binary_search_by_key(&shard, |section| section.shard).ok()?;
        Some(&self.sections[index])
    }
}

impl BackupObjects<'_> {
    pub(super) fn write_tail(
        self,
        node: NodeId,
        directory: &TailDirectory,
        body: &[u8],
    ) -> anyhow::Result<()> {
        let last_blocks = directory.sections.iter().map(|section| *section.blocks.end());
        let last_block = last_blocks.max().expect("a tail has a section");
        let content = extensible::encode(directory);
        let directory_bytes = content.len() + append_object_trailer("", Vec::new()).len();
        let (id, nonce) = (self.id, rand::random::<u32>());
        let name = format!("{id}/tails/{last_block:012}-{node}-{nonce:08x}-{directory_bytes}");
        let bytes = [&append_object_trailer(&name, content), body].concat();
        Ok(self.archive.create_object(&name, bytes.into())?)
    }

    pub(super) fn list_tails(self) -> anyhow::Result<Vec<TailName>> {
        let parse_name = |name: &str| {
            let [block, _, _, byte_count] = Vec::from_iter(name.split('-')).try_into().ok()?;
            Some((parse_block(block)?, byte_count.parse().ok()?))
        };
        let entries = self.list_entries("tails", parse_name)?.into_iter();
        Ok(Vec::from_iter(entries.map(|((last_block, directory_bytes), entry)| TailName {
            last_block,
            object_name: entry.name,
            directory_bytes,
            version: entry.version,
        })))
    }
}

impl TailName {
    pub fn read_directory(&self, archive: &Archive) -> anyhow::Result<TailDirectory> {
        let bytes = archive.read_range(&self.object_name, 0..self.directory_bytes.into())?;
        let directory: TailDirectory =
            extensible::decode(verify_object_trailer(&self.object_name, &bytes)?)
                .map_err(|error| self.create_corruption_error(error))?;
        let is_well_formed =
            |it: &Section| *it.blocks.end() <= self.last_block && it.extent.start <= it.extent.end;
        if directory.last_cut_block > MAX_BLOCK || !directory.sections.iter().all(is_well_formed) {
            return Err(self.create_corruption_error("its directory is inconsistent"));
        }
        Ok(directory)
    }

    pub fn read_section(
        &self,
        archive: &Archive,
        section: &Section,
    ) -> anyhow::Result<Vec<DecidedBlock>> {
        let bytes = archive.read_range(&self.object_name, self.locate_section(section))?;
        self.decode_section(section, &bytes)
    }

    /// Returns the bytes of each of `sections`, which must ascend, with one request.
    pub fn read_section_bytes(
        &self,
        archive: &Archive,
        sections: &[&Section],
    ) -> anyhow::Result<Vec<Bytes>> {
        let ranges = Vec::from_iter(sections.iter().map(|section| self.locate_section(section)));
        let (start, end) = (ranges[0].start, ranges[ranges.len() - 1].end);
        let bytes = archive.read_range(&self.object_name, start..end)?;
        let slice_range =
            |it: Range<u64>| bytes.slice((it.start - start) as usize..(it.end - start) as usize);
        Ok(ranges.into_iter().map(slice_range).collect())
    }

    pub fn decode_section(
        &self,
        section: &Section,
        bytes: &[u8],
    ) -> anyhow::Result<Vec<DecidedBlock>> {
        if xxh3_64(bytes) != section.checksum {
            return Err(self.create_corruption_error("checksum mismatch"));
        }
        decode_tail_section(bytes).map_err(|error| self.create_corruption_error(error))
    }

    pub fn has_expected_size(&self, directory: &TailDirectory) -> bool {
        directory.sections.iter().all(|it| self.locate_section(it).end <= self.version.byte_count)
    }

    /// Reads the whole tail, and verifies the sections' checksums.
    pub fn has_intact_sections(
        &self,
        archive: &Archive,
        directory: &TailDirectory,
    ) -> anyhow::Result<bool> {
        let bytes = match archive.read_object(&self.object_name).map_err(anyhow::Error::new) {
            Err(error) if is_object_loss(&error) => return Ok(false),
            result => result?,
        };
        Ok(directory.sections.iter().all(|section| {
            let Range { start, end } = self.locate_section(section);
            bytes.get(start as usize..end as usize).map(xxh3_64) == Some(section.checksum)
        }))
    }

    fn locate_section(&self, section: &Section) -> Range<u64> {
        let add_directory = |offset: u64| offset.saturating_add(self.directory_bytes.into());
        add_directory(section.extent.start)..add_directory(section.extent.end)
    }

    fn create_corruption_error(&self, reason: impl ToString) -> anyhow::Error {
        ArchiveError::Unreadable { name: self.object_name.clone(), message: reason.to_string() }
            .into()
    }
}

/// Distinguishes a missing or corrupt tail from a failed request, which must not shorten a restore.
pub(super) fn is_object_loss(error: &anyhow::Error) -> bool {
    use ArchiveError::{NotFound, Truncated, Unreadable};
    matches!(error.downcast_ref(), Some(NotFound(_) | Truncated(_) | Unreadable { .. }))
        || error.downcast_ref().is_some_and(StorageError::is_object_loss)
}
