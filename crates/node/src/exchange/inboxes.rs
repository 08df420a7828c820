//! Received messages. Silence never means empty: a round is complete for a shard only when bundles
//! have covered every source.

use std::collections::BTreeMap;

use mergeledger_executor::Inbox;
use mergeledger_protocol::peer::{ExchangeBundle, RoundId};
use mergeledger_types::{BlockNumber, ShardCount, ShardId};

use super::bundle::unpack_bundle;
use super::get_first_round;

#[derive(Default)]
pub(super) struct Inboxes {
    rounds: BTreeMap<RoundId, RoundInboxes>,
}

/// Sorted by destination. A taken inbox is `None`.
#[derive(Default)]
struct RoundInboxes(Vec<(ShardId, Option<PartialInbox>)>);

struct PartialInbox {
    messages: Inbox,
    byte_count: usize,
    /// Indexed by source.
    is_covered: Vec<bool>,
    missing_count: usize,
}

impl Inboxes {
    pub fn insert_bundle(
        &mut self,
        bundle: &ExchangeBundle,
        shard_count: ShardCount,
        is_needed: impl Fn(ShardId, BlockNumber) -> bool,
    ) {
        let round = bundle.round;
        let inboxes = self.rounds.entry(round).or_default();
        let mut has_needed_destination = false;
        for &destination in &bundle.destinations {
            let index = inboxes.find_index(destination).unwrap_or_else(|index| {
                inboxes.0.insert(index, (destination, None));
                index
            });
            let inbox = &mut inboxes.0[index].1;
            if is_needed(destination, round.block) {
                inbox.get_or_insert_with(|| PartialInbox::new(shard_count));
                has_needed_destination = true;
            } else {
                *inbox = None;
            }
        }
        if !has_needed_destination {
            if inboxes.is_empty() {
                self.rounds.remove(&round);
            }
            return;
        }
        let find_index = |&shard| inboxes.find_index(shard).expect("every destination is inserted");
        let indices = Vec::from_iter(bundle.destinations.iter().map(find_index));
        for (source_index, destination_index, message) in unpack_bundle(bundle) {
            let source = bundle.sources[source_index];
            if let Some(inbox) = &mut inboxes.0[indices[destination_index]].1
                && !inbox.is_covered[source.to_index()]
            {
                inbox.byte_count += message.len();
                inbox.messages.insert_message(source, &bundle.payload, message);
            }
        }
        for index in indices {
            let Some(inbox) = &mut inboxes.0[index].1 else { continue };
            for source in &bundle.sources {
                let was_covered = std::mem::replace(&mut inbox.is_covered[source.to_index()], true);
                inbox.missing_count -= usize::from(!was_covered);
            }
        }
    }

    pub fn take_inbox(&mut self, destination: ShardId, round: RoundId) -> Option<(Inbox, usize)> {
        let inboxes = self.rounds.get_mut(&round)?;
        let index = inboxes.find_index(destination).ok()?;
        let inbox = inboxes.0[index].1.take_if(|inbox| inbox.missing_count == 0)?;
        if inboxes.is_empty() {
            self.rounds.remove(&round);
        }
        Some((inbox.messages, inbox.byte_count))
    }

    pub fn iter_missing_sources(
        &self,
        destination: ShardId,
        round: RoundId,
        shard_count: ShardCount,
    ) -> impl Iterator<Item = ShardId> {
        let inbox = (self.rounds.get(&round))
            .and_then(|inboxes| inboxes.0[inboxes.find_index(destination).ok()?].1.as_ref());
        shard_count
            .iter_shards()
            .filter(move |source| inbox.is_none_or(|inbox| !inbox.is_covered[source.to_index()]))
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.rounds = self.rounds.split_off(&get_first_round(block));
    }
}

impl RoundInboxes {
    /// Inboxes are taken in ascending order, so the last one usually decides.
    fn is_empty(&self) -> bool {
        self.0.iter().rev().all(|(_, inbox)| inbox.is_none())
    }

    fn find_index(&self, destination: ShardId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&destination, |entry| entry.0)
    }
}

impl PartialInbox {
    fn new(shard_count: ShardCount) -> Self {
        let source_count = shard_count.to_usize();
        Self {
            messages: Inbox::default(),
            byte_count: 0,
            is_covered: vec![false; source_count],
            missing_count: source_count,
        }
    }
}
