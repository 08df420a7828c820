//! Spreads the transfer of an object over time.
//!
//! The kernel handles packets ahead of every thread, so a low thread priority does not keep a transfer
//! at full speed from delaying blocks. See `journal/archive.md`.

use std::time::{Duration, Instant};
use std::{io, num::NonZeroUsize, thread};

use bytes::Bytes;

use crate::backend::{Backend, MAX_OBJECT_BYTES, allocate_buffer};

/// Together with concurrent transfers, it exceeds the history that one core can produce.
const BYTES_PER_CORE_SECOND: u64 = 24 << 20;
const RANGES_PER_SECOND: u64 = 24;

#[derive(Clone, Copy, Debug)]
pub struct TransferRate {
    bytes_per_second: u64,
}

impl TransferRate {
    pub fn from_core_count(core_count: NonZeroUsize) -> Self {
        Self { bytes_per_second: BYTES_PER_CORE_SECOND * core_count.get() as u64 }
    }

    /// Returns how long a transfer must pause after its first `byte_count` bytes.
    pub fn compute_delay(self, start_time: Instant, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64)
            .saturating_sub(start_time.elapsed())
    }

    /// Reads in ranges, because a server fills the socket's buffer however slowly a response is read.
    pub fn read_object(self, backend: &dyn Backend, name: &str) -> io::Result<Bytes> {
        let range_bytes = self.bytes_per_second / RANGES_PER_SECOND;
        let (start_time, mut chunks, mut offset) = (Instant::now(), Vec::new(), 0);
        while offset == range_bytes * chunks.len() as u64 && offset <= MAX_OBJECT_BYTES {
            thread::sleep(self.compute_delay(start_time, offset));
            let chunk = match backend.read_object(name, Some(offset..offset + range_bytes)) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Bytes::new(),
                result => result?,
            };
            offset += chunk.len() as u64;
            chunks.push(chunk);
        }
        let mut bytes = allocate_buffer(offset)?;
        chunks.into_iter().for_each(|chunk| bytes.extend_from_slice(&chunk));
        Ok(bytes.into())
    }
}
