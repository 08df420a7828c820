//! Where each demand is in the messages.
//!
//! The demands of a block's input, of its deferred queue and of its settlement round are sent apart.
//! Each is a *part*, and an owner reads a source's messages as one, with the later parts first. Parts
//! share no demand. An *entry number* counts the demands of all parts in message order.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{ShardCount, ShardId};

use crate::delta::DemandKind;
use crate::demand::DemandKey;
use crate::message::EntryOffsets;
use crate::priority::Rank;
use crate::sort::{convert_counts_to_offsets, sort_by_radix};

/// Demands are grouped by this many low bits of their asset. Assets that share them only cause
/// more group headers.
const SORTED_ASSET_BIT_COUNT: u32 = 5;

#[derive(Default)]
pub struct DemandLayout {
    /// Of all parts.
    offsets: EntryOffsets,
    parts: Vec<LayoutPart>,
}

/// Its indices and entry numbers start at 0.
pub struct LayoutPart {
    first_demand_index: u32,
    pub offsets: EntryOffsets,
    /// By entry number.
    pub demand_indices: Vec<u32>,
    /// By demand index.
    entry_numbers: Vec<u32>,
    /// By demand index.
    destinations: Vec<ShardId>,
}

impl LayoutPart {
    /// Orders the demands by destination, rank, kind, asset and first use.
    pub fn new(keys: &[DemandKey], shard_count: ShardCount) -> Self {
        let mut cursors = vec![0; shard_count.to_usize()];
        let (mut any_class_bits, mut common_class_bits) = (0, u64::MAX);
        let destinations = Vec::from_iter(keys.iter().map(|key| {
            any_class_bits |= key.class.get_group();
            common_class_bits &= key.class.get_group();
            shard_count.get_account_shard(key.account)
        }));
        destinations.iter().for_each(|destination| cursors[destination.to_index()] += 1);
        convert_counts_to_offsets(&mut cursors);
        let (mut demand_indices, mut entry_numbers) = (vec![0; keys.len()], vec![0; keys.len()]);
        let mut add_entry = |index: u32| {
            let cursor = &mut cursors[destinations[index as usize].to_index()];
            (demand_indices[*cursor as usize], entry_numbers[index as usize]) = (index, *cursor);
            *cursor += 1;
        };
        if any_class_bits == common_class_bits {
            (0..keys.len() as u32).for_each(add_entry);
        } else {
            sort_by_group(keys).iter().for_each(|entry| add_entry(entry.1));
        }
        let offsets = EntryOffsets { ends: cursors };
        Self { first_demand_index: 0, offsets, demand_indices, entry_numbers, destinations }
    }
}

/// Returns the indices of `keys` by rank, kind and asset, each after its sort key.
fn sort_by_group(keys: &[DemandKey]) -> Vec<(u32, u32)> {
    const KIND_COUNT: u32 = DemandKind::ALL.len() as u32;
    const _: () = assert!((Rank::COUNT as u32 * KIND_COUNT) << SORTED_ASSET_BIT_COUNT < 1 << 16);
    let get_key = |&DemandKey { class, .. }: &DemandKey| {
        let group = u32::from(class.get_rank().0) * KIND_COUNT + class.get_kind() as u32;
        group << SORTED_ASSET_BIT_COUNT | (class.get_asset().0 % (1 << SORTED_ASSET_BIT_COUNT))
    };
    let mut entries = Vec::from_iter(keys.iter().map(get_key).zip(0..));
    // Most blocks have one rank, so the differences take one pass of the sort.
    let (min_key, max_key) =
        entries.iter().fold((u32::MAX, 0), |(min, max), it| (min.min(it.0), max.max(it.0)));
    sort_by_radix(&mut entries, max_key.saturating_sub(min_key) + 1, |entry| entry.0 - min_key);
    entries
}

impl DemandLayout {
    /// The demand indices of `part` follow all others, and its entries precede them.
    pub fn push_part(&mut self, part: LayoutPart) {
        let (first_demand_index, ends) = (self.get_demand_count() as u32, &mut self.offsets.ends);
        ends.resize(part.offsets.ends.len(), 0);
        ends.iter_mut().zip(&part.offsets.ends).for_each(|(end, part_end)| *end += part_end);
        self.parts.push(LayoutPart { first_demand_index, ..part });
    }

    pub fn get_demand_count(&self) -> usize {
        self.offsets.ends.last().map_or(0, |&end| end as usize)
    }

    #[inline]
    pub fn get_entry_number(&self, demand_index: u32) -> u32 {
        let (owner, entry_index) = self.locate_demand(demand_index);
        self.offsets.get_range(owner).start as u32 + entry_index
    }

    /// Returns the entry numbers of the message to `owner`.
    pub fn get_entry_range(&self, owner: ShardId) -> Range<usize> {
        self.offsets.get_range(owner)
    }

    /// Returns the index of a demand that a received record names.
    #[inline]
    pub fn find_demand(&self, owner: ShardId, entry_index: u32) -> Result<u32, DecodeError> {
        let mut index = entry_index as usize;
        for part in self.parts.iter().rev() {
            let numbers = part.offsets.get_range(owner);
            if index < numbers.len() {
                return Ok(part.first_demand_index + part.demand_indices[numbers.start + index]);
            }
            index -= numbers.len();
        }
        let expected = 0..self.offsets.get_range(owner).len();
        Err(DecodeError::from_value("entry index", entry_index, expected))
    }

    /// Returns the demand's owner, and its index in the message to that owner.
    #[inline]
    pub fn locate_demand(&self, demand_index: u32) -> (ShardId, u32) {
        let part_index = self.parts.iter().rposition(|it| it.first_demand_index <= demand_index);
        let (part, later_parts) = (self.parts[part_index.unwrap_or(0)..].split_first())
            .expect("every demand is in a part");
        let index = (demand_index - part.first_demand_index) as usize;
        let owner = part.destinations[index];
        let preceding_count: usize =
            later_parts.iter().map(|it| it.offsets.get_range(owner).len()).sum();
        let first_number = part.offsets.get_range(owner).start as u32;
        (owner, part.entry_numbers[index] - first_number + preceding_count as u32)
    }
}
