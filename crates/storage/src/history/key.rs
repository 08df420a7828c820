//! The hash and the index key of a payment ID. Both are part of the disk format.
//!
//! The hash of its family selects the page of a settlement, but the index knows it by the hashes of
//! [`SettlementKey`]. So a new key reads no page, and the search for a parent reads only its own.
//! The family's hash still finds the settlements in a dense range or a run of disk format 3, so each
//! lookup includes it.

use mergeledger_types::{BlockNumber, PaymentId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bits of an ID below its 48-bit prefix. In a UUIDv7 or a ULID the prefix is the Unix time in
/// milliseconds.
pub(super) const ID_SUFFIX_BITS: u32 = 80;
const HASH_BITS: u32 = 40;
const BLOCK_BITS: u32 = ID_SUFFIX_BITS - HASH_BITS;
const BLOCK_MASK: u128 = (1 << BLOCK_BITS) - 1;
/// Reached after about 700 years of 20 ms blocks.
pub(super) const MAX_BLOCK: BlockNumber = BlockNumber(BLOCK_MASK as u64);

/// Makes [`IdHash`] independent of the unseeded hash that assigned the ID to its shard.
const HASH_SEED: u64 = u64::from_be_bytes(*b"history1");

/// Returns the value by which ranges know `id`. The settlements of a family share it, so those of one
/// block are in one page.
#[inline(always)]
pub(super) fn get_id_key(id: PaymentId) -> u128 {
    id.to_lookup_id().0
}

/// What an index entry with the prefix of a family says about its block.
#[derive(Clone, Copy)]
pub(super) enum SettlementKey {
    /// It has the settlement with this ID.
    Id = 1,
    /// It has a committed settlement of this parent.
    Commit = 2,
    /// It has a refused settlement of this parent.
    Refusal = 3,
    /// It is lost, and had a settlement of this family whose parent is unknown.
    UnknownParent = 4,
}

/// The bits of an [`IdHash`] that select a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PageHash(u32);

impl PageHash {
    /// Returns an index below `page_count`, which must be below 2^32. Monotonic in the hash.
    #[inline]
    pub fn select_page(self, page_count: usize) -> usize {
        scale_to_bucket(self.0, page_count)
    }
}

/// A 40-bit hash. It is short enough to fit into an [`IndexEntry`], so a merge can rebuild filters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IdHash(u64);

impl IdHash {
    #[inline]
    pub fn new(id: PaymentId) -> Self {
        Self::compute(get_id_key(id), HASH_SEED)
    }

    /// Returns the hash of releases up to 0.4.0, which had no families.
    pub fn from_released_id(id: PaymentId) -> Self {
        Self::compute(id.0, HASH_SEED)
    }

    #[inline]
    pub fn from_settlement_key(key: SettlementKey, id: PaymentId) -> Self {
        Self::compute(id.0, HASH_SEED + key as u64)
    }

    #[inline]
    fn compute(value: u128, seed: u64) -> Self {
        Self(xxh3_64_with_seed(&value.to_le_bytes(), seed) >> (u64::BITS - HASH_BITS))
    }

    #[inline]
    pub fn to_page_hash(self) -> PageHash {
        PageHash((self.0 >> (HASH_BITS - 32)) as u32)
    }

    /// Returns an index below `bucket_count`, which must be below 2^32. Monotonic in the hash.
    #[inline]
    pub fn select_bucket(self, bucket_count: usize) -> usize {
        self.to_page_hash().select_page(bucket_count)
    }

    /// Returns two more indices, which are independent of [`Self::select_bucket`].
    #[inline]
    pub fn select_secondary_buckets(self, bucket_count: usize) -> [usize; 2] {
        let select_bucket =
            |multiplier| scale_to_bucket((self.mix_bits(multiplier) >> 32) as u32, bucket_count);
        [select_bucket(0x9e37_79b9_7f4a_7c15), select_bucket(0xbf58_476d_1ce4_e5b9)]
    }

    /// Returns bits of which the upper 48 are nearly independent for each odd `multiplier`.
    #[inline]
    pub fn mix_bits(self, multiplier: u64) -> u64 {
        self.0.wrapping_mul(multiplier)
    }

    /// Preserves the order.
    pub fn to_bytes(self) -> [u8; 5] {
        let [_, _, _, bytes @ ..] = self.0.to_be_bytes();
        bytes
    }

    #[inline]
    pub fn get_low_bytes(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}

#[inline]
fn scale_to_bucket(bits: u32, bucket_count: usize) -> usize {
    ((u64::from(bits) * bucket_count as u64) >> 32) as usize
}

/// From the most significant bit: the ID's prefix (48 bits), its hash (40), and its block (40).
///
/// The first two fields are the *key*. The prefix preserves the order of time-ordered IDs, so key
/// ranges exclude them. Different IDs can have one key, so a match is only a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IndexEntry(pub u128);

impl IndexEntry {
    #[inline]
    pub fn new(id: PaymentId, hash: IdHash, block: BlockNumber) -> Self {
        assert!(block <= MAX_BLOCK, "block {block} exceeds {MAX_BLOCK}");
        Self(compute_index_key(id.0, hash) | u128::from(block.0))
    }

    /// Returns the entry by which a lookup of `id` finds it. `hash` is the [`IdHash::new`] of `id`.
    #[inline]
    pub fn from_id(id: PaymentId, hash: IdHash, block: BlockNumber) -> Self {
        match id.is_settlement() {
            true => Self::new(id, IdHash::from_settlement_key(SettlementKey::Id, id), block),
            false => Self::new(id, hash, block),
        }
    }

    /// Returns the entry by which a search for `parent` finds its settlement `id`.
    #[inline]
    pub fn from_parent(
        id: PaymentId,
        parent: PaymentId,
        is_refused: bool,
        block: BlockNumber,
    ) -> Self {
        let key = if is_refused { SettlementKey::Refusal } else { SettlementKey::Commit };
        Self::new(id, IdHash::from_settlement_key(key, parent), block)
    }

    /// Yields the entries of an ID whose record is lost.
    pub fn iter_lost_entries(id: PaymentId, block: BlockNumber) -> impl Iterator<Item = Self> {
        let hash = IdHash::from_settlement_key(SettlementKey::UnknownParent, id.to_lookup_id());
        let parent_entry = id.is_settlement().then(|| Self::new(id, hash, block));
        std::iter::once(Self::from_id(id, IdHash::new(id), block)).chain(parent_entry)
    }

    #[inline]
    pub fn get_key(self) -> u128 {
        self.0 & !BLOCK_MASK
    }

    #[inline]
    pub fn get_hash(self) -> IdHash {
        IdHash((self.0 >> BLOCK_BITS) as u64 & ((1 << HASH_BITS) - 1))
    }

    #[inline]
    pub fn get_block(self) -> BlockNumber {
        BlockNumber((self.0 & BLOCK_MASK) as u64)
    }

    /// Splits the entry into the integers that are stored as columns.
    #[inline]
    pub fn to_columns(self) -> [u64; 3] {
        [(self.0 >> 64) as u64, self.0 as u64 >> BLOCK_BITS, self.get_block().0]
    }

    #[inline]
    pub fn from_columns([high, middle, block]: [u64; 3]) -> Self {
        Self(u128::from(high) << 64 | u128::from(middle << BLOCK_BITS | block))
    }
}

#[inline]
pub(super) fn compute_index_key(id: u128, hash: IdHash) -> u128 {
    id >> ID_SUFFIX_BITS << ID_SUFFIX_BITS | u128::from(hash.0) << BLOCK_BITS
}

/// An inclusive range of IDs or of index keys. It is empty if `first` exceeds `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyRange {
    pub first: u128,
    pub last: u128,
}

impl KeyRange {
    pub const EMPTY: Self = Self { first: u128::MAX, last: 0 };
    pub const FULL: Self = Self { first: 0, last: u128::MAX };

    #[inline]
    pub fn from_key(key: u128) -> Self {
        Self { first: key, last: key }
    }

    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    #[inline]
    pub fn contains_key(self, key: u128) -> bool {
        (self.first <= key) & (key <= self.last)
    }

    #[inline]
    pub fn intersects_range(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }

    #[inline]
    pub fn include_key(&mut self, key: u128) {
        // Few keys extend a range, and this branch costs less than four conditional moves.
        if !self.contains_key(key) {
            std::hint::cold_path();
            self.include_range(Self::from_key(key));
        }
    }

    #[inline]
    pub fn include_range(&mut self, other: Self) {
        *self = Self { first: self.first.min(other.first), last: self.last.max(other.last) };
    }

    /// Returns a range that contains the index key of every ID in this range.
    pub fn to_index_range(self) -> Self {
        if self.is_empty() {
            return Self::EMPTY;
        }
        let suffix_mask = (1 << ID_SUFFIX_BITS) - 1;
        Self { first: self.first & !suffix_mask, last: self.last | suffix_mask }
    }
}
