//! The multiplicative hash behind the crate's tables and checksums.

/// Mixes two words. Checksums in stored effects depend on this function, so it can never change.
#[inline(always)]
pub fn mix_words(first: u64, second: u64) -> u64 {
    multiply_folded(first ^ 0x243F_6A88_85A3_08D3, second ^ 0x9E37_79B9_7F4A_7C15)
}

/// Hashes a key of two words. The second multiplication spreads keys in arithmetic progression.
#[inline(always)]
pub fn hash_key(first: u64, second: u64, seed: u64) -> u64 {
    mix_words(first ^ seed, second ^ seed.rotate_left(32)).wrapping_mul(0xD6E8_FEB8_6659_FD93)
}

#[inline(always)]
fn multiply_folded(first: u64, second: u64) -> u64 {
    let product = u128::from(first) * u128::from(second);
    product as u64 ^ (product >> 64) as u64
}

/// Maps keys that the caller stores to their indices, for the duration of one step.
pub struct KeyIndex {
    table: hashbrown::HashTable<(u32, u32)>,
}

impl KeyIndex {
    pub fn with_capacity(key_count: usize) -> Self {
        Self { table: hashbrown::HashTable::with_capacity(key_count) }
    }

    /// Returns the stored index for which `is_match` holds, or else stores `new_index`.
    #[inline(always)]
    pub fn find_or_insert(
        &mut self,
        hash: u64,
        new_index: u32,
        is_match: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let tag = (hash >> 32) as u32;
        let expand = |tag: u32| u64::from(tag) << 32 | u64::from(tag);
        match self.table.entry(expand(tag), |entry| is_match(entry.1), |entry| expand(entry.0)) {
            hashbrown::hash_table::Entry::Occupied(entry) => Some(entry.get().1),
            hashbrown::hash_table::Entry::Vacant(entry) => {
                entry.insert((tag, new_index));
                None
            }
        }
    }
}
