//! The asynchronous API, and its back-pressure.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use mergeledger_protocol::backup::{RestoreProgress, RestoreRequest};
use mergeledger_protocol::client::{
    Answer, BlockSelector, MAX_READ_KEY_COUNT, Query, Request, Response,
};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS};
use mergeledger_transport::{Endpoint, TransportError};
use mergeledger_types::{
    AccountId, BlockNumber, Lineage, MonotonicTime, NodeId, Operation, OperationTable, PaymentId,
    Principal, Role, ShardId, StoredOperation,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, TryAcquireError, mpsc, oneshot};

use crate::connection::{SeedAnswer, query_seeds};
use crate::core::{CallId, CallerId, ClientCore, Reply};
use crate::driver::{ResultChunk, Waiter};
use crate::driver_pool::DriverPool;
use crate::feed_cache::FeedCache;
use crate::pin::PinnedBlock;
use crate::{
    AccountAtBlock, AccountScan, AccountsAtBlock, AdminCommand, AuditReport, BatchResult,
    BlockTrace, ClientError, ClientOptions, ClientStatistics, ClusterConfig, Consistency,
    NodeRecord, NodeStatus, PaymentFeed, Profile, Rejection, SubmitResult,
};

/// For requests that a working node answers at once.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_UNRETRIED_NODE_COUNT: usize = 64;

/// A session with one cluster. Dropping the last clone closes it.
///
/// Dropping a call's future does not withdraw the call: its operations may still commit.
#[derive(Clone)]
pub struct Client {
    handle: Arc<Handle>,
    caller: CallerId,
    /// One permit per pending operation or read key of this caller.
    capacity: Arc<Semaphore>,
}

struct Handle {
    drivers: DriverPool,
    endpoint: Endpoint,
    timeout: Duration,
    next_caller: AtomicU64,
    permit_count: usize,
    feed_cache: FeedCache,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.drivers.close();
    }
}

/// The results of one submission, in the order of their arrival.
pub struct ResultStream {
    receiver: mpsc::UnboundedReceiver<ResultChunk>,
    unknown_cause: Option<ClientError>,
}

impl ResultStream {
    /// Returns some results, each with its operation's index, or `None` once every operation has
    /// had exactly one. Cancel safe.
    pub async fn next_results(&mut self) -> Option<Vec<(u32, SubmitResult)>> {
        let (results, unknown_cause) = self.receiver.recv().await?;
        self.unknown_cause = unknown_cause.map(|cause| *cause).or(self.unknown_cause.take());
        Some(results)
    }

    /// Like [`BatchResult::get_unknown_cause`], for the results so far.
    pub fn get_unknown_cause(&self) -> Option<&ClientError> {
        self.unknown_cause.as_ref()
    }
}

impl Client {
    /// Fails at once if a seed belongs to another cluster or uses another protocol version.
    pub async fn connect(profile: &Profile, options: ClientOptions) -> Result<Self, ClientError> {
        let convert_error = |error: TransportError| ClientError::Credentials(error.to_string());
        let endpoint = Endpoint::new(&profile.credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES)
            .map_err(convert_error)?;
        let role = match profile.credentials.get_principal().map_err(convert_error)? {
            Principal::Node(_) => Role::Admin,
            Principal::Client { role, .. } => role,
        };
        let permit_count = options.max_pending_count.clamp(1, u32::MAX as usize);
        let SeedAnswer { config, status } =
            query_seeds(&endpoint, profile, options.timeout).await?;
        let timeout = options.resolve_timeout(config.block_interval);
        let mut core = ClientCore::new(Arc::new(config), role, options.clone(), rand::random());
        core.record_finished_block(status.finished_block);
        core.expect_lineage(profile.lineage.or(status.sequencer.lineage));
        let drivers = DriverPool::spawn(endpoint.clone(), core, role, options);
        let handle = Handle {
            drivers,
            endpoint,
            timeout,
            next_caller: AtomicU64::new(0),
            permit_count,
            feed_cache: FeedCache::new(),
        };
        Ok(Self::from_handle(Arc::new(handle)))
    }

