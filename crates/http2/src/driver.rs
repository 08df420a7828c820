//! A connection's task. Each turn reads once, polls the streams that are ready, and writes once.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{io, mem};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::unconstrained;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::connection::Connection;
use crate::frame::ErrorCode;
use crate::response::FLUSH_BYTES;
use crate::wakers::EventQueue;
use crate::{Limits, Service};

const READ_BYTES: usize = 64 << 10;
/// Nothing is read while this much is unsent. Only a peer that reads nothing gets there.
const MAX_OUTPUT_BYTES: usize = 2 << 20;
/// A connection may hold this many unread body bytes without a charge.
const MAX_UNCHARGED_BODY_BYTES: usize = 1 << 20;
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// An idle peer may never read the ping of a drain, or the last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer violated the protocol: {0:?}")]
    Protocol(ErrorCode),
    #[error("the peer did not answer a ping")]
    PingTimeout,
}

/// Serves `socket`, from which [`PREFACE`](crate::PREFACE) was read. After `drain_signal`, it
/// finishes the requests that the peer has sent, and closes the connection.
pub async fn serve_connection(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    service: impl Service,
    limits: Limits,
    drain_signal: impl Future<Output = ()>,
) -> Result<(), ConnectionError> {
    let queue = Arc::<EventQueue>::default();
    let mut driver = Driver {
        socket,
        connection: Connection::new(service, limits, Arc::clone(&queue)),
        queue,
        partial_frame: Vec::new(),
        has_unparsed_frames: false,
        output_charge: None,
        body_charge: None,
        needs_flush: false,
        ping_interval: limits.ping_interval,
        silent_period_count: 0,
        is_draining: false,
    };
    let (mut timer, mut drain_signal) = (pin!(sleep(limits.ping_interval)), pin!(drain_signal));
    let run_turn = |context: &mut Context<'_>| {
        if !driver.is_draining && drain_signal.as_mut().poll(context).is_ready() {
            driver.is_draining = true;
            driver.connection.start_drain();
            timer.as_mut().reset(Instant::now() + CLOSE_TIMEOUT);
        }
        driver.check_timer(context, timer.as_mut())?;
        driver.run_turn(context)
    };
    // Tokio's budget would end a turn after 128 responses, but only after polling all others in vain.
    let result = unconstrained(poll_fn(run_turn)).await;
    if let Err(ConnectionError::Protocol(code)) = result {
        driver.connection.refuse_further_streams(code);
    }
    let (mut socket, output) = driver.into_output();
    let close_socket = async {
        socket.write_all(&output).await?;
        socket.shutdown().await
    };
    _ = timeout(CLOSE_TIMEOUT, close_socket).await;
    result
}

struct Driver<T, S: Service> {
    socket: T,
    connection: Connection<S>,
    queue: Arc<EventQueue>,
    partial_frame: Vec<u8>,
    /// They precede the partial frame, in its buffer.
    has_unparsed_frames: bool,
    /// With its size, while the socket takes no more.
    output_charge: Option<(usize, S::Charge)>,
    /// With its size, while handlers leave more than [`MAX_UNCHARGED_BODY_BYTES`] unread.
    body_charge: Option<(usize, S::Charge)>,
    needs_flush: bool,
    ping_interval: Duration,
    /// The timer's expiries since the last read.
    silent_period_count: u32,
    is_draining: bool,
}

impl<T: AsyncRead + AsyncWrite + Unpin, S: Service> Driver<T, S> {
    /// Drops the handlers.
    fn into_output(self) -> (T, Vec<u8>) {
        (self.socket, self.connection.output.bytes)
    }

