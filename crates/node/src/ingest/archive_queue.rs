//! The parts whose IDs may be in locally deleted blocks.
//!
//! They are apart from the cold queues, so that an archive that does not answer holds up no other
//! ID, not even one of the same connection.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_protocol::client::ArchiveReadState;
use mergeledger_types::{MonotonicTime, PaymentId};

use super::batch_part::BatchPart;
use crate::outgoing::Outgoing;

/// The client holds a whole batch while any part of it is queued, and may have given up.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(5);
const TASK_ID_COUNT: usize = 1024;
/// Each range needs its own requests, which a task makes in sequence.
const TASK_RANGE_COUNT: usize = 8;
/// 256 ms of UUIDv7 time, so the IDs of a range are in about one block.
const RANGE_BITS: u32 = 88;

/// Returns how many of the first `ids` one task looks up in the archive.
pub(crate) fn count_task_ids(ids: impl Iterator<Item = PaymentId>) -> usize {
    let mut ranges = Vec::new();
    let is_within_limit = |id: &PaymentId| {
        if !ranges.contains(&(id.0 >> RANGE_BITS)) {
            ranges.push(id.0 >> RANGE_BITS);
        }
        ranges.len() <= TASK_RANGE_COUNT
    };
    ids.take(TASK_ID_COUNT).take_while(is_within_limit).count()
}

/// Sends one response per batch.
pub(super) fn send_archive_states<'a>(
    parts: impl IntoIterator<Item = &'a BatchPart>,
    state: ArchiveReadState,
    outgoing: &mut Outgoing,
) {
    let mut indices_by_address = BTreeMap::<_, Vec<_>>::new();
    for part in parts {
        let indices = (0..part.ids.len() as u32).map(|index| part.get_client_index(index));
        indices_by_address.entry(part.address).or_default().extend(indices);
    }
    for (address, indices) in indices_by_address {
        outgoing.send_archive_state(address, state, indices);
    }
}

#[derive(Default)]
pub(super) struct ArchiveQueue {
    /// Each with its arrival time.
    parts: VecDeque<(MonotonicTime, BatchPart)>,
    memory_bytes: usize,
}

impl ArchiveQueue {
    /// Returns the parts that find the queue at `max_bytes`. The rest of a queued batch is accepted,
    /// because a client resends all its pending operations. That stops at twice `max_bytes`,
    /// since a caller can repeat a request number.
    pub fn queue_parts(
        &mut self,
        now: MonotonicTime,
        parts: Vec<BatchPart>,
        max_bytes: usize,
    ) -> Vec<BatchPart> {
        let mut rejected_parts = Vec::new();
        for part in parts {
            if self.memory_bytes < max_bytes
                || self.memory_bytes < 2 * max_bytes
                    && self.parts.iter().any(|(_, queued)| queued.address == part.address)
            {
                self.memory_bytes += part.get_memory_bytes();
                self.parts.push_back((now, part));
            } else {
                rejected_parts.push(part);
            }
        }
        rejected_parts
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Returns the parts of the next task, if there are any.
    pub fn take_task_parts(&mut self) -> Option<Vec<BatchPart>> {
        let ids = self.parts.iter().flat_map(|(_, part)| part.ids.iter().copied());
        let (max_id_count, mut id_count) = (count_task_ids(ids), 0);
        let parts = self.take_parts_while(|_, part| {
            id_count += part.ids.len();
            id_count <= max_id_count.max(part.ids.len())
        });
        (!parts.is_empty()).then_some(parts)
    }

    pub fn take_expired_parts(&mut self, now: MonotonicTime) -> Vec<BatchPart> {
        self.take_parts_while(|arrival_time, _| now - arrival_time >= MAX_QUEUE_DURATION)
    }

    pub fn take_all_parts(&mut self) -> Vec<BatchPart> {
        self.take_parts_while(|_, _| true)
    }

    fn take_parts_while(
        &mut self,
        mut is_taken: impl FnMut(MonotonicTime, &BatchPart) -> bool,
    ) -> Vec<BatchPart> {
        let mut parts = Vec::new();
        while let Some((_, part)) = self.parts.pop_front_if(|(time, part)| is_taken(*time, part)) {
            self.memory_bytes -= part.get_memory_bytes();
            parts.push(part);
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Body, Operation};

    use super::*;

    const PART_BYTES: usize = 100_000;

    fn create_part(request: u64) -> BatchPart {
        let operations = [Operation { id: PaymentId(1), body: Body::Cancel }].into_iter().collect();
        let mut part = BatchPart::from_operations(request, &operations);
        part.bytes = vec![0; PART_BYTES].into();
        part
    }

    #[test]
    fn queue_that_is_full_in_bytes_accepts_only_the_rest_of_its_batches() {
        let mut queue = ArchiveQueue::default();
        for _ in 0..2 {
            let rejected = queue.queue_parts(
                MonotonicTime::default(),
                [1, 2, 3, 2].map(create_part).into(),
                2 * PART_BYTES,
            );
            assert_eq!(Vec::from_iter(rejected.iter().map(|part| part.address.request)), [3]);
            assert_eq!(queue.take_task_parts().unwrap().len(), 3);
        }
    }
}
