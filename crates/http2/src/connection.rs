//! Applies a peer's frames to its connection. It does no I/O.

use std::sync::Arc;

use http::StatusCode;

use crate::frame::{
    DEFAULT_WINDOW_BYTES, ErrorCode, Frame, MAX_VALUE, flag, kind, setting, write_frame,
    write_goaway, write_reset, write_settings,
};
use crate::hpack::{BlockSkipper, Decoder};
use crate::request_head::{HeadBuilder, HeadError};
use crate::response::Output;
use crate::streams::Streams;
use crate::wakers::EventQueue;
use crate::{Limits, Service};

/// A longer header block is no mistake of a caller, and ends the connection.
const MAX_BLOCK_BYTES: usize = 16 << 20;
/// One read can have thousands of requests, and the thread's other connections wait for the turn.
const MAX_TURN_HEAD_COUNT: usize = 256;
const DRAIN_PING: [u8; 8] = *b"shutdown";
const PRIORITY_BYTES: usize = 5;

pub struct Connection<S: Service> {
    pub streams: Streams<S>,
    pub output: Output,
    limits: Limits,
    state: State,
    decoder: Decoder,
    /// The last one that the peer has used, and the last one that may have had an effect.
    last_stream_id: u32,
    last_accepted_id: u32,
    has_settings: bool,
    /// One that lacks a `CONTINUATION`.
    partial_block: Option<(HeaderBlock, Fragments)>,
    /// What the peer may still send, and what the next update adds.
    window_bytes: usize,
    released_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Open,
    /// Requests that the peer has sent before it saw `GOAWAY` are still accepted.
    Draining,
    /// Only the open streams are served.
    Closing,
}

#[derive(Clone, Copy)]
struct HeaderBlock {
    stream_id: u32,
    is_last: bool,
}

enum Fragments {
    Buffered(Vec<u8>),
    /// Of a block that is too large, with their length. They still change the decoder's table.
    Skipped(BlockSkipper, usize),
}

impl<S: Service> Connection<S> {
    pub fn new(service: S, limits: Limits, queue: Arc<EventQueue>) -> Self {
        let mut output = Output::new();
        let settings = [
            (setting::MAX_CONCURRENT_STREAMS, limits.max_stream_count),
            (setting::INITIAL_WINDOW_SIZE, MAX_VALUE),
            (setting::MAX_HEADER_LIST_SIZE, limits.max_header_bytes),
        ];
        write_settings(&mut output.bytes, &settings);
        Self {
            streams: Streams::new(service, queue),
            output,
            limits,
            state: State::Open,
            decoder: Decoder::new(),
            last_stream_id: 0,
            last_accepted_id: 0,
            has_settings: false,
            partial_block: None,
            window_bytes: DEFAULT_WINDOW_BYTES as usize,
            released_bytes: limits.receive_window_bytes as usize - DEFAULT_WINDOW_BYTES as usize,
        }
    }

    /// Removes the complete frames from `input`, and returns false if it has left some for the next
    /// turn. An error ends the connection.
    pub fn receive_frames(&mut self, input: &mut &[u8]) -> Result<bool, ErrorCode> {
        let (mut has_larger_windows, mut head_count, mut rest) = (false, 0, *input);
        while let Some(frame) = Frame::parse_frame(&mut rest)? {
            head_count += usize::from(frame.kind == kind::HEADERS);
            if head_count > MAX_TURN_HEAD_COUNT {
                break;
            }
            *input = rest;
            self.check_frame(&frame)?;
            match frame.kind {
                kind::DATA => self.receive_data(frame)?,
                kind::HEADERS => self.receive_headers(frame)?,
                kind::CONTINUATION => self.receive_continuation(frame)?,
                kind::WINDOW_UPDATE => self.receive_window_update(frame)?,
                kind::SETTINGS => has_larger_windows |= self.receive_settings(frame)?,
                kind::PING => self.receive_ping(frame)?,
                kind::PRIORITY => _ = frame.get_fixed_payload::<PRIORITY_BYTES>()?,
                kind::RST_STREAM => {
                    frame.get_fixed_payload::<4>()?;
                    if let Some(slot) = self.streams.find_slot(frame.stream_id) {
                        self.streams.remove_stream(slot);
                    }
                }
                // After its `GOAWAY`, the peer closes the connection.
                _ => {}
            }
        }
        if has_larger_windows {
            self.streams.wake_all_streams();
        }
        Ok(head_count <= MAX_TURN_HEAD_COUNT)
    }

    /// Returns body bytes to the receive window, in few updates.
    pub fn release_bytes(&mut self, byte_count: usize) {
        self.released_bytes += byte_count;
        if self.released_bytes > self.window_bytes / 2 {
            let increment = (self.released_bytes as u32).to_be_bytes();
            write_frame(&mut self.output.bytes, kind::WINDOW_UPDATE, 0, 0, &increment);
            self.window_bytes += std::mem::take(&mut self.released_bytes);
        }
    }