    /// Returns a clone with its own queue of operations, and its own
    /// [`ClientOptions::max_pending_count`]. Under overload, such callers share the client's
    /// throughput max-min fairly, so one's backlog does not delay another.
    pub fn create_caller(&self) -> Self {
        Self::from_handle(Arc::clone(&self.handle))
    }

    fn from_handle(handle: Arc<Handle>) -> Self {
        let caller = CallerId(handle.next_caller.fetch_add(1, Ordering::Relaxed));
        Self { caller, capacity: Arc::new(Semaphore::new(handle.permit_count)), handle }
    }

    pub async fn submit(&self, operation: Operation) -> SubmitResult {
        self.submit_batch(OperationTable::from_iter([operation])).await.get_result(0)
    }

    /// Submits operations, which are unordered and succeed or fail one by one. At
    /// [`ClientOptions::max_pending_count`] it first waits for capacity, for up to the timeout.
    pub async fn submit_batch(&self, operations: OperationTable) -> BatchResult {
        let mut results = vec![SubmitResult::Unknown; operations.len()];
        let permit = self.acquire_capacity(operations.len()).await;
        let mut stream = self.start_submission(operations, permit);
        while let Some(chunk) = stream.next_results().await {
            for (index, result) in chunk {
                results[index as usize] = result;
            }
        }
        BatchResult { results, unknown_cause: stream.unknown_cause }
    }

    /// Submits again those of `operations` whose entry in `results` is `Unknown`, and replaces these
    /// entries. Returns how many are still `Unknown`.
    ///
    /// # Panics
    ///
    /// If `operations` and `results` differ in length.
    pub async fn resend_unknown(
        &self,
        operations: &OperationTable,
        results: &mut BatchResult,
    ) -> usize {
        assert_eq!(operations.len(), results.len(), "results must be those of operations");
        let is_unknown = |result: &SubmitResult| *result == SubmitResult::Unknown;
        let mut unknown_operations = operations.clone();
        unknown_operations.retain_indices(|index| is_unknown(&results.results[index]));
        let BatchResult { results: new_results, unknown_cause } =
            self.submit_batch(unknown_operations).await;
        results.unknown_cause = unknown_cause;
        let unknown_results = results.results.iter_mut().filter(|result| is_unknown(result));
        unknown_results.zip(new_results).for_each(|(result, new_result)| *result = new_result);
        results.iter_results().filter(is_unknown).count()
    }

    /// Submits at the call, and yields results as they arrive. It never waits: at
    /// [`ClientOptions::max_pending_count`], nothing is sent and every result is `Unknown`.
    pub fn submit_streaming(&self, operations: OperationTable) -> ResultStream {
        let permit_count = self.get_permit_count(operations.len());
        let permit = self.capacity.clone().try_acquire_many_owned(permit_count);
        let permit = permit.map_err(|error| match error {
            TryAcquireError::Closed => ClientError::Closed,
            TryAcquireError::NoPermits => Rejection::Overloaded.into(),
        });
        self.start_submission(operations, permit)
    }

