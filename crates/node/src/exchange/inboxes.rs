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
    inboxes: BTreeMap<(RoundId, ShardId), PartialInbox>,
}

struct PartialInbox {
    messages: Inbox,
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
        let mut inboxes: Vec<Option<PartialInbox>> = (bundle.destinations.iter())
            .map(|&destination| {
                let inbox = self.inboxes.remove(&(round, destination));
                is_needed(destination, round.block)
                    .then(|| inbox.unwrap_or_else(|| PartialInbox::new(shard_count)))
            })
            .collect();
        for (source_index, destination_index, message) in unpack_bundle(bundle) {
            let source = bundle.sources[source_index];
            if let Some(inbox) = &mut inboxes[destination_index]
                && !inbox.is_covered[source.to_index()]
            {
                inbox.messages.insert_message(source, &bundle.payload, message);
            }
        }
        for (&destination, inbox) in bundle.destinations.iter().zip(inboxes) {
            let Some(mut inbox) = inbox else { continue };
            for source in &bundle.sources {
                let was_covered = std::mem::replace(&mut inbox.is_covered[source.to_index()], true);
                inbox.missing_count -= usize::from(!was_covered);
            }
            self.inboxes.insert((round, destination), inbox);
        }
    }

    pub fn take_inbox(&mut self, destination: ShardId, round: RoundId) -> Option<Inbox> {
        let key = (round, destination);
        if self.inboxes.get(&key)?.missing_count > 0 {
            return None;
        }
        self.inboxes.remove(&key).map(|inbox| inbox.messages)
    }

    pub fn iter_missing_sources(
        &self,
        destination: ShardId,
        round: RoundId,
        shard_count: ShardCount,
    ) -> impl Iterator<Item = ShardId> {
        let inbox = self.inboxes.get(&(round, destination));
        shard_count
            .iter_shards()
            .filter(move |source| inbox.is_none_or(|inbox| !inbox.is_covered[source.to_index()]))
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.inboxes = self.inboxes.split_off(&(get_first_round(block), ShardId(0)));
    }
}

impl PartialInbox {
    fn new(shard_count: ShardCount) -> Self {
        let source_count = shard_count.to_usize();
        Self {
            messages: Inbox::default(),
            is_covered: vec![false; source_count],
            missing_count: source_count,
        }
    }
}