    /// Returns the body bytes that handlers have neither read nor dropped.
    pub fn count_unread_bytes(&self) -> usize {
        self.limits.receive_window_bytes as usize - self.window_bytes - self.released_bytes
    }

    pub fn send_ping(&mut self) {
        write_frame(&mut self.output.bytes, kind::PING, 0, 0, &[0; 8]);
    }

    /// The answer to the ping follows every request that the peer has sent unaware of the drain.
    pub fn start_drain(&mut self) {
        self.state = State::Draining;
        write_goaway(&mut self.output.bytes, MAX_VALUE, ErrorCode::NoError);
        write_frame(&mut self.output.bytes, kind::PING, 0, 0, &DRAIN_PING);
    }

    /// Tells the peer which requests it can safely send again.
    pub fn refuse_further_streams(&mut self, code: ErrorCode) {
        self.state = State::Closing;
        write_goaway(&mut self.output.bytes, self.last_accepted_id, code);
    }

    pub fn is_finished(&self) -> bool {
        self.state == State::Closing && self.streams.count_streams() == 0
    }

    /// Checks the order of the frames, and their stream IDs.
    fn check_frame(&mut self, &Frame { kind, stream_id, .. }: &Frame) -> Result<(), ErrorCode> {
        let is_client_stream = stream_id % 2 == 1;
        let was_opened = is_client_stream && stream_id <= self.last_stream_id;
        let is_valid = match (kind, &self.partial_block) {
            (_, Some((block, _))) => kind == kind::CONTINUATION && stream_id == block.stream_id,
            (kind::SETTINGS | kind::PING | kind::GOAWAY, _) => stream_id == 0,
            (kind::HEADERS, _) => is_client_stream,
            (kind::DATA | kind::RST_STREAM, _) => was_opened,
            (kind::WINDOW_UPDATE, _) => was_opened || stream_id == 0,
            (kind::PRIORITY, _) => stream_id != 0,
            (kind::PUSH_PROMISE | kind::CONTINUATION, _) => false,
            _ => true,
        };
        self.has_settings |= kind == kind::SETTINGS;
        if is_valid && self.has_settings { Ok(()) } else { Err(ErrorCode::Protocol) }
    }

    fn receive_data(&mut self, frame: Frame) -> Result<(), ErrorCode> {
        let (data, length) = (frame.remove_padding()?, frame.payload.len());
        self.window_bytes = self.window_bytes.checked_sub(length).ok_or(ErrorCode::FlowControl)?;
        // The data of a stream that was reset may still be on its way.
        let slot = self.streams.find_slot(frame.stream_id);
        let is_last = frame.has_flag(flag::END_STREAM);
        let is_stored = slot.is_some_and(|slot| self.deliver_data(slot, data, is_last));
        self.released_bytes += length - if is_stored { data.len() } else { 0 };
        Ok(())
    }

    /// Returns whether the request's body now holds `data`.
    fn deliver_data(&mut self, slot: usize, data: &[u8], is_last: bool) -> bool {
        self.streams.receive_data(slot, data, is_last).unwrap_or_else(|code| {
            self.streams.reset_stream(slot, code, &mut self.output);
            false
        })
    }

    fn receive_headers(&mut self, frame: Frame) -> Result<(), ErrorCode> {
        let priority_bytes = if frame.has_flag(flag::PRIORITY) { PRIORITY_BYTES } else { 0 };
        let fragment = frame.remove_padding()?.get(priority_bytes..).ok_or(ErrorCode::FrameSize)?;
        let block =
            HeaderBlock { stream_id: frame.stream_id, is_last: frame.has_flag(flag::END_STREAM) };
        if frame.has_flag(flag::END_HEADERS) {
            return self.receive_block(block, fragment);
        }
        self.partial_block = Some((block, Fragments::Buffered(fragment.to_vec())));
        Ok(())
    }

    fn receive_continuation(&mut self, frame: Frame) -> Result<(), ErrorCode> {
        let (block, fragments) = self.partial_block.take().expect("check_frame has found a block");
        let (fragment, is_last) = (frame.payload, frame.has_flag(flag::END_HEADERS));
        let (mut skipper, byte_count) = match fragments {
            Fragments::Buffered(mut bytes) => {
                if bytes.len() <= self.limits.max_header_bytes as usize {
                    bytes.extend_from_slice(fragment);
                    if is_last {
                        return self.receive_block(block, &bytes);
                    }
                    self.partial_block = Some((block, Fragments::Buffered(bytes)));
                    return Ok(());
                }
                let mut skipper = BlockSkipper::default();
                skipper.skip_fragment(&mut self.decoder, &bytes, false)?;
                (skipper, bytes.len() + fragment.len())
            }
            Fragments::Skipped(skipper, byte_count) => (skipper, byte_count + fragment.len()),
        };
        if byte_count > MAX_BLOCK_BYTES {
            return Err(ErrorCode::EnhanceYourCalm);
        }
        skipper.skip_fragment(&mut self.decoder, fragment, is_last)?;
        if is_last {
            return self.receive_fields(block, HeadBuilder::from_skipped_bytes(byte_count));
        }
        self.partial_block = Some((block, Fragments::Skipped(skipper, byte_count)));
        Ok(())
    }

