//! A split-block Bloom filter that is probed directly in its stored bytes.
//!
//! A key sets one bit in each of the eight words of one 64-byte line. The filter is generous,
//! because a false positive can cost a disk read, which takes as long as 10,000 probes.

use super::key::IdHash;

const LINE_BYTES: usize = 64;
const BITS_PER_KEY: usize = 24;

pub(super) fn compute_filter_bytes(key_count: usize) -> usize {
    (key_count * BITS_PER_KEY).div_ceil(LINE_BYTES * 8) * LINE_BYTES
}

pub(super) fn build_filter(hashes: impl ExactSizeIterator<Item = IdHash>) -> Vec<u8> {
    let mut filter = vec![0; compute_filter_bytes(hashes.len())];
    hashes.for_each(|hash| insert_hash(&mut filter, hash));
    filter
}

#[inline]
pub(super) fn insert_hash(filter: &mut [u8], hash: IdHash) {
    let (lines, _) = filter.as_chunks_mut::<LINE_BYTES>();
    let (words, _) = lines[hash.select_bucket(lines.len())].as_chunks_mut::<8>();
    let bits = hash.expand_bits();
    for (index, word) in words.iter_mut().enumerate() {
        *word = (u64::from_le_bytes(*word) | 1 << get_bit_index(bits, index)).to_le_bytes();
    }
}

/// An omitted filter has no bytes, and may contain every hash.
#[inline]
pub(super) fn may_contain_hash(filter: &[u8], hash: IdHash) -> bool {
    let (lines, _) = filter.as_chunks::<LINE_BYTES>();
    let Some(line) = lines.get(hash.select_bucket(lines.len())) else { return true };
    let (words, _) = line.as_chunks::<8>();
    let bits = hash.expand_bits();
    let has_bits = |indices: std::ops::Range<usize>| {
        let get_bit = |index| u64::from_le_bytes(words[index]) >> get_bit_index(bits, index);
        indices.fold(1, |result, index| result & get_bit(index)) == 1
    };
    // Half of the words reject 99% of absent keys, so this branch is predictable.
    has_bits(0..4) && has_bits(4..8)
}

#[inline]
fn get_bit_index(bits: u64, word_index: usize) -> u64 {
    bits >> (58 - 6 * word_index) & 63
}
