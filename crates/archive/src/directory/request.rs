//! A timeout for file system calls. They cannot be cancelled, so each request has its own thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::{io, thread, time::Instant};

use crate::progress::ProgressMonitor;

/// Bounds the memory of the requests that have timed out and still block their threads.
const MAX_ABANDONED_BYTES: usize = 256 << 20;
const THREAD_STACK_BYTES: usize = 512 << 10;

/// Fails if the request has timed out.
pub type ReportProgress<'a> = &'a dyn Fn() -> io::Result<()>;

pub struct RequestRunner {
    monitor: ProgressMonitor,
    abandoned_bytes: Arc<AtomicUsize>,
}

/// A request's share of the abandoned bytes, until both its caller and its thread have ended.
struct Reservation {
    total_bytes: Arc<AtomicUsize>,
    own_bytes: AtomicUsize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(*self.own_bytes.get_mut(), Ordering::Relaxed);
    }
}

impl RequestRunner {
    pub fn new(monitor: ProgressMonitor) -> Self {
        Self { monitor, abandoned_bytes: Arc::default() }
    }

    /// `payload_bytes` is the memory that `request` owns.
    pub fn run_request<T: Send + 'static>(
        &self,
        payload_bytes: usize,
        request: impl FnOnce(ReportProgress) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.monitor.track_request(|| self.run_in_thread(payload_bytes, request))
    }

    fn run_in_thread<T: Send + 'static>(
        &self,
        payload_bytes: usize,
        request: impl FnOnce(ReportProgress) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.abandoned_bytes.load(Ordering::Relaxed) >= MAX_ABANDONED_BYTES {
            let message = "earlier requests are still blocked in the file system";
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        let total_bytes = Arc::clone(&self.abandoned_bytes);
        let reservation = Arc::new(Reservation { total_bytes, own_bytes: AtomicUsize::new(0) });
        let (thread_reservation, (sender, receiver)) = (Arc::clone(&reservation), mpsc::channel());
        let builder = thread::Builder::new().name("archive".into()).stack_size(THREAD_STACK_BYTES);
        builder.spawn(move || {
            let result = request(&|| sender.send(None).map_err(|_| io::ErrorKind::TimedOut.into()));
            drop((sender.send(Some(result)), thread_reservation));
        })?;
        let start_time = Instant::now();
        while let Ok(event) = receiver.recv_timeout(self.monitor.timeout) {
            match event {
                Some(result) => return result,
                None => self.monitor.record_transfer(start_time),
            }
        }
        let byte_count = payload_bytes + THREAD_STACK_BYTES;
        self.abandoned_bytes.fetch_add(byte_count, Ordering::Relaxed);
        reservation.own_bytes.store(byte_count, Ordering::Relaxed);
        Err(self.monitor.create_timeout_error())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abandoned_requests_are_bounded_until_they_return() {
        let monitor = ProgressMonitor::new(std::time::Duration::from_millis(200));
        let (runner, (sender, receiver)) = (RequestRunner::new(monitor), mpsc::channel::<()>());
        let result = runner.run_request(MAX_ABANDONED_BYTES, move |_| Ok(receiver.recv()));
        assert!(result.unwrap_err().to_string().contains("no progress for 200ms"));
        let result = runner.run_request(0, |_| Ok(()));
        assert!(result.unwrap_err().to_string().contains("still blocked"));
        drop(sender);
        while runner.run_request(0, |_| Ok(())).is_err() {
            thread::yield_now();
        }
    }
}
