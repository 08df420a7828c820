//! Divides the clients of a run among its generators and their threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::thread;

use crate::{BenchArguments, Rate, Workload};

const DEFAULT_CLIENT_COUNT: usize = 12;
const DEFAULT_HTTP_CONNECTION_COUNT: usize = 2000;
/// These leave each thread about half of its core, to catch up after a stall.
const RATE_PER_THREAD: u64 = 1_500_000;
const HTTP_RATE_PER_THREAD: u64 = 500_000;
const NATIONAL_RATE_PER_THREAD: u64 = 125_000;
const NATIONAL_HTTP_RATE_PER_THREAD: u64 = 50_000;
const CLIENTS_PER_THREAD: usize = 50;
const MAX_DEFAULT_CLOSED_LOOP_THREAD_COUNT: usize = 6;

/// Some of the `total_count` clients of a run. Over HTTP, a client is one connection.
#[derive(Clone, Debug)]
pub struct ClientRange {
    pub indices: Range<u64>,
    pub total_count: u64,
}

impl ClientRange {
    pub fn new(total_count: u64) -> Self {
        Self { indices: 0..total_count, total_count }
    }

    pub fn get_count(&self) -> u64 {
        self.indices.end - self.indices.start
    }

    pub fn get_fraction(&self) -> f64 {
        self.get_count() as f64 / self.total_count as f64
    }

    /// The shares of all ranges sum to `count` exactly.
    pub fn get_share(&self, count: u64) -> u64 {
        let range = self.get_subrange(0..count);
        range.end - range.start
    }

    /// The subranges of all ranges partition `range`.
    pub fn get_subrange(&self, range: Range<u64>) -> Range<u64> {
        let length = u128::from(range.end - range.start);
        let scale = |index| {
            range.start + (length * u128::from(index) / u128::from(self.total_count)) as u64
        };
        scale(self.indices.start)..scale(self.indices.end)
    }

    pub fn get_part(&self, part_index: usize, part_count: usize) -> Self {
        let get_start =
            |index: usize| self.indices.start + self.get_count() * index as u64 / part_count as u64;
        Self { indices: get_start(part_index)..get_start(part_index + 1), ..*self }
    }
}

/// Returns the clients of each of this generator's threads.
pub fn assign_clients(arguments: &BenchArguments, row_count: usize) -> Vec<ClientRange> {
    let (thread_count, generator_count) =
        (choose_thread_count(arguments, row_count), arguments.generator_count.get());
    let default_count = if !arguments.get_worker_http_options().http_url.is_empty() {
        DEFAULT_HTTP_CONNECTION_COUNT
    } else if arguments.threads.is_none() && arguments.workload.name != Workload::Payroll {
        DEFAULT_CLIENT_COUNT.next_multiple_of(generator_count)
    } else {
        0
    };
    let default_count = default_count.max(thread_count * generator_count);
    let total_count = arguments.clients.map_or(default_count, NonZeroUsize::get);
    let clients =
        ClientRange::new(total_count as u64).get_part(arguments.generator_index, generator_count);
    let thread_count = thread_count.min(clients.get_count() as usize);
    (0..thread_count).map(|index| clients.get_part(index, thread_count)).collect()
}

/// Returns the lowest count that suffices and, as far as the cores allow, gives each row the same
/// number of clients if each thread has one.
fn choose_thread_count(arguments: &BenchArguments, row_count: usize) -> usize {
    if let Some(thread_count) = arguments.threads {
        return thread_count.get();
    }
    if arguments.workload.name == Workload::Payroll {
        return row_count;
    }
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let generator_count = arguments.generator_count.get();
    let (rate_per_thread, client_count) = if arguments.has_national_http_callers() {
        (NATIONAL_HTTP_RATE_PER_THREAD, 1)
    } else if arguments.http.http_url.is_empty() {
        let is_national = arguments.workload.name == Workload::National;
        let rate_per_thread = if is_national { NATIONAL_RATE_PER_THREAD } else { RATE_PER_THREAD };
        (rate_per_thread, arguments.clients.map_or(1, NonZeroUsize::get))
    } else {
        (HTTP_RATE_PER_THREAD, 1)
    };
    let required_counts = arguments.rate.iter().map(|rate| match *rate {
        Rate::PerSecond(rate) => rate.div_ceil(rate_per_thread * generator_count as u64) as usize,
        Rate::Max => MAX_DEFAULT_CLOSED_LOOP_THREAD_COUNT,
    });
    let min_count = client_count.div_ceil(CLIENTS_PER_THREAD * generator_count);
    let required_count = required_counts.fold(min_count, usize::max);
    let is_balanced = |count: &usize| (count * generator_count).is_multiple_of(row_count);
    (required_count..=core_count).find(is_balanced).unwrap_or(required_count.min(core_count))
}
