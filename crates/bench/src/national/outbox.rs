//! Divides one generator's requests among its Rust client and its HTTP callers, and batches them.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_client::Client;
use mergeledger_national::{Key, Plan, Read, Request, Write};
use mergeledger_types::AccountId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::http_caller::{HttpCaller, RouteKind};
use super::transport::Transport;
use super::window::{Window, WindowPermit};

const HTTP_SHARE: f64 = 0.5;
/// Of an HTTP caller's items.
const SINGLE_SHARE: f64 = 0.01;
const MAX_HTTP_BATCH_DELAY: Duration = Duration::from_millis(10);
const MAX_HTTP_BATCH_LENGTH: usize = 100;
/// An HTTP caller's windows. Neither binds while the latencies are within twice their limits.
const WRITE_WINDOW_DURATION: Duration = Duration::from_secs(1);
const READ_WINDOW_DURATION: Duration = Duration::from_millis(200);
/// A read that has waited this long for its window fails.
const MAX_READ_DELAY: Duration = Duration::from_secs(4);

/// The items of one request, each with its scheduled time.
pub enum Batch {
    Writes(Vec<(Duration, Write)>),
    /// Each has its minimum block, or 0.
    Balances(Vec<(Duration, (AccountId, u64))>),
    /// Each has whether it is recent.
    Lookups(Vec<(Duration, (Key, bool))>),
}

/// The items of one kind that wait for the next requests of one client or caller.
struct Queue<T> {
    items: VecDeque<(Duration, T)>,
    /// Only an HTTP caller's batches have one.
    window: Option<Window>,
}

struct Queues {
    writes: Queue<Write>,
    balances: Queue<(AccountId, u64)>,
    lookups: Queue<(Key, bool)>,
}

pub struct Outbox {
    random: SmallRng,
    client: Client,
    client_queues: Queues,
    http_callers: Vec<(Arc<HttpCaller>, Queues)>,
    single_items: Vec<(Transport, Batch)>,
}

impl Outbox {
    pub fn new(
        plan: &Plan,
        generator_index: u64,
        client: Client,
        callers: Vec<HttpCaller>,
    ) -> Self {
        let write_rate = plan.get_generator_rate() * HTTP_SHARE / callers.len() as f64;
        let create_window = |duration: Duration, items_per_write: f64| {
            let item_count = (write_rate * items_per_write * duration.as_secs_f64()) as usize;
            // A batch can be due after half of its maximum delay.
            let delay_count = 2.0 * duration.div_duration_f64(MAX_HTTP_BATCH_DELAY);
            let request_count = delay_count as usize + item_count / MAX_HTTP_BATCH_LENGTH;
            Some(Window::new(request_count, item_count + MAX_HTTP_BATCH_LENGTH))
        };
        let add_queues = |caller| {
            let windows = [
                create_window(WRITE_WINDOW_DURATION, 1.0),
                // Most balance reads follow their block's replies at once.
                create_window(READ_WINDOW_DURATION, 3.0),
                create_window(READ_WINDOW_DURATION, plan.lookup_factor),
            ];
            (Arc::new(caller), Queues::new(windows))
        };
        Self {
            random: SmallRng::seed_from_u64(plan.seed ^ generator_index),
            client,
            client_queues: Queues::new(Default::default()),
            http_callers: callers.into_iter().map(add_queues).collect(),
            single_items: Vec::new(),
        }
    }

    /// Includes the Rust client.
    pub fn count_callers(&self) -> usize {
        1 + self.http_callers.len()
    }

    pub fn push_request(&mut self, time: Duration, request: Request) {
        if self.http_callers.is_empty() || !self.random.random_bool(HTTP_SHARE) {
            return self.client_queues.push_request(time, request);
        }
        let index = self.random.random_range(..self.http_callers.len());
        let (caller, queues) = &mut self.http_callers[index];
        if !self.random.random_bool(SINGLE_SHARE) {
            return queues.push_request(time, request);
        }
        let mut queues = Queues::new(Default::default());
        queues.push_request(time, request);
        queues.take_batches(None, |batch, _| {
            let transport = Transport::Http(caller.clone(), RouteKind::Single, None);
            self.single_items.push((transport, batch));
        });
    }

