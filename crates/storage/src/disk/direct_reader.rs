//! Reads of any range from a file that is open for direct I/O, which accepts only whole pages.

use std::{io, os::unix::fs::FileExt};

use super::direct_file::DirectFile;
use super::{FileReader, PAGE_BYTES};

pub(super) struct DirectReader(pub DirectFile);

impl FileReader for DirectReader {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let skipped_bytes = offset as usize % PAGE_BYTES;
        let required_bytes = skipped_bytes + buffer.len();
        let aligned_bytes = required_bytes.next_multiple_of(PAGE_BYTES);
        let mut allocation = vec![0; aligned_bytes + PAGE_BYTES];
        let start = allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let pages = &mut allocation[start..start + aligned_bytes];

        let mut read_bytes = 0;
        while read_bytes < required_bytes {
            let read_offset = offset - skipped_bytes as u64 + read_bytes as u64;
            let byte_count = self.0.run_operation(|file| {
                FileExt::read_at(file, &mut pages[read_bytes..], read_offset)
            })?;
            read_bytes += byte_count;
            // Only the end of the file gives a partial page, and no aligned read can follow it.
            let is_at_end = byte_count == 0 || !byte_count.is_multiple_of(PAGE_BYTES);
            if is_at_end && read_bytes < required_bytes {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        buffer.copy_from_slice(&pages[skipped_bytes..required_bytes]);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.run_operation(FileReader::get_length)
    }
}
