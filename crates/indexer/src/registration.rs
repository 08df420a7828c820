//! Decides when this indexer replaces the one in the cluster's configuration, which gets all queries.
//!
//! It replaces one that is behind it, or that failed at a block which it has reached.
//! It replaces a working one only once, after catching
//! up with it, so that an operator can change the store without an outage.
//! If it cannot reach the registered one, the nodes probe that for it.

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

/// A replaced indexer that registers again is running. If it answers no probe, also through the nodes,
/// only separate gateways may reach the indexers, and each replacement would provoke the next.
#[derive(Default)]
struct Backoff {
    /// The replaced address and the time, until that indexer answers a probe, or the nodes reach this one.
    replacement: Option<(String, Instant)>,
    duration: Duration,
}

impl Backoff {
    fn record_replacement(&mut self, address: String, now: Instant) {
        let is_repeated = self.replacement.as_ref().is_some_and(|(other, _)| *other == address);
        self.duration = if is_repeated { MAX_BACKOFF.min(self.duration * 2) } else { MIN_BACKOFF };
        self.replacement = Some((address, now));
    }

    /// `blocks` has the results of the nodes that answered, among `node_count` nodes.
    fn record_own_probes(&mut self, blocks: &[Option<BlockNumber>], node_count: usize) {
        if blocks.iter().flatten().count() > node_count / 2 {
            *self = Self::default();
        }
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
            client
                .administer(AdminCommand::SetIndexer { address: Some(address.to_owned()) })
                .await?;
            tracing::info!(address, reason, "registered");
            self.backoff.record_replacement(other_address, Instant::now());
        }
        if self.backoff.replacement.is_some() {
            let blocks = client.probe_indexer(address).await;
            self.backoff.record_own_probes(&blocks, client.get_cached_config().nodes.len());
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
        let mut probe =
            timeout(PROBE_TIMEOUT, self.registered_index.get_indexed_block(Some(own_block))).await;
        if matches!(probe, Ok(Err(IndexError::Unreachable { .. })) | Err(_)) {
            let probe_nodes = || self.indexer.client.probe_indexer(other_address);
            probe = probe_through_nodes(probe_nodes, own_block).await.map_or(probe, Ok);
        }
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

/// Returns what a direct probe for `min_block` would, or `None` unless a majority of the nodes that
/// `probe_nodes` lists reach the indexer.
async fn probe_through_nodes<Blocks: Future<Output = Vec<Option<BlockNumber>>>>(
    mut probe_nodes: impl FnMut() -> Blocks,
    min_block: BlockNumber,
) -> Option<Result<BlockNumber, IndexError>> {
    let deadline = Instant::now() + MAX_LAG;
    loop {
        let (is_last_attempt, blocks) = (Instant::now() >= deadline, probe_nodes().await);
        let has_majority = blocks.iter().flatten().count() > blocks.len() / 2;
        let indexed_block = blocks.into_iter().flatten().max().filter(|_| has_majority)?;
        if indexed_block >= min_block {
            return Some(Ok(indexed_block));
        }
        if is_last_attempt {
            return Some(Err(IndexRejection::Behind { indexed_block, min_block }.into()));
        }
        sleep(PROBE_INTERVAL).await;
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
    fn backoff_ends_only_if_most_of_all_nodes_reach_the_indexer() {
        let (mut backoff, now) = (Backoff::default(), Instant::now());
        backoff.record_replacement("second".to_owned(), now);
        for (probe_count, expected) in [(1, false), (2, true)] {
            backoff.record_own_probes(&vec![Some(BlockNumber(1)); probe_count], 3);
            assert_eq!(backoff.allows_replacement("second", now), expected);
        }
    }

    /// The indexer's block grows by `blocks_per_probe` from 0, and the probe needs block 10.
    async fn probe_indexer(
        is_reachable_by_node: &[bool],
        blocks_per_probe: u64,
    ) -> Option<Result<BlockNumber, IndexError>> {
        let mut block = BlockNumber(0);
        let probe_nodes = || {
            block = block + blocks_per_probe;
            std::future::ready(is_reachable_by_node.iter().map(|it| it.then_some(block)).collect())
        };
        probe_through_nodes(probe_nodes, BlockNumber(10)).await
    }

    #[tokio::test(start_paused = true)]
    async fn indexer_works_if_most_nodes_reach_it_and_it_is_not_behind() {
        assert_eq!(probe_indexer(&[true, false, true], 2).await, Some(Ok(BlockNumber(10))));
        let rejection =
            IndexRejection::Behind { indexed_block: BlockNumber(6), min_block: BlockNumber(10) };
        assert_eq!(probe_indexer(&[true], 1).await, Some(Err(rejection.into())));
        assert_eq!(probe_indexer(&[true, false], 10).await, None);
        assert_eq!(probe_indexer(&[], 10).await, None);
    }
}
