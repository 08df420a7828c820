//! Bounds on the keys of one shard's records in one log segment, so that recycling visits only that
//! segment's part of the index.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::peer::EntryId;
use mergeledger_types::BlockNumber;

use super::RecordHeader;

/// The ranges only grow, and may include the keys of records in other segments.
#[derive(Clone, Default)]
pub(super) struct SegmentKeys {
    pub position_ranges: BTreeMap<StreamId, RangeInclusive<u64>>,
    pub block_range: Option<RangeInclusive<BlockNumber>>,
    /// The last block that has its effects or one of its entries in the segment.
    pub last_dependent_block: Option<BlockNumber>,
}

impl SegmentKeys {
    pub fn include_record(&mut self, header: &RecordHeader) {
        if let RecordHeader::Entry { id: EntryId { stream, position }, .. } = *header {
            include_key(
                self.position_ranges.entry(stream).or_insert(position..=position),
                position,
            );
        }
        if let Some(block) = header.get_block() {
            include_key(self.block_range.get_or_insert(block..=block), block);
        }
    }
}

fn include_key<K: Copy + Ord>(range: &mut RangeInclusive<K>, key: K) {
    *range = key.min(*range.start())..=key.max(*range.end());
}
