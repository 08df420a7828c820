//! One thread that runs its shards through each step together, as a one-core node does.

use std::ops::Range;
use std::sync::{Barrier, RwLock};
use std::time::Duration;

use mergeledger_executor::*;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{ASSET, get_submission_block};

/// Exceeds the steps of every workload, with their sweeps.
pub const PHASE_COUNT: usize = 31;

/// The newest outbox of every shard.
pub struct Exchange {
    pub outboxes: RwLock<Vec<Outbox>>,
    pub barrier: Barrier,
}

/// One worker's figures for one block. Durations are the CPU time of calls into the executor.
#[derive(Default)]
pub struct Sample {
    /// By the step that the call sends; the last element is the commit.
    pub durations: [Duration; PHASE_COUNT],
    /// The longest of the calls that each element of `durations` sums.
    pub max_durations: [Duration; PHASE_COUNT],
    /// Of all calls, in the order of the worker's shards.
    pub shard_durations: Vec<Duration>,
    pub inbox_duration: Duration,
    pub operation_count: usize,
    pub round_count: usize,
    /// By step.
    pub message_bytes: [usize; PHASE_COUNT],
    /// Each non-empty message also takes about two bytes in a bundle's layout.
    pub message_count: usize,
    pub effects_bytes: usize,
    pub refused_count: usize,
    pub contended_count: usize,
    /// The formerly deferred payments that the block decided, by blocks waited.
    pub wait_counts: [usize; MAX_AGE as usize + 1],
}

pub struct Worker<'a> {
    pub ledgers: Vec<(ShardId, ShardLedger)>,
    pub exchange: &'a Exchange,
    pub rules_version: RulesVersion,
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

pub fn measure_call<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let start = get_thread_cpu_time();
    let result = call();
    *total += get_thread_cpu_time() - start;
    result
}

impl Worker<'_> {
    pub fn execute_block(
        &mut self,
        mut generate_operations: impl FnMut(ShardId, BlockNumber) -> OperationTable,
    ) -> Sample {
        let shard_durations = vec![Duration::ZERO; self.ledgers.len()];
        let mut sample = Sample { shard_durations, ..Sample::default() };
        let mut outboxes = Vec::new();
        for (index, (shard, ledger)) in self.ledgers.iter_mut().enumerate() {
            let block = ledger.get_block() + 1;
            let operations = generate_operations(*shard, block);
            sample.operation_count += operations.len();
            let input = BlockInput {
                actors: Default::default(),
                block,
                rules_version: self.rules_version,
                timestamp_micros: 1_800_000_000_000_000 + block.0 * 200_000,
                assets: [ASSET].into(),
                operations,
                stored: Vec::new(),
                skipped_indices: Vec::new(),
                cap_window: None,
                has_expiry_trigger: false,
                max_open_hold_count: u32::MAX,
            };
            let mut duration = Duration::ZERO;
            outboxes.push(measure_call(&mut duration, || {
                ledger.begin_block(input, &crate::national::find_parent_state)
            }));
            sample.record_call(index, 0, duration);
        }
        for step in 0.. {
            sample.message_bytes[step] = outboxes.iter().map(Outbox::get_byte_count).sum();
            sample.round_count += usize::from(!self.ledgers[0].1.is_round_skipped());
            let inboxes = self.exchange_messages(std::mem::take(&mut outboxes), &mut sample);
            for (index, ((_, ledger), inbox)) in self.ledgers.iter_mut().zip(inboxes).enumerate() {
                let mut duration = Duration::ZERO;
                match measure_call(&mut duration, || ledger.advance_block(&inbox))
                    .expect("messages are valid")
                {
                    Progress::Send(outbox) => {
                        sample.record_call(index, step + 1, duration);
                        outboxes.push(outbox);
                    }
                    Progress::Finished(finished) => {
                        sample.record_call(index, PHASE_COUNT - 1, duration);
                        sample.count_outcomes(&finished);
                    }
                }
            }
            if outboxes.is_empty() {
                break;
            }
        }
        sample
    }

    fn exchange_messages(&self, outboxes: Vec<Outbox>, sample: &mut Sample) -> Vec<Inbox> {
        for ((shard, _), outbox) in self.ledgers.iter().zip(outboxes) {
            self.exchange.outboxes.write().expect("no worker panics")[shard.to_index()] = outbox;
        }
        self.exchange.barrier.wait();
        let outboxes = self.exchange.outboxes.read().expect("no worker panics").clone();
        self.exchange.barrier.wait();
        let first_shard = self.ledgers[0].0.to_index();
        let destinations = first_shard..first_shard + self.ledgers.len();
        measure_call(&mut sample.inbox_duration, || {
            collect_inboxes(&outboxes, destinations, &mut sample.message_count)
        })
    }
}

/// Packs the messages for `destinations` into one buffer and distributes them, as nodes do.
fn collect_inboxes(
    outboxes: &[Outbox],
    destinations: Range<usize>,
    message_count: &mut usize,
) -> Vec<Inbox> {
    let sources = Vec::from_iter((0..).zip(outboxes).filter_map(|(source, outbox)| {
        Some((ShardId(source), outbox.get_messages(destinations.clone())?))
    }));
    let buffer = Vec::from_iter(sources.iter().map(|(_, messages)| messages.0)).concat().into();
    let (mut inboxes, mut offset) = (vec![Inbox::default(); destinations.len()], 0);
    for (source, (_, lengths)) in sources {
        for (inbox, length) in inboxes.iter_mut().zip(lengths) {
            inbox.insert_message(source, &buffer, offset..offset + length as usize);
            offset += length as usize;
            *message_count += usize::from(length > 0);
        }
    }
    inboxes
}

impl Sample {
    fn record_call(&mut self, shard_index: usize, phase: usize, duration: Duration) {
        self.durations[phase] += duration;
        self.max_durations[phase] = self.max_durations[phase].max(duration);
        self.shard_durations[shard_index] += duration;
    }

    fn count_outcomes(&mut self, finished: &FinishedBlock) {
        let DecidedBlock { block, refusals, .. } = &finished.decided;
        self.effects_bytes += finished.effects.len();
        self.refused_count += refusals.len();
        self.contended_count +=
            refusals.iter().filter(|entry| entry.1.reason == RefusalReason::Contended).count();
        for &(id, _) in &finished.resolved {
            // A random ID has no submission block.
            let wait_count = block.0.wrapping_sub(get_submission_block(id));
            self.wait_counts[if wait_count > MAX_AGE.into() { 1 } else { wait_count as usize }] +=
                1;
        }
    }
}
