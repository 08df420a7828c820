//! The trailer of the archive objects that are read whole: the format version (4 bytes), and a
//! checksum (8 bytes) that is seeded with the object's name, little-endian.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{ArchiveFailure, FORMAT_VERSION, StorageError};

pub fn append_object_trailer(name: &str, mut content: Vec<u8>) -> Vec<u8> {
    content.extend(FORMAT_VERSION.to_le_bytes());
    content.extend(compute_checksum(name, &content));
    content
}

/// Returns the content of the object `name`.
pub fn verify_object_trailer<'a>(name: &str, bytes: &'a [u8]) -> Result<&'a [u8], StorageError> {
    let create_error = |failure| StorageError::Archive { object_name: name.to_owned(), failure };
    let (content, version) = (bytes.split_last_chunk())
        .filter(|(covered, checksum)| **checksum == compute_checksum(name, covered))
        .and_then(|(covered, _)| covered.split_last_chunk())
        .ok_or_else(|| create_error(ArchiveFailure::Corrupt("checksum mismatch".to_owned())))?;
    match u32::from_le_bytes(*version) {
        0..=FORMAT_VERSION => Ok(content),
        version => Err(create_error(ArchiveFailure::NewerFormat(version))),
    }
}

fn compute_checksum(name: &str, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}
