//! One core, which runnable threads share in proportion to their weights, as under Linux's scheduler.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_node::Lane;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Thread {
    /// Includes the kernel's work for the sockets.
    EventLoop,
    Lane(Lane),
}

impl Thread {
    /// Returns Linux's weight for the niceness that the server gives the thread: 0, 5, 7 or 10.
    fn get_weight(self) -> f64 {
        match self {
            Self::EventLoop | Self::Lane(Lane::Log | Lane::Sequencer | Lane::IdCheck) => 1024.0,
            Self::Lane(Lane::Compute | Lane::Query | Lane::Recovery) => 335.0,
            Self::Lane(Lane::Demand) => 215.0,
            Self::Lane(_) => 110.0,
        }
    }
}

pub(crate) struct Cpu<Item> {
    /// Each runnable thread's items in order, with their remaining CPU time in nanoseconds.
    queues: BTreeMap<Thread, VecDeque<(f64, Item)>>,
    update_time: Duration,
    busy_time: Duration,
}

impl<Item> Cpu<Item> {
    pub fn new() -> Self {
        Self { queues: BTreeMap::new(), update_time: Duration::ZERO, busy_time: Duration::ZERO }
    }

    pub fn queue_item(&mut self, now: Duration, thread: Thread, cpu_time: Duration, item: Item) {
        self.advance_time(now);
        self.queues.entry(thread).or_default().push_back((cpu_time.as_nanos() as f64, item));
    }

    /// Returns when the next item finishes, provided that none is queued before then.
    pub fn find_finish_time(&self) -> Option<Duration> {
        let total_weight = self.sum_weights();
        let wall_nanos = (self.queues.iter())
            .map(|(thread, queue)| (queue[0].0 * total_weight / thread.get_weight()).ceil() as u64);
        Some(self.update_time + Duration::from_nanos(wall_nanos.min()?))
    }

    pub fn pop_finished_item(&mut self, now: Duration) -> Option<Item> {
        self.advance_time(now);
        let (_, item) = self.queues.values_mut().find(|queue| queue[0].0 < 1.0)?.pop_front()?;
        self.queues.retain(|_, queue| !queue.is_empty());
        Some(item)
    }

    /// Returns the time with a runnable thread since the last call.
    pub fn take_busy_time(&mut self, now: Duration) -> Duration {
        self.advance_time(now);
        std::mem::take(&mut self.busy_time)
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed_time = now - std::mem::replace(&mut self.update_time, now);
        if self.queues.is_empty() {
            return;
        }
        self.busy_time += elapsed_time;
        let nanos_per_weight = elapsed_time.as_nanos() as f64 / self.sum_weights();
        for (thread, queue) in &mut self.queues {
            queue[0].0 -= nanos_per_weight * thread.get_weight();
        }
    }

    fn sum_weights(&self) -> f64 {
        self.queues.keys().map(|thread| thread.get_weight()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_the_core_by_weight_and_run_their_items_in_order() {
        let mut cpu = Cpu::new();
        for (thread, micros, name) in [
            (Thread::Lane(Lane::Compute), 1000, "round"),
            (Thread::EventLoop, 1024, "first frame"),
            (Thread::EventLoop, 1024, "second frame"),
        ] {
            cpu.queue_item(Duration::ZERO, thread, Duration::from_micros(micros), name);
        }
        let mut finished = Vec::new();
        while let Some(time) = cpu.find_finish_time() {
            finished.push((cpu.pop_finished_item(time).unwrap(), time.as_micros()));
        }
        assert_eq!(finished, [("first frame", 1359), ("second frame", 2718), ("round", 3048)]);
        assert_eq!(cpu.take_busy_time(Duration::from_secs(1)).as_micros(), 3048);
    }
}
