//! Length-prefixed frames: a little-endian `u32`, then that many bytes.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;

use crate::TransportError;

pub(crate) type TlsStream = tokio_rustls::TlsStream<BufReader<TcpStream>>;

const HEADER_BYTES: usize = size_of::<u32>();

pub struct FrameReader {
    stream: ReadHalf<TlsStream>,
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    received_header_bytes: usize,
    payload: Vec<u8>,
}

pub struct FrameWriter {
    stream: WriteHalf<TlsStream>,
    max_frame_bytes: usize,
}

pub(crate) fn split_stream(
    stream: TlsStream,
    max_frame_bytes: usize,
) -> (FrameReader, FrameWriter) {
    let (read_half, write_half) = tokio::io::split(stream);
    let reader = FrameReader {
        stream: read_half,
        max_frame_bytes,
        header: [0; HEADER_BYTES],
        received_header_bytes: 0,
        payload: Vec::new(),
    };
    (reader, FrameWriter { stream: write_half, max_frame_bytes })
}

impl FrameReader {
    /// Returns `None` if the remote closed the connection between frames. Cancel safe.
    pub async fn read_frame(&mut self) -> Result<Option<Bytes>, TransportError> {
        while self.received_header_bytes < HEADER_BYTES {
            // rustls reports a close without `close_notify` as an error. The length prefix already
            // detects truncation, so that close is an ordinary one here.
            match self.stream.read(&mut self.header[self.received_header_bytes..]).await {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                Ok(0) | Err(_) if self.received_header_bytes == 0 => return Ok(None),
                Ok(0) | Err(_) => Err(io::Error::from(io::ErrorKind::UnexpectedEof))?,
                Ok(byte_count) => self.received_header_bytes += byte_count,
            }
        }
        let frame_bytes = u32::from_le_bytes(self.header) as usize;
        check_frame_size(frame_bytes, self.max_frame_bytes)?;
        while self.payload.len() < frame_bytes {
            let missing_bytes = frame_bytes - self.payload.len();
            self.payload.reserve_exact(missing_bytes);
            if self.stream.read_buf(&mut (&mut self.payload).limit(missing_bytes)).await? == 0 {
                Err(io::Error::from(io::ErrorKind::UnexpectedEof))?;
            }
        }
        self.received_header_bytes = 0;
        Ok(Some(std::mem::take(&mut self.payload).into()))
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
        let mut headers = Vec::with_capacity(payloads.len());
        for payload in payloads {
            check_frame_size(payload.as_ref().len(), self.max_frame_bytes)?;
            headers.push((payload.as_ref().len() as u32).to_le_bytes());
        }
        let mut slices: Vec<_> = std::iter::zip(&headers, payloads)
            .flat_map(|(header, payload)| [IoSlice::new(header), IoSlice::new(payload.as_ref())])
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

fn check_frame_size(frame_bytes: usize, max_frame_bytes: usize) -> Result<(), TransportError> {
    if frame_bytes > max_frame_bytes {
        return Err(TransportError::FrameTooLarge { frame_bytes, max_frame_bytes });
    }
    Ok(())
}
