//! Carries one submission's results from its driver to its caller.
//!
//! A gateway has one per pending request. Tokio's channel would take 1.5 KB and two allocations.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use mergeledger_types::PaymentId;

use crate::{ClientError, SubmitResult};

/// Results by index, the cause of the last `Unknown` among them, and the IDs of the old settlements
/// that some repeat.
pub type ResultChunk = (Vec<(u32, SubmitResult)>, Option<Box<ClientError>>, Vec<(u32, PaymentId)>);

#[derive(Default)]
struct State {
    chunk: Option<ResultChunk>,
    is_closed: bool,
    waker: Option<Waker>,
}

pub struct ResultSender(Arc<Mutex<State>>);

pub struct ResultReceiver(Arc<Mutex<State>>);

pub fn create_result_channel() -> (ResultSender, ResultReceiver) {
    let state = Arc::default();
    (ResultSender(Arc::clone(&state)), ResultReceiver(state))
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder of the lock panics")
}

impl ResultSender {
    /// Joins the chunk that has not been received yet, if any.
    pub fn send_results(
        &self,
        results: Vec<(u32, SubmitResult)>,
        cause: Option<ClientError>,
        ids: Vec<(u32, PaymentId)>,
    ) {
        self.update_state(|state| match &mut state.chunk {
            None => state.chunk = Some((results, cause.map(Box::new), ids)),
            Some((earlier_results, earlier_cause, earlier_ids)) => {
                earlier_ids.extend(ids);
                earlier_results.extend(results);
                *earlier_cause = cause.map(Box::new).or(earlier_cause.take());
            }
        });
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = lock_state(&self.0);
        update(&mut state);
        if let Some(waker) = state.waker.take() {
            drop(state);
            waker.wake();
        }
    }
}

impl Drop for ResultSender {
    fn drop(&mut self) {
        self.update_state(|state| state.is_closed = true);
    }
}

impl ResultReceiver {
    /// Returns `None` after the sender's last chunk. Cancel safe.
    pub fn receive_chunk(&mut self) -> impl Future<Output = Option<ResultChunk>> {
        poll_fn(|context| {
            let mut state = lock_state(&self.0);
            if state.chunk.is_some() || state.is_closed {
                return Poll::Ready(state.chunk.take());
            }
            state.waker = Some(context.waker().clone());
            Poll::Pending
        })
    }
}