    fn check_timer(
        &mut self,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Result<(), ConnectionError> {
        while timer.as_mut().poll(context).is_ready() {
            self.silent_period_count = self.silent_period_count.saturating_add(1);
            let delay = match self.silent_period_count {
                _ if self.is_draining => {
                    if self.connection.streams.count_streams() == 0
                        && !self.connection.is_finished()
                    {
                        self.connection.refuse_further_streams(ErrorCode::NoError);
                    }
                    CLOSE_TIMEOUT
                }
                1 => self.ping_interval,
                2 => {
                    self.connection.send_ping();
                    PING_TIMEOUT
                }
                _ => return Err(ConnectionError::PingTimeout),
            };
            timer.as_mut().reset(Instant::now() + delay);
        }
        Ok(())
    }

    fn run_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        self.queue.suspend_wakeups();
        let can_read = self.connection.output.bytes.len() < MAX_OUTPUT_BYTES;
        if can_read && self.read_frames(context)?.is_ready() {
            return Poll::Ready(Ok(()));
        }
        for slot in self.queue.take_slots() {
            self.connection.streams.handle_event(slot, &mut self.connection.output);
            if self.connection.output.bytes.len() >= FLUSH_BYTES && self.output_charge.is_none() {
                _ = self.write_output(context)?;
            }
        }
        let Connection { streams, output, .. } = &mut self.connection;
        while streams.can_resume_stream(output) {
            streams.resume_stream(output);
        }
        self.connection.release_bytes(self.queue.take_released_bytes());
        self.charge_unread_bodies();
        let is_flushed = self.write_output(context)?.is_ready();
        if is_flushed && self.connection.is_finished() {
            return Poll::Ready(Ok(()));
        }
        let Connection { streams, output, .. } = &mut self.connection;
        streams.release_idle_memory();
        if streams.can_resume_stream(output) || !can_read && output.bytes.len() < MAX_OUTPUT_BYTES {
            context.waker().wake_by_ref();
        }
        self.queue.wait_for_events(context.waker());
        Poll::Pending
    }

    fn charge_unread_bodies(&mut self) {
        let byte_count = self.connection.count_unread_bytes();
        self.body_charge.take_if(|charge| charge.0 != byte_count);
        if byte_count > MAX_UNCHARGED_BODY_BYTES {
            let service = self.connection.streams.get_service();
            self.body_charge.get_or_insert_with(|| (byte_count, service.charge_buffer(byte_count)));
        }
    }

    /// Is ready once the peer has closed the connection.
    fn read_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectionError>> {
        // An idle connection has no buffer, and the allocator returns one that is in the cache.
        let mut input = Vec::with_capacity(READ_BYTES);
        input.extend_from_slice(&self.partial_frame);
        let mut is_closed = false;
        // After a short read, the next one only registers the waker.
        while !is_closed
            && !self.has_unparsed_frames
            && input.len() < input.capacity()
            && let Poll::Ready(byte_count) = pin!(self.socket.read_buf(&mut input)).poll(context)?
        {
            is_closed = byte_count == 0;
        }
        let may_have_input = self.has_unparsed_frames || input.len() == input.capacity();
        if self.has_unparsed_frames || input.len() > self.partial_frame.len() {
            let mut rest = &input[..];
            self.has_unparsed_frames =
                !self.connection.receive_frames(&mut rest).map_err(ConnectionError::Protocol)?;
            (self.partial_frame, self.silent_period_count) = (rest.to_vec(), 0);
        }
        if may_have_input || self.has_unparsed_frames {
            context.waker().wake_by_ref();
        }
        if is_closed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let bytes = &mut self.connection.output.bytes;
        let mut written_bytes = 0;
        while written_bytes < bytes.len()
            && let Poll::Ready(byte_count) =
                Pin::new(&mut self.socket).poll_write(context, &bytes[written_bytes..])?
        {
            if byte_count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            (written_bytes, self.needs_flush) = (written_bytes + byte_count, true);
        }
        if written_bytes < bytes.len() {
            bytes.drain(..written_bytes);
            let (service, byte_count) = (self.connection.streams.get_service(), bytes.capacity());
            self.output_charge.take_if(|charge| written_bytes > 0 || charge.0 != byte_count);
            self.output_charge
                .get_or_insert_with(|| (byte_count, service.charge_buffer(byte_count)));
            return Poll::Pending;
        }
        drop((mem::take(bytes), self.output_charge.take()));
        if self.needs_flush {
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}
