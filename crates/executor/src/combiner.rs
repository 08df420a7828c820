//! The demand round at the requester: combines the deltas of payments into one demand per key and rank.

mod concatenation;
mod planned;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{AccountId, BodyView, Leg, MAX_AMOUNT, ShardCount, ShardId};

pub use self::planned::PlannedDeltas;
use crate::delta::{Delta, DemandKind, Key, collect_deltas, compute_netted_amounts, split_leg};
use crate::demand::{DemandAmounts, DemandClass, DemandKey, Demands, LimitDemand, WideAmounts};
use crate::hash::{HashSeed, find_first_uses};
use crate::message::{EntryOffsets, Messages};
use crate::options::ExecutionOptions;
use crate::priority::{Rank, Tier};
use crate::release::held_changes::HeldChanges;
use crate::sort::{convert_counts_to_offsets, sort_by_radix};
use crate::worklist::{Position, Worklist};

/// Demands are grouped by this many low bits of their asset. Assets that share them only cause
/// more group headers.
const SORTED_ASSET_BIT_COUNT: u32 = 5;

/// With netting, marks the amount of a link as an index into `wide_links`.
const WIDE_LINK_FLAG: u64 = MAX_AMOUNT + 1;

/// Links one delta of a payment to its demand.
#[derive(Clone, Copy, Default)]
pub struct DeltaLink {
    pub position: Position,
    /// Demands are numbered in order of first use, so a scan of the links reads them in order.
    pub demand_index: u32,
    /// With netting, see [`CombinedDemands::get_amounts`]. Otherwise gross and saturated.
    pub amount: u64,
}

/// Where each demand is in the messages. An *entry number* counts demands in message order.
#[derive(Default)]
pub struct DemandLayout {
    offsets: EntryOffsets,
    /// By entry number.
    demand_indices: Vec<u32>,
    /// By demand index.
    entry_numbers: Vec<u32>,
    /// By demand index.
    destinations: Vec<ShardId>,
}

#[derive(Default)]
pub struct CombinedDemands {
    pub layout: DemandLayout,
    /// By demand index.
    pub keys: Vec<DemandKey>,
    /// Those of the settlement round, and then the others in order of position. Within
    /// another payment, they are in the order of [`collect_deltas`].
    pub links: Vec<DeltaLink>,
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

    /// Returns the amounts and the number of links by demand index. With netting, a demand is wide if
    /// it has a wide link, or if its total reaches [`WIDE_LINK_FLAG`].
    fn sum_links(&self, has_netting: bool) -> (Vec<DemandAmounts>, Vec<u32>, Vec<WideAmounts>) {
        let mut amounts = vec![DemandAmounts { total: 0, smallest: u64::MAX }; self.keys.len()];
        let (mut counts, mut wide_amounts) =
            (vec![0; amounts.len()], Vec::with_capacity(self.wide_links.len()));
        for link in &self.links {
            counts[link.demand_index as usize] += 1;
            let amounts = &mut amounts[link.demand_index as usize];
            let total = amounts.total.saturating_add(link.amount);
            if (total < WIDE_LINK_FLAG && amounts.get_wide_index().is_none()) || !has_netting {
                *amounts = DemandAmounts { total, smallest: amounts.smallest.min(link.amount) };
                continue;
            }
            if amounts.get_wide_index().is_none() {
                let smallest = amounts.smallest.min(amounts.total).into();
                let narrow = LimitDemand { total: amounts.total.into(), smallest };
                *amounts = DemandAmounts::push_wide([narrow; 2], &mut wide_amounts);
            }
            let totals = &mut wide_amounts[amounts.total as usize];
            for (total, amount) in totals.iter_mut().zip(self.get_amounts(link.amount)) {
                total.add_amount(amount);
            }
        }
        (amounts, counts, wide_amounts)
    }
}

/// `max_delta_count` bounds the links of `payments`.
pub fn combine_deltas(
    worklist: Worklist,
    payments: impl Iterator<Item = (Position, Tier)>,
    max_delta_count: usize,
    options: ExecutionOptions,
) -> (CombinedDemands, Messages) {
    if max_delta_count == 0 {
        return (CombinedDemands::default(), Messages::new(options.shard_count));
    }
    combine_links(link_deltas(worklist, payments, max_delta_count, options), options)
}