    /// Returns the full batches and those that cannot wait until `next_time`, as far as the windows
    /// admit them. Without `next_time`, all are due.
    pub fn take_due_batches(&mut self, next_time: Option<Duration>) -> Vec<(Transport, Batch)> {
        let mut batches = mem::take(&mut self.single_items);
        let add_batch = |batch, _| batches.push((Transport::Native(self.client.clone()), batch));
        self.client_queues.take_batches(None, add_batch);
        for (caller, queues) in &mut self.http_callers {
            queues.take_batches(next_time, |batch, permit| {
                batches.push((Transport::Http(caller.clone(), RouteKind::Batch, permit), batch));
            });
        }
        batches
    }

    /// Returns their number.
    pub fn drop_old_reads(&mut self, now: Duration) -> u64 {
        let drop_reads = |(_, queues): &mut (_, Queues)| {
            queues.balances.drop_old_items(now) + queues.lookups.drop_old_items(now)
        };
        self.http_callers.iter_mut().map(drop_reads).sum::<usize>() as u64
    }

    /// Only a full window leaves items after the last batches were due.
    pub fn has_items(&self) -> bool {
        self.http_callers.iter().any(|(_, Queues { writes, balances, lookups })| {
            writes.items.len() + balances.items.len() + lookups.items.len() > 0
        })
    }
}

impl Queues {
    fn new([writes, balances, lookups]: [Option<Window>; 3]) -> Self {
        Self {
            writes: Queue::new(writes),
            balances: Queue::new(balances),
            lookups: Queue::new(lookups),
        }
    }

    fn push_request(&mut self, time: Duration, request: Request) {
        match request {
            Request::Write(write) => self.writes.items.push_back((time, write)),
            Request::Read(Read::Balance { account, min_block }) => {
                self.balances
                    .items
                    .push_back((time, (AccountId(account.0), min_block.unwrap_or(0))));
            }
            Request::Read(Read::Lookup { key, is_recent }) => {
                self.lookups.items.push_back((time, (key, is_recent)));
            }
        }
    }

    fn take_batches(
        &mut self,
        next_time: Option<Duration>,
        mut add_batch: impl FnMut(Batch, Option<WindowPermit>),
    ) {
        while let Some((items, permit)) = self.writes.take_batch(next_time) {
            add_batch(Batch::Writes(items), permit);
        }
        while let Some((items, permit)) = self.balances.take_batch(next_time) {
            add_batch(Batch::Balances(items), permit);
        }
        while let Some((items, permit)) = self.lookups.take_batch(next_time) {
            add_batch(Batch::Lookups(items), permit);
        }
    }
}

type Items<T> = Vec<(Duration, T)>;

impl<T> Queue<T> {
    fn new(window: Option<Window>) -> Self {
        Self { items: VecDeque::new(), window }
    }

    fn take_batch(
        &mut self,
        next_time: Option<Duration>,
    ) -> Option<(Items<T>, Option<WindowPermit>)> {
        let deadline = self.items.front()?.0 + MAX_HTTP_BATCH_DELAY;
        let Some(window) = &self.window else {
            return Some((self.items.drain(..).collect(), None));
        };
        let length = self.items.len().min(MAX_HTTP_BATCH_LENGTH);
        if length < MAX_HTTP_BATCH_LENGTH && next_time.is_some_and(|time| time <= deadline) {
            return None;
        }
        let permit = window.try_acquire_permit(length)?;
        Some((self.items.drain(..length).collect(), Some(permit)))
    }

    fn drop_old_items(&mut self, now: Duration) -> usize {
        std::iter::from_fn(|| self.items.pop_front_if(|item| item.0 + MAX_READ_DELAY < now)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(window: Window, item_count: usize) -> Queue<()> {
        Queue { items: vec![(Duration::ZERO, ()); item_count].into(), window: Some(window) }
    }

    #[test]
    fn batch_is_due_when_it_is_full_or_at_its_delay() {
        let mut queue = create_queue(Window::new(9, 999), 130);
        let mut take_length = |millis| {
            queue.take_batch(Some(Duration::from_millis(millis))).map(|batch| batch.0.len())
        };
        assert_eq!([1, 10, 11, 12].map(&mut take_length), [Some(100), None, Some(30), None]);
    }

    #[test]
    fn items_wait_for_the_window_until_they_are_old() {
        for window in [Window::new(1, 999), Window::new(9, 199)] {
            let mut queue = create_queue(window, 330);
            let batch = queue.take_batch(None).unwrap();
            assert!(queue.take_batch(None).is_none());
            drop(batch);
            assert!(queue.take_batch(None).is_some());
            assert_eq!(queue.drop_old_items(MAX_READ_DELAY), 0);
            assert_eq!(queue.drop_old_items(2 * MAX_READ_DELAY), 130);
        }
    }
}
