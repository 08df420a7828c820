//! The name of a history file, which records where the file ends.
//!
//! Sections hold callers' bytes, and all checksums are predictable. So the last bytes of a torn or
//! truncated file can imitate any trailer. The rename that commits a write therefore also records
//! the file's length and directory checksum, and readers use no other end.
//!
//! A name is `shard-N-FIRST-LAST.GENERATION-LENGTH-CHECKSUM.EXTENSION`. A checkpoint has no block
//! range. See `journal/file-ends.md`.

use mergeledger_types::ShardId;
use serde::Deserialize;

use super::files::{BlockRange, FileKind};

pub(super) const SHARD_PREFIX: &str = "shard-";

/// Identifies one trailer of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(super) struct FileEnd {
    /// The length of the file through the trailer.
    pub file_bytes: u64,
    pub directory_checksum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FileVersion {
    /// The number of replacements. A crash can leave a file beside its replacement.
    pub generation: u64,
    pub end: FileEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FileName {
    pub shard: ShardId,
    pub kind: FileKind,
    /// `None` in a *base name*. Files of disk formats 1 and 2 have theirs until their
    /// [`migration`](super::migration).
    pub version: Option<FileVersion>,
}

impl FileName {
    /// Accepts only what [`Self::format`] returns.
    pub fn parse(name: &str) -> Option<Self> {
        let (shard, suffix) = name.strip_prefix(SHARD_PREFIX)?.split_once('-')?;
        let mut fields = Vec::from_iter(suffix.split('.'));
        let (kind, version) = match (fields.pop()?, &fields[..]) {
            ("checkpoint", version) => (FileKind::Checkpoint, version),
            (extension, [range, version @ ..]) => (parse_kind(range, extension)?, version),
            _ => return None,
        };
        let version = version.first().and_then(|text| parse_version(text));
        Some(Self { shard: shard.parse().ok()?, kind, version }).filter(|it| it.format() == name)
    }

    pub fn format(self) -> String {
        let prefix = format_shard_prefix(self.shard);
        let version = self.version.map_or_else(String::new, |FileVersion { generation, end }| {
            format!("{generation}-{}-{:016x}.", end.file_bytes, end.directory_checksum)
        });
        let (range, extension) = match self.kind {
            FileKind::Checkpoint => return prefix + &version + "checkpoint",
            FileKind::Segment(range) => (range, "segment"),
            FileKind::IndexRun(range) => (range, "index"),
            FileKind::Catalog(range) => (range, "catalog"),
            FileKind::RetainedSegment(range) => (range, "segment-retained"),
            FileKind::IdFilter(range) => (range, "filter"),
        };
        prefix + &range.format_file_name(&(version + extension))
    }

    /// A base name precedes every generation.
    pub fn get_generation(self) -> Option<u64> {
        self.version.map(|version| version.generation)
    }
}

pub(super) fn format_shard_prefix(shard: ShardId) -> String {
    format!("{SHARD_PREFIX}{shard:05}-")
}

fn parse_kind(range: &str, extension: &str) -> Option<FileKind> {
    let range = BlockRange::parse(range)?;
    match extension {
        "segment" => Some(FileKind::Segment(range)),
        "index" => Some(FileKind::IndexRun(range)),
        "catalog" => Some(FileKind::Catalog(range)),
        "segment-retained" => Some(FileKind::RetainedSegment(range)),
        "filter" => Some(FileKind::IdFilter(range)),
        _ => None,
    }
}

fn parse_version(text: &str) -> Option<FileVersion> {
    let (generation, end) = text.split_once('-')?;
    let (file_bytes, directory_checksum) = end.split_once('-')?;
    let end = FileEnd {
        file_bytes: file_bytes.parse().ok()?,
        directory_checksum: u64::from_str_radix(directory_checksum, 16).ok()?,
    };
    // The maximum could have no replacement.
    let generation = generation.parse().ok().filter(|&generation| generation < u64::MAX)?;
    Some(FileVersion { generation, end })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_formatted_names_are_parsed() {
        for (name, is_valid) in [
            ("shard-00003-7-4096-00000000000000ff.checkpoint", true),
            ("shard-00003-checkpoint", true),
            ("shard-00003-000000000001-000000000002.0-8192-00000000000000ff.segment", true),
            ("shard-00003-000000000001-000000000002.segment-retained", true),
            ("shard-00003-000000000001-000000000002.0-8192-ff.segment", false),
            ("shard-00003-000000000001-000000000002.copy.segment", false),
            ("shard-00003-000000000001-000000000002.index.tmp", false),
            ("shard-00003-18446744073709551615-4096-00000000000000ff.checkpoint", false),
            ("shard-00003-manifest", false),
        ] {
            assert_eq!(FileName::parse(name).is_some(), is_valid, "{name}");
        }
    }
}
