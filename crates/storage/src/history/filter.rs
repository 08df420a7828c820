//! A Bloom filter that is probed directly in its stored bytes.
//!
//! A key sets one mask of up to five bits in three independent 64-bit words. The first word rejects
//! 96% of absent keys with one load. The filter is generous, because a false positive can cost a
//! disk read, which takes as long as 100,000 probes.

use super::key::IdHash;

const WORD_BYTES: usize = 8;
const BITS_PER_KEY: usize = 24;

/// Two table lookups cost less than five shifts.
static MASK_TABLES: [[u64; 256]; 2] = [create_mask_table(2), create_mask_table(3)];

const fn create_mask_table(bit_count: u32) -> [u64; 256] {
    let mut table = [0_u64; 256];
    let (mut index, mut state) = (0, bit_count as u64);
    while index < table.len() {
        // Knuth's MMIX linear congruential generator.
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        table[index] |= 1 << (state >> 58);
        if table[index].count_ones() == bit_count {
            index += 1;
        }
    }
    table
}

#[inline]
fn get_mask(hash: IdHash) -> u64 {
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

/// An omitted filter has no bytes, and may contain every hash.
#[inline]
pub(super) fn may_contain_hash(filter: &[u8], hash: IdHash) -> bool {
    let (words, _) = filter.as_chunks::<WORD_BYTES>();
    let Some(first_word) = words.get(hash.select_bucket(words.len())) else { return true };
    let mask = get_mask(hash);
    let has_mask = |word: &[u8; WORD_BYTES]| u64::from_le_bytes(*word) & mask == mask;
    has_mask(first_word) && {
        let [second, third] = hash.select_secondary_buckets(words.len());
        has_mask(&words[second]) & has_mask(&words[third])
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::PaymentId;

    use super::*;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let compute_hashes =
            |range: std::ops::Range<u32>| range.map(|id| IdHash::new(PaymentId(id.into())));
        let filter = build_filter(compute_hashes(0..16_384));
        assert!(compute_hashes(0..16_384).all(|hash| may_contain_hash(&filter, hash)));
        let absent_hashes = compute_hashes(16_384..10_016_384);
        let false_positive_count =
            absent_hashes.filter(|&hash| may_contain_hash(&filter, hash)).count();
        println!("{false_positive_count} false positives in 10 million probes");
        assert!(false_positive_count < 1_000);
    }
}
