//! What a directory and an S3 bucket have in common.

use std::{io, ops::Range};

use bytes::Bytes;
use mergeledger_storage::ObjectVersion;

use crate::{ObjectEntry, pacing::TransferRate};

/// The limit of S3's `PutObject`.
pub const MAX_OBJECT_BYTES: u64 = 5 << 30;

#[derive(Clone, Copy)]
pub enum WriteMode {
    Create,
    Overwrite,
}

/// Every call blocks, and fails once it has made no progress for the backend's timeout.
/// [`io::ErrorKind::NotFound`], [`io::ErrorKind::AlreadyExists`] and [`io::ErrorKind::InvalidData`]
/// refer only to the object.
pub trait Backend: Send + Sync {
    fn create_top_directory(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
    /// Only a backend that sends the bytes itself applies `rate`.
    fn write_object(
        &self,
        name: &str,
        bytes: Bytes,
        mode: WriteMode,
        rate: Option<TransferRate>,
    ) -> io::Result<()>;
    /// Returns fewer bytes than `range` has if the object ends earlier. `range` must not be empty.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;
    fn get_object_version(&self, name: &str) -> io::Result<ObjectVersion>;
    fn list_objects(&self, directory: &str) -> io::Result<Vec<ObjectEntry>>;
    fn list_directories(&self, directory: &str) -> io::Result<Vec<String>>;
    fn delete_object(&self, name: &str) -> io::Result<()>;
}

/// `byte_count` comes from the archive, so a failed allocation must not abort the process.
pub fn allocate_buffer(byte_count: u64) -> io::Result<Vec<u8>> {
    let mut buffer = Vec::new();
    if byte_count > MAX_OBJECT_BYTES || buffer.try_reserve_exact(byte_count as usize).is_err() {
        return Err(io::Error::other(format!(
            "its {byte_count} bytes exceed the available memory or the limit of {MAX_OBJECT_BYTES}"
        )));
    }
    Ok(buffer)
}
