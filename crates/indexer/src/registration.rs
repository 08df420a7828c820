//! Decides when this indexer replaces the one in the cluster's configuration, which gets all queries.
//!
//! It replaces one that is behind it, or that failed at a block which it has reached.
//! It replaces a working one only once, after catching
//! up with it, so that an operator can change the store without an outage.

use std::time::Duration;

use mergeledger_client::index::{IndexClient, IndexError};
use mergeledger_client::{AdminCommand, ClientError, Rejection};
use mergeledger_protocol::index::IndexRejection;
use mergeledger_types::BlockNumber;
use tokio::time::{Instant, sleep, timeout};

use crate::{Indexer, IndexerError};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An indexer is behind another if it takes longer to reach that one's block.
const MAX_LAG: Duration = Duration::from_secs(5);
/// Well below `MAX_LAG`, so that two indexers do not alternate.
const CAUGHT_UP_LAG: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = MAX_LAG.saturating_mul(2);
const MIN_BACKOFF: Duration = Duration::from_secs(60);
const MAX_BACKOFF: Duration = Duration::from_secs(900);

/// Returns only if the cluster rejects the registration permanently.
pub(crate) async fn maintain_registration(
    indexer: &Indexer,
    address: &str,
) -> Result<(), IndexerError> {
    let registered_index = IndexClient::new(indexer.client.clone(), MAX_LAG);
    let mut registration = Registration {
        indexer,
        address,
        registered_index,
        was_registered: false,
        failure_block: None,
        backoff: Backoff::default(),
    };
    loop {
        match registration.update_registration().await {
            Ok(()) => {}
            Err(
                error @ ClientError::Rejected(Rejection::Forbidden { .. } | Rejection::Invalid(_)),
            ) => {
                return Err(error.into());
            }
            Err(error) => tracing::warn!(%error, "cannot check the registration; retrying"),
        }
        sleep(PROBE_INTERVAL).await;
    }
}

struct Registration<'a> {
    indexer: &'a Indexer,
    address: &'a str,
    registered_index: IndexClient,
    was_registered: bool,
    /// The ledger's block at the first of the consecutive failed probes.
    failure_block: Option<BlockNumber>,
    backoff: Backoff,
}

/// A replaced indexer that registers again is running. If it answers no probe, the link between the
/// indexers may have failed, and each replacement would provoke the next.
#[derive(Default)]
struct Backoff {
    /// The replaced address and the time, until that indexer answers a probe.
    replacement: Option<(String, Instant)>,
    duration: Duration,
}

impl Backoff {
    fn record_replacement(&mut self, address: String, now: Instant) {
        let is_repeated = self.replacement.as_ref().is_some_and(|(other, _)| *other == address);
        self.duration = if is_repeated { MAX_BACKOFF.min(self.duration * 2) } else { MIN_BACKOFF };
        self.replacement = Some((address, now));
    }

    fn allows_replacement(&self, address: &str, now: Instant) -> bool {
        self.replacement
            .as_ref()
            .is_none_or(|(other, time)| other != address || now >= *time + self.duration)
    }
}

impl Registration<'_> {
    async fn update_registration(&mut self) -> Result<(), ClientError> {
        let (client, address) = (&self.indexer.client, self.address);
        let other_address = client.get_config().await?.indexer_address.clone().unwrap_or_default();
        if other_address != address {
            let Some(reason) = self.find_replacement_reason(&other_address).await? else {
                return Ok(());
            };
            client.administer(AdminCommand::SetIndexer { address: address.to_owned() }).await?;
            tracing::info!(address, reason, "registered");
            self.backoff.record_replacement(other_address, Instant::now());
        }
        self.failure_block = None;
        self.was_registered = true;
        Ok(())
    }

    async fn find_replacement_reason(
        &mut self,
        other_address: &str,
    ) -> Result<Option<String>, ClientError> {
        let mut progress = self.indexer.progress.subscribe();
        let Ok(own_block) = progress.borrow().indexed_block else { return Ok(None) };
        let probe =
            timeout(PROBE_TIMEOUT, self.registered_index.get_indexed_block(Some(own_block))).await;
        if matches!(probe, Ok(Ok(_) | Err(IndexError::Rejected(_)))) {
            self.backoff = Backoff::default();
        }
        if matches!(probe, Ok(Ok(_))) {
            self.failure_block = None;
        }
        match probe {
            Ok(Ok(_)) if self.was_registered => Ok(None),
            Ok(Ok(block)) => {
                let catch_up = progress.wait_for(|progress| progress.includes_block(block));
                let has_caught_up = timeout(CAUGHT_UP_LAG, catch_up).await.is_ok();
                Ok(has_caught_up.then(|| format!("reached the other indexer's block {block}")))
            }
            Ok(Err(IndexError::Client(error))) => Err(error),
            Ok(Err(IndexError::NotConfigured)) => Ok(Some("there is no other indexer".to_owned())),
            Ok(Err(IndexError::Rejected(error @ IndexRejection::Behind { .. }))) => {
                Ok(Some(error.to_string()))
            }
            Ok(Err(error)) => {
                Ok(self.can_fail_over(other_address, own_block).await?.then(|| error.to_string()))
            }
            Err(_) => {
                let reason = format!("the other indexer did not answer within {PROBE_TIMEOUT:?}");
                Ok(self.can_fail_over(other_address, own_block).await?.then_some(reason))
            }
        }
    }

    async fn can_fail_over(
        &mut self,
        other_address: &str,
        own_block: BlockNumber,
    ) -> Result<bool, ClientError> {
        let failure_block = match self.failure_block {
            Some(block) => block,
            None => *self.failure_block.insert(self.indexer.client.get_current_block().await?),
        };
        Ok(own_block >= failure_block
            && self.backoff.allows_replacement(other_address, Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which an indexer replaces one that always registers again.
    fn list_replacement_seconds() -> Vec<u64> {
        let (mut backoff, start_time, mut seconds) =
            (Backoff::default(), Instant::now(), Vec::new());
        for second in 0..3000 {
            let now = start_time + Duration::from_secs(second);
            assert!(backoff.allows_replacement("third", now));
            if backoff.allows_replacement("second", now) {
                backoff.record_replacement("second".to_owned(), now);
                seconds.push(second);
            }
        }
        seconds
    }

    #[test]
    fn replacements_of_an_unreachable_indexer_back_off() {
        assert_eq!(list_replacement_seconds(), [0, 60, 180, 420, 900, 1800, 2700]);
    }

    #[test]
    #[should_panic(expected = "known-25")]
    fn known_bug_known_25_unreachable_indexer_is_replaced_only_once() {
        assert_eq!(list_replacement_seconds(), [0], "known-25");
    }
}
