//! The asynchronous API: a session, and the path of a call to its driver.

mod access;
mod administration;
mod block_times;
mod capacity;
mod reads;
mod reserved_ids;
mod settlements;
mod shared_read;
mod submissions;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mergeledger_protocol::client::{Answer, BlockSelector, Query, Request, Response};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS};
use mergeledger_transport::{Endpoint, TransportError, wait_for_first_lookup};
use mergeledger_types::{ActorId, BlockNumber, MonotonicTime, NodeId, Role, Scope, ShardId};
use tokio::sync::oneshot;

use self::block_times::BlockTimeCache;
use self::capacity::CallerCapacity;
use self::shared_read::SharedRead;
pub use self::submissions::ResultStream;
use crate::config_refresh::refresh_config;
use crate::connection::{SeedAnswer, query_seeds};
use crate::core::{CallId, CallerId, ClientCore, Reply, SendDelays};
use crate::driver::Waiter;
use crate::driver_pool::DriverPool;
use crate::feed_cache::FeedCache;
use crate::{ClientError, ClientOptions, ClientStatistics, ClusterConfig, Profile};

/// For requests that a working node answers at once.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(2);

/// A session with one cluster. Dropping the last clone closes it.
///
/// Dropping a call's future ends a read, but withdraws no operation: it may still commit.
#[derive(Clone)]
pub struct Client {
    handle: Arc<Handle>,
    caller: CallerId,
    /// The certificate's, or a narrower one.
    scope: Arc<Scope>,
    /// The token for which a gateway submits.
    actor: ActorId,
    capacity: CallerCapacity,
    /// Separate from `capacity`, so that a flood of reads sheds no operation.
    read_capacity: CallerCapacity,
}

struct Handle {
    drivers: Arc<DriverPool>,
    endpoint: Endpoint,
    timeout: Duration,
    next_caller: AtomicU64,
    max_pending_count: usize,
    feed_cache: FeedCache,
    block_times: BlockTimeCache,
    config_read: SharedRead,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.drivers.close();
    }
}

impl Client {
    /// Fails at once if a seed belongs to another cluster or uses another protocol version.
    pub async fn connect(profile: &Profile, options: ClientOptions) -> Result<Self, ClientError> {
        let convert_error = |error: TransportError| ClientError::Credentials(error.to_string());
        let endpoint = Endpoint::new(&profile.credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES)
            .map_err(convert_error)?;
        let principal = profile.credentials.get_principal().map_err(convert_error)?;
        let role = principal.find_role().unwrap_or(Role::Admin);
        let preferred_region = options.preferred_region.or_else(|| profile.region.clone());
        let options = ClientOptions { preferred_region, ..options };
        let max_pending_count = options.max_pending_count;
        let SeedAnswer { config, status } =
            query_seeds(&endpoint, profile, options.timeout).await?;
        // A starting node has an admin certificate's record, but no actors.
        let record = config.certificates.iter().find(|record| record.get_principal() == principal);
        let scope = (config.audit_log.actors.find_certificate_scope(&principal))
            .or_else(|| Some(record?.get_scope()))
            .ok_or_else(|| {
                ClientError::Credentials("the cluster has no scope for the certificate".into())
            })?;
        let timeout = options.resolve_timeout(config.block_interval);
        let mut core = ClientCore::new(Arc::new(config), role, options.clone(), rand::random());
        core.record_finished_block(status.finished_block);
        core.expect_lineage(profile.lineage.or(status.sequencer.lineage));
        let drivers = Arc::new(DriverPool::spawn(endpoint.clone(), core, role, options));
        tokio::spawn(refresh_config(Arc::clone(&drivers), endpoint.clone(), profile.clone()));
        let handle = Handle {
            drivers,
            endpoint,
            timeout,
            next_caller: AtomicU64::new(0),
            max_pending_count,
            feed_cache: FeedCache::new(),
            block_times: BlockTimeCache::default(),
            config_read: SharedRead::default(),
        };
        Ok(Self::from_handle(Arc::new(handle), Arc::new(scope), ActorId::NONE))
    }

    /// Returns a clone with its own queue of operations, and its own
    /// [`ClientOptions::max_pending_count`]. Under overload, such callers share the client's
    /// throughput max-min fairly, so one's backlog does not delay another.
    pub fn create_caller(&self) -> Self {
        Self::from_handle(Arc::clone(&self.handle), Arc::clone(&self.scope), self.actor)
    }

    /// Ends the pending submissions and the future calls of this caller only, as [`Self::close`]
    /// does. An operation that was already sent may still commit.
    pub fn close_caller(&self) {
        self.capacity.close();
        self.read_capacity.close();
        self.handle.drivers.cancel_submissions(self.caller);
    }

    /// From `expiry_time` on, the operations of all callers stay queued until a later call renews the
    /// lease. For a proxy whose knowledge of its callers' authority expires.
    pub fn set_submission_lease(&self, expiry_time: Instant) {
        self.handle.drivers.set_submission_lease(expiry_time.into());
    }

    /// Has no effect unless `config` is newer than the one in use. It must be of the same cluster.
    #[doc(hidden)]
    pub fn install_config(&self, config: &ClusterConfig) {
        self.handle.drivers.install_config(config);
    }

    /// For a proxy that sheds load.
    #[doc(hidden)]
    pub fn get_send_delays(&self) -> SendDelays {
        self.handle.drivers.get_send_delays()
    }

    fn from_handle(handle: Arc<Handle>, scope: Arc<Scope>, actor: ActorId) -> Self {
        let caller = CallerId(handle.next_caller.fetch_add(1, Ordering::Relaxed));
        Self {
            caller,
            scope,
            actor,
            capacity: CallerCapacity::new(handle.max_pending_count),
            read_capacity: CallerCapacity::new(handle.max_pending_count),
            handle,
        }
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
        self.read_capacity.close();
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

    /// Returns `None`, without waiting, if the query needs the archive.
    pub(crate) async fn send_local_query(
        &self,
        shard: ShardId,
        block: BlockSelector,
        query: Query,
    ) -> Result<Option<Answer>, ClientError> {
        let request = Request::Query { shard, block, query };
        match self.await_response(|core, now| core.send_local_query(now, shard, request)).await? {
            Response::Answer { answer, .. } => Ok(Some(answer)),
            Response::ArchiveRead { .. } => Ok(None),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    pub(crate) async fn send_request(&self, request: Request) -> Result<Response, ClientError> {
        self.await_response(|core, now| core.send_request(now, request)).await
    }

    async fn send_request_to_node(
        &self,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, ClientError> {
        // `timeout` is for the node, not for a slow name server.
        if let Some(record) = self.get_cached_config().find_node(node) {
            _ = tokio::time::timeout(self.handle.timeout, wait_for_first_lookup(&record.address))
                .await;
        }
        let timeout = timeout.min(self.handle.timeout);
        self.await_response(|core, now| core.send_request_to_node(now, node, request, timeout))
            .await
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
        let permit = self.read_capacity.acquire_permit(key_count, self.handle.timeout).await?;
        let (sender, receiver) = oneshot::channel();
        self.handle.drivers.get_first_driver().start_call(
            Waiter::Reply(sender),
            Some(permit),
            start,
        );
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }
}
