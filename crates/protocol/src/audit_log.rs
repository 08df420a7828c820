//! The record of who changed credentials, assets and membership, and its form in a backup.

use std::sync::Arc;

use mergeledger_types::{Actor, Actors, BlockNumber};
use serde::{Deserialize, Serialize};

/// The most events in one response.
pub const MAX_AUDIT_PAGE_SIZE: usize = 1000;

/// It is text, so that it outlives the encodings of commands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEvent {
    /// The first block after the change.
    pub first_block: BlockNumber,
    /// The sequencer leader's clock, since the Unix epoch.
    pub timestamp_micros: u64,
    /// The name of the certificate that requested the change.
    pub actor: String,
    /// Such as `create_token`.
    pub change: String,
    /// The name or ID of what was changed.
    pub subject: String,
    pub details: String,
}

/// Both lists are append-only, and a restore keeps them. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditLog {
    pub actors: Actors,
    pub events: Arc<Vec<AuditEvent>>,
}

/// The ends of the lists of an [`AuditLog`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditLogTail {
    actors: ListTail<Actor>,
    events: ListTail<AuditEvent>,
}

/// Items with their indices.
type ListTail<T> = Vec<(usize, T)>;

impl AuditLog {
    pub fn is_empty(&self) -> bool {
        self.actors.0.is_empty() && self.events.is_empty()
    }

    /// Returns the records whose first block is `first_block` or a later one.
    pub fn copy_tail(&self, first_block: BlockNumber) -> AuditLogTail {
        AuditLogTail {
            actors: copy_list_tail(&self.actors.0, |actor| actor.first_block < first_block),
            events: copy_list_tail(&self.events, |event| event.first_block < first_block),
        }
    }

    /// Appends the records that continue the lists. `tails` may overlap, and have any order.
    pub fn append_tails<'a>(&mut self, tails: impl Iterator<Item = &'a AuditLogTail> + Clone) {
        append_items(&mut self.actors.0, tails.clone().flat_map(|tail| &tail.actors));
        append_items(&mut self.events, tails.flat_map(|tail| &tail.events));
    }
}

fn copy_list_tail<T: Clone>(list: &[T], is_earlier: impl Fn(&T) -> bool) -> ListTail<T> {
    let first_index = list.partition_point(is_earlier);
    (first_index..).zip(list[first_index..].iter().cloned()).collect()
}

fn append_items<'a, T: Clone + 'a>(
    list: &mut Arc<Vec<T>>,
    items: impl Iterator<Item = &'a (usize, T)>,
) {
    let mut items = Vec::from_iter(items);
    items.sort_by_key(|(index, _)| *index);
    for (index, item) in items {
        if *index == list.len() {
            Arc::make_mut(list).push(item.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log(last_block: u64) -> AuditLog {
        let create_event = |block| {
            let (timestamp_micros, actor, change, subject, details) = Default::default();
            let first_block = BlockNumber(block);
            AuditEvent { first_block, timestamp_micros, actor, change, subject, details }
        };
        let events = Arc::new((1..=last_block).map(create_event).collect());
        AuditLog { events, ..AuditLog::default() }
    }

    #[test]
    fn tails_extend_a_log_in_any_order_up_to_a_gap() {
        let tails = [(9, 8), (6, 4), (4, 2)]
            .map(|(last_block, first)| create_log(last_block).copy_tail(BlockNumber(first)));
        let mut log = create_log(2);
        log.append_tails(tails.iter());
        assert_eq!(log, create_log(6));
    }
}
