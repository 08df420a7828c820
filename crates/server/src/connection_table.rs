//! Bounds the descriptors and the buffers of callers' connections, over both ports.
//!
//! At a limit, the table evicts a connection instead of refusing the next one. So a caller that
//! holds resources without progress loses them, and other callers go on. A connection whose caller
//! waits for the server is never evicted. A limit on those leaves others to evict.
//!
//! All threads share the table's lock. So a request takes it only if it makes its connection busy or
//! idle, or if the connection's buffers exceed their allowance.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::memory_limit::find_memory_bytes;

/// Connections may take this fraction of the memory, and so may requests in flight.
const MEMORY_DIVISOR: usize = 8;
/// With the buffers of TLS and of the kernel.
const CONNECTION_BYTES: usize = 64 << 10;
/// The part of `CONNECTION_BYTES` that buffers may use without an entry in the table.
const BUFFER_ALLOWANCE_BYTES: usize = 32 << 10;
/// The state of a request, without its body and its response's.
pub(crate) const REQUEST_BYTES: usize = 8 << 10;
/// A machine with less memory has the limits of this amount.
const MIN_MEMORY_BYTES: usize = 4 << 30;
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Each can hold a TLS handshake or unfinished headers.
const MAX_ANONYMOUS_COUNT: usize = 2500;
/// Above this total, a buffer older than `BUFFER_TIMEOUT` costs its connection.
const SOFT_BUFFER_LIMIT_BYTES: usize = 128 << 20;
/// Above this total, the oldest buffer does so at any age, unless it is the only one.
const HARD_BUFFER_LIMIT_BYTES: usize = 512 << 20;
const BUFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// A token has at most this multiple of the remaining busy connections, as of a gateway's memory.
const MAX_HELD_TO_FREE_RATIO: usize = 7;

/// The start of a token's secret hash.
pub(crate) type TokenKey = [u8; 8];

#[derive(Clone)]
pub(crate) struct ConnectionTable {
    state: Arc<Mutex<TableState>>,
    descriptors: Arc<Semaphore>,
    request_count: Arc<AtomicUsize>,
    /// Of the connections with a request in flight.
    max_busy_count: usize,
    max_request_count: usize,
}

#[derive(Default)]
struct TableState {
    connections: HashMap<u64, ConnectionEntry>,
    /// The IDs of the connections without valid credentials, by their last use.
    anonymous_connections: BTreeMap<u64, u64>,
    /// The same for the others that have no request in flight.
    idle_connections: BTreeMap<u64, u64>,
    /// The others, by the token whose request made each one busy. No count is 0.
    busy_counts: HashMap<TokenKey, usize>,
    /// Oldest first. Those of removed connections stay until they are dropped or are the oldest.
    buffers: BTreeMap<u64, BufferEntry>,
    /// Both count only the buffers of open connections.
    buffered_bytes: usize,
    buffer_count: usize,
    /// Orders connections, buffers and uses.
    last_sequence: u64,
}

struct ConnectionEntry {
    last_use: u64,
    busy_token: Option<TokenKey>,
    buffered_bytes: usize,
    buffer_count: usize,
    eviction: Arc<Notify>,
}

struct BufferEntry {
    connection: u64,
    byte_count: usize,
    creation_time: Instant,
}

/// A connection's entry in the table.
#[derive(Clone)]
pub(crate) struct ConnectionSlot {
    usage: Arc<ConnectionUsage>,
    pub id: u64,
}

struct ConnectionUsage {
    table: ConnectionTable,
    /// Locked before the table's state.
    request_count: Mutex<usize>,
    /// The used part of `BUFFER_ALLOWANCE_BYTES`.
    allowance_bytes: AtomicUsize,
}

/// Counts a buffer until it is dropped.
pub(crate) struct BufferCharge {
    usage: Arc<ConnectionUsage>,
    account: BufferAccount,
}

enum BufferAccount {
    Allowance { byte_count: usize },
    Table { id: u64 },
}

/// Protects its connection from eviction until it is dropped.
pub(crate) struct RequestGuard(ConnectionSlot);

