//! The time against which gateways and indexers judge the expiry of a credential.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use mergeledger_types::Scope;

use crate::{Client, ClientError};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A node's time exceeds block time by at most this plus a block interval, unless the cuts are halted
/// or its clock is ahead.
const MAX_NODE_LEAD: Duration = Duration::from_secs(2);

/// No single wall clock decides it. Block time is its lower bound. That stops during a halt, so the
/// time also advances as far as both the nodes' clocks and this machine's have.
#[derive(Clone)]
pub struct LedgerClock {
    client: Client,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    sample: Option<Sample>,
    refresh_time: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Sample {
    arrival_time: Instant,
    block_micros: u64,
    node_micros: u64,
}

impl LedgerClock {
    pub fn new(client: Client) -> Self {
        Self { client, state: Arc::default() }
    }

    /// Waits only for the first sample. A later one is fetched in the background, if it is due.
    pub async fn synchronize_time(&self) -> Result<(), ClientError> {
        if self.lock_state().sample.is_none() {
            return self.fetch_sample().await;
        }
        let refresh_time = &mut self.lock_state().refresh_time;
        if refresh_time.is_none_or(|time| time.elapsed() > REFRESH_INTERVAL) {
            *refresh_time = Some(Instant::now());
            let clock = self.clone();
            tokio::spawn(async move { clock.fetch_sample().await });
        }
        Ok(())
    }

    /// Returns microseconds since the Unix epoch, or `None` before [`Self::synchronize_time`] has succeeded.
    pub fn get_time_micros(&self) -> Option<u64> {
        let Sample { arrival_time, block_micros, node_micros } = self.lock_state().sample?;
        let age_micros = arrival_time.elapsed().as_micros() as u64;
        let own_micros = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Some((block_micros + age_micros).max(own_micros.min(node_micros + age_micros)))
    }

    /// Without a time, every scope with an expiry has expired.
    pub fn is_expired(&self, scope: &Scope) -> bool {
        scope.expires_at_micros.is_some()
            && self.get_time_micros().is_none_or(|time| scope.is_expired(time))
    }

    async fn fetch_sample(&self) -> Result<(), ClientError> {
        let status = self.client.get_any_status().await?;
        let mut sample = Sample {
            arrival_time: Instant::now(),
            block_micros: status.last_cut_time_micros.unwrap_or(0),
            node_micros: status.time_micros,
        };
        let lead = Duration::from_micros(sample.node_micros.saturating_sub(sample.block_micros));
        if lead > MAX_NODE_LEAD + self.client.get_cached_config().block_interval {
            // That node may be on this machine, and so share its wrong clock.
            let results = self.client.get_node_statuses().await.into_iter();
            let mut times = Vec::from_iter(results.filter_map(|it| Some(it.1.ok()?.time_micros)));
            times.sort_unstable();
            let median = times.get(times.len().saturating_sub(1) / 2);
            sample.node_micros = median.copied().unwrap_or(sample.node_micros);
        }
        self.lock_state().sample = Some(sample);
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
