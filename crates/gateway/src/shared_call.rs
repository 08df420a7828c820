//! A call that one task makes on behalf of any number of waiters.
//!
//! Its result wakes all of them at once. A lock would pass one per wake-up, and under load never empty.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use tokio::time::sleep;

pub(crate) struct SharedCall<T> {
    /// A call must start at or after this time.
    requested_time: Mutex<Option<Instant>>,
    request_signal: Notify,
    /// With the call's start time.
    last_result: watch::Sender<Option<(Instant, T)>>,
}

impl<T> Default for SharedCall<T> {
    fn default() -> Self {
        let (requested_time, request_signal, last_result) = Default::default();
        Self { requested_time, request_signal, last_result }
    }
}

impl<T: Clone> SharedCall<T> {
    /// Starts a call unless one has started at or after `min_start_time`.
    pub fn request_call(&self, min_start_time: Instant) {
        let mut requested_time = self.lock_requested_time();
        if *requested_time < Some(min_start_time) {
            *requested_time = Some(min_start_time);
            self.request_signal.notify_one();
        }
    }

    /// Returns the result of a call that has started at or after `min_start_time`.
    pub async fn wait_for_result(&self, min_start_time: Instant) -> T {
        self.request_call(min_start_time);
        let mut receiver = self.last_result.subscribe();
        let last_result =
            receiver.wait_for(|it| it.as_ref().is_some_and(|it| it.0 >= min_start_time)).await;
        last_result.expect("self has the sender").clone().expect("the wait ends at a result").1
    }

    /// Makes the requested calls, at least `min_interval` apart. `call` gets its start time.
    pub async fn serve_requests(&self, min_interval: Duration, call: impl AsyncFn(Instant) -> T) {
        let mut last_start_time = None;
        loop {
            while *self.lock_requested_time() <= last_start_time {
                self.request_signal.notified().await;
            }
            if let Some(delay) =
                last_start_time.and_then(|it| min_interval.checked_sub(it.elapsed()))
            {
                sleep(delay).await;
            }
            let start_time = *last_start_time.insert(Instant::now());
            self.last_result.send_replace(Some((start_time, call(start_time).await)));
        }
    }

    fn lock_requested_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.requested_time.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use tokio::sync::Semaphore;

    use super::*;

    /// capacity-4
    #[tokio::test]
    async fn waiter_that_is_not_polled_delays_no_later_call_and_none_gets_an_earlier_result() {
        let (call, replies) = (SharedCall::default(), Semaphore::new(0));
        let mut server = pin!(call.serve_requests(Duration::ZERO, async |start_time| {
            replies.acquire().await.unwrap().forget();
            start_time
        }));
        let mut stalled_waiter = pin!(call.wait_for_result(Instant::now()));
        assert!(stalled_waiter.as_mut().now_or_never().is_none());
        server.as_mut().now_or_never();

        sleep(Duration::from_millis(1)).await;
        let arrival_time = Instant::now();
        let mut waiters = [(); 100].map(|()| Box::pin(call.wait_for_result(arrival_time)));
        for is_finished in [false, true] {
            replies.add_permits(1);
            server.as_mut().now_or_never();
            for waiter in waiters.iter_mut().rev() {
                let result = tokio::task::unconstrained(waiter).now_or_never();
                assert_eq!(result.map(|time| time >= arrival_time), is_finished.then_some(true));
            }
            tokio::task::yield_now().await;
        }
    }
}
