//! Runs a [`ClientCore`] on tokio.
//!
//! Callers and connections pass their inputs to the core directly, under one lock per call or
//! frame. One task polls the core at its deadlines, and routes the outputs.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::time::Duration;

use mergeledger_protocol::client::RequestFrame;
use mergeledger_transport::Endpoint;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::connection::run_connection;
use crate::core::{CallId, CallerId, ClientCore, ClientOutput, Reply};
use crate::result_channel::ResultSender;
use crate::{ClientError, ClusterConfig};

/// Between the searches for reads whose caller has gone. The core's checks of its tasks cause the polls.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(250);
/// New reads of so many keys also cause a search, which bounds the memory of abandoned ones at any rate of calls.
const CANCELLATION_KEY_COUNT: usize = 1 << 16;

pub struct Driver {
    endpoint: Endpoint,
    start_time: Instant,
    state: Mutex<State>,
    deadline_changed: Notify,
    /// Updated under the lock of `state`, before any call learns of the change.
    snapshot: RwLock<CoreSnapshot>,
}

/// What every read needs of the core, without waiting for a poll to release its lock.
#[derive(Clone)]
pub struct CoreSnapshot {
    pub config: Arc<ClusterConfig>,
    pub newest_block: Option<BlockNumber>,
    pub has_announced_config: bool,
}

impl CoreSnapshot {
    fn new(core: &ClientCore) -> Self {
        Self {
            config: Arc::clone(core.get_config()),
            newest_block: core.get_newest_block(),
            has_announced_config: core.has_announced_config(),
        }
    }
}

struct State {
    core: ClientCore,
    waiters: BTreeMap<CallId, (Waiter, Option<OwnedSemaphorePermit>)>,
    links: BTreeMap<NodeId, Link>,
    cancellation_time: MonotonicTime,
    /// Of the reads that have started since the last search for abandoned ones.
    new_key_count: usize,
    is_closed: bool,
}

impl State {
    fn cancel_abandoned_reads(&mut self, now: MonotonicTime) {
        if now >= self.cancellation_time || self.new_key_count >= CANCELLATION_KEY_COUNT {
            self.new_key_count = 0;
            self.cancellation_time = now + CANCELLATION_INTERVAL;
            let is_abandoned =
                |waiter: &Waiter| matches!(waiter, Waiter::Reply(it) if it.is_closed());
            let waiters = self.waiters.iter().filter(|(_, (waiter, _))| is_abandoned(waiter));
            self.core.cancel_reads(now, &waiters.map(|(&call, _)| call).collect());
        }
    }
}

pub enum Waiter {
    Results { sender: ResultSender, pending_count: usize },
    Reply(oneshot::Sender<Result<Reply, ClientError>>),
}

/// The channel needs no bound: the core limits what it sends to a node that does not answer.
struct Link {
    frames: mpsc::UnboundedSender<RequestFrame>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Ends all calls when the polling task is dropped with its runtime, so that none hangs.
struct CloseGuard(Arc<Driver>);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Driver {
    pub fn spawn(endpoint: Endpoint, core: ClientCore) -> Arc<Self> {
        let snapshot = RwLock::new(CoreSnapshot::new(&core));
        let (waiters, links, cancellation_time) = Default::default();
        let state =
            State { core, waiters, links, cancellation_time, new_key_count: 0, is_closed: false };
        let driver = Arc::new(Self {
            endpoint,
            start_time: Instant::now(),
            state: Mutex::new(state),
            deadline_changed: Notify::new(),
            snapshot,
        });
        let guard = CloseGuard(driver.clone());
        tokio::spawn(async move { guard.0.run_polls().await });
        driver
    }

    /// Starts a call, and holds `permit` until it ends.
    pub fn start_call(
        self: &Arc<Self>,
        waiter: Waiter,
        permit: Option<OwnedSemaphorePermit>,
        start: impl FnOnce(&mut ClientCore, MonotonicTime) -> CallId,
    ) {
        self.update_state(|state, now| {
            let call = start(&mut state.core, now);
            if let (Waiter::Reply(_), Some(permit)) = (&waiter, &permit) {
                state.new_key_count += permit.num_permits();
            }
            state.waiters.insert(call, (waiter, permit));
            if state.is_closed || state.new_key_count >= CANCELLATION_KEY_COUNT {
                self.poll_core(state);
            }
        });
    }

    pub fn install_config(&self, config: &ClusterConfig) {
        self.update_state(|state, now| state.core.install_config(now, config));
    }

    pub fn cancel_submissions(&self, caller: CallerId) {
        self.update_state(|state, now| state.core.cancel_submissions(now, caller));
    }

