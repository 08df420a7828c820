//! The demand round at the requester: combines the deltas of payments into one demand per key and rank.

mod layout;
mod links;
mod planned;

use std::ops::Range;

pub use self::layout::DemandLayout;
use self::layout::LayoutPart;
use self::links::WIDE_LINK_FLAG;
pub use self::links::{DeltaLink, LinkList};
use crate::demand::{DemandAmounts, DemandKey, DemandSum, Demands, LimitDemand, WideAmounts};
use crate::hash::{HashSeed, hash_key};
use crate::message::Messages;
use crate::options::ExecutionOptions;
use crate::priority::Tier;
use crate::release::held_changes::HeldChanges;
use crate::table::prefetch_value;
use crate::worklist::{Position, Worklist};

/// At this load, few keys find another in their first slot.
const SLOTS_PER_LINK: usize = 4;
const SLOT_PREFETCH_DISTANCE: usize = 16;

/// A pass's demands. Each [part](layout) is appended, so no earlier one moves.
#[derive(Default)]
pub struct CombinedDemands {
    pub layout: DemandLayout,
    /// By demand index.
    pub keys: Vec<DemandKey>,
    /// Within a part, they are in order of position, except in that of the settlement round.
    pub links: Vec<DeltaLink>,
    /// The indices of each part's links.
    link_ranges: Vec<Range<usize>>,
    /// The amounts of the links that are netted, or above `MAX_AMOUNT`.
    wide_links: Vec<[u128; 2]>,
    /// Empty until the first grants arrive.
    pub held_changes: HeldChanges,
}

impl CombinedDemands {
    /// Returns the net and the gross amount of a link, indexed by `Limit`. Requires netting.
    #[inline(always)]
    pub fn get_amounts(&self, link_amount: u64) -> [u128; 2] {
        match link_amount.checked_sub(WIDE_LINK_FLAG) {
            Some(index) => self.wide_links[index as usize],
            None => [link_amount.into(); 2],
        }
    }

    /// Iterates over the link indices of each part, in the order in which payments are selected.
    pub fn iter_link_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.link_ranges.iter().rev().cloned()
    }

    /// Returns the link at `index` of the last part.
    pub fn get_last_part_link(&self, index: u32) -> &DeltaLink {
        &self.links[self.link_ranges.last().map_or(0, |range| range.start) + index as usize]
    }

    /// Combines `list` into a new part, and returns its messages.
    pub fn push_part(&mut self, mut list: LinkList, options: ExecutionOptions) -> Messages {
        let (sums, wide_amounts) = sum_links(&mut list, options.seed);
        let LinkList { keys, mut links, wide_links, wide_link_indices, .. } = list;
        let part = LayoutPart::new(&keys, options.shard_count);
        let (order, ends) = (&part.demand_indices, &part.offsets.ends);
        let messages =
            Demands { keys: &keys, sums: &sums, wide_amounts: &wide_amounts, order, ends }
                .encode_messages();
        self.layout.push_part(part);
        for (index, [_, gross_amount]) in wide_link_indices.into_iter().zip(&wide_links) {
            let amount = &mut links[index as usize].amount;
            *amount = match options.has_netting() {
                true => *amount + self.wide_links.len() as u64,
                false => (*gross_amount).try_into().unwrap_or(u64::MAX),
            };
        }
        self.link_ranges.push(self.links.len()..self.links.len() + links.len());
        if self.links.is_empty() {
            (self.keys, self.links, self.wide_links) = (keys, links, wide_links);
            return messages;
        }
        let first_index = self.keys.len() as u32;
        let renumber_link =
            |it: DeltaLink| DeltaLink { demand_index: first_index + it.demand_index, ..it };
        self.links.extend(links.into_iter().map(renumber_link));
        self.keys.extend(keys);
        self.wide_links.extend(wide_links);
        messages
    }

    /// Adds a part with the demands of `payments`, which have at most `max_link_count` links.
    pub fn add_payments(
        &mut self,
        worklist: Worklist,
        payments: impl Iterator<Item = (Position, Tier)>,
        max_link_count: usize,
        options: ExecutionOptions,
    ) -> Messages {
        if max_link_count == 0 {
            return Messages::new(options.shard_count);
        }
        // Beyond two per payment, every second link may be netted, as those of a payee's fee are.
        let wide_link_count = max_link_count.saturating_sub(2 * payments.size_hint().0);
        // The spare capacity takes the later parts without a reallocation.
        let spare_count =
            max_link_count / if worklist.input.may_have_other_bodies() { 3 } else { 16 };
        let mut list =
            LinkList::new(max_link_count + spare_count, wide_link_count + spare_count / 2, options);
        list.add_payments(worklist, payments);
        self.push_part(list, options)
    }
}

