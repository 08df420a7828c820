//! The Bloom filter of a block, which is probed directly in its stored bytes.
//!
//! A key sets one mask of five bits in three independent 64-bit words. The first word rejects
//! 96% of absent keys with one load. The filter is generous, because a false positive can cost a
//! disk read, which takes as long as 100,000 probes.

use super::key::IdHash;

const WORD_BYTES: usize = 8;
const BITS_PER_KEY: usize = 24;

/// Two table lookups cost less than five shifts. The tables use disjoint bits.
static MASK_TABLES: [[u64; 256]; 2] = [create_mask_table(2, 0, 26), create_mask_table(3, 26, 64)];

const fn create_mask_table(bit_count: u32, start_bit: u64, end_bit: u64) -> [u64; 256] {
    let mut table = [0_u64; 256];
    let (mut index, mut state) = (0, bit_count as u64);
    while index < table.len() {
        // Knuth's MMIX linear congruential generator.
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        table[index] |= 1 << (start_bit + (state >> 32) % (end_bit - start_bit));
        if table[index].count_ones() == bit_count {
            index += 1;
        }
    }
    table
}

#[inline]
pub(super) fn get_mask(hash: IdHash) -> u64 {
    let [first, second] = hash.get_low_bytes();
    MASK_TABLES[0][usize::from(first)] | MASK_TABLES[1][usize::from(second)]
}

pub(super) fn compute_filter_bytes(key_count: usize) -> usize {
    (key_count * BITS_PER_KEY).div_ceil(WORD_BYTES * 8) * WORD_BYTES
}

pub(super) fn build_filter(hashes: impl ExactSizeIterator<Item = IdHash>) -> Vec<u8> {
    let mut filter = vec![0; compute_filter_bytes(hashes.len())];
    hashes.for_each(|hash| insert_hash(&mut filter, hash));
    filter
}

#[inline]
pub(super) fn insert_hash(filter: &mut [u8], hash: IdHash) {
    let (words, _) = filter.as_chunks_mut::<WORD_BYTES>();
    let mask = get_mask(hash);
    let [second, third] = hash.select_secondary_buckets(words.len());
    for index in [hash.select_bucket(words.len()), second, third] {
        words[index] = (u64::from_le_bytes(words[index]) | mask).to_le_bytes();
    }
}

/// Visits the items whose hashes may be in `filter`. An omitted filter has no bytes, and may
/// contain every hash.
#[inline]
pub(super) fn visit_filter_matches<T>(
    filter: &[u8],
    items: &[T],
    get_hash: impl Fn(&T) -> IdHash,
    mut visit: impl FnMut(&T),
) {
    let (words, _) = filter.as_chunks::<WORD_BYTES>();
    if words.is_empty() {
        return items.iter().for_each(visit);
    }
    let has_mask = |index: usize, hash| !u64::from_le_bytes(words[index]) & get_mask(hash) == 0;
    for chunk in items.chunks(u64::BITS as usize) {
        // No branch depends on a first word, so the cache misses of a chunk overlap.
        let mut survivors = chunk.iter().rev().map(&get_hash).fold(0, |bits: u64, hash| {
            bits << 1 | u64::from(has_mask(hash.select_bucket(words.len()), hash))
        });
        while survivors != 0 {
            let item = &chunk[survivors.trailing_zeros() as usize];
            survivors &= survivors - 1;
            let hash = get_hash(item);
            let [second, third] = hash.select_secondary_buckets(words.len());
            if has_mask(second, hash) & has_mask(third, hash) {
                visit(item);
            }
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::ops::Range;

    use mergeledger_types::PaymentId;

    use super::*;

    const ABSENT_KEY_COUNT: u32 = 10_000_000;

    /// Requires that a filter of `key_count` keys matches each of them, and fewer than
    /// `false_positive_limit` of [`ABSENT_KEY_COUNT`] others.
    pub(in crate::history) fn assert_filter_accuracy(
        key_count: u32,
        false_positive_limit: u32,
        build: impl Fn(std::vec::IntoIter<IdHash>) -> Vec<u8>,
        visit_matches: impl Fn(&[u8], &[IdHash], &mut dyn FnMut(&IdHash)),
    ) {
        let compute_hashes =
            |ids: Range<u32>| Vec::from_iter(ids.map(|id| IdHash::new(PaymentId(id.into()))));
        let filter = build(compute_hashes(0..key_count).into_iter());
        let count_matches = |ids| {
            let mut match_count = 0;
            visit_matches(&filter, &compute_hashes(ids), &mut |_| match_count += 1);
            match_count
        };
        assert_eq!(count_matches(0..key_count), key_count);
        let false_positive_count = count_matches(key_count..key_count + ABSENT_KEY_COUNT);
        assert!(
            false_positive_count < false_positive_limit,
            "false_positive_count is {false_positive_count}"
        );
    }

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        assert_filter_accuracy(16_384, 1_500, build_filter, |filter, hashes, visit| {
            visit_filter_matches(filter, hashes, |&hash| hash, visit)
        });
    }
}