    pub fn set_submission_lease(&self, expiry_time: Instant) {
        let expiry_time = MonotonicTime(expiry_time.saturating_duration_since(self.start_time));
        self.update_state(|state, now| state.core.set_submission_lease(now, expiry_time));
    }

    pub fn read_core<T>(&self, read: impl FnOnce(&ClientCore) -> T) -> T {
        read(&self.lock_state().core)
    }

    pub fn read_snapshot(&self) -> RwLockReadGuard<'_, CoreSnapshot> {
        self.snapshot.read().expect("no holder of the lock panics")
    }

    pub fn is_locked(&self) -> bool {
        self.state.try_lock().is_err()
    }

    pub fn close(self: &Arc<Self>) {
        let mut state = self.lock_state();
        if !std::mem::replace(&mut state.is_closed, true) {
            tracing::debug!(statistics = ?state.core.get_statistics(), "closing the client");
        }
        state.core.close(self.get_time());
        self.poll_core(&mut state);
        state.links.clear();
        self.deadline_changed.notify_one();
    }

    async fn run_polls(self: &Arc<Self>) {
        loop {
            let deadline = {
                let mut state = self.lock_state();
                if state.is_closed {
                    return;
                }
                self.poll_core(&mut state);
                state.core.get_next_deadline()
            };
            let notified = self.deadline_changed.notified();
            match deadline.and_then(|deadline| self.start_time.checked_add(deadline.0)) {
                Some(instant) => _ = timeout_at(instant, notified).await,
                None => notified.await,
            }
        }
    }

    fn poll_core(self: &Arc<Self>, state: &mut State) {
        let (now, mut outputs) = (self.get_time(), Vec::new());
        state.cancel_abandoned_reads(now);
        state.core.poll(now, &mut outputs);
        // A send fails only if the caller gave up, or if the connection is about to report its end.
        for output in outputs {
            match output {
                ClientOutput::Connect { node, address } => {
                    _ = state.links.insert(node, self.open_link(node, address))
                }
                ClientOutput::Disconnect { node } => _ = state.links.remove(&node),
                ClientOutput::Send { node, frame } => _ = state.links[&node].frames.send(frame),
                ClientOutput::Results { call, results, unknown_cause, legacy_ids, is_last } => {
                    if let Some((Waiter::Results { sender, pending_count }, Some(permit))) =
                        state.waiters.get_mut(&call)
                    {
                        *pending_count -= results.len();
                        drop(permit.split(permit.num_permits().saturating_sub(*pending_count)));
                        sender.send_results(results, unknown_cause, legacy_ids);
                    }
                    if is_last {
                        state.waiters.remove(&call);
                    }
                }
                ClientOutput::Reply { call, reply } => {
                    if let Some((Waiter::Reply(sender), _)) = state.waiters.remove(&call) {
                        _ = sender.send(reply);
                    }
                }
            }
        }
    }

    fn open_link(self: &Arc<Self>, node: NodeId, address: String) -> Link {
        let (frames, receiver) = mpsc::unbounded_channel();
        let driver = self.clone();
        let task = tokio::spawn(async move {
            let handle_frame =
                |frame| driver.update_state(|state, now| state.core.handle_frame(now, node, frame));
            let handle_partial_frame =
                || driver.update_state(|state, now| state.core.record_partial_frame(now, node));
            let result = run_connection(
                &driver.endpoint,
                node,
                &address,
                receiver,
                handle_frame,
                handle_partial_frame,
            )
            .await;
            tracing::debug!(%node, address, ?result, "connection ended");
            driver.update_state(|state, now| {
                // The core may have replaced this connection already.
                if state.links.get(&node).is_some_and(|link| link.task.id() == tokio::task::id()) {
                    state.links.remove(&node);
                    state.core.handle_disconnect(now, node);
                }
            });
        });
        Link { frames, task: task.abort_handle() }
    }

    fn update_state(&self, update: impl FnOnce(&mut State, MonotonicTime)) {
        let mut state = self.lock_state();
        let previous_deadline = state.core.get_next_deadline();
        // Reading the clock under the lock keeps the core's time monotonic.
        update(&mut state, self.get_time());
        self.publish_snapshot(&state.core);
        if state.core.get_next_deadline() != previous_deadline {
            self.deadline_changed.notify_one();
        }
    }

    /// Only inputs change the configuration and the newest block, and only a later poll delivers results.
    fn publish_snapshot(&self, core: &ClientCore) {
        let snapshot = self.read_snapshot();
        if snapshot.newest_block != core.get_newest_block()
            || snapshot.has_announced_config != core.has_announced_config()
            || !Arc::ptr_eq(&snapshot.config, core.get_config())
        {
            drop(snapshot);
            *self.snapshot.write().expect("no holder of the lock panics") = CoreSnapshot::new(core);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the client core does not panic")
    }

    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.start_time.elapsed())
    }
}