impl ConnectionTable {
    /// Leaves half of the open-file limit to the node's files and peers.
    pub fn from_open_file_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let memory_bytes = (find_memory_bytes().unwrap_or(0) as usize).max(MIN_MEMORY_BYTES);
        let budget_bytes = memory_bytes / MEMORY_DIVISOR;
        Self::new((limit / 2).min(budget_bytes / CONNECTION_BYTES), budget_bytes / REQUEST_BYTES)
    }

    fn new(max_connection_count: usize, max_request_count: usize) -> Self {
        Self {
            state: Arc::default(),
            request_count: Arc::default(),
            descriptors: Arc::new(Semaphore::new(max_connection_count)),
            max_busy_count: max_connection_count - max_connection_count.div_ceil(8),
            max_request_count,
        }
    }

    /// Like [`Self::spawn_connection_on`], on the current runtime.
    pub async fn spawn_connection<F>(&self, serve: impl FnOnce(ConnectionSlot) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.spawn_connection_on(&Handle::current(), serve).await;
    }

    /// Runs the future from `serve` until it ends or is evicted. Waits while an evicted connection
    /// still has its descriptor.
    pub async fn spawn_connection_on<F>(
        &self,
        runtime: &Handle,
        serve: impl FnOnce(ConnectionSlot) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let (descriptor, eviction) = (self.acquire_descriptor().await, Arc::<Notify>::default());
        let id = self.lock_state().insert_connection(Arc::clone(&eviction));
        let (request_count, allowance_bytes) = Default::default();
        let usage =
            Arc::new(ConnectionUsage { table: self.clone(), request_count, allowance_bytes });
        let (table, serving) = (self.clone(), serve(ConnectionSlot { usage, id }));
        runtime.spawn(async move {
            tokio::select! {
                () = serving => {}
                () = eviction.notified() => tracing::debug!(connection = id, "evicted a connection"),
            }
            table.lock_state().remove_connection(id);
            drop(descriptor);
        });
    }

    async fn acquire_descriptor(&self) -> OwnedSemaphorePermit {
        let make_room = || {
            let mut state = self.lock_state();
            let has_room = self.descriptors.available_permits() > 0
                && state.anonymous_connections.len() < MAX_ANONYMOUS_COUNT;
            has_room || state.evict_idle_connection()
        };
        while !make_room() {
            tokio::time::sleep(EVICTION_RETRY_DELAY).await;
        }
        Arc::clone(&self.descriptors).acquire_owned().await.expect("the semaphore is never closed")
    }

    fn lock_state(&self) -> MutexGuard<'_, TableState> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}

impl TableState {
    fn take_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    fn insert_connection(&mut self, eviction: Arc<Notify>) -> u64 {
        let id = self.take_sequence();
        let entry = ConnectionEntry {
            last_use: id,
            busy_token: None,
            buffered_bytes: 0,
            buffer_count: 0,
            eviction,
        };
        self.connections.insert(id, entry);
        self.anonymous_connections.insert(id, id);
        id
    }

    /// Marks an open connection as authenticated and just used.
    fn record_use(&mut self, id: u64, busy_token: Option<TokenKey>) {
        let sequence = self.take_sequence();
        let Some(entry) = self.connections.get_mut(&id) else { return };
        if entry.busy_token.is_none() && self.idle_connections.remove(&entry.last_use).is_none() {
            self.anonymous_connections.remove(&entry.last_use);
        }
        entry.last_use = sequence;
        let previous_token = std::mem::replace(&mut entry.busy_token, busy_token);
        self.decrement_busy_count(previous_token);
        match busy_token {
            Some(token) => *self.busy_counts.entry(token).or_default() += 1,
            None => drop(self.idle_connections.insert(sequence, id)),
        }
    }