    fn receive_block(&mut self, block: HeaderBlock, bytes: &[u8]) -> Result<(), ErrorCode> {
        let (mut builder, max_bytes) =
            (HeadBuilder::default(), self.limits.max_header_bytes as usize);
        self.decoder.decode_block(bytes, |field| builder.add_field(field, max_bytes))?;
        self.receive_fields(block, builder)
    }

    fn receive_fields(
        &mut self,
        block: HeaderBlock,
        builder: HeadBuilder,
    ) -> Result<(), ErrorCode> {
        let HeaderBlock { stream_id, is_last } = block;
        if stream_id <= self.last_stream_id {
            return self.receive_trailer(block, &builder);
        }
        self.last_stream_id = stream_id;
        let output = &mut self.output;
        match builder.build_head(self.limits.max_header_bytes as usize) {
            _ if self.state == State::Closing
                || self.streams.count_streams() >= self.limits.max_stream_count as usize =>
            {
                write_reset(&mut output.bytes, stream_id, ErrorCode::RefusedStream);
            }
            Err(HeadError::Malformed) => {
                write_reset(&mut output.bytes, stream_id, ErrorCode::Protocol)
            }
            Err(HeadError::TooLarge) => {
                let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
                output.write_status(stream_id, status, Some(0), true);
                if !is_last {
                    write_reset(&mut output.bytes, stream_id, ErrorCode::NoError);
                }
            }
            Ok((head, declared_bytes)) => {
                self.last_accepted_id = stream_id;
                let slot = self.streams.open_stream(stream_id, head, declared_bytes);
                self.deliver_data(slot, &[], is_last);
            }
        }
        Ok(())
    }

    /// Only ends the request's body.
    fn receive_trailer(
        &mut self,
        block: HeaderBlock,
        fields: &HeadBuilder,
    ) -> Result<(), ErrorCode> {
        match self.streams.find_slot(block.stream_id) {
            Some(slot) if block.is_last && fields.is_valid_trailer() => {
                self.deliver_data(slot, &[], true);
            }
            Some(slot) => self.streams.reset_stream(slot, ErrorCode::Protocol, &mut self.output),
            None if fields.has_method() => return Err(ErrorCode::Protocol),
            None => {}
        }
        Ok(())
    }

    fn receive_window_update(&mut self, frame: Frame) -> Result<(), ErrorCode> {
        let increment = u32::from_be_bytes(frame.get_fixed_payload()?) & MAX_VALUE;
        if frame.stream_id == 0 {
            self.output.window_bytes += i64::from(increment);
            if increment == 0 {
                return Err(ErrorCode::Protocol);
            }
            if self.output.window_bytes > MAX_VALUE.into() {
                return Err(ErrorCode::FlowControl);
            }
        } else if let Some(slot) = self.streams.find_slot(frame.stream_id)
            && let Err(code) = self.streams.increase_window(slot, increment)
        {
            self.streams.reset_stream(slot, code, &mut self.output);
        }
        Ok(())
    }

    /// Returns whether the streams' windows have grown.
    fn receive_settings(&mut self, frame: Frame) -> Result<bool, ErrorCode> {
        if frame.has_flag(flag::ACK) {
            return frame.get_fixed_payload::<0>().map(|_| false);
        }
        let (entries, []) = frame.payload.as_chunks::<6>() else {
            return Err(ErrorCode::FrameSize);
        };
        let mut has_larger_windows = false;
        for &[high, low, value @ ..] in entries {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(value)) {
                (setting::HEADER_TABLE_SIZE, _) => self.output.needs_table_update = true,
                (setting::INITIAL_WINDOW_SIZE, value @ ..=MAX_VALUE) => {
                    has_larger_windows |= self.streams.set_initial_window(value);
                }
                (setting::INITIAL_WINDOW_SIZE, _) => return Err(ErrorCode::FlowControl),
                (setting::ENABLE_PUSH, 2..)
                | (setting::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(ErrorCode::Protocol);
                }
                _ => {}
            }
        }
        write_frame(&mut self.output.bytes, kind::SETTINGS, flag::ACK, 0, &[]);
        Ok(has_larger_windows)
    }

    fn receive_ping(&mut self, frame: Frame) -> Result<(), ErrorCode> {
        let payload = frame.get_fixed_payload()?;
        if !frame.has_flag(flag::ACK) {
            write_frame(&mut self.output.bytes, kind::PING, flag::ACK, 0, &payload);
        } else if payload == DRAIN_PING && self.state == State::Draining {
            self.refuse_further_streams(ErrorCode::NoError);
        }
        Ok(())
    }
}
