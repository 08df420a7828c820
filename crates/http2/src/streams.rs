//! A connection's open streams, each from its request's head to the end of its response.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use foldhash::HashMap;
use http::request::Parts;
use http::{Method, Request, StatusCode, header};
use http_body::Body;
use slab::Slab;

use crate::Service;
use crate::body::{RequestBody, UploadWriter};
use crate::frame::{DEFAULT_WINDOW_BYTES, ErrorCode, MAX_VALUE, write_reset};
use crate::response::{Output, ResponseBody, SendResult};
use crate::wakers::{EventQueue, SlotWaker};

/// A connection without streams keeps the memory of this many.
const MAX_IDLE_SLOT_COUNT: usize = 64;
/// What a response holds beside its data.
const STREAM_BYTES: usize = 1 << 10;

pub struct Streams<S: Service> {
    service: S,
    streams: Slab<Stream<S>>,
    /// By stream ID.
    slots: HashMap<u32, usize>,
    /// By slot.
    wakers: Vec<SlotWaker>,
    queue: Arc<EventQueue>,
    /// The slots of the streams that wait for the connection, by their turn.
    blocked_slots: BTreeMap<u64, usize>,
    initial_window_bytes: i64,
}

struct Stream<S: Service> {
    id: u32,
    phase: Phase<S>,
    is_head: bool,
    is_receiving: bool,
    /// The peer sends the body only after status 100, which it gets once the handler waits for it.
    expects_continue: bool,
    /// Of the declared length of the request's body.
    missing_bytes: Option<u64>,
    writer: Option<UploadWriter>,
    /// The send window is this plus the initial one, so a change of that visits no stream.
    window_offset: i64,
    /// Its key in `blocked_slots`.
    turn: Option<u64>,
}

enum Phase<S: Service> {
    /// The handler starts after the other frames of the same read, which usually have the body.
    Received(Box<(Parts, RequestBody)>),
    Running(S::Future),
    Sending(ResponseBody<S::Body, S::Charge>),
    /// The handler may still drain the request's body.
    Answered,
}

impl<S: Service> Streams<S> {
    pub fn new(service: S, queue: Arc<EventQueue>) -> Self {
        let (streams, slots, wakers, blocked_slots) = Default::default();
        let initial_window_bytes = DEFAULT_WINDOW_BYTES;
        Self { service, streams, slots, wakers, queue, blocked_slots, initial_window_bytes }
    }

