//! The operations that one replica has accepted and not yet appended to its stream.
//!
//! A flush validates them, and checks their IDs in memory. An ID that needs a read waits in its connection's cold
//! queue, and the rest of its batch goes on. Only a part with a recent check is appended.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use mergeledger_protocol::client::{ArchiveReadState, Rejection, Response};
use mergeledger_types::BlockNumber;

use super::archive_queue::{ArchiveQueue, send_archive_states};
use super::batch_part::BatchPart;
use super::id_check::{COLD_PART_ID_COUNT, IdCheckResult, LookupScope};
use crate::context::Context;
use crate::outgoing::ConnectionId;

/// The IDs of one connection in one cold job, over all shards. It bounds how long one caller's
/// reads delay another's.
const COLD_JOB_ID_COUNT: usize = 8 * COLD_PART_ID_COUNT;

/// The IDs that each connection has in the cold job that is being created.
pub(crate) type ColdJobUsage = BTreeMap<ConnectionId, usize>;

#[derive(Default)]
pub(crate) struct Intake {
    queued: Vec<BatchPart>,
    /// None is empty.
    cold_queues: BTreeMap<ConnectionId, ColdQueue>,
    archive_queue: ArchiveQueue,
    is_check_due: bool,
    /// While a check in memory runs, the outstanding cost of its parts.
    checking_cost: Option<u64>,
    /// The last cut when that check started.
    check_start_block: BlockNumber,
    is_cold_check_running: bool,
}

#[derive(Default)]
struct ColdQueue {
    parts: VecDeque<BatchPart>,
    id_count: usize,
    memory_bytes: usize,
}

impl Intake {
    pub fn get_outstanding_cost(&self) -> u64 {
        self.queued.iter().map(BatchPart::get_outstanding_cost).sum::<u64>()
            + self.checking_cost.unwrap_or(0)
    }

    pub fn is_cold_queue_full(&self, connection: ConnectionId, context: &Context) -> bool {
        let queue = self.cold_queues.get(&connection);
        queue.is_some_and(|queue| queue.id_count >= context.limits.max_cold_id_count)
    }