/// Takes what [`link_deltas`] returns.
#[inline]
fn combine_links(
    (mut keys, mut links, wide_links): (Vec<DemandKey>, Vec<DeltaLink>, Vec<[u128; 2]>),
    options: ExecutionOptions,
) -> (CombinedDemands, Messages) {
    number_demands(&mut keys, &mut links, options.seed);
    let layout = DemandLayout::new(&keys, options.shard_count);
    let combined =
        CombinedDemands { layout, keys, links, wide_links, held_changes: HeldChanges::default() };
    let (amounts, counts, wide_amounts) = &combined.sum_links(options.has_netting());
    let DemandLayout { offsets: EntryOffsets { ends }, demand_indices: order, .. } =
        &combined.layout;
    let counts = options.has_counts().then_some(&counts[..]);
    let messages = Demands { keys: &combined.keys, amounts, counts, wide_amounts, order, ends }
        .encode_messages();
    (combined, messages)
}

/// Returns each delta's key and its link, which has no demand index yet, and the wide links.
#[inline(never)]
fn link_deltas(
    worklist: Worklist,
    payments: impl Iterator<Item = (Position, Tier)>,
    max_delta_count: usize,
    options: ExecutionOptions,
) -> (Vec<DemandKey>, Vec<DeltaLink>, Vec<[u128; 2]>) {
    // The spare capacity takes the deferred queue's links without a reallocation.
    let mut links = Vec::with_capacity(max_delta_count + max_delta_count / 16);
    let mut keys = Vec::with_capacity(max_delta_count);
    let (mut deltas, mut wide_links) = (Vec::new(), Vec::new());
    // Beyond two per payment, every second link may be netted, as those of a payee's fee are.
    wide_links.reserve(max_delta_count.saturating_sub(2 * payments.size_hint().0));
    for (position, tier) in payments {
        let item = worklist.get_item(position);
        let rank = Rank::new(item.age, tier);
        let create_key = |Delta { key: Key { account, side, asset }, .. }| DemandKey {
            account,
            class: DemandClass::new(rank, asset, side),
        };
        let create_link = |delta: Delta| DeltaLink {
            position,
            demand_index: 0,
            amount: delta.get_saturated_amount(),
        };
        match item.get_body() {
            BodyView::Plain(leg) => {
                let [debit, credit] = split_leg(leg);
                keys.extend([create_key(debit), create_key(credit)]);
                links.extend([create_link(debit), create_link(credit)]);
            }
            BodyView::Transfer { legs, .. } => {
                let (first_link, mut account_bits, mut total) = (links.len(), [0; 2], 0u64);
                for &leg in legs {
                    total = total.saturating_add(leg.amount);
                    for (delta, bits) in split_leg(leg).into_iter().zip(&mut account_bits) {
                        keys.push(create_key(delta));
                        links.push(create_link(delta));
                        let bit = compute_account_bit(delta.key.account);
                        if *bits & bit != 0 {
                            merge_last_link(&mut keys, &mut links, first_link);
                        }
                        *bits |= bit;
                    }
                }
                let shared_bits = account_bits[0] & account_bits[1];
                if options.has_netting() && (shared_bits != 0 || total >= WIDE_LINK_FLAG) {
                    let (links, keys) = (&mut links[first_link..], &keys[first_link..]);
                    net_links(links, keys, legs, shared_bits, &mut wide_links);
                }
            }
            BodyView::Other(_) => {
                collect_deltas(item, &mut deltas);
                keys.extend(deltas.iter().copied().map(create_key));
                links.extend(deltas.iter().copied().map(create_link));
            }
        }
    }
    (keys, links, wide_links)
}

/// Adds the last link to an earlier one with the same key, if there is one from `first_link` on.
#[cold]
fn merge_last_link(keys: &mut Vec<DemandKey>, links: &mut Vec<DeltaLink>, first_link: usize) {
    let last_link = keys.len() - 1;
    if let Some(index) = (first_link..last_link).find(|&index| keys[index] == keys[last_link]) {
        links[index].amount = links[index].amount.saturating_add(links[last_link].amount);
        keys.pop();
        links.pop();
    }
}

