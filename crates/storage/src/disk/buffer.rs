//! Page-aligned buffers, as direct I/O requires them.

use bytes::Bytes;

use super::{Disk, FileWriter, PAGE_BYTES, WriteMode};
use crate::StorageError;

/// A growable byte buffer whose content starts at a page boundary.
#[derive(Default)]
pub(crate) struct PageBuffer {
    allocation: Vec<u8>,
    start: usize,
}

impl PageBuffer {
    pub fn get_length(&self) -> usize {
        self.allocation.len() - self.start
    }

    pub fn clear(&mut self) {
        self.allocation.truncate(self.start);
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.reserve_bytes(bytes.len());
        self.allocation.extend_from_slice(bytes);
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..]
    }

    /// Appends zeros up to the next page boundary, and returns the content.
    pub fn pad_to_page(&mut self) -> &[u8] {
        let length = self.get_length().next_multiple_of(PAGE_BYTES);
        self.allocation.resize(self.start + length, 0);
        &self.allocation[self.start..]
    }

    /// Also reserves the padding, because a reallocation by `Vec` would lose the alignment.
    pub fn reserve_bytes(&mut self, additional_bytes: usize) {
        let required_bytes = (self.get_length() + additional_bytes).next_multiple_of(PAGE_BYTES);
        if self.start + required_bytes <= self.allocation.capacity() {
            return;
        }
        let mut allocation = Vec::<u8>::with_capacity(required_bytes * 3 / 2 + PAGE_BYTES);
        let start = allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        allocation.resize(start, 0);
        allocation.extend_from_slice(&self.allocation[self.start..]);
        *self = Self { allocation, start };
    }
}

/// Writes a new file from start to end, and pads it with zeros to a whole page.
pub(crate) struct SequentialWriter {
    writer: Box<dyn FileWriter>,
    buffer: PageBuffer,
    written_bytes: u64,
}

impl SequentialWriter {
    /// On a saturated disk, each write of the log and of the sequencer waits for one such write.
    /// The history cache keeps a copy of each, and the allocator rounds 256 KiB up to 320.
    const WRITE_BYTES: usize = 252 << 10;

    pub fn create(disk: &dyn Disk, name: &str) -> Result<Self, StorageError> {
        let writer = disk.open_writer(name, WriteMode::Create)?;
        Ok(Self { writer, buffer: PageBuffer::default(), written_bytes: 0 })
    }

    /// Continues a file that an earlier writer finished at `length`, and discards any later bytes.
    pub fn resume(disk: &dyn Disk, name: &str, length: u64) -> Result<Self, StorageError> {
        let mut writer = disk.open_writer(name, WriteMode::Overwrite)?;
        writer.truncate_file(length)?;
        Ok(Self { writer, buffer: PageBuffer::default(), written_bytes: length })
    }

    pub fn get_offset(&self) -> u64 {
        self.written_bytes + self.buffer.get_length() as u64
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<(), StorageError> {
        while !bytes.is_empty() {
            let length = bytes.len().min(Self::WRITE_BYTES - self.buffer.get_length());
            self.buffer.append_bytes(&bytes[..length]);
            bytes = &bytes[length..];
            if self.buffer.get_length() == Self::WRITE_BYTES {
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    /// Like [`Self::append_bytes`]. A cache may keep the allocation of `bytes`.
    pub fn append_shared_bytes(&mut self, bytes: &Bytes) -> Result<(), StorageError> {
        self.writer.share_bytes(self.get_offset(), bytes);
        self.append_bytes(bytes)
    }

    /// Makes the content durable, but not the file's name. Returns the file's length.
    pub fn finish(mut self) -> Result<u64, StorageError> {
        if self.buffer.get_length() > 0 {
            self.write_buffer()?;
        }
        self.writer.sync_data()?;
        Ok(self.written_bytes)
    }

    fn write_buffer(&mut self) -> Result<(), StorageError> {
        let pages = self.buffer.pad_to_page();
        self.writer.write_pages(self.written_bytes, pages)?;
        self.written_bytes += pages.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}
