//! A shard's open holds: a dense array, a hash index, and a bound on the expiry of each page.
//!
//! The order of the array is a function of the committed changes, and checkpoints keep it. So all
//! replicas choose the same holds for a block's expiries.

use std::collections::BTreeMap;

use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::prefetch::PrefetchSchedule;
use mergeledger_types::{AssetId, PaymentId};

use super::columns::{decode_hold_columns, encode_hold_columns};
use super::index::{HoldIndex, MAX_SLOT_COUNT, Slot};
use super::page::{OpenHold, PAGE_HOLD_COUNT, Page, hash_words};
use crate::hash::HashSeed;

pub struct HoldTable {
    pages: Vec<Page>,
    /// By page, at most its earliest expiry. A removal does not raise it, so it differs among replicas.
    expiry_bounds: Vec<u64>,
    /// The sum of the pages' heap memory.
    page_bytes: usize,
    hold_count: usize,
    index: HoldIndex,
    /// The sum of the holds' hashes.
    checksum: u64,
    /// Has no zero.
    remainders_by_asset: BTreeMap<AssetId, u128>,
}

/// The holds of a table at one block, without their index.
pub struct HoldCopy {
    pages: Vec<Page>,
    hold_count: usize,
    checksum: u64,
}

impl HoldCopy {
    /// Appends the number of holds, and then for each page a column of each of their words. Appends
    /// nothing without holds.
    ///
    /// # Panics
    /// If the holds do not match their checksum.
    pub fn encode_holds(&self, output: &mut Vec<u8>) {
        if self.hold_count == 0 {
            return;
        }
        encode_into(&self.hold_count, output);
        let (mut checksum, mut holds) = (0u64, Vec::with_capacity(PAGE_HOLD_COUNT));
        for (page_index, page) in self.pages.iter().enumerate() {
            holds.clear();
            let rows = 0..count_page_holds(self.hold_count, page_index);
            holds.extend(rows.map(|row| page.get_hold(row).to_words()));
            checksum = holds.iter().map(hash_words).fold(checksum, u64::wrapping_add);
            encode_hold_columns(&holds, output);
        }
        assert!(
            checksum == self.checksum,
            "memory is corrupt: open holds do not match their checksum"
        );
    }
}

impl HoldTable {
    pub fn new(seed: HashSeed) -> Self {
        Self {
            pages: Vec::new(),
            expiry_bounds: Vec::new(),
            page_bytes: 0,
            hold_count: 0,
            index: HoldIndex::with_capacity(0, seed),
            checksum: 0,
            remainders_by_asset: BTreeMap::new(),
        }
    }

    pub fn get_hold_count(&self) -> usize {
        self.hold_count
    }

    /// Is 0 without holds.
    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn get_remainders_by_asset(&self) -> &BTreeMap<AssetId, u128> {
        &self.remainders_by_asset
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.page_bytes
            + self.pages.capacity() * size_of::<Page>()
            + self.expiry_bounds.capacity() * size_of::<u64>()
            + self.index.get_memory_bytes()
    }

    pub fn contains_hold(&self, id: PaymentId) -> bool {
        self.find_slot(id).is_some()
    }

    #[inline]
    pub fn find_hold(&self, id: PaymentId) -> Option<OpenHold> {
        self.find_slot(id).map(|slot| self.get_hold(slot))
    }

    /// Overlaps the cache misses of lookups or changes of a list of IDs. A loop calls it with each
    /// `position` in ascending order. `get_id` returns `None` after the list.
    #[inline(always)]
    pub fn prefetch_later_holds(
        &self,
        position: usize,
        get_id: impl Fn(usize) -> Option<PaymentId>,
    ) {
        const DISTANCE: usize = 12;
        let list_ids = |distance| {
            PrefetchSchedule::new(distance, 8).select_indices(position).map_while(&get_id)
        };
        list_ids(3 * DISTANCE).for_each(|id| self.index.prefetch_id(id));
        for slot in list_ids(DISTANCE).filter_map(|id| self.index.guess_slot(id)) {
            let (page_index, row) = locate_slot(slot);
            self.pages[page_index].prefetch_hold(row);
        }
    }

    /// Iterates in the order of the array.
    pub fn iter_holds(&self) -> impl Iterator<Item = OpenHold> {
        (0..self.hold_count as Slot).map(|slot| self.get_hold(slot))
    }

    /// Iterates over the holds that have expired at `timestamp_micros`, in the order of the array.
    pub fn iter_due_holds(&self, timestamp_micros: u64) -> impl Iterator<Item = OpenHold> {
        let page_indices = (0..self.pages.len())
            .filter(move |&page_index| self.expiry_bounds[page_index] <= timestamp_micros);
        page_indices.flat_map(move |page_index| {
            self.pages[page_index]
                .iter_due_holds(count_page_holds(self.hold_count, page_index), timestamp_micros)
        })
    }

