//! The framing layer (RFC 9113, sections 4 and 6).

pub const HEADER_BYTES: usize = 9;
/// The protocol's minimum, for both directions.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 14;
pub const DEFAULT_WINDOW_BYTES: i64 = 65_535;
/// Of a stream ID, and of a window.
pub const MAX_VALUE: u32 = (1 << 31) - 1;

pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const PRIORITY: u8 = 2;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub mod flag {
    pub const END_STREAM: u8 = 1;
    pub const ACK: u8 = 1;
    pub const END_HEADERS: u8 = 4;
    pub const PADDED: u8 = 8;
    pub const PRIORITY: u8 = 0x20;
}

pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Removes the first frame from `input`, if it is complete.
    pub fn parse_frame(input: &mut &'a [u8]) -> Result<Option<Self>, ErrorCode> {
        let Some((&[high, middle, low, kind, flags, id @ ..], rest)) =
            input.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > MAX_PAYLOAD_BYTES {
            return Err(ErrorCode::FrameSize);
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(Self { kind, flags, stream_id: u32::from_be_bytes(id) & MAX_VALUE, payload }))
    }

    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn get_fixed_payload<const LENGTH: usize>(&self) -> Result<[u8; LENGTH], ErrorCode> {
        self.payload.try_into().map_err(|_| ErrorCode::FrameSize)
    }

    /// Of `DATA` or `HEADERS`.
    pub fn remove_padding(&self) -> Result<&'a [u8], ErrorCode> {
        if !self.has_flag(flag::PADDED) {
            return Ok(self.payload);
        }
        let (&padding_bytes, rest) = self.payload.split_first().ok_or(ErrorCode::FrameSize)?;
        Ok(&rest[..rest.len().checked_sub(padding_bytes.into()).ok_or(ErrorCode::Protocol)?])
    }
}

pub fn encode_header(length: usize, kind: u8, flags: u8, stream_id: u32) -> [u8; HEADER_BYTES] {
    assert!(length <= MAX_PAYLOAD_BYTES, "a frame cannot have the length {length}");
    let ([_, high, middle, low], id) = ((length as u32).to_be_bytes(), stream_id.to_be_bytes());
    [high, middle, low, kind, flags, id[0], id[1], id[2], id[3]]
}

pub fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend_from_slice(&encode_header(payload.len(), kind, flags, stream_id));
    output.extend_from_slice(payload);
}

pub fn write_reset(output: &mut Vec<u8>, stream_id: u32, code: ErrorCode) {
    write_frame(output, kind::RST_STREAM, 0, stream_id, &(code as u32).to_be_bytes());
}

pub fn write_goaway(output: &mut Vec<u8>, last_stream_id: u32, code: ErrorCode) {
    let payload = [last_stream_id.to_be_bytes(), (code as u32).to_be_bytes()];
    write_frame(output, kind::GOAWAY, 0, 0, payload.as_flattened());
}

pub fn write_settings(output: &mut Vec<u8>, settings: &[(u16, u32)]) {
    let encode_setting =
        |(name, value): &(u16, u32)| name.to_be_bytes().into_iter().chain(value.to_be_bytes());
    let payload = Vec::from_iter(settings.iter().flat_map(encode_setting));
    write_frame(output, kind::SETTINGS, 0, 0, &payload);
}
