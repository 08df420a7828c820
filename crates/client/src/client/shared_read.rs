//! Lets concurrent callers share one read, without giving any a result from before its call.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use crate::ClientError;

/// The callers themselves run the reads, one at a time. If one fails or is dropped, the next takes over.
#[derive(Default)]
pub(super) struct SharedRead {
    started_count: AtomicU64,
    /// The `started_count` after the start of the last successful read.
    finished_count: watch::Sender<u64>,
    reader: Mutex<()>,
}

impl SharedRead {
    /// Returns once `read`, or another caller's read that has started after this call, has succeeded.
    /// `wait_timeout` bounds the wait for the other callers.
    pub async fn run_read(
        &self,
        wait_timeout: Duration,
        read: impl Future<Output = Result<(), ClientError>>,
    ) -> Result<(), ClientError> {
        let earlier_count = self.started_count.load(SeqCst);
        let mut receiver = self.finished_count.subscribe();
        let _reader = tokio::select! {
            biased;
            _ = receiver.wait_for(|&count| count > earlier_count) => return Ok(()),
            reader = self.reader.lock() => reader,
            () = sleep(wait_timeout) => return Err(ClientError::Timeout),
        };
        let count = self.started_count.fetch_add(1, SeqCst) + 1;
        read.await?;
        self.finished_count.send_replace(count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    /// Returns each caller's result, and the number of reads. The first `failure_count` reads fail.
    async fn run_callers(failure_count: u32) -> (Vec<Result<(), ClientError>>, u32) {
        let (shared_read, read_count) = (SharedRead::default(), Cell::new(0));
        let read = async || {
            read_count.update(|count| count + 1);
            tokio::task::yield_now().await;
            if read_count.get() > failure_count { Ok(()) } else { Err(ClientError::Closed) }
        };
        (
            join_all((0..20).map(|_| shared_read.run_read(Duration::from_secs(60), read()))).await,
            read_count.get(),
        )
    }

    #[tokio::test]
    async fn callers_that_arrive_during_a_read_share_the_next_one() {
        assert_eq!(run_callers(0).await, (vec![Ok(()); 20], 2));
    }

    #[tokio::test]
    async fn failed_read_answers_only_its_own_caller() {
        let (results, read_count) = run_callers(2).await;
        assert_eq!((results.iter().filter(|it| it.is_err()).count(), read_count), (2, 3));
    }
}