    /// Reads all accounts at one block.
    pub async fn read_accounts(
        &self,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> Result<AccountsAtBlock, ClientError> {
        let consistency = self.include_further_drivers(consistency);
        // Several round trips can outlast the readable blocks. A pin also keeps all later blocks.
        let pin = match ids.len() > MAX_READ_KEY_COUNT {
            true => Some(PinnedBlock::acquire(self, consistency).await?),
            false => None,
        };
        let consistency = pin.as_ref().map_or(consistency, |pin| Consistency::AtLeast(pin.block));
        match self
            .run_call(ids.len(), |core, now| core.read_accounts(now, ids, consistency))
            .await?
        {
            Reply::Snapshot(snapshot) => Ok(snapshot),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Has the result of one `read_accounts` call per account, at the cost of a single call.
    pub async fn read_accounts_independently(
        &self,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> Result<Vec<AccountAtBlock>, ClientError> {
        let consistency = self.include_further_drivers(consistency);
        match self
            .run_call(ids.len(), |core, now| {
                core.read_accounts_independently(now, ids, consistency)
            })
            .await?
        {
            Reply::Accounts(accounts) => Ok(accounts),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// `None` is not a refusal: the operation may still be in flight. Only `Cancel` rules that out.
    pub async fn find_payments(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        let consistency = self.include_further_drivers(consistency);
        match self
            .run_call(ids.len(), |core, now| core.find_payments(now, ids, consistency))
            .await?
        {
            Reply::Payments(payments) => Ok(payments),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns the time of the block that decided `stored`, in microseconds since the Unix epoch.
    pub async fn get_outcome_time(&self, stored: &StoredOperation) -> Result<u64, ClientError> {
        let shard_count = self.get_cached_config().get_shard_count();
        let shard = shard_count.get_payment_shard(stored.operation.id);
        let block = stored.outcome.get_block();
        let (selector, query) = (BlockSelector::AtLeast(block), Query::GetBlockTime(block));
        match self.send_query(None, shard, selector, query).await? {
            Answer::BlockTime(Some(timestamp_micros)) => Ok(timestamp_micros),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Starts reading every account at one block.
    pub async fn scan_accounts(
        &self,
        consistency: Consistency,
    ) -> Result<AccountScan, ClientError> {
        AccountScan::start(self, consistency).await
    }

    /// Reads the outcomes of a block range, both ends included. Without `last_block` it never ends.
    pub fn export_payments(
        &self,
        first_block: BlockNumber,
        last_block: Option<BlockNumber>,
    ) -> PaymentFeed {
        PaymentFeed::new(self.clone(), first_block, last_block)
    }

    /// Checks limits, supply and replica agreement at the current block.
    pub async fn audit(&self) -> Result<AuditReport, ClientError> {
        crate::audit::run_audit(self).await
    }

    /// Returns a block that includes every commit that any client saw before the call.
    pub async fn get_current_block(&self) -> Result<BlockNumber, ClientError> {
        match self.send_request(Request::GetCurrentBlock).await? {
            Response::CurrentBlock(block) => Ok(block),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Asks a node, and needs no quorum. The result is as new as any earlier response to this client
    /// announced, but can be that of a node file; see [`Self::get_current_config`].
    pub async fn get_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        self.send_request(Request::GetConfig).await?;
        Ok(self.get_cached_config())
    }

    /// Returns a configuration with every change that precedes the cut of the current block. It has
    /// the later ones too, unless the sequencer's feed to the answering nodes is late.
    pub async fn get_current_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        let block = self.get_current_block().await?;
        // The leader answers a barrier outside its feed, so the barrier's frame can announce a stale
        // version. The feed orders changes and cuts, so a frame from a node with the cut cannot.
        self.await_response(|core, now| core.wait_for_cut(now, block)).await?;
        self.get_config().await
    }

    /// Returns the configuration in use, which any response from a node keeps up to date.
    pub fn get_cached_config(&self) -> Arc<ClusterConfig> {
        self.handle.drivers.get_first_driver().read_core(|core| core.get_config().clone())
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

    /// After success, the cached configuration shows the change.
    pub async fn administer(&self, command: AdminCommand) -> Result<(), ClientError> {
        self.send_request(Request::Administer(command)).await?;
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
        self.get_current_block().await?;
        self.handle
            .drivers
            .get_first_driver()
            .read_core(ClientCore::get_lineage)
            .ok_or(ClientError::UnexpectedResponse)
    }

    /// Returns the newest block in any outcome or answer so far.
    pub fn get_newest_block(&self) -> Option<BlockNumber> {
        self.handle.drivers.get_newest_block()
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.handle.drivers.get_statistics()
    }

    /// Ends the pending and future calls of all clones with `Unknown` or [`ClientError::Closed`].
    pub async fn close(&self) {
        self.capacity.close();
        self.handle.drivers.close();
    }

    pub(crate) fn get_feed_cache(&self) -> &FeedCache {
        &self.handle.feed_cache
    }

    pub(crate) fn get_endpoint(&self) -> &Endpoint {
        &self.handle.endpoint
    }

    /// Returns [`ClientOptions::timeout`], resolved for the cluster's block interval.
    pub fn get_timeout(&self) -> Duration {
        self.handle.timeout
    }

    /// Sends a query to `node` once or, without one, to any replica with failover.
    pub(crate) async fn send_query(
        &self,
        node: Option<(NodeId, Duration)>,
        shard: ShardId,
        block: BlockSelector,
        query: Query,
    ) -> Result<Answer, ClientError> {
        let request = Request::Query { shard, block, query };
        let response = match node {
            Some((node, timeout)) => self.send_request_to_node(node, request, timeout).await?,
            None => self.send_request(request).await?,
        };
        match response {
            Response::Answer { answer, .. } => Ok(answer),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// A read reflects the outcomes that any driver has reported.
    fn include_further_drivers(&self, consistency: Consistency) -> Consistency {
        let block = self.handle.drivers.get_newest_block_of_further_drivers();
        consistency.get_minimum_block(block).map_or(consistency, Consistency::AtLeast)
    }

    async fn send_request(&self, request: Request) -> Result<Response, ClientError> {
        self.await_response(|core, now| core.send_request(now, request)).await
    }

    async fn send_request_to_node(
        &self,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, ClientError> {
        let timeout = timeout.min(self.handle.timeout);
        self.await_response(|core, now| core.send_request_to_node(now, node, request, timeout))
            .await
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

    async fn await_response(
        &self,
        start: impl FnOnce(&mut ClientCore, MonotonicTime) -> CallId,
    ) -> Result<Response, ClientError> {
        match self.run_call(0, start).await? {
            Reply::Response(response) => Ok(response),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    async fn run_call(
        &self,
        key_count: usize,
        start: impl FnOnce(&mut ClientCore, MonotonicTime) -> CallId,
    ) -> Result<Reply, ClientError> {
        let permit = self.acquire_capacity(key_count).await?;
        let (sender, receiver) = oneshot::channel();
        self.handle.drivers.get_first_driver().start_call(
            Waiter::Reply(sender),
            Some(permit),
            start,
        );
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }

    fn start_submission(
        &self,
        operations: OperationTable,
        permit: Result<OwnedSemaphorePermit, ClientError>,
    ) -> ResultStream {
        let (sender, receiver) = mpsc::unbounded_channel();
        match permit {
            Ok(permit) => {
                let driver = self.handle.drivers.select_submission_driver(operations.len());
                driver.start_call(Waiter::Results(sender), Some(permit), |core, now| {
                    core.submit_for_caller(now, self.caller, &operations)
                })
            }
            Err(error) => {
                let results =
                    (0..operations.len() as u32).map(|index| (index, SubmitResult::Unknown));
                _ = sender
                    .send((results.collect(), (!operations.is_empty()).then(|| Box::new(error))));
            }
        }
        ResultStream { receiver, unknown_cause: None }
    }

    async fn acquire_capacity(
        &self,
        item_count: usize,
    ) -> Result<OwnedSemaphorePermit, ClientError> {
        let permit_count = self.get_permit_count(item_count);
        if let Ok(permit) = self.capacity.clone().try_acquire_many_owned(permit_count) {
            return Ok(permit);
        }
        let acquire = self.capacity.clone().acquire_many_owned(permit_count);
        let result = tokio::time::timeout(self.handle.timeout, acquire).await;
        result.map_err(|_| ClientError::Timeout)?.map_err(|_| ClientError::Closed)
    }

    /// A call above the limit takes every permit, and so runs alone.
    fn get_permit_count(&self, item_count: usize) -> u32 {
        item_count.min(self.handle.permit_count) as u32
    }
}
