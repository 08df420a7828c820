//! Divides one generator's requests among its Rust client and its HTTP callers, and batches them.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_client::Client;
use mergeledger_national::{Key, Read, Request, Write};
use mergeledger_types::AccountId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::http_caller::{HttpCaller, RouteKind};
use super::transport::Transport;

const HTTP_SHARE: f64 = 0.5;
/// Of an HTTP caller's items.
const SINGLE_SHARE: f64 = 0.01;
const MAX_HTTP_BATCH_DELAY: Duration = Duration::from_millis(10);
const MAX_HTTP_BATCH_LENGTH: usize = 100;

/// The items of one request, each with its scheduled time.
pub enum Batch {
    Writes(Vec<(Duration, Write)>),
    /// Each has its minimum block, or 0.
    Balances(Vec<(Duration, (AccountId, u64))>),
    /// Each has whether it is recent.
    Lookups(Vec<(Duration, (Key, bool))>),
}

/// The items that wait for the next requests of one client or caller.
#[derive(Default)]
struct Queues {
    writes: Vec<(Duration, Write)>,
    balances: Vec<(Duration, (AccountId, u64))>,
    lookups: Vec<(Duration, (Key, bool))>,
}

pub struct Outbox {
    random: SmallRng,
    client: Client,
    client_queues: Queues,
    http_callers: Vec<(Arc<HttpCaller>, Queues)>,
    due_batches: Vec<(Transport, Batch)>,
}

impl Outbox {
    pub fn new(seed: u64, client: Client, http_callers: Vec<HttpCaller>) -> Self {
        let add_queues = |caller| (Arc::new(caller), Queues::default());
        Self {
            random: SmallRng::seed_from_u64(seed),
            client,
            client_queues: Queues::default(),
            http_callers: http_callers.into_iter().map(add_queues).collect(),
            due_batches: Vec::new(),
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
        let (mut single_queues, is_single) =
            (Queues::default(), self.random.random_bool(SINGLE_SHARE));
        let (queues, route, max_length) = match is_single {
            true => (&mut single_queues, RouteKind::Single, 1),
            false => (queues, RouteKind::Batch, MAX_HTTP_BATCH_LENGTH),
        };
        queues.push_request(time, request);
        queues.take_batches(
            |length, _| length == max_length,
            |batch| self.due_batches.push((Transport::Http(caller.clone(), route), batch)),
        );
    }

    /// Returns the batches that cannot wait until `next_time`, or all if no call follows.
    pub fn take_due_batches(&mut self, next_time: Option<Duration>) -> Vec<(Transport, Batch)> {
        let mut batches = mem::take(&mut self.due_batches);
        let add_batch = |batch| batches.push((Transport::Native(self.client.clone()), batch));
        self.client_queues.take_batches(|_, _| true, add_batch);
        for (caller, queues) in &mut self.http_callers {
            queues.take_batches(
                |_, time| next_time.is_none_or(|next_time| time + MAX_HTTP_BATCH_DELAY < next_time),
                |batch| batches.push((Transport::Http(caller.clone(), RouteKind::Batch), batch)),
            );
        }
        batches
    }
}

impl Queues {
    fn push_request(&mut self, time: Duration, request: Request) {
        match request {
            Request::Write(write) => self.writes.push((time, write)),
            Request::Read(Read::Balance { account, min_block }) => {
                self.balances.push((time, (AccountId(account.0), min_block.unwrap_or(0))));
            }
            Request::Read(Read::Lookup { key, is_recent }) => {
                self.lookups.push((time, (key, is_recent)));
            }
        }
    }

    /// `is_due` gets a queue's length and the scheduled time of its first item.
    fn take_batches(
        &mut self,
        is_due: impl Fn(usize, Duration) -> bool + Copy,
        mut add_batch: impl FnMut(Batch),
    ) {
        take_items(&mut self.writes, is_due).map(Batch::Writes).map(&mut add_batch);
        take_items(&mut self.balances, is_due).map(Batch::Balances).map(&mut add_batch);
        take_items(&mut self.lookups, is_due).map(Batch::Lookups).map(&mut add_batch);
    }
}

/// The queue keeps its capacity.
fn take_items<T>(
    queue: &mut Vec<(Duration, T)>,
    is_due: impl Fn(usize, Duration) -> bool,
) -> Option<Vec<(Duration, T)>> {
    is_due(queue.len(), queue.first()?.0).then(|| queue.split_off(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_only_the_due_queues() {
        let (mut queues, key) = (Queues::default(), Key::Order { merchant: 1, counter: 1 });
        let account = mergeledger_national::AccountId(7);
        for (millis, read) in [
            (1, Read::Lookup { key, is_recent: true }),
            (5, Read::Balance { account, min_block: None }),
            (6, Read::Lookup { key, is_recent: false }),
        ] {
            queues.push_request(Duration::from_millis(millis), Request::Read(read));
        }
        let mut batches = Vec::new();
        queues.take_batches(|_, time| time.as_millis() < 5, |batch| batches.push(batch));
        assert!(matches!(&batches[..], [Batch::Lookups(lookups)] if lookups.len() == 2));
        assert_eq!((queues.lookups.len(), queues.balances.len()), (0, 1));
    }
}
