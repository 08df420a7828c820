//! Holds the ledger's replay lock, which outlives this process.

use std::time::Duration;

use anyhow::Context;
use mergeledger_client::{Client, Consistency};
use mergeledger_protocol::config::{AdminCommand, ClusterConfig};
use mergeledger_protocol::replay_lock::{ReplayLock, RowSource};
use mergeledger_protocol::rules::{MAX_DEFERRAL_COUNT, RulesVersion};
use mergeledger_types::AccountId;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RULES_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct LockState<'a> {
    client: &'a Client,
    /// As this process has last read or set it.
    pub lock: Option<ReplayLock>,
}

impl<'a> LockState<'a> {
    pub async fn read(client: &'a Client) -> anyhow::Result<Self> {
        Ok(Self { client, lock: client.get_current_config().await?.find_replay_lock() })
    }

    /// Fails if another run has changed the lock.
    pub async fn set_lock(&mut self, lock: Option<ReplayLock>) -> anyhow::Result<()> {
        self.set_lock_with_row(lock, None).await
    }

    /// Also records `last_row`, the last row that the holder of `lock` will submit.
    pub async fn set_lock_with_row(
        &mut self,
        lock: Option<ReplayLock>,
        last_row: Option<RowSource>,
    ) -> anyhow::Result<()> {
        if lock == self.lock && last_row.is_none() {
            return Ok(());
        }
        tokio::time::timeout(RULES_TIMEOUT, self.wait_for_rules()).await.context(
            "the lock for a replay needs rules version 4; upgrade and start all nodes",
        )??;
        self.client
            .administer(AdminCommand::SetReplayLock { expected: self.lock, lock, last_row })
            .await?;
        self.lock = lock;
        if lock.is_none() {
            // The lock is released even if a node is late to learn of that.
            _ = tokio::time::timeout(RELEASE_TIMEOUT, self.wait_for_serving_nodes()).await;
        }
        Ok(())
    }

    /// A ledger that was just founded from the node files of an earlier release has older rules.
    async fn wait_for_rules(&self) -> anyhow::Result<()> {
        let has_rules = |config: &ClusterConfig| {
            config.rules.last().is_some_and(|rules| rules.version >= RulesVersion::PROTOCOL_4)
        };
        let mut config = self.client.get_cached_config();
        while !has_rules(&config) {
            tokio::time::sleep(POLL_INTERVAL).await;
            config = self.client.get_current_config().await?;
            if has_rules(&config) {
                self.wait_for_serving_nodes().await?;
            }
        }
        Ok(())
    }

    /// Returns once every serving node has the current configuration.
    async fn wait_for_serving_nodes(&self) -> anyhow::Result<()> {
        let block = self.client.get_current_block().await?;
        loop {
            let statuses = self.client.get_node_statuses().await;
            let mut statuses = statuses.iter().filter_map(|(_, status)| status.as_ref().ok());
            if statuses.all(|status| !status.is_serving || status.last_cut_block > block) {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once every operation that was cut before the lock has its outcome.
    pub async fn wait_for_deferred_payments(&self) -> anyhow::Result<()> {
        let block = self.client.get_current_block().await?;
        for block_count in 1..=u64::from(MAX_DEFERRAL_COUNT) + 1 {
            let consistency = Consistency::AtLeast(block + block_count);
            self.client.read_accounts(&[AccountId(0)], consistency).await?;
        }
        Ok(())
    }
}
