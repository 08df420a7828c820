//! The frames that wait for one connection. Pushing never blocks, and the writer's task encodes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use mergeledger_node::LinkBacklog;
use mergeledger_protocol::encode_into;
use mergeledger_transport::{FrameWriter, TransportError};
use serde::Serialize;
use tokio::sync::Notify;

use crate::connection_table::BufferCharge;

const WRITE_BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the send queue is full")]
pub(crate) struct QueueFull;

pub(crate) struct SendQueue<F> {
    state: Mutex<QueueState<F>>,
    frame_pushed: Notify,
    max_bytes: usize,
    /// Queued frames share one write up to this size.
    write_batch_bytes: usize,
}

struct QueueState<F> {
    /// Written before `frames`.
    priority_frames: VecDeque<QueuedFrame<F>>,
    frames: VecDeque<QueuedFrame<F>>,
    /// Of both queues.
    total_bytes: usize,
    running_writes: Vec<Weak<RunningWrite>>,
}

/// Frames that have left the queue, until their write ends or is cancelled.
struct RunningWrite {
    byte_count: usize,
    oldest_push_time: Instant,
}

struct QueuedFrame<F> {
    frame: F,
    encoded_bytes: usize,
    push_time: Instant,
    charge: Option<BufferCharge>,
}

impl<F: Serialize> SendQueue<F> {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Self::with_write_batch(max_bytes, WRITE_BATCH_BYTES)
    }

    pub fn with_write_batch(max_bytes: usize, write_batch_bytes: usize) -> Arc<Self> {
        let (priority_frames, frames, total_bytes, running_writes) = Default::default();
        let state = Mutex::new(QueueState { priority_frames, frames, total_bytes, running_writes });
        Arc::new(Self { state, frame_pushed: Notify::new(), max_bytes, write_batch_bytes })
    }

    /// `encoded_bytes` may be an estimate. The result of `charge_buffer` is kept until the frame is written.
    pub fn push_frame(
        &self,
        encoded_bytes: usize,
        frame: F,
        has_priority: bool,
        charge_buffer: impl FnOnce() -> Option<BufferCharge>,
    ) -> Result<(), QueueFull> {
        let mut state = self.lock_state();
        if state.total_bytes >= self.max_bytes {
            return Err(QueueFull);
        }
        state.total_bytes += encoded_bytes;
        let charge = charge_buffer();
        let frames = if has_priority { &mut state.priority_frames } else { &mut state.frames };
        frames.push_back(QueuedFrame { frame, encoded_bytes, push_time: Instant::now(), charge });
        drop(state);
        self.frame_pushed.notify_one();
        Ok(())
    }

    /// Running writes do not count.
    pub fn is_empty(&self) -> bool {
        let state = self.lock_state();
        state.priority_frames.is_empty() && state.frames.is_empty()
    }

    /// Includes the running writes.
    pub fn find_backlog(&self) -> Option<LinkBacklog> {
        let state = self.lock_state();
        let writes = state.running_writes.iter().filter_map(Weak::upgrade);
        let first_frames = state.priority_frames.front().into_iter().chain(state.frames.front());
        let push_times = first_frames.map(|queued| queued.push_time);
        let push_time = push_times.chain(writes.clone().map(|it| it.oldest_push_time)).min()?;
        let byte_count = state.total_bytes + writes.map(|it| it.byte_count).sum::<usize>();
        Some(LinkBacklog { byte_count, delay: push_time.elapsed() })
    }

    pub async fn wait_until_non_empty(&self) {
        while self.is_empty() {
            self.frame_pushed.notified().await;
        }
    }

    pub fn discard_old_frames(&self, max_age: Duration) {
        let mut state = self.lock_state();
        while state.pop_frame_if(|queued| queued.push_time.elapsed() > max_age).is_some() {}
    }

    /// Writes frames as they are pushed, until the connection fails.
    pub async fn write_frames(&self, writer: &mut FrameWriter) -> TransportError {
        loop {
            self.wait_until_non_empty().await;
            let (payloads, _charges, _write) = self.encode_batch();
            if let Err(error) = writer.write_frames(&payloads).await {
                return error;
            }
        }
    }

    fn encode_batch(&self) -> (Vec<Vec<u8>>, Vec<BufferCharge>, Arc<RunningWrite>) {
        let (frames, write) = self.take_batch();
        let (mut payloads, mut charges) = (Vec::new(), Vec::new());
        for queued in frames {
            let mut payload = Vec::with_capacity(queued.encoded_bytes);
            encode_into(&queued.frame, &mut payload);
            payloads.push(payload);
            charges.extend(queued.charge);
        }
        (payloads, charges, write)
    }

    fn take_batch(&self) -> (Vec<QueuedFrame<F>>, Arc<RunningWrite>) {
        let (mut state, mut frames) = (self.lock_state(), Vec::new());
        let mut write = RunningWrite { byte_count: 0, oldest_push_time: Instant::now() };
        while let Some(queued) = state.pop_frame_if(|_| write.byte_count < self.write_batch_bytes) {
            write.byte_count += queued.encoded_bytes;
            write.oldest_push_time = write.oldest_push_time.min(queued.push_time);
            frames.push(queued);
        }
        let write = Arc::new(write);
        state.running_writes.retain(|write| write.strong_count() > 0);
        state.running_writes.push(Arc::downgrade(&write));
        (frames, write)
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState<F>> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}

