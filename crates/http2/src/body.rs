//! A request's body. Its bytes occupy the connection's receive window until they are read or dropped.

use std::mem;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};

use crate::wakers::EventQueue;

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the stream was reset before the end of its body")]
pub struct UploadError;

pub struct RequestBody {
    /// What had arrived when the handler started.
    data: Vec<u8>,
    /// `None` once nothing can follow `data`.
    upload: Option<Arc<Upload>>,
    /// Includes `data`.
    remaining_bytes: Option<u64>,
    queue: Arc<EventQueue>,
}

#[derive(Default)]
struct Upload(Mutex<UploadState>);

#[derive(Default)]
struct UploadState {
    data: Vec<u8>,
    result: Option<Result<(), UploadError>>,
    reader_waker: Option<Waker>,
    /// Woken when the reader is dropped, and `None` from then on.
    stream_waker: Option<Waker>,
}

impl Upload {
    fn lock_state(&self) -> MutexGuard<'_, UploadState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// Dropping it before the last data fails the body.
pub struct UploadWriter(Arc<Upload>);

impl UploadWriter {
    /// Returns false if the reader is gone, and `data` was dropped.
    pub fn write_data(&self, data: &[u8], is_last: bool) -> bool {
        let mut state = self.0.lock_state();
        if state.stream_waker.is_none() {
            return false;
        }
        state.data.extend_from_slice(data);
        state.result = is_last.then_some(Ok(()));
        state.reader_waker.take().into_iter().for_each(Waker::wake);
        true
    }

    pub fn has_waiting_reader(&self) -> bool {
        self.0.lock_state().reader_waker.is_some()
    }

    pub fn has_reader(&self) -> bool {
        self.0.lock_state().stream_waker.is_some()
    }
}

impl Drop for UploadWriter {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.result.get_or_insert(Err(UploadError));
        state.reader_waker.take().into_iter().for_each(Waker::wake);
    }
}

impl RequestBody {
    pub(crate) fn new(queue: Arc<EventQueue>, declared_bytes: Option<u64>) -> Self {
        Self { data: Vec::new(), upload: None, remaining_bytes: declared_bytes, queue }
    }

    /// For the data that arrives before the handler starts.
    pub(crate) fn append_data(&mut self, data: &[u8]) {
        self.data.extend_from_slice(data);
    }

    /// For a body that is incomplete when the handler starts.
    pub(crate) fn create_writer(&mut self, stream_waker: Waker) -> UploadWriter {
        let state = UploadState { stream_waker: Some(stream_waker), ..UploadState::default() };
        UploadWriter(Arc::clone(self.upload.insert(Arc::new(Upload(Mutex::new(state))))))
    }

    /// Returns whether all bytes have arrived, so that reading them takes no wait.
    pub fn is_complete(&self) -> bool {
        self.upload.is_none()
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = UploadError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, UploadError>>> {
        let body = self.get_mut();
        let mut data = mem::take(&mut body.data);
        if data.is_empty() {
            let Some(upload) = &body.upload else { return Poll::Ready(None) };
            let mut state = upload.lock_state();
            data = mem::take(&mut state.data);
            if data.is_empty() {
                state.reader_waker = Some(context.waker().clone());
                return state.result.map_or(Poll::Pending, |it| Poll::Ready(it.err().map(Err)));
            }
        }
        body.queue.release_bytes(data.len());
        // The connection resets a stream that exceeds its declared length.
        body.remaining_bytes = body.remaining_bytes.map(|count| count - data.len() as u64);
        Poll::Ready(Some(Ok(Frame::data(data.into()))))
    }

    fn is_end_stream(&self) -> bool {
        self.is_complete() && self.data.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.is_complete().then_some(self.data.len() as u64).or(self.remaining_bytes);
        length.map(SizeHint::with_exact).unwrap_or_default()
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let mut unread_bytes = self.data.len();
        if let Some(upload) = &self.upload {
            let mut state = upload.lock_state();
            unread_bytes += mem::take(&mut state.data).len();
            state.stream_waker.take().into_iter().for_each(Waker::wake);
        }
        self.queue.release_bytes(unread_bytes);
    }
}
