//! The envelope of the archive objects that are read whole.
//!
//! Layout, little-endian: the object's length (8 bytes) and its checksum (8), the content, the format
//! version (4), and the checksum of all that (8). Both checksums are seeded with the object's name.
//!
//! A checkpoint holds callers' bytes, which can imitate the last two fields. The length reveals a
//! truncation there. Objects of disk formats 1 and 2 start with their content.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{ArchiveFailure, FORMAT_VERSION, StorageError};

const HEADER_BYTES: usize = 16;
const TRAILER_BYTES: usize = 12;
const MAX_HEADERLESS_VERSION: u32 = 2;

pub fn append_object_trailer(name: &str, mut content: Vec<u8>) -> Vec<u8> {
    let length = ((HEADER_BYTES + content.len() + TRAILER_BYTES) as u64).to_le_bytes();
    content.reserve_exact(HEADER_BYTES + TRAILER_BYTES);
    content.splice(..0, [length, compute_checksum(name, &length)].concat());
    append_trailer(name, content, FORMAT_VERSION)
}

/// Returns the content of the object `name`.
pub fn verify_object_trailer<'a>(name: &str, bytes: &'a [u8]) -> Result<&'a [u8], StorageError> {
    let create_error = |failure| StorageError::Archive { object_name: name.to_owned(), failure };
    let create_corruption_error =
        |reason: &str| create_error(ArchiveFailure::Corrupt(reason.into()));
    let (content, version) = (bytes.split_last_chunk())
        .filter(|(covered, checksum)| **checksum == compute_checksum(name, covered))
        .and_then(|(covered, _)| covered.split_last_chunk())
        .ok_or_else(|| create_corruption_error("checksum mismatch"))?;
    let length = match content.as_chunks().0 {
        [length, checksum, ..] if *checksum == compute_checksum(name, length) => {
            Some(u64::from_le_bytes(*length))
        }
        _ => None,
    };
    match u32::from_le_bytes(*version) {
        0..=MAX_HEADERLESS_VERSION if length.is_none() => Ok(content),
        _ if length != Some(bytes.len() as u64) => {
            Err(create_corruption_error("its header records another length"))
        }
        0..=FORMAT_VERSION => Ok(&content[HEADER_BYTES..]),
        version => Err(create_error(ArchiveFailure::NewerFormat(version))),
    }
}

fn append_trailer(name: &str, mut bytes: Vec<u8>, version: u32) -> Vec<u8> {
    bytes.extend(version.to_le_bytes());
    bytes.extend(compute_checksum(name, &bytes));
    bytes
}

fn compute_checksum(name: &str, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn current_and_older_objects_decode_and_a_newer_one_is_refused() {
        for content in [vec![], vec![7; 100]] {
            let mut bytes = append_object_trailer("name", content.clone());
            for bytes in [&bytes, &append_trailer("name", content.clone(), 2)] {
                assert_eq!(verify_object_trailer("name", bytes).unwrap(), content);
                assert!(verify_object_trailer("other", bytes).unwrap_err().is_object_loss());
            }
            bytes.truncate(bytes.len() - TRAILER_BYTES);
            let error =
                verify_object_trailer("name", &append_trailer("name", bytes, 99)).unwrap_err();
            assert!(error.to_string().contains("has format version 99"), "{error}");
        }
    }

    #[test]
    fn object_that_is_truncated_after_a_forged_trailer_is_corrupt() {
        for version in [2, FORMAT_VERSION, 99] {
            let prefix = append_object_trailer("name", vec![7; 100])[..50].to_vec();
            let error = verify_object_trailer("name", &append_trailer("name", prefix, version))
                .unwrap_err();
            assert!(error.is_object_loss(), "{error}");
        }
    }
}