    pub fn has_queued_parts(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn count_queued_parts(&self) -> usize {
        self.queued.len()
    }

    pub fn is_checking_in_memory(&self) -> bool {
        self.is_check_due || self.checking_cost.is_some()
    }

    pub fn find_running_check_block(&self) -> Option<BlockNumber> {
        self.checking_cost.map(|_| self.check_start_block)
    }

    pub fn has_cold_parts(&self) -> bool {
        self.is_cold_check_running || !self.cold_queues.is_empty()
    }

    pub fn has_archive_parts(&self) -> bool {
        !self.archive_queue.is_empty()
    }

    pub fn queue_parts(&mut self, parts: impl IntoIterator<Item = BatchPart>) {
        self.queued.extend(parts);
    }

    pub fn request_check(&mut self, block: BlockNumber) {
        self.is_check_due = self.queued.iter().any(|part| part.checked_block < Some(block));
    }

    /// Returns the parts to check in memory through `block`, if a check is due and there are any.
    pub fn take_unchecked_parts(
        &mut self,
        block: BlockNumber,
        context: &Context,
    ) -> Option<Vec<BatchPart>> {
        if !mem::take(&mut self.is_check_due) {
            return None;
        }
        let is_unchecked = |part: &mut BatchPart| part.checked_block < Some(block);
        let parts = self.take_queued_parts(is_unchecked);
        let cost = parts.iter().map(BatchPart::get_outstanding_cost).sum();
        self.checking_cost = (!parts.is_empty()).then_some(cost);
        self.check_start_block = context.feed.last_block;
        self.checking_cost.map(|_| parts)
    }

    /// Returns each connection's share of the next cold job, if there is any.
    pub fn take_cold_parts(&mut self, usage: &mut ColdJobUsage) -> Option<Vec<BatchPart>> {
        let mut parts = Vec::new();
        self.cold_queues.retain(|&connection, queue| {
            let used_count = usage.entry(connection).or_default();
            // A small share per shard lets the job's tasks read in parallel.
            let limit = COLD_JOB_ID_COUNT.min(*used_count + COLD_PART_ID_COUNT);
            while let Some(part) = queue.parts.pop_front_if(|_| *used_count < limit) {
                // The IDs of a family share one lookup.
                *used_count += part.ids.len().min(COLD_PART_ID_COUNT);
                queue.id_count -= part.ids.len();
                queue.memory_bytes -= part.get_memory_bytes();
                parts.push(part);
            }
            !queue.parts.is_empty()
        });
        self.is_cold_check_running = !parts.is_empty();
        self.is_cold_check_running.then_some(parts)
    }

    pub fn take_archive_parts(&mut self) -> Option<Vec<BatchPart>> {
        self.archive_queue.take_task_parts()
    }

    pub fn expire_archive_parts(&mut self, context: &mut Context) {
        let parts = self.archive_queue.take_expired_parts(context.now);
        send_archive_states(&parts, ArchiveReadState::Failed, &mut context.outgoing);
    }

    pub fn handle_check_result(&mut self, result: IdCheckResult, context: &mut Context) {
        match result.scope {
            LookupScope::Memory => self.checking_cost = None,
            LookupScope::Disk => {
                self.is_cold_check_running = false;
                context.counters.cold_id_count += result.id_count as u64;
            }
            LookupScope::Archive => context.counters.archive_id_count += result.id_count as u64,
        }
        self.queued.extend(result.new_parts);
        for (address, rejection) in result.rejections {
            context.outgoing.send_rejection(address, rejection);
        }
        for (address, ids) in result.reassigned_ids {
            context.outgoing.send_response(address, Response::LegacyIds(ids));
        }
        for (mut part, results) in result.answers {
            part.send_results(result.block, 0..results.len() as u32, &results, context);
        }
        let mut rejected_parts = result.failed_parts;
        let cold_bytes: usize = self.cold_queues.values().map(|queue| queue.memory_bytes).sum();
        let max_bytes =
            context.limits.max_cold_queue_bytes / context.feed.config.count_replicas_per_node();
        if result.scope == LookupScope::Disk {
            send_archive_states(
                &result.cold_parts,
                ArchiveReadState::Queued,
                &mut context.outgoing,
            );
            let parts = self.archive_queue.queue_parts(context.now, result.cold_parts, max_bytes);
            send_archive_states(&parts, ArchiveReadState::Failed, &mut context.outgoing);
        } else if result.scope == LookupScope::Archive {
            let parts = rejected_parts.iter().chain(&result.cold_parts);
            return send_archive_states(parts, ArchiveReadState::Failed, &mut context.outgoing);
        } else if cold_bytes < max_bytes {
            for mut part in result.cold_parts {
                // Otherwise one caller's reads would shrink the credits of all.
                part.clear_outstanding_cost();
                let queue = self.cold_queues.entry(part.address.connection).or_default();
                queue.id_count += part.ids.len();
                queue.memory_bytes += part.get_memory_bytes();
                queue.parts.push_back(part);
            }
        } else {
            rejected_parts.extend(result.cold_parts);
        }
        let addresses = rejected_parts.iter().map(|part| part.address);
        context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
    }

    pub fn has_checked_parts(&self, oldest_block: BlockNumber) -> bool {
        self.queued.iter().any(|part| part.checked_block >= Some(oldest_block))
    }

    /// Returns the parts that were checked through `oldest_block` or a later block, up to the one
    /// that reaches `byte_limit`.
    pub fn take_checked_parts(
        &mut self,
        oldest_block: BlockNumber,
        byte_limit: usize,
    ) -> Vec<BatchPart> {
        let mut byte_count = 0;
        let is_taken = |part: &mut BatchPart| {
            let is_taken = byte_count < byte_limit && part.checked_block >= Some(oldest_block);
            byte_count += if is_taken { part.bytes.len() } else { 0 };
            is_taken
        };
        self.take_queued_parts(is_taken)
    }

    /// Most calls take all parts, so the result has room for them.
    fn take_queued_parts(
        &mut self,
        is_taken: impl FnMut(&mut BatchPart) -> bool,
    ) -> Vec<BatchPart> {
        let mut parts = Vec::with_capacity(self.queued.len());
        parts.extend(self.queued.extract_if(.., is_taken));
        parts
    }

    /// Returns all parts but those of a running check.
    pub fn take_all_parts(&mut self) -> impl Iterator<Item = BatchPart> + use<> {
        self.is_check_due = false;
        let cold_parts = mem::take(&mut self.cold_queues).into_values().flat_map(|it| it.parts);
        mem::take(&mut self.queued)
            .into_iter()
            .chain(cold_parts)
            .chain(self.archive_queue.take_all_parts())
    }
}