/// Takes the key of each link. Keeps the first use of each key, and sets the links' demand indices.
#[inline(never)]
fn number_demands(keys: &mut Vec<DemandKey>, links: &mut [DeltaLink], seed: HashSeed) {
    let first_uses = find_first_uses(keys, |key| [key.account.0, key.class.0], seed);
    let (link_keys, links) = (&mut keys[..first_uses.len()], &mut links[..first_uses.len()]);
    let mut key_count = 0;
    for (index, &first_use) in first_uses.iter().enumerate() {
        // Without a branch, because it is unpredictable which keys are new.
        links[index].demand_index = key_count as u32;
        link_keys[key_count] = link_keys[index];
        key_count += usize::from(first_use as usize == index);
    }
    for (index, &first_use) in first_uses.iter().enumerate() {
        links[index].demand_index = links[first_use as usize].demand_index;
    }
    keys.truncate(key_count);
}

/// Only an account whose bit is on both sides of a payment can be netted.
#[inline(always)]
fn compute_account_bit(account: AccountId) -> u64 {
    1 << (account.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 58)
}

/// Nets `links`, which are those of `legs`.
#[inline(never)]
fn net_links(
    links: &mut [DeltaLink],
    keys: &[DemandKey],
    legs: &[Leg],
    shared_bits: u64,
    wide_links: &mut Vec<[u128; 2]>,
) {
    for (link, key) in links.iter_mut().zip(keys.iter().map(|key| key.to_key())) {
        if shared_bits & compute_account_bit(key.account) == 0 && link.amount < WIDE_LINK_FLAG {
            continue;
        }
        let amounts @ [net_amount, gross_amount] = compute_netted_amounts(legs, key);
        if net_amount != gross_amount || link.amount >= WIDE_LINK_FLAG {
            link.amount = WIDE_LINK_FLAG + wide_links.len() as u64;
            wide_links.push(amounts);
        }
    }
}

impl DemandLayout {
    /// Orders the demands by destination, rank, kind, asset and first use.
    fn new(keys: &[DemandKey], shard_count: ShardCount) -> Self {
        let destinations: Vec<_> =
            keys.iter().map(|key| shard_count.get_account_shard(key.account)).collect();
        let mut cursors = vec![0; shard_count.to_usize()];
        destinations.iter().for_each(|destination| cursors[destination.to_index()] += 1);
        convert_counts_to_offsets(&mut cursors);
        let (mut demand_indices, mut entry_numbers) = (vec![0; keys.len()], vec![0; keys.len()]);
        for index in sort_by_group(keys) {
            let cursor = &mut cursors[destinations[index as usize].to_index()];
            (demand_indices[*cursor as usize], entry_numbers[index as usize]) = (index, *cursor);
            *cursor += 1;
        }
        Self {
            offsets: EntryOffsets { ends: cursors },
            demand_indices,
            entry_numbers,
            destinations,
        }
    }

    pub fn get_demand_count(&self) -> usize {
        self.demand_indices.len()
    }

    #[inline]
    pub fn get_entry_number(&self, demand_index: u32) -> u32 {
        self.entry_numbers[demand_index as usize]
    }

    /// Returns the entry numbers of the message to `owner`.
    pub fn get_entry_range(&self, owner: ShardId) -> std::ops::Range<usize> {
        self.offsets.get_range(owner)
    }

    /// Returns the index of a demand that a received record names.
    #[inline]
    pub fn find_demand(&self, owner: ShardId, entry_index: u32) -> Result<u32, DecodeError> {
        Ok(self.demand_indices[self.offsets.get_entry_number(owner, entry_index)?])
    }

    /// Returns the demand's owner, and its index in the message to that owner.
    #[inline]
    pub fn locate_demand(&self, demand_index: u32) -> (ShardId, u32) {
        let owner = self.destinations[demand_index as usize];
        let first_number = self.offsets.get_range(owner).start as u32;
        (owner, self.entry_numbers[demand_index as usize] - first_number)
    }
}

/// Returns the indices of `keys` by rank, kind and asset. A first pass in one asset is already in order.
fn sort_by_group(keys: &[DemandKey]) -> Vec<u32> {
    const KIND_COUNT: u32 = DemandKind::ALL.len() as u32;
    let mut indices: Vec<u32> = (0..keys.len() as u32).collect();
    if !keys.is_sorted_by_key(|key| key.class.get_group()) {
        sort_by_radix(
            &mut indices,
            (u32::from(Rank::COUNT) * KIND_COUNT) << SORTED_ASSET_BIT_COUNT,
            |&index| {
                let class = keys[index as usize].class;
                (u32::from(class.get_rank().0) * KIND_COUNT + class.get_kind() as u32)
                    << SORTED_ASSET_BIT_COUNT
                    | (class.get_asset().0 % (1 << SORTED_ASSET_BIT_COUNT))
            },
        );
    }
    indices
}