    /// Returns a time at or before the earliest expiry. It is after `timestamp_micros`, unless a
    /// hold has expired by then.
    pub fn compute_expiry_bound(&mut self, timestamp_micros: u64) -> Option<u64> {
        for page_index in 0..self.pages.len() {
            if self.expiry_bounds[page_index] <= timestamp_micros {
                let row_count = count_page_holds(self.hold_count, page_index);
                self.expiry_bounds[page_index] =
                    self.pages[page_index].compute_expiry_bound(row_count, timestamp_micros);
                if self.expiry_bounds[page_index] <= timestamp_micros {
                    break;
                }
            }
        }
        self.expiry_bounds.iter().copied().min()
    }

    /// Adds `hold`, or replaces the one with its ID.
    pub fn put_hold(&mut self, hold: &OpenHold) {
        let Some(slot) = self.find_slot(hold.id) else { return self.push_hold(hold) };
        self.add_to_totals(hold, 1);
        self.add_to_totals(&self.get_hold(slot), -1);
        self.store_hold(slot, hold);
    }

    fn push_hold(&mut self, hold: &OpenHold) {
        self.add_to_totals(hold, 1);
        if self.hold_count.is_multiple_of(PAGE_HOLD_COUNT) {
            let page = Page::new();
            self.page_bytes += page.get_heap_bytes();
            self.pages.push(page);
            self.expiry_bounds.push(u64::MAX);
        }
        self.hold_count += 1;
        self.fill_slot(self.hold_count as Slot - 1, hold);
    }

    fn fill_slot(&mut self, slot: Slot, hold: &OpenHold) {
        self.store_hold(slot, hold);
        self.index.insert_slot(slot, self.hold_count, |slot| get_id(&self.pages, slot));
    }

    /// Returns the slot of `id`, which must be open, after removing it from the totals and the index.
    fn vacate_slot(&mut self, id: PaymentId) -> Slot {
        let slot = self.index.remove_id(id, |slot| get_id(&self.pages, slot) == id);
        let slot = slot.unwrap_or_else(|| panic!("hold {id} is not open"));
        self.add_to_totals(&self.get_hold(slot), -1);
        slot
    }

    /// Removes `closed_id`, which must be open, and puts `hold`. If that is new, it takes the free slot,
    /// so that no other hold moves.
    pub fn replace_hold(&mut self, closed_id: PaymentId, hold: &OpenHold) {
        if self.find_slot(hold.id).is_some() {
            self.remove_hold(closed_id);
            return self.put_hold(hold);
        }
        let slot = self.vacate_slot(closed_id);
        self.add_to_totals(hold, 1);
        self.fill_slot(slot, hold);
    }

    /// Moves the last hold into the slot of `id`, which must be open.
    pub fn remove_hold(&mut self, id: PaymentId) {
        let slot = self.vacate_slot(id);
        self.hold_count -= 1;
        if slot as usize != self.hold_count {
            let last_hold = self.get_hold(self.hold_count as Slot);
            self.index.move_slot(last_hold.id, self.hold_count as Slot, slot);
            self.store_hold(slot, &last_hold);
        }
        let page_count = self.hold_count.div_ceil(PAGE_HOLD_COUNT);
        self.page_bytes -=
            self.pages.drain(page_count..).map(|it| it.get_heap_bytes()).sum::<usize>();
        self.expiry_bounds.truncate(page_count);
        self.index.shrink_entries(self.hold_count, |slot| get_id(&self.pages, slot));
    }

    pub fn copy_holds(&self) -> HoldCopy {
        HoldCopy { pages: self.pages.clone(), hold_count: self.hold_count, checksum: self.checksum }
    }

    /// Requires at least one hold.
    pub fn decode(input: &mut &[u8], seed: HashSeed) -> Result<Self, DecodeError> {
        let (mut table, hold_count) = (Self::new(seed), decode_prefix::<usize>(input)?);
        if !(1..=MAX_SLOT_COUNT).contains(&hold_count) {
            return Err(DecodeError::from_value("hold count", hold_count, 1..=MAX_SLOT_COUNT));
        }
        table.index = HoldIndex::with_capacity(hold_count.min(input.len()), seed);
        while table.hold_count < hold_count {
            let row_count = (hold_count - table.hold_count).min(PAGE_HOLD_COUNT);
            for hold in decode_hold_columns(input, row_count)? {
                hold.validate()?;
                if table.find_slot(hold.id).is_some() {
                    return Err(DecodeError::Malformed("an open hold occurs twice"));
                }
                table.push_hold(&hold);
            }
        }
        Ok(table)
    }

