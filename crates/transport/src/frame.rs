//! Length-prefixed frames: a little-endian `u32`, then that many bytes.
//!
//! A frame above the size limit travels as fragments. The prefix's top bit says that one follows.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::certificate::read_expiry;
use crate::endpoint::RemoteCertificate;
use crate::{TransportError, read_buffer::BufferedSocket};

pub(crate) type TlsStream = tokio_rustls::TlsStream<BufferedSocket>;

const HEADER_BYTES: usize = size_of::<u32>();
pub(crate) const CONTINUATION_BIT: u32 = 1 << 31;

pub struct FrameReader {
    stream: ReadHalf<TlsStream>,
    remote: RemoteCertificate,
    max_frame_bytes: usize,
    accepts_fragments: bool,
    header: [u8; HEADER_BYTES],
    received_header_bytes: usize,
    payload: Vec<u8>,
    /// Where the current fragment starts in `payload`.
    fragment_offset: usize,
}

pub struct FrameWriter {
    stream: WriteHalf<TlsStream>,
    max_frame_bytes: usize,
}

pub(crate) fn split_stream(
    stream: TlsStream,
    remote: RemoteCertificate,
    max_frame_bytes: usize,
    accepts_fragments: bool,
) -> (FrameReader, FrameWriter) {
    let (read_half, write_half) = tokio::io::split(stream);
    let reader = FrameReader {
        stream: read_half,
        remote,
        max_frame_bytes,
        header: [0; HEADER_BYTES],
        received_header_bytes: 0,
        payload: Vec::new(),
        accepts_fragments,
        fragment_offset: 0,
    };
    (reader, FrameWriter { stream: write_half, max_frame_bytes })
}

impl FrameReader {
    /// Returns `None` if the remote closed the connection between frames. Cancel safe.
    pub async fn read_frame(&mut self) -> Result<Option<Bytes>, TransportError> {
        while let Some(fragment_bytes) = self.read_length().await? {
            let end = self.fragment_offset + fragment_bytes;
            while let missing_bytes @ 1.. = end - self.payload.len() {
                self.payload.reserve_exact(missing_bytes);
                if self.stream.read_buf(&mut (&mut self.payload).limit(missing_bytes)).await? == 0 {
                    Err(io::Error::from(io::ErrorKind::UnexpectedEof))?;
                }
            }
            (self.received_header_bytes, self.fragment_offset) = (0, end);
            if u32::from_le_bytes(self.header) & CONTINUATION_BIT == 0 {
                self.fragment_offset = 0;
                self.remote.verify_if_due()?;
                return Ok(Some(std::mem::take(&mut self.payload).into()));
            }
        }
        Ok(None)
    }

    pub fn read_remote_expiry(&self) -> Result<std::time::SystemTime, TransportError> {
        read_expiry(&self.remote.certificate)
    }

    /// Returns how much of the next frame has arrived.
    pub fn count_received_bytes(&self) -> usize {
        self.payload.len()
    }

    /// Makes any later frame above the size limit an error.
    pub fn refuse_fragments(&mut self) {
        self.accepts_fragments = false;
    }

    /// Returns the length of the next frame or fragment, without reading or allocating it.
    pub async fn read_length(&mut self) -> Result<Option<usize>, TransportError> {
        while self.received_header_bytes < HEADER_BYTES {
            // rustls reports a close without `close_notify` as an error. The length prefix already
            // detects truncation, so that close is an ordinary one here.
            match self.stream.read(&mut self.header[self.received_header_bytes..]).await {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                Ok(0) | Err(_) if self.received_header_bytes + self.payload.len() == 0 => {
                    return Ok(None);
                }
                Ok(0) | Err(_) => Err(io::Error::from(io::ErrorKind::UnexpectedEof))?,
                Ok(byte_count) => self.received_header_bytes += byte_count,
            }
        }
        let mask = if self.accepts_fragments { !CONTINUATION_BIT } else { u32::MAX };
        let frame_bytes = (u32::from_le_bytes(self.header) & mask) as usize;
        let max_frame_bytes = self.max_frame_bytes;
        if frame_bytes > max_frame_bytes {
            return Err(TransportError::FrameTooLarge { frame_bytes, max_frame_bytes });
        }
        Ok(Some(frame_bytes))
    }
}

impl FrameWriter {
    /// Sends one frame, with one system call per MiB. After cancellation or an I/O error, no
    /// further frame may be written.
    pub async fn write_frame(&mut self, payload: &[u8]) -> Result<(), TransportError> {
        self.write_frames(&[payload]).await
    }

    /// Like [`Self::write_frame`], but the frames share system calls and packets.
    pub async fn write_frames(
        &mut self,
        payloads: &[impl AsRef<[u8]>],
    ) -> Result<(), TransportError> {
        let mut fragments = Vec::with_capacity(payloads.len());
        for mut payload in payloads.iter().map(AsRef::as_ref) {
            while payload.len() > self.max_frame_bytes {
                let fragment;
                (fragment, payload) = payload.split_at(self.max_frame_bytes);
                fragments
                    .push(((fragment.len() as u32 | CONTINUATION_BIT).to_le_bytes(), fragment));
            }
            fragments.push(((payload.len() as u32).to_le_bytes(), payload));
        }
        let mut slices: Vec<_> = (fragments.iter())
            .flat_map(|(header, fragment)| [IoSlice::new(header), IoSlice::new(fragment)])
            .collect();
        let mut remaining_slices = slices.as_mut_slice();
        while !remaining_slices.is_empty() {
            match self.stream.write_vectored(remaining_slices).await? {
                0 => Err(io::Error::from(io::ErrorKind::WriteZero))?,
                byte_count => IoSlice::advance_slices(&mut remaining_slices, byte_count),
            }
        }
        Ok(self.stream.flush().await?)
    }

    /// Ends the outgoing direction; the remote then reads `None`.
    pub async fn close(&mut self) -> Result<(), TransportError> {
        Ok(self.stream.shutdown().await?)
    }
}
