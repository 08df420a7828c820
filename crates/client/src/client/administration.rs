//! The calls that inspect or change the cluster's configuration and its nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use mergeledger_protocol::backup::{RestoreProgress, RestoreRequest};
use mergeledger_protocol::client::{Request, Response};
use mergeledger_types::{BlockNumber, Lineage, NodeId};

use tokio::time::Instant;

use super::NODE_TIMEOUT;
use crate::core::ClientCore;
use crate::{AdminCommand, BlockTrace, Client, ClientError, ClusterConfig, NodeRecord, NodeStatus};

const MAX_UNRETRIED_NODE_COUNT: usize = 64;

impl Client {
    /// Asks a node, and needs no quorum. The result is as new as any earlier response to this client
    /// announced, but can be that of a node file; see [`Self::get_current_config`].
    pub async fn get_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        self.send_request(Request::GetConfig).await?;
        Ok(self.get_cached_config())
    }

    /// Returns a configuration with every change that precedes the cut of the current block. From
    /// rules version 4 on, it has every change that was committed before the call.
    pub async fn get_current_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        let read = Box::pin(self.read_current_config());
        self.handle.config_read.run_read(self.get_timeout(), read).await?;
        Ok(self.get_cached_config())
    }

    async fn read_current_config(&self) -> Result<(), ClientError> {
        let block = self.fetch_current_block().await?;
        // Before rules version 4, the barrier's frame can announce a stale
        // version. The feed orders changes and cuts, so a frame from a node with the cut cannot.
        self.wait_for_cut(block).await?;
        let driver = self.handle.drivers.get_first_driver();
        if driver.read_core(ClientCore::get_announced_config_version)
            > self.get_cached_config().version
        {
            self.get_config().await?;
        }
        Ok(())
    }

    /// Returns a configuration with every change that was committed before the call. It waits for no cut
    /// and no disk, and takes one request unless the configuration has changed.
    #[doc(hidden)]
    pub async fn get_confirmed_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        // A node answers a barrier once it has the leader's configuration, which its frame then announces.
        self.fetch_current_block().await?;
        let snapshot = self.handle.drivers.get_first_driver().read_snapshot().clone();
        if snapshot.has_announced_config { Ok(snapshot.config) } else { self.get_config().await }
    }

    /// Returns the status of a node that has received the cut of `block`.
    pub(crate) async fn wait_for_cut(&self, block: BlockNumber) -> Result<NodeStatus, ClientError> {
        match self.await_response(|core, now| core.wait_for_cut(now, block)).await? {
            Response::Status(status) => Ok(*status),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns the time of `block` or of a later block, in microseconds since the Unix epoch. No
    /// block after the call has an earlier time.
    pub async fn fetch_cut_time(&self, block: BlockNumber) -> Result<u64, ClientError> {
        let mut status = self.wait_for_cut(block).await?;
        if status.last_cut_time_micros.is_none() {
            status = self.wait_for_cut(status.last_cut_block + 1).await?;
        }
        status.last_cut_time_micros.ok_or(ClientError::UnexpectedResponse)
    }

    /// Returns once later blocks share no allowance of a per-block cap with the current one. Without
    /// early cuts, that is at once. It fails with [`ClientError::Timeout`] while block time stands still.
    pub async fn wait_for_next_cap_window(&self) -> Result<(), ClientError> {
        let config = self.get_cached_config();
        if config.find_early_cut_interval().is_none() {
            return Ok(());
        }
        let get_window =
            |status: &NodeStatus| status.last_cut_time_micros.map(|it| config.get_window(it));
        let mut status = self.wait_for_cut(self.fetch_current_block().await?).await?;
        let (window, deadline) = (get_window(&status), Instant::now() + self.get_timeout());
        while get_window(&status) <= window {
            if Instant::now() > deadline {
                return Err(ClientError::Timeout);
            }
            status = self.wait_for_cut(status.last_cut_block + 1).await?;
        }
        Ok(())
    }

    /// Returns the configuration in use, which any response from a node keeps up to date.
    pub fn get_cached_config(&self) -> Arc<ClusterConfig> {
        Arc::clone(&self.handle.drivers.get_first_driver().read_snapshot().config)
    }

    pub(crate) async fn get_any_status(&self) -> Result<NodeStatus, ClientError> {
        match self.send_request(Request::GetStatus).await? {
            Response::Status(status) => Ok(*status),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    pub async fn get_node_statuses(&self) -> Vec<(NodeRecord, Result<NodeStatus, ClientError>)> {
        let extract_status = |response| match response {
            Response::Status(status) => Ok(*status),
            _ => Err(ClientError::UnexpectedResponse),
        };
        self.send_request_to_all_nodes(Request::GetStatus, extract_status).await
    }

    /// Returns the traces that each node retains, from `first_block` on.
    pub async fn get_node_traces(
        &self,
        first_block: BlockNumber,
    ) -> Vec<(NodeRecord, Result<Vec<BlockTrace>, ClientError>)> {
        let extract_traces = |response| match response {
            Response::Trace(traces) => Ok(traces),
            _ => Err(ClientError::UnexpectedResponse),
        };
        self.send_request_to_all_nodes(Request::GetTrace(first_block), extract_traces).await
    }

    /// After success, the cached configuration shows the change. After [`ClientError::Timeout`], the
    /// command may still take effect, but not after a later change of the token, nodes or indexer that it
    /// concerns. A revoked certificate gets no ledger data from 2 s after the revocation.
    pub async fn administer(&self, command: AdminCommand) -> Result<(), ClientError> {
        let start_time = Instant::now();
        let mut config = match command {
            AdminCommand::RevokeToken { .. } => self.get_current_config().await?,
            _ => self.get_cached_config(),
        };
        let find_revoked_token = |config: &ClusterConfig| {
            let AdminCommand::RevokeToken { name } = &command else { return None };
            config.tokens.iter().find(|token| token.name == *name).cloned()
        };
        let revoked_token = find_revoked_token(&config);
        loop {
            let request =
                Request::AdministerAt { command: command.clone(), base_version: config.version };
            if self.send_request(request).await? != Response::CommandOutdated {
                break;
            }
            if start_time.elapsed() >= self.get_timeout() {
                return Err(ClientError::Timeout);
            }
            config = self.get_current_config().await?;
            // The token is gone, possibly by an earlier copy of the command. Its successor must stay.
            if find_revoked_token(&config) != revoked_token {
                break;
            }
        }
        if matches!(command, AdminCommand::DeclareNodeLost(_)) {
            let request = Request::AdministerAt { command, base_version: config.version };
            self.replicate_loss_declaration(request).await;
        }
        // The command has taken effect whether or not this refresh succeeds.
        _ = self.get_config().await;
        Ok(())
    }

    /// Lets the current process of `node` take part in founding a ledger.
    pub async fn permit_founding(&self, node: NodeId) -> Result<(), ClientError> {
        self.send_request_to_node(node, Request::PermitFounding, NODE_TIMEOUT).await.map(drop)
    }

    /// Starts the restore of `request` on `node` if necessary, and returns its progress.
    pub async fn restore_backup(
        &self,
        node: NodeId,
        request: RestoreRequest,
    ) -> Result<RestoreProgress, ClientError> {
        let request = Request::Restore(Box::new(request));
        match self.send_request_to_node(node, request, NODE_TIMEOUT).await? {
            Response::Restore(progress) => Ok(progress),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns the lineage of the ledger. A client never follows another one.
    pub async fn get_lineage(&self) -> Result<Lineage, ClientError> {
        self.fetch_current_block().await?;
        self.handle
            .drivers
            .get_first_driver()
            .read_core(ClientCore::get_lineage)
            .ok_or(ClientError::UnexpectedResponse)
    }

    /// Without a leader, a declaration is only in the memory of the node that accepted `request`. So each
    /// waiting voter gets a copy. Errors are ignored, because any one copy suffices for the recovery.
    async fn replicate_loss_declaration(&self, request: Request) {
        let results = self.get_node_statuses().await;
        let statuses: Vec<_> = results.into_iter().filter_map(|(_, result)| result.ok()).collect();
        let voters: BTreeSet<_> =
            statuses.iter().flat_map(|status| &status.sequencer.voters).collect();
        let requests = (statuses.iter())
            .filter(|status| status.sequencer.leader.is_none() && voters.contains(&status.node))
            .map(|status| self.send_request_to_node(status.node, request.clone(), NODE_TIMEOUT));
        join_all(requests).await;
    }

    /// Hundreds of new connections can take longer than `NODE_TIMEOUT`. So in a large cluster, the
    /// nodes without an answer are asked again as long as an attempt brings any new answer.
    async fn send_request_to_all_nodes<T>(
        &self,
        request: Request,
        extract_value: impl Fn(Response) -> Result<T, ClientError>,
    ) -> Vec<(NodeRecord, Result<T, ClientError>)> {
        let nodes = self.get_cached_config().nodes.clone();
        let mut results: Vec<_> = nodes.iter().map(|_| Err(ClientError::Timeout)).collect();
        let mut pending_indexes: Vec<_> = (0..nodes.len()).collect();
        loop {
            let mut requests = Vec::new();
            for &index in &pending_indexes {
                let node = nodes[index].id;
                requests.push(self.send_request_to_node(node, request.clone(), NODE_TIMEOUT));
            }
            for (&index, response) in pending_indexes.iter().zip(join_all(requests).await) {
                results[index] = response.and_then(&extract_value);
            }
            let request_count = pending_indexes.len();
            pending_indexes.retain(|&index| results[index].is_err());
            if pending_indexes.len() == request_count || nodes.len() <= MAX_UNRETRIED_NODE_COUNT {
                return nodes.into_iter().zip(results).collect();
            }
        }
    }
}
