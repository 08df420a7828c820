//! Sends a request to the indexers of its partition, until one of them answers.
//!
//! The indexer that answered last is asked first. The others are asked if it fails, is slow or lags.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use mergeledger_protocol::index::{IndexAnswer, IndexRequest};
use mergeledger_types::{BlockNumber, Partition};
use tokio::time::{Instant, sleep, timeout};

use super::{IndexError, connections::ConnectionPool};
use crate::Client;

/// How long the first indexer has alone, and how long a lagging answer waits for a better one.
const FAILOVER_DELAY: Duration = Duration::from_secs(1);
/// An answer lags if its block is further behind the newest one that the client has seen.
const MAX_LAG: Duration = Duration::from_secs(5);
/// A rejection needs no node, so it is reported after this time even if none answers.
const CONFIG_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// While a read waits for the indexers.
const CONFIG_POLL_INTERVAL: Duration = Duration::from_secs(1);

type QueryResult = Result<(BlockNumber, IndexAnswer), IndexError>;

pub(super) struct IndexRouter {
    client: Client,
    state: Mutex<RouterState>,
}

#[derive(Default)]
struct RouterState {
    /// By address.
    pools: BTreeMap<String, Arc<ConnectionPool>>,
    preferred_addresses: BTreeMap<Partition, String>,
}

impl IndexRouter {
    pub fn new(client: Client) -> Self {
        Self { client, state: Mutex::default() }
    }

    /// Also asks the indexers that are added meanwhile. `request.wait_time` counts from `start_time`.
    pub async fn ask_partition(&self, request: IndexRequest, start_time: Instant) -> QueryResult {
        let mut has_retried = false;
        loop {
            let addresses = self.list_addresses(request.partition);
            let has_changed = || self.list_addresses(request.partition) != addresses;
            let wait_for_change = async {
                while !has_changed() {
                    sleep(CONFIG_POLL_INTERVAL).await;
                    // Any response updates the cached configuration, and this one is the smallest.
                    _ = self.client.fetch_current_block().await;
                }
            };
            let result = tokio::select! {
                result = self.ask_indexers(addresses.clone(), request, start_time) => result,
                () = wait_for_change => continue,
            };
            match &result {
                Err(IndexError::Rejected(_)) => {
                    _ = timeout(CONFIG_REFRESH_TIMEOUT, self.client.get_config()).await
                }
                Err(IndexError::Unreachable { .. }) => _ = self.client.get_config().await?,
                _ => return result,
            }
            if std::mem::replace(&mut has_retried, true) || !has_changed() {
                return result;
            }
        }
    }

    async fn ask_indexers(
        &self,
        mut addresses: Vec<String>,
        request: IndexRequest,
        start_time: Instant,
    ) -> QueryResult {
        let preferred = self.lock_state().preferred_addresses.get(&request.partition).cloned();
        addresses.sort_by_key(|address| Some(address) != preferred.as_ref());
        let start_attempt = |address: String| async move {
            let result = self.ask_indexer(&address, request, start_time).await;
            (address, result)
        };
        let mut unasked = addresses.into_iter();
        let mut attempts = FuturesUnordered::from_iter(unasked.next().map(start_attempt));
        let mut timer = pin!(sleep(FAILOVER_DELAY));
        let mut best_answer: Option<(String, (BlockNumber, IndexAnswer))> = None;
        let mut error = IndexError::MissingPartition(request.partition);
        while !attempts.is_empty() {
            tokio::select! {
                Some((address, result)) = attempts.next() => match result {
                    Ok(answer) => {
                        let is_lagging = self.is_lagging(answer.0);
                        if best_answer.as_ref().is_none_or(|(_, best)| best.0 < answer.0) {
                            best_answer = Some((address, answer));
                        }
                        if !is_lagging {
                            break;
                        }
                        timer.set(sleep(FAILOVER_DELAY));
                    }
                    // A rejection says more than the failure of a connection.
                    Err(_) if matches!(error, IndexError::Rejected(_)) => {}
                    Err(latest) => error = latest,
                },
                () = &mut timer, if best_answer.is_some() || unasked.len() > 0 => {
                    if best_answer.is_some() {
                        break;
                    }
                }
            }
            attempts.extend(unasked.by_ref().map(start_attempt));
        }
        let (address, answer) = best_answer.ok_or(error)?;
        self.lock_state().preferred_addresses.insert(request.partition, address);
        Ok(answer)
    }

    pub async fn ask_indexer(
        &self,
        address: &str,
        request: IndexRequest,
        start_time: Instant,
    ) -> QueryResult {
        let time_limit = request.wait_time.saturating_add(self.client.get_timeout());
        let pool = self.get_pool(address);
        let exchange = pool.wait_for_response(&self.client, request, start_time);
        let exchange = timeout(time_limit.saturating_sub(start_time.elapsed()), exchange);
        let message = match self.client.run_until_closed(exchange).await? {
            Ok(Ok(response)) => return Ok(response?),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer within {time_limit:?}"),
        };
        Err(IndexError::Unreachable { address: address.to_owned(), message })
    }

    fn is_lagging(&self, indexed_block: BlockNumber) -> bool {
        let max_lag = self.client.get_cached_config().convert_to_block_count(MAX_LAG);
        self.client.get_newest_block() > Some(indexed_block + max_lag)
    }

    fn list_addresses(&self, partition: Partition) -> Vec<String> {
        let config = self.client.get_cached_config();
        config.indexers.iter_addresses(partition).map(str::to_owned).collect()
    }

    /// A new pool closes those of the indexers that are no longer listed.
    fn get_pool(&self, address: &str) -> Arc<ConnectionPool> {
        let (config, mut state) = (self.client.get_cached_config(), self.lock_state());
        if !state.pools.contains_key(address) {
            state.pools.retain(|address, _| config.indexers.contains_address(address));
            state.pools.insert(address.to_owned(), ConnectionPool::new(address.to_owned()).into());
        }
        Arc::clone(&state.pools[address])
    }

    fn lock_state(&self) -> MutexGuard<'_, RouterState> {
        self.state.lock().expect("no holder panics")
    }
}