    fn decrement_busy_count(&mut self, token: Option<TokenKey>) {
        if let Some(Entry::Occupied(mut count)) = token.map(|it| self.busy_counts.entry(it)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    fn count_busy_connections(&self) -> usize {
        self.connections.len() - self.anonymous_connections.len() - self.idle_connections.len()
    }

    fn remove_connection(&mut self, id: u64) {
        let Some(entry) = self.connections.remove(&id) else { return };
        entry.eviction.notify_one();
        self.decrement_busy_count(entry.busy_token);
        self.anonymous_connections.remove(&entry.last_use);
        self.idle_connections.remove(&entry.last_use);
        self.buffered_bytes -= entry.buffered_bytes;
        self.buffer_count -= entry.buffer_count;
    }

    fn insert_buffer(&mut self, connection: u64, byte_count: usize) -> u64 {
        let id = self.take_sequence();
        if let Some(entry) = self.connections.get_mut(&connection) {
            (entry.buffered_bytes, entry.buffer_count) =
                (entry.buffered_bytes + byte_count, entry.buffer_count + 1);
            (self.buffered_bytes, self.buffer_count) =
                (self.buffered_bytes + byte_count, self.buffer_count + 1);
            let creation_time = Instant::now();
            self.buffers.insert(id, BufferEntry { connection, byte_count, creation_time });
            self.evict_buffers();
        }
        id
    }

    fn remove_buffer(&mut self, id: u64) {
        if let Some(BufferEntry { connection, byte_count, .. }) = self.buffers.remove(&id)
            && let Some(entry) = self.connections.get_mut(&connection)
        {
            (entry.buffered_bytes, entry.buffer_count) =
                (entry.buffered_bytes - byte_count, entry.buffer_count - 1);
            (self.buffered_bytes, self.buffer_count) =
                (self.buffered_bytes - byte_count, self.buffer_count - 1);
        }
    }

    /// Anonymous connections go first, unless they are few: a new caller needs time to authenticate.
    /// Returns false if every connection has a request in flight.
    fn evict_idle_connection(&mut self) -> bool {
        let anonymous_count = self.anonymous_connections.len();
        let has_many_anonymous =
            anonymous_count >= MAX_ANONYMOUS_COUNT || anonymous_count * 8 >= self.connections.len();
        let oldest_idle = self.idle_connections.first_key_value().filter(|_| !has_many_anonymous);
        let oldest =
            self.anonymous_connections.first_key_value().into_iter().chain(oldest_idle).min();
        oldest.map(|(_, &id)| id).inspect(|&id| self.remove_connection(id)).is_some()
    }

    fn evict_buffers(&mut self) {
        while self.buffered_bytes > SOFT_BUFFER_LIMIT_BYTES
            && self.buffer_count > 1
            && let Some((&id, oldest)) = self.buffers.first_key_value()
            && (!self.connections.contains_key(&oldest.connection)
                || self.buffered_bytes > HARD_BUFFER_LIMIT_BYTES
                || oldest.creation_time.elapsed() > BUFFER_TIMEOUT)
        {
            self.remove_connection(oldest.connection);
            self.remove_buffer(id);
        }
    }
}

impl ConnectionSlot {
    /// Records a request with valid credentials.
    pub fn record_use(&self) {
        let request_count = self.lock_request_count();
        if *request_count == 0 {
            self.usage.table.lock_state().record_use(self.id, None);
        }
    }

    /// Returns whether the limits admit another request in flight on this connection.
    pub fn can_start_request(&self) -> bool {
        let table = &self.usage.table;
        table.request_count.load(Relaxed) < table.max_request_count
            && (*self.lock_request_count() > 0
                || table.lock_state().count_busy_connections() < table.max_busy_count)
    }

    /// Returns whether a request of `token` leaves busy connections to the other tokens.
    pub fn is_within_token_share(&self, token: TokenKey) -> bool {
        if *self.lock_request_count() > 0 {
            return true;
        }
        let table = &self.usage.table;
        let state = table.lock_state();
        let free_count = table.max_busy_count.saturating_sub(state.count_busy_connections());
        state.busy_counts.get(&token).is_none_or(|&it| it < MAX_HELD_TO_FREE_RATIO * free_count)
    }

    /// For a complete request with valid credentials.
    pub fn start_request(&self, token: TokenKey) -> RequestGuard {
        self.usage.table.request_count.fetch_add(1, Relaxed);
        let mut request_count = self.lock_request_count();
        *request_count += 1;
        if *request_count == 1 {
            self.usage.table.lock_state().record_use(self.id, Some(token));
        }
        RequestGuard(self.clone())
    }

    pub fn charge_buffer(&self, byte_count: usize) -> BufferCharge {
        let usage = Arc::clone(&self.usage);
        let add_bytes = |used| Some(used + byte_count).filter(|&it| it <= BUFFER_ALLOWANCE_BYTES);
        let account = match usage.allowance_bytes.fetch_update(Relaxed, Relaxed, add_bytes) {
            Ok(_) => BufferAccount::Allowance { byte_count },
            Err(_) => BufferAccount::Table {
                id: usage.table.lock_state().insert_buffer(self.id, byte_count),
            },
        };
        BufferCharge { usage, account }
    }

    fn lock_request_count(&self) -> MutexGuard<'_, usize> {
        self.usage.request_count.lock().expect("no thread panics while it holds the lock")
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let Self(slot) = self;
        slot.usage.table.request_count.fetch_sub(1, Relaxed);
        let mut request_count = slot.lock_request_count();
        *request_count -= 1;
        if *request_count == 0 {
            slot.usage.table.lock_state().record_use(slot.id, None);
        }
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        match self.account {
            BufferAccount::Allowance { byte_count } => {
                self.usage.allowance_bytes.fetch_sub(byte_count, Relaxed);
            }
            BufferAccount::Table { id } => self.usage.table.lock_state().remove_buffer(id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn open_connection(table: &ConnectionTable) -> ConnectionSlot {
        let mut opened = None;
        let serve = |slot| {
            opened = Some(slot);
            std::future::pending()
        };
        table.spawn_connection(serve).await;
        opened.unwrap()
    }

    fn is_open(slot: &ConnectionSlot) -> bool {
        slot.usage.table.lock_state().connections.contains_key(&slot.id)
    }

    #[tokio::test]
    async fn anonymous_connections_evict_only_each_other() {
        let table = ConnectionTable::new(2, 2);
        let authenticated = open_connection(&table).await;
        authenticated.record_use();
        let (first, second) = (open_connection(&table).await, open_connection(&table).await);
        assert_eq!([&authenticated, &first, &second].map(is_open), [true, false, true]);
    }

    #[tokio::test]
    async fn connection_with_a_request_in_flight_is_not_evicted() {
        let table = ConnectionTable::new(2, 2);
        let (busy, idle) = (open_connection(&table).await, open_connection(&table).await);
        let request = busy.start_request([1; 8]);
        idle.record_use();
        let third = open_connection(&table).await;
        assert_eq!([&busy, &idle, &third].map(is_open), [true, false, true]);
        drop(request);
        third.record_use();
        open_connection(&table).await;
        assert_eq!([&busy, &third].map(is_open), [false, true]);
    }

    #[tokio::test]
    async fn requests_and_busy_connections_are_limited() {
        let table = ConnectionTable::new(2, 2);
        let (first, second) = (open_connection(&table).await, open_connection(&table).await);
        let _request = first.start_request([1; 8]);
        assert_eq!([&first, &second].map(ConnectionSlot::can_start_request), [true, false]);
        let second_request = first.start_request([1; 8]);
        assert!(!first.can_start_request());
        drop(second_request);
        assert!(first.can_start_request());
    }

    #[tokio::test]
    async fn one_token_leaves_busy_connections_to_the_others() {
        let table = ConnectionTable::new(128, 1000);
        for _ in 0..2 {
            let mut requests = Vec::new();
            let mut slot = open_connection(&table).await;
            while slot.is_within_token_share([1; 8]) {
                requests.push(slot.start_request([1; 8]));
                slot = open_connection(&table).await;
            }
            assert_eq!(requests.len(), 98);
            assert!(slot.can_start_request() && slot.is_within_token_share([2; 8]));
        }
        assert!(table.lock_state().busy_counts.is_empty());
    }

    #[tokio::test]
    async fn oldest_buffer_is_evicted_at_the_limit_but_a_single_one_never() {
        let table = ConnectionTable::new(2, 2);
        let (first, second) = (open_connection(&table).await, open_connection(&table).await);
        let _charge = first.charge_buffer(2 * HARD_BUFFER_LIMIT_BYTES);
        assert!(is_open(&first));
        drop(second.charge_buffer(BUFFER_ALLOWANCE_BYTES + 1));
        assert_eq!([&first, &second].map(is_open), [false, true]);
        assert_eq!(table.lock_state().buffered_bytes, 0);
    }

    #[tokio::test]
    async fn only_buffers_beyond_the_allowance_count_in_the_table() {
        let table = ConnectionTable::new(2, 2);
        let slot = open_connection(&table).await;
        for _ in 0..2 {
            let _charges = [BUFFER_ALLOWANCE_BYTES - 1, 2, 1].map(|it| slot.charge_buffer(it));
            assert_eq!(table.lock_state().buffered_bytes, 2);
        }
        assert_eq!(table.lock_state().buffered_bytes, 0);
    }
}
