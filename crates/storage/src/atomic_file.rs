//! Checksummed, versioned files that are replaced atomically and durably.
//!
//! Layout, little-endian: header checksum (8 bytes), format version (4), content length (8),
//! content checksum (8), the content, and zeros up to a page boundary.

use std::io;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{SequentialWriter, read_whole_file};
use crate::error::check_format_version;
use crate::{Disk, FORMAT_VERSION, FileReader, StorageError};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
const HEADER_BYTES: usize = 28;

/// After a crash the file has either its previous content or `bytes`.
pub fn write_atomic_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> Result<(), StorageError> {
    let mut fields = Vec::with_capacity(HEADER_BYTES);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u64_le(bytes.len() as u64);
    fields.put_u64_le(xxh3_64(bytes));
    let (temporary_name, ()) = write_temporary_file(disk, name, |writer| {
        writer.append_bytes(&xxh3_64(&fields).to_le_bytes())?;
        writer.append_bytes(&fields)?;
        writer.append_bytes(bytes)
    })?;
    disk.rename_file(&temporary_name, name)?;
    disk.sync_directory()
}

/// Returns `None` if the file does not exist.
pub fn read_atomic_file(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>, StorageError> {
    let reader = match disk.open_reader(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| StorageError::from_read_error(name, error))?,
    };
    let bytes = read_atomic_content(&*reader, name)?;
    // The writer may have been killed between its rename and its directory sync.
    disk.sync_directory()?;
    Ok(Some(bytes))
}

pub(crate) fn read_atomic_content(
    reader: &dyn FileReader,
    name: &str,
) -> Result<Vec<u8>, StorageError> {
    let mut bytes = Vec::new();
    read_whole_file(reader, &mut bytes)
        .map_err(|error| StorageError::from_read_error(name, error))?;
    let length = verify_content(name, &bytes)?;
    bytes.truncate(HEADER_BYTES + length);
    bytes.drain(..HEADER_BYTES);
    Ok(bytes)
}

/// Writes and syncs the file that the caller then renames to `name`, and returns its temporary
/// name. A failure frees its space.
pub(crate) fn write_temporary_file<T>(
    disk: &dyn Disk,
    name: &str,
    write_content: impl FnOnce(&mut SequentialWriter) -> Result<T, StorageError>,
) -> Result<(String, T), StorageError> {
    let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
    let mut writer = SequentialWriter::create(disk, &temporary_name)?;
    match write_content(&mut writer).and_then(|value| writer.finish().map(|_| value)) {
        Ok(value) => Ok((temporary_name, value)),
        Err(error) => {
            disk.remove_file(&temporary_name)?;
            Err(error)
        }
    }
}

/// Returns the content length.
fn verify_content(name: &str, bytes: &[u8]) -> Result<usize, StorageError> {
    let Some((mut header, body)) = bytes.split_at_checked(HEADER_BYTES) else {
        return Err(StorageError::new_corrupt(name, "the header is truncated"));
    };
    if header.get_u64_le() != xxh3_64(header) {
        return Err(StorageError::new_corrupt(name, "header checksum mismatch"));
    }
    check_format_version(name, header.get_u32_le())?;
    let (length, checksum) = (header.get_u64_le() as usize, header.get_u64_le());
    match body.get(..length) {
        Some(content) if xxh3_64(content) == checksum => Ok(length),
        _ => Err(StorageError::new_corrupt(name, "content checksum mismatch")),
    }
}
