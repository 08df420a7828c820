//! The parts whose IDs may be in locally deleted blocks.
//!
//! They are apart from the cold queues, so that an archive that does not answer holds up no other
//! ID, not even one of the same connection.

use std::collections::VecDeque;

use super::batch_part::BatchPart;

/// IDs of one block share their requests, so a task takes more of them than a check on disk.
const TASK_ID_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct ArchiveQueue {
    parts: VecDeque<BatchPart>,
    memory_bytes: usize,
}

impl ArchiveQueue {
    /// Returns the parts that find the queue at `max_bytes`. The rest of a queued batch is accepted,
    /// because a rejection makes the client resend the whole batch. The cold queues bound that rest.
    pub fn queue_parts(&mut self, parts: Vec<BatchPart>, max_bytes: usize) -> Vec<BatchPart> {
        let mut rejected_parts = Vec::new();
        for part in parts {
            if self.memory_bytes < max_bytes
                || self.parts.iter().any(|it| it.address == part.address)
            {
                self.memory_bytes += part.get_memory_bytes();
                self.parts.push_back(part);
            } else {
                rejected_parts.push(part);
            }
        }
        rejected_parts
    }

    /// Returns the parts of the next task, if there are any.
    pub fn take_task_parts(&mut self) -> Option<Vec<BatchPart>> {
        let (mut parts, mut id_count) = (Vec::new(), 0);
        while let Some(part) = self.parts.pop_front_if(|_| id_count < TASK_ID_COUNT) {
            id_count += part.ids.len();
            self.memory_bytes -= part.get_memory_bytes();
            parts.push(part);
        }
        (!parts.is_empty()).then_some(parts)
    }

    pub fn take_all_parts(&mut self) -> VecDeque<BatchPart> {
        std::mem::take(self).parts
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Body, MonotonicTime, Operation, PaymentId};

    use super::*;
    use crate::outgoing::ReplyAddress;

    const PART_BYTES: usize = 100_000;

    fn create_part(request: u64) -> BatchPart {
        let operations = [Operation { id: PaymentId(1), body: Body::Cancel }].into_iter().collect();
        let (address, bytes) =
            (ReplyAddress { connection: 1, request }, vec![0; PART_BYTES].into());
        BatchPart::from_batch(address, bytes, &operations, 0, MonotonicTime::default())
    }

    #[test]
    fn queue_that_is_full_in_bytes_accepts_only_the_rest_of_its_batches() {
        let mut queue = ArchiveQueue::default();
        for _ in 0..2 {
            let rejected = queue.queue_parts([1, 2, 3, 2].map(create_part).into(), 2 * PART_BYTES);
            assert_eq!(Vec::from_iter(rejected.iter().map(|part| part.address.request)), [3]);
            assert_eq!(queue.take_task_parts().unwrap().len(), 3);
        }
    }
}