    #[inline]
    fn find_slot(&self, id: PaymentId) -> Option<Slot> {
        self.index.find_slot(id, |slot| get_id(&self.pages, slot) == id)
    }

    #[inline]
    fn get_hold(&self, slot: Slot) -> OpenHold {
        let (page_index, row) = locate_slot(slot);
        self.pages[page_index].get_hold(row)
    }

    fn store_hold(&mut self, slot: Slot, hold: &OpenHold) {
        let (page_index, row) = locate_slot(slot);
        self.page_bytes += self.pages[page_index].set_hold(row, hold);
        let bound = &mut self.expiry_bounds[page_index];
        *bound = hold.expires_at_micros.min(*bound);
    }

    /// `sign` is 1 or -1.
    #[inline(always)]
    fn add_to_totals(&mut self, hold: &OpenHold, sign: i64) {
        let term = hold.compute_hash().wrapping_mul(sign.cast_unsigned());
        self.checksum = self.checksum.wrapping_add(term);
        let total = match self.remainders_by_asset.get_mut(&hold.asset) {
            Some(total) => total,
            None => self.remainders_by_asset.entry(hold.asset).or_default(),
        };
        *total = total.wrapping_add_signed(i128::from(sign) * i128::from(hold.remainder));
        if *total == 0 {
            self.remainders_by_asset.remove(&hold.asset);
        }
    }
}

fn count_page_holds(hold_count: usize, page_index: usize) -> usize {
    (hold_count - page_index * PAGE_HOLD_COUNT).min(PAGE_HOLD_COUNT)
}

fn locate_slot(slot: Slot) -> (usize, usize) {
    (slot as usize / PAGE_HOLD_COUNT, slot as usize % PAGE_HOLD_COUNT)
}

fn get_id(pages: &[Page], slot: Slot) -> PaymentId {
    let (page_index, row) = locate_slot(slot);
    pages[page_index].get_id(row)
}

#[cfg(test)]
mod tests {
    use mergeledger_types::AccountId;
    use proptest::prelude::*;

    use super::*;

    /// Has every optional field.
    fn create_hold(id: u32, expiry_millis: u32) -> OpenHold {
        OpenHold {
            id: PaymentId(id.into()),
            from: AccountId(u64::MAX),
            to: Some(AccountId(0)),
            asset: AssetId(id % 3),
            remainder: i64::MAX as u64,
            code: u16::MAX,
            reference: u128::MAX,
            placed_at_micros: 123,
            expires_at_micros: 1000 + u64::from(expiry_millis) * 1000 + u64::from(id % 2) * 123,
            settlement_count: 1000,
        }
    }

    #[test]
    fn open_hold_takes_at_most_80_bytes() {
        let mut table = HoldTable::new(HashSeed(1));
        for id in 0..1_000_000 {
            table.put_hold(&create_hold(id, 0));
            if id > 200_000 && id % 1000 == 0 {
                let byte_count = table.get_memory_bytes();
                assert!(byte_count <= 80 * id as usize, "{id} holds take {byte_count} bytes");
            }
        }
        (0..1_000_000).for_each(|id| table.remove_hold(PaymentId(id)));
        assert!(table.get_memory_bytes() < 300_000);
    }

    #[test]
    #[should_panic(expected = "memory is corrupt")]
    fn checkpoint_of_a_corrupt_hold_panics() {
        let mut table = HoldTable::new(HashSeed(1));
        table.put_hold(&create_hold(1, 0));
        table.store_hold(0, &OpenHold { remainder: 5, ..create_hold(1, 0) });
        table.copy_holds().encode_holds(&mut Vec::new());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn table_equals_a_map(steps in prop::collection::vec((0..1500u32, prop::option::weighted(0.6, 0..5000u32)), 4000)) {
            let (mut table, mut map) = (HoldTable::new(HashSeed(1)), BTreeMap::new());
            for (step, (id, expiry_millis)) in (0..).zip(steps) {
                let key = PaymentId(id.into());
                prop_assert_eq!(table.find_hold(key), map.get(&key).copied());
                if let Some(hold) = expiry_millis.map(|millis| create_hold(id, millis)) {
                    table.put_hold(&hold);
                    map.insert(key, hold);
                } else if map.remove(&key).is_some() {
                    table.remove_hold(key);
                }
                let time = step * 20;
                if step % 50 == 0 {
                    let earliest = map.values().map(|hold| hold.expires_at_micros).min();
                    let bound = table.compute_expiry_bound(time);
                    prop_assert!(bound <= earliest && (bound > Some(time)) == (earliest > Some(time)));
                    let due_holds = BTreeMap::from_iter(table.iter_due_holds(time).map(|hold| (hold.id, hold)));
                    prop_assert!(due_holds.values().eq(map.values().filter(|hold| hold.expires_at_micros <= time)));
                }
            }
        }
    }
}
