//! How long a fetched copy of the tokens permits the sending of operations.
//!
//! A lease starts before the request whose reply has the tokens. It never starts at the reply, which
//! can be of any age after a pause of the process or a delay in the network. That request goes through a
//! barrier or to a majority of the voters, because one node may be partitioned and have old tokens.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mergeledger_client::ClientError;
use tokio::time::timeout;

use crate::{limits::TOKEN_LEASE, shared_call::SharedCall};

/// A fetch that takes longer leaves too little of its lease.
const SLOW_FETCH_DURATION: Duration = TOKEN_LEASE.checked_div(2).unwrap();

#[derive(Default)]
pub(crate) struct TokenLease {
    was_last_fetch_slow: AtomicBool,
    /// Whether a `quorum_read` of [`Self::serve_confirmations`] has succeeded.
    confirmations: SharedCall<bool>,
}

/// No future that is passed here may send its request before it is polled.
impl TokenLease {
    /// Returns a configuration and the expiry time of its lease, which may have passed.
    ///
    /// The lease starts before `barrier_read`. If two fetches in a row are slow, the cause is the cluster and
    /// not a pause, and no repetition would leave a usable lease. It then starts before `quorum_read`, which
    /// needs no disk write, if that succeeds.
    pub async fn fetch_config<Config>(
        &self,
        barrier_read: impl Future<Output = Result<Config, ClientError>>,
        quorum_read: impl Future<Output = Result<Config, ClientError>>,
    ) -> Result<(Config, Instant), ClientError> {
        let barrier_time = Instant::now();
        let config = barrier_read.await?;
        let read_time = Instant::now();
        let is_slow = read_time - barrier_time > SLOW_FETCH_DURATION;
        let was_slow = self.was_last_fetch_slow.swap(is_slow, Ordering::Relaxed);
        if was_slow
            && is_slow
            && let Ok(Ok(config)) = timeout(TOKEN_LEASE, quorum_read).await
        {
            return Ok((config, read_time + TOKEN_LEASE));
        }
        Ok((config, barrier_time + TOKEN_LEASE))
    }

    /// For the second check of a request in a slow cluster, where another barrier would double its latency.
    /// Returns whether a successful `quorum_read` started within the last lease. Returns false, without any
    /// request, if the cluster is fast enough for a whole fetch.
    pub async fn confirm_config(&self) -> bool {
        if !self.was_last_fetch_slow.load(Ordering::Relaxed) {
            return false;
        }
        let arrival_time = Instant::now();
        let confirmation = async {
            self.confirmations.wait_for_result(arrival_time - TOKEN_LEASE).await
                || self.confirmations.wait_for_result(arrival_time).await
        };
        timeout(TOKEN_LEASE, confirmation).await == Ok(true)
    }

    /// Makes the reads of [`Self::confirm_config`], forever.
    pub async fn serve_confirmations<Config>(
        &self,
        quorum_read: impl AsyncFn() -> Result<Config, ClientError>,
    ) {
        let read_config = async |_| matches!(timeout(TOKEN_LEASE, quorum_read()).await, Ok(Ok(_)));
        self.confirmations.serve_requests(Duration::ZERO, read_config).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reply is the time at which the request was sent.
    async fn read_with_delay(delay: Duration) -> Result<Instant, ClientError> {
        let request_time = Instant::now();
        tokio::time::sleep(delay).await;
        Ok(request_time)
    }

    fn create_slow_lease() -> TokenLease {
        TokenLease { was_last_fetch_slow: true.into(), ..TokenLease::default() }
    }

    #[tokio::test]
    async fn one_delayed_fetch_grants_no_lease() {
        let lease = TokenLease::default();
        let fetch =
            lease.fetch_config(read_with_delay(TOKEN_LEASE), read_with_delay(Duration::ZERO));
        let (_, expiry_time) = fetch.await.unwrap();
        assert!(expiry_time <= Instant::now());
    }

    #[tokio::test]
    async fn lease_in_a_slow_cluster_starts_between_the_barrier_and_the_last_request() {
        let lease = create_slow_lease();
        let start_time = Instant::now();
        let fetch =
            lease.fetch_config(read_with_delay(TOKEN_LEASE), read_with_delay(TOKEN_LEASE / 10));
        let (request_time, expiry_time) = fetch.await.unwrap();
        assert!(expiry_time >= start_time + 2 * TOKEN_LEASE);
        assert!(expiry_time <= request_time + TOKEN_LEASE);
    }

    #[tokio::test]
    async fn slow_fetch_without_a_quorum_grants_no_lease() {
        let lease = create_slow_lease();
        let (_, expiry_time) = lease
            .fetch_config(read_with_delay(TOKEN_LEASE), async { Err(ClientError::Timeout) })
            .await
            .unwrap();
        assert!(expiry_time <= Instant::now());
    }

    #[tokio::test]
    async fn second_check_needs_only_a_config_read_after_a_slow_fetch() {
        let (lease, has_quorum) = (TokenLease::default(), std::cell::Cell::new(true));
        let read_config = async || has_quorum.get().then_some(()).ok_or(ClientError::Timeout);
        let check_confirmations = async {
            assert!(!lease.confirm_config().await);
            let slow_read = async { read_with_delay(TOKEN_LEASE).await.map(drop) };
            lease.fetch_config(slow_read, read_config()).await.unwrap();
            assert!(lease.confirm_config().await);
            has_quorum.set(false);
            tokio::time::sleep(TOKEN_LEASE).await;
            assert!(!lease.confirm_config().await);
            has_quorum.set(true);
            assert!(lease.confirm_config().await);
        };
        tokio::select! {
            () = lease.serve_confirmations(read_config) => unreachable!(),
            () = check_confirmations => {}
        }
    }
}
