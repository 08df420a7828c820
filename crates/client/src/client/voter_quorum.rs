//! Reads and confirms the configuration at a majority of the sequencer's voters, without a disk write.
//!
//! Two majorities share a voter. So a read has every change whose confirmation ended before its start.
//! Only voters that follow a leader and agree on the set of voters count, which excludes an obsolete set.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use mergeledger_protocol::client::{Request, Response};
use mergeledger_types::{BlockNumber, NodeId};
use tokio::time::{sleep, timeout};

use super::NODE_TIMEOUT;
use crate::{Client, ClientError, ClusterConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// Returns a configuration without any token whose revocation by [`Self::administer`] has succeeded
    /// before the call. Unlike [`Self::get_current_config`], it does not wait for a slow disk.
    #[doc(hidden)]
    pub async fn get_quorum_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        self.wait_for_voter_quorum(0).await?;
        // The cache has the newest of the voters' answers.
        Ok(self.get_cached_config())
    }

    /// Returns once a majority of the voters have answered with a configuration of at least `min_version`.
    pub(super) async fn wait_for_voter_quorum(&self, min_version: u64) -> Result<(), ClientError> {
        let wait_for_quorum = async {
            loop {
                // Asking for the voters first would take a round trip of the caller's lease.
                let voters = self.handle.known_voters.lock().expect("no holder panics").clone();
                let answers = FuturesUnordered::new();
                for &voter in &voters {
                    answers.push(self.wait_for_voter(voter, &voters, min_version));
                }
                tokio::select! {
                    _ = answers.take(voters.len() / 2 + 1).count(), if !voters.is_empty() => return Ok(()),
                    result = self.wait_for_other_voters(&voters) => result?,
                }
            }
        };
        timeout(self.get_timeout(), wait_for_quorum).await.map_err(|_| ClientError::Timeout)?
    }

    /// Returns after it has stored another set than `voters` in `known_voters`.
    async fn wait_for_other_voters(&self, voters: &[NodeId]) -> Result<(), ClientError> {
        loop {
            let status = self.get_any_status().await?;
            if status.sequencer.voters != voters {
                *self.handle.known_voters.lock().expect("no holder panics") =
                    status.sequencer.voters;
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_voter(&self, voter: NodeId, voters: &[NodeId], min_version: u64) {
        let send_request = |request| self.send_request_to_node(voter, request, NODE_TIMEOUT);
        loop {
            if let (Ok(Response::Status(status)), Ok(Response::Config(config))) =
                tokio::join!(send_request(Request::GetStatus), send_request(Request::GetConfig))
                && config.version >= min_version
                && status.sequencer.voters == voters
                && status.sequencer.leader.is_some()
                // Until its first cut, a restarted node lacks the changes that it has confirmed.
                && status.last_cut_block > BlockNumber(0)
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