    pub fn get_service(&self) -> &S {
        &self.service
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub fn find_slot(&self, id: u32) -> Option<usize> {
        self.slots.get(&id).copied()
    }

    pub fn open_stream(&mut self, id: u32, head: Parts, declared_bytes: Option<u64>) -> usize {
        let body = RequestBody::new(Arc::clone(&self.queue), declared_bytes);
        let slot = self.streams.insert(Stream {
            id,
            is_head: head.method == Method::HEAD,
            phase: Phase::Received(Box::new((head, body))),
            is_receiving: true,
            expects_continue: false,
            missing_bytes: declared_bytes,
            writer: None,
            window_offset: 0,
            turn: None,
        });
        self.slots.insert(id, slot);
        if slot == self.wakers.len() {
            self.wakers.push(SlotWaker::new(Arc::clone(&self.queue), slot));
        }
        self.wake_stream(slot);
        slot
    }

    /// Returns whether the request's body now holds `data`.
    pub fn receive_data(
        &mut self,
        slot: usize,
        data: &[u8],
        is_last: bool,
    ) -> Result<bool, ErrorCode> {
        let stream = &mut self.streams[slot];
        if !stream.is_receiving {
            return Err(ErrorCode::StreamClosed);
        }
        if let Some(missing_bytes) = &mut stream.missing_bytes {
            *missing_bytes = (missing_bytes.checked_sub(data.len() as u64))
                .filter(|&count| count == 0 || !is_last)
                .ok_or(ErrorCode::Protocol)?;
        }
        stream.is_receiving = !is_last;
        if let Phase::Received(request) = &mut stream.phase {
            request.1.append_data(data);
            return Ok(true);
        }
        let is_stored = stream.writer.as_ref().is_some_and(|it| it.write_data(data, is_last));
        if is_last && matches!(stream.phase, Phase::Answered) {
            self.remove_stream(slot);
        }
        Ok(is_stored)
    }

    pub fn increase_window(&mut self, slot: usize, increment: u32) -> Result<(), ErrorCode> {
        let stream = &mut self.streams[slot];
        stream.window_offset += i64::from(increment);
        if increment == 0 {
            return Err(ErrorCode::Protocol);
        }
        if stream.window_offset + self.initial_window_bytes > MAX_VALUE.into() {
            return Err(ErrorCode::FlowControl);
        }
        self.wake_stream(slot);
        Ok(())
    }

    /// Returns whether [`Self::wake_all_streams`] must follow.
    pub fn set_initial_window(&mut self, window_bytes: u32) -> bool {
        std::mem::replace(&mut self.initial_window_bytes, window_bytes.into()) < window_bytes.into()
    }

    pub fn wake_all_streams(&self) {
        self.streams.iter().for_each(|(slot, _)| self.wake_stream(slot));
    }

    pub fn reset_stream(&mut self, slot: usize, code: ErrorCode, output: &mut Output) {
        write_reset(&mut output.bytes, self.streams[slot].id, code);
        self.remove_stream(slot);
    }

    pub fn remove_stream(&mut self, slot: usize) {
        let Stream { id, turn, .. } = self.streams.remove(slot);
        self.slots.remove(&id);
        turn.map(|turn| self.blocked_slots.remove(&turn));
    }

    pub fn release_idle_memory(&mut self) {
        if self.streams.is_empty() && self.wakers.len() > MAX_IDLE_SLOT_COUNT {
            (self.streams, self.slots, self.wakers) = Default::default();
        }
    }

    pub fn handle_event(&mut self, slot: usize, output: &mut Output) {
        self.wakers.get(slot).inspect(|waker| waker.acknowledge_event());
        if self.streams.contains(slot) {
            self.poll_stream(slot, output);
        }
    }

    pub fn can_resume_stream(&self, output: &Output) -> bool {
        output.can_send_data() && !self.blocked_slots.is_empty()
    }

    /// Streams take turns, so a long body delays each other one by at most one flush.
    pub fn resume_stream(&mut self, output: &mut Output) {
        if let Some((_, slot)) = self.blocked_slots.pop_first() {
            self.streams[slot].turn = None;
            self.poll_stream(slot, output);
        }
    }

    fn wake_stream(&self, slot: usize) {
        self.wakers[slot].get_waker().wake_by_ref();
    }

    fn poll_stream(&mut self, slot: usize, output: &mut Output) {
        let (stream, waker) = (&mut self.streams[slot], self.wakers[slot].get_waker());
        let context = &mut Context::from_waker(waker);
        if let Phase::Received(_) = stream.phase
            && let Phase::Received(request) = std::mem::replace(&mut stream.phase, Phase::Answered)
        {
            let (head, mut body) = *request;
            stream.expects_continue = stream.is_receiving
                && (head.headers.get(header::EXPECT))
                    .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"));
            stream.writer = stream.is_receiving.then(|| body.create_writer(waker.clone()));
            stream.phase =
                Phase::Running(self.service.answer_request(Request::from_parts(head, body)));
        }
        if let Phase::Running(handler) = &mut stream.phase {
            let Poll::Ready(response) = Pin::new(handler).poll(context) else {
                if stream.expects_continue
                    && stream.writer.as_ref().is_some_and(UploadWriter::has_waiting_reader)
                {
                    stream.expects_continue = false;
                    output.write_status(stream.id, StatusCode::CONTINUE, None, false);
                }
                return;
            };
            let (head, body) = response.into_parts();
            let is_last = stream.is_head || body.is_end_stream();
            output.write_head(stream.id, &head, body.size_hint().exact(), is_last);
            stream.phase =
                if is_last { Phase::Answered } else { Phase::Sending(ResponseBody::new(body)) };
        }
        if let Phase::Sending(body) = &mut stream.phase {
            let mut window_bytes = stream.window_offset + self.initial_window_bytes;
            let result = body.send_data(context, (stream.id, &mut window_bytes), output);
            stream.window_offset = window_bytes - self.initial_window_bytes;
            match result {
                SendResult::Finished => stream.phase = Phase::Answered,
                SendResult::Failed => return self.reset_stream(slot, ErrorCode::Internal, output),
                SendResult::WaitingForBody => return,
                SendResult::WaitingForStreamWindow | SendResult::WaitingForConnection => {
                    body.charge_data(|bytes| self.service.charge_buffer(STREAM_BYTES + bytes));
                    if matches!(result, SendResult::WaitingForConnection) && stream.turn.is_none() {
                        let turn = self.blocked_slots.last_key_value().map_or(0, |last| last.0 + 1);
                        self.blocked_slots.insert(*stream.turn.insert(turn), slot);
                    }
                    return;
                }
            }
        }
        if !stream.is_receiving {
            self.remove_stream(slot);
        } else if !stream.writer.as_ref().is_some_and(UploadWriter::has_reader) {
            self.reset_stream(slot, ErrorCode::NoError, output);
        }
    }
}
