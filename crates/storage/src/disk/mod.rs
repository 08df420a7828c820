//! The disk interface: one flat directory of files that are written in whole pages.

mod buffer;
mod descriptor_cache;
mod direct_file;
mod direct_reader;
mod file;
mod memory;
mod read_only;
mod recent_files;

use std::{io, ops::Range, sync::Arc};

pub(crate) use buffer::{PageBuffer, SequentialWriter};
use bytes::Bytes;
pub use file::FileDisk;
pub use memory::MemoryDisk;
pub use read_only::ReadOnlyDisk;
pub(crate) use recent_files::RecentFileCache;

use crate::StorageError;

/// The alignment of every write. A crash can corrupt only the pages that were being written.
pub const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// Creates the file, or empties it if it exists.
    Create,
    /// Opens an existing file and keeps its content.
    Overwrite,
}

/// Creations, renames and removals survive a crash only after [`Disk::sync_directory`]. Until then
/// any subset of them may be lost.
///
/// The sync methods return [`StorageError::Io`] for every failure, also for lack of space: the
/// kernel may have discarded the unwritten data, so a retry could report a false success.
pub trait Disk: Send + Sync {
    fn open_writer(&self, name: &str, mode: WriteMode) -> io::Result<Box<dyn FileWriter>>;
    /// The reader stays valid after the file is renamed or removed.
    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>>;
    /// Like `open_reader`, but reads neither use nor fill any cache.
    fn open_uncached_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.open_reader(name)
    }
    /// Like `open_reader`, but may reuse an earlier call's descriptor. So it does not notice when
    /// another process has removed or replaced the file.
    fn open_shared_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.open_reader(name)
    }
    /// Returns `range` of the file if this process has a copy of it in memory. Makes no system call.
    fn find_cached_bytes(&self, _name: &str, _range: Range<u64>) -> Option<Bytes> {
        None
    }
    /// Returns the names that start with `prefix`, sorted.
    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>>;
    /// Succeeds also if the file does not exist.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Replaces `new_name` atomically if it exists.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Creates a hard link. `link_name` must not exist.
    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> Result<(), StorageError>;
    fn get_free_bytes(&self) -> io::Result<u64>;
    /// Returns bits that no caller of the ledger can predict. Only a simulated disk overrides it.
    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}

pub trait FileWriter: Send {
    /// `offset`, and the address and length of `pages`, must be multiples of [`PAGE_BYTES`].
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()>;
    /// States that the next writes put `bytes` at `offset`, so that a cache can keep them without a copy.
    fn share_bytes(&mut self, _offset: u64, _bytes: &Bytes) {}
    /// Discards the bytes after `length`.
    fn truncate_file(&mut self, length: u64) -> io::Result<()>;
    fn sync_data(&mut self) -> Result<(), StorageError>;
}

pub trait FileReader: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    /// Like `read_at`, but returns false instead of waiting for the device, and after any error.
    fn try_read_at(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
    /// Starts to read `range` into a cache, and does not wait.
    fn prefetch_range(&self, _range: Range<u64>) {}
}

/// Replaces the content of `buffer` with the whole file.
pub(crate) fn read_whole_file(reader: &dyn FileReader, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.resize(reader.get_length()? as usize, 0);
    reader.read_at(0, buffer)
}

fn assert_page_alignment(offset: u64, pages: &[u8]) {
    let (address, length) = (pages.as_ptr().addr(), pages.len());
    assert!(
        (offset as usize | address | length).is_multiple_of(PAGE_BYTES),
        "unaligned write: offset {offset}, address {address:#x}, length {length}"
    );
}
