//! The tasks of one kind that wait for one node, and the backoff after that node's rejections.
//!
//! Callers share the node's credit by start-time fair queueing. See `journal/gateway.md`.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{iter, mem};

use mergeledger_types::MonotonicTime;

use super::CallerId;
use super::task::TaskId;

/// The items in flight that test a node that rejects everything. Each rejected one costs it CPU.
const MAX_TRIAL_ITEM_COUNT: usize = 1 << 8;
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Queue {
    /// With their costs. A caller's oldest goes first, so a retry overtakes new work.
    tasks: BTreeMap<(CallerId, TaskId), u64>,
    /// The start tag of the last task sent. Tags are cumulative costs.
    virtual_time: u64,
    /// The finish tag of each caller's last task, while it exceeds `virtual_time`.
    finish_tags: BTreeMap<CallerId, u64>,
    queued_cost: u64,
    /// Operations, or keys to read.
    pub in_flight_count: usize,
    /// Since then the node has accepted nothing.
    rejection_time: Option<MonotonicTime>,
    resume_time: MonotonicTime,
}

impl Queue {
    pub fn insert_task(&mut self, caller: CallerId, id: TaskId, cost: u64) {
        self.tasks.insert((caller, id), cost);
        self.queued_cost += cost;
    }

    pub fn remove_task(&mut self, caller: CallerId, id: TaskId) {
        self.queued_cost -= self.tasks.remove(&(caller, id)).unwrap_or(0);
    }

    pub fn take_tasks(&mut self) -> impl Iterator<Item = TaskId> + use<> {
        self.queued_cost = 0;
        mem::take(&mut self.tasks).into_keys().map(|(_, id)| id)
    }

    /// Yields one task per caller.
    pub fn iter_oldest_tasks(&self) -> impl Iterator<Item = (&(CallerId, TaskId), &u64)> {
        iter::successors(self.tasks.first_key_value(), |((caller, _), _)| {
            self.tasks.range((*caller, TaskId::MAX)..).next()
        })
    }

    /// Returns the oldest task of the caller that has had the least service. Without credit, a
    /// caller may only catch up with another one, whose batch has overdrawn the credit.
    pub fn find_next_task(&self, has_credit: bool) -> Option<TaskId> {
        let (start_tag, id, cost) = self
            .iter_oldest_tasks()
            .map(|(&(caller, id), &cost)| (self.get_start_tag(caller), id, cost))
            .min()?;
        (has_credit || self.finish_tags.values().any(|&tag| start_tag + cost <= tag)).then_some(id)
    }

    pub fn record_service(&mut self, caller: CallerId, cost: u64) {
        self.virtual_time = self.get_start_tag(caller);
        self.finish_tags.insert(caller, self.virtual_time + cost);
        self.finish_tags.retain(|_, tag| *tag > self.virtual_time);
    }

    fn get_start_tag(&self, caller: CallerId) -> u64 {
        self.finish_tags.get(&caller).copied().unwrap_or(self.virtual_time)
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn get_queued_cost(&self) -> u64 {
        self.queued_cost
    }

    pub fn get_rejection_time(&self) -> Option<MonotonicTime> {
        self.rejection_time
    }

    pub fn is_backing_off(&self, now: MonotonicTime) -> bool {
        now < self.resume_time
            || self.rejection_time.is_some() && self.in_flight_count >= MAX_TRIAL_ITEM_COUNT
    }

    /// Adding a share of the time since the first rejection makes the backoff exponential.
    pub fn record_rejection(&mut self, now: MonotonicTime, delay: Duration) {
        let elapsed_time = now - *self.rejection_time.get_or_insert(now);
        self.resume_time = now + delay + (elapsed_time / 4).min(MAX_EXTRA_DELAY);
    }

    pub fn clear_rejections(&mut self) {
        self.rejection_time = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_get_equal_cost_and_only_catch_up_without_credit() {
        let mut queue = Queue::default();
        let describe_task = |id| if id < 10 { (CallerId(1), 30) } else { (CallerId(0), 10) };
        (0..20).for_each(|id| queue.insert_task(describe_task(id).0, id, describe_task(id).1));
        let mut send_task = |has_credit| {
            let id = queue.find_next_task(has_credit)?;
            let (caller, cost) = describe_task(id);
            queue.remove_task(caller, id);
            queue.record_service(caller, cost);
            Some(id)
        };
        assert_eq!([true; 5].map(&mut send_task), [0, 10, 11, 12, 1].map(Some));
        assert_eq!([false; 4].map(send_task), [Some(13), Some(14), Some(15), None]);
    }
}