/// Keeps the first use of each key of `list`, and sets the links' demand indices. Returns the sums by
/// demand index. A demand is wide if it has a wide link, or if its total reaches `u64::MAX`.
fn sum_links(list: &mut LinkList, seed: HashSeed) -> (Vec<DemandSum>, Vec<WideAmounts>) {
    let mut sums = sum_narrow_links(&mut list.keys, &mut list.links, seed);
    let mut wide_amounts = Vec::with_capacity(list.wide_links.len());
    let mut add_amounts = |amounts: &mut DemandAmounts, link_amounts: [u128; 2]| {
        let index = amounts.get_wide_index().unwrap_or_else(|| {
            let smallest = amounts.smallest.min(amounts.total).into();
            wide_amounts.push([LimitDemand { total: amounts.total.into(), smallest }; 2]);
            wide_amounts.len() - 1
        });
        let [net, gross] = &mut wide_amounts[index];
        net.add_amount(link_amounts[0]);
        gross.add_amount(link_amounts[1]);
        *amounts = DemandAmounts::from_wide(gross.total, index);
    };
    if sums.iter().any(|sum| sum.amounts.total == u64::MAX) {
        std::hint::cold_path();
        let is_saturated = Vec::from_iter(sums.iter().map(|sum| sum.amounts.total == u64::MAX));
        for (sum, _) in sums.iter_mut().zip(&is_saturated).filter(|it| *it.1) {
            sum.amounts = DemandSum::EMPTY.amounts;
        }
        for link in list.links.iter().filter(|it| is_saturated[it.demand_index as usize]) {
            if link.amount < WIDE_LINK_FLAG {
                add_amounts(&mut sums[link.demand_index as usize].amounts, [link.amount.into(); 2]);
            }
        }
    }
    for (&index, &amounts) in list.wide_link_indices.iter().zip(&list.wide_links) {
        add_amounts(&mut sums[list.links[index as usize].demand_index as usize].amounts, amounts);
    }
    (sums, wide_amounts)
}

/// Like [`sum_links`], but only counts the wide links, and saturates.
#[inline(never)]
fn sum_narrow_links(
    keys: &mut Vec<DemandKey>,
    links: &mut [DeltaLink],
    seed: HashSeed,
) -> Vec<DemandSum> {
    let mut slots = vec![u32::MAX; links.len() * SLOTS_PER_LINK];
    let mut sums = vec![DemandSum::EMPTY; links.len()];
    let (link_keys, mut demand_count) = (&mut keys[..links.len()], 0);
    for (link, key) in links.iter_mut().zip(&*link_keys) {
        let hash = hash_key(key.account.0, key.class.0, seed);
        link.demand_index = (((hash >> 32) * slots.len() as u64) >> 32) as u32;
    }
    for index in 0..links.len() {
        if let Some(later_link) = links.get(index + SLOT_PREFETCH_DISTANCE) {
            prefetch_value(&slots[later_link.demand_index as usize]);
        }
        let (key, link) = (link_keys[index], &mut links[index]);
        // It is unpredictable which keys are new, so an empty slot names this copy of the key.
        link_keys[demand_count as usize] = key;
        let mut slot_index = link.demand_index as usize;
        let demand_index = loop {
            let demand_index = slots[slot_index].min(demand_count);
            if link_keys[demand_index as usize] == key {
                slots[slot_index] = demand_index;
                break demand_index;
            }
            slot_index = if slot_index == 0 { slots.len() } else { slot_index } - 1;
        };
        demand_count += u32::from(demand_index == demand_count);
        link.demand_index = demand_index;
        let DemandSum { amounts, count } = &mut sums[demand_index as usize];
        let narrow_amount = link.amount.cast_signed().max(0).cast_unsigned();
        amounts.total = amounts.total.saturating_add(narrow_amount);
        amounts.smallest = amounts.smallest.min(link.amount);
        *count += 1;
    }
    keys.truncate(demand_count as usize);
    sums.truncate(demand_count as usize);
    sums
}
