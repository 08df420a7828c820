//! Compares the recycling of a shard's index with a model that scans every record.

use std::collections::BTreeMap;

use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::{StreamId, StreamRange};
use mergeledger_protocol::peer::{EntryId, StreamEntry};
use mergeledger_storage::LogLocation;
use mergeledger_types::{BlockNumber, NodeId, ShardId};
use proptest::prelude::*;

use super::{BlockOrigin, EffectsHeader, Frontier, RecordHeader, ShardLog};

#[derive(Clone, Debug)]
enum Action {
    /// Relocates the entry if it is already logged.
    LogEntry(EntryId),
    LogBlock(BlockNumber, Vec<EntryId>),
    RemoveBlock(BlockNumber),
    StartSegment,
    ConsumeEntry(EntryId),
    Recycle {
        checkpoint_block: BlockNumber,
        leased_block: BlockNumber,
    },
}

fn generate_entry_id() -> impl Strategy<Value = EntryId> {
    (0..3_u8, 1..3_u8, 1..8_u64).prop_map(|(epoch, writer, position)| {
        let (epoch, writer) = (ShardEpoch(epoch.into()), NodeId(writer.into()));
        EntryId { stream: StreamId { shard: ShardId(0), epoch, writer }, position }
    })
}

fn generate_action() -> impl Strategy<Value = Action> {
    let generate_block = || (1..16_u64).prop_map(BlockNumber);
    prop_oneof![
        3 => generate_entry_id().prop_map(Action::LogEntry),
        3 => (generate_block(), prop::collection::vec(generate_entry_id(), 0..3))
            .prop_map(|(block, ids)| Action::LogBlock(block, ids)),
        1 => generate_block().prop_map(Action::RemoveBlock),
        2 => Just(Action::StartSegment),
        2 => generate_entry_id().prop_map(Action::ConsumeEntry),
        2 => (generate_block(), generate_block()).prop_map(|(checkpoint_block, leased_block)| {
            Action::Recycle { checkpoint_block, leased_block }
        }),
    ]
}

fn create_range(&EntryId { stream, position }: &EntryId) -> StreamRange {
    let last_hash = StreamEntry::compute_hash(0, &[]);
    StreamRange { stream, first_position: position, last_position: position, last_hash }
}

#[derive(Default)]
struct Model {
    log: ShardLog,
    active_segment: u64,
    frontier: Frontier,
    entry_segments: BTreeMap<EntryId, u64>,
    /// The segment and the entries of each block.
    blocks: BTreeMap<BlockNumber, (u64, Vec<EntryId>)>,
}

impl Model {
    fn apply_action(&mut self, action: Action) {
        let location = LogLocation { segment: self.active_segment, ..LogLocation::default() };
        match action {
            Action::LogEntry(id) => {
                let header = RecordHeader::Entry { id, previous_hash: 0 };
                match self.entry_segments.insert(id, location.segment) {
                    Some(_) => self.log.mark_durable(&header, location),
                    None => self.log.recover_record(header, location, &[]),
                }
            }
            Action::LogBlock(block, ids) => {
                let ranges = ids.iter().map(create_range).collect();
                let header =
                    RecordHeader::CopiedEffects(EffectsHeader { shard: ShardId(0), block, ranges });
                self.log.recover_record(header, location, &[]);
                self.blocks.insert(block, (location.segment, ids));
            }
            Action::RemoveBlock(block) => {
                self.log.remove_block(block);
                self.blocks.remove(&block);
            }
            Action::StartSegment => self.active_segment += 1,
            Action::ConsumeEntry(id) => self.frontier.consume_range(&create_range(&id)),
            Action::Recycle { checkpoint_block, leased_block } => {
                self.verify_recycling(checkpoint_block, leased_block)
            }
        }
    }

    fn verify_recycling(&mut self, checkpoint_block: BlockNumber, leased_block: BlockNumber) {
        let Self { log, active_segment, frontier, entry_segments, blocks } = self;
        let entries = entry_segments.iter().filter(|(id, _)| !frontier.contains_entry(**id));
        let block_segments = blocks.range(checkpoint_block + 1..).map(|(_, block)| block.0);
        let needed_segment = entries.map(|(_, &segment)| segment).chain(block_segments).min();
        assert_eq!(log.find_oldest_needed_segment(checkpoint_block, frontier), needed_segment);

        let leased_segment = log.find_oldest_segment_from(leased_block).unwrap_or(*active_segment);
        for (block, (segment, ids)) in blocks.range(leased_block..) {
            let mut segments = ids.iter().filter_map(|id| entry_segments.get(id)).chain([segment]);
            assert!(segments.all(|&it| it >= leased_segment), "block {block} is not leased");
        }

        let first_kept_segment = leased_segment.min(needed_segment.unwrap_or(u64::MAX));
        log.remove_segments_before(first_kept_segment);
        entry_segments.retain(|&id, &mut segment| {
            assert_eq!(log.is_entry_durable(id), segment >= first_kept_segment, "{id:?}");
            segment >= first_kept_segment
        });
        blocks.retain(|_, block| block.0 >= first_kept_segment);
        let mut remainder = log.clone();
        for &block in blocks.keys().rev() {
            assert_eq!(remainder.find_last_block(), Some(block));
            remainder.remove_block(block);
        }
        assert_eq!(remainder.find_last_block(), None);
    }
}

proptest! {
    #[test]
    fn recycling_keeps_every_needed_or_leased_record(
        actions in prop::collection::vec(generate_action(), 0..200),
    ) {
        let mut model = Model::default();
        actions.into_iter().for_each(|action| model.apply_action(action));
    }
}

#[test]
fn stored_effects_headers_decode_with_their_origin() {
    let cases: [(&[u8], _); 3] = [
        (&[1, 5, 6, 0], BlockOrigin::Copied),
        (&[2, 5, 6, 0, 3, 7, 1, 4], BlockOrigin::Executed),
        (&[3, 5, 6, 0], BlockOrigin::Executed),
    ];
    for (bytes, expected) in cases {
        let (header, mut log) = (mergeledger_protocol::decode(bytes).unwrap(), ShardLog::default());
        log.recover_record(header, LogLocation { segment: 1, offset: 0, length: 0 }, &[]);
        assert_eq!(log.find_link(BlockNumber(6)).unwrap().1, expected);
    }
}
