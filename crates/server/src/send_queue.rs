//! The frames that wait for one connection. Pushing never blocks, and the writer's task encodes.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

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
    frames: VecDeque<QueuedFrame<F>>,
    total_bytes: usize,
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
        let state = Mutex::new(QueueState { frames: VecDeque::new(), total_bytes: 0 });
        Arc::new(Self { state, frame_pushed: Notify::new(), max_bytes, write_batch_bytes })
    }

    /// `charge_buffer` gets the encoded size, and its result is kept until the frame is written.
    pub fn push_frame(
        &self,
        frame: F,
        charge_buffer: impl FnOnce(usize) -> Option<BufferCharge>,
    ) -> Result<(), QueueFull> {
        self.push_measured_frame(measure_frame(&frame), frame, charge_buffer)
    }

    pub fn push_measured_frame(
        &self,
        encoded_bytes: usize,
        frame: F,
        charge_buffer: impl FnOnce(usize) -> Option<BufferCharge>,
    ) -> Result<(), QueueFull> {
        let mut state = self.lock_state();
        if state.total_bytes >= self.max_bytes {
            return Err(QueueFull);
        }
        state.total_bytes += encoded_bytes;
        let charge = charge_buffer(encoded_bytes);
        state.frames.push_back(QueuedFrame {
            frame,
            encoded_bytes,
            push_time: Instant::now(),
            charge,
        });
        drop(state);
        self.frame_pushed.notify_one();
        Ok(())
    }

    pub async fn wait_until_non_empty(&self) {
        while self.lock_state().frames.is_empty() {
            self.frame_pushed.notified().await;
        }
    }

    pub fn discard_old_frames(&self, max_age: Duration) {
        let mut state = self.lock_state();
        while state.frames.front().is_some_and(|queued| queued.push_time.elapsed() > max_age) {
            state.pop_frame();
        }
    }

    /// Writes frames as they are pushed, until the connection fails.
    pub async fn write_frames(&self, writer: &mut FrameWriter) -> TransportError {
        loop {
            self.wait_until_non_empty().await;
            let (payloads, _charges) = self.encode_batch();
            if let Err(error) = writer.write_frames(&payloads).await {
                return error;
            }
        }
    }

    fn encode_batch(&self) -> (Vec<Vec<u8>>, Vec<BufferCharge>) {
        let (mut payloads, mut charges, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        while batch_bytes < self.write_batch_bytes {
            let Some(queued) = self.lock_state().pop_frame() else { break };
            let mut payload = Vec::with_capacity(queued.encoded_bytes);
            encode_into(&queued.frame, &mut payload);
            batch_bytes += payload.len();
            payloads.push(payload);
            charges.extend(queued.charge);
        }
        (payloads, charges)
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState<F>> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}

pub(crate) fn measure_frame(frame: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(frame).expect("every frame has a postcard encoding")
}

impl<F> QueueState<F> {
    fn pop_frame(&mut self) -> Option<QueuedFrame<F>> {
        self.frames.pop_front().inspect(|queued| self.total_bytes -= queued.encoded_bytes)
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
    fn full_queue_rejects_frames_until_it_drains() {
        let queue = SendQueue::new(1000);
        assert_eq!(queue.push_frame(create_frame(&[1000]), |_| None), Ok(()));
        assert_eq!(queue.push_frame(create_frame(&[1]), |_| None), Err(QueueFull));
        assert_eq!(queue.encode_batch().0.len(), 1);
        assert_eq!(queue.push_frame(create_frame(&[1]), |_| None), Ok(()));
    }
}