pub(crate) fn measure_frame(frame: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(frame).expect("every frame has a postcard encoding")
}

impl<F> QueueState<F> {
    fn pop_frame_if(
        &mut self,
        condition: impl Fn(&mut QueuedFrame<F>) -> bool,
    ) -> Option<QueuedFrame<F>> {
        let frame = self.priority_frames.pop_front_if(&condition);
        frame
            .or_else(|| self.frames.pop_front_if(&condition))
            .inspect(|queued| self.total_bytes -= queued.encoded_bytes)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use mergeledger_protocol::peer::{PeerFrame, PeerMessage};

    use super::*;

    /// Message `index` has `message_bytes[index]` bytes of the value `index`.
    pub fn create_frame(message_bytes: &[usize]) -> PeerFrame {
        let create_message =
            |(index, &length)| PeerMessage::Sequencer(vec![index as u8; length].into());
        PeerFrame {
            lineage: None,
            messages: message_bytes.iter().enumerate().map(create_message).collect(),
        }
    }

    #[test]
    fn priority_frame_is_written_first() {
        let queue = SendQueue::with_write_batch(1000, 1);
        for (length, has_priority) in [(100, false), (1, true)] {
            let frame = create_frame(&[length]);
            queue.push_frame(length, frame, has_priority, || None).unwrap();
        }
        for length in [1, 100] {
            let expected = mergeledger_protocol::encode(&create_frame(&[length]));
            assert_eq!(queue.encode_batch().0, [expected]);
        }
    }

    #[test]
    fn backlog_includes_a_frame_until_its_write_ends() {
        let (queue, frame) = (SendQueue::new(1000), create_frame(&[100]));
        let find_byte_count = || queue.find_backlog().map(|backlog| backlog.byte_count);
        queue.push_frame(measure_frame(&frame), frame.clone(), false, || None).unwrap();
        assert_eq!(find_byte_count(), Some(measure_frame(&frame)));
        let batch = queue.encode_batch();
        assert_eq!(find_byte_count(), Some(measure_frame(&frame)));
        drop(batch);
        assert_eq!(find_byte_count(), None);
    }

    #[test]
    fn full_queue_rejects_frames_until_it_drains() {
        let queue = SendQueue::new(1000);
        let push_frame = |length| queue.push_frame(length, create_frame(&[length]), false, || None);
        assert_eq!(push_frame(1000), Ok(()));
        assert_eq!(push_frame(1), Err(QueueFull));
        assert_eq!(queue.encode_batch().0.len(), 1);
        assert_eq!(push_frame(1), Ok(()));
    }
}
