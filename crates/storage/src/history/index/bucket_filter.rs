//! A Bloom filter whose probe starts in one 16-byte *bucket*, and is made directly in its bytes.
//!
//! Only the runs of disk format 1 have it. A key sets eight bits in its bucket, and two bits in each
//! of four independent words.

use crate::history::key::IdHash;

const WORD_BYTES: usize = 8;
const BUCKET_BYTES: usize = 2 * WORD_BYTES;
const BITS_PER_KEY: usize = 24;
/// The buckets of this many items are accessed in a loop of their own. It is short and has no
/// data-dependent branch, so its cache misses overlap.
const CHUNK_ITEM_COUNT: usize = 64;

/// Odd, and otherwise arbitrary. Each derives independent bits from a hash.
const BUCKET_MULTIPLIER: u64 = 0x94d0_49bb_1331_11eb;
const WORD_MULTIPLIERS: [u64; 4] =
    [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9, 0xd6e8_feb8_6659_fd93, 0xa076_1d64_78bd_642f];

/// With its extra bucket the length differs from that of a block's filter. So a run with that kind
/// of filter is rejected and rebuilt, instead of missing its keys.
pub(super) fn compute_filter_bytes(key_count: usize) -> usize {
    ((key_count * BITS_PER_KEY).div_ceil(BUCKET_BYTES * 8) + 1) * BUCKET_BYTES
}

/// Visits the items whose hashes may be in `filter`, which is that of a run of disk format 1.
#[inline]
pub(super) fn visit_filter_matches<T>(
    filter: &[u8],
    items: &[T],
    get_hash: impl Fn(&T) -> IdHash,
    mut visit: impl FnMut(&T),
) {
    let (words, _) = filter.as_chunks::<WORD_BYTES>();
    visit_bucket_matches(filter, items, &get_hash, |item| {
        let missing_bits = (select_words(get_hash(item), words.len()).iter())
            .fold(0, |bits, &(index, mask)| bits | !u64::from_le_bytes(words[index]) & mask);
        if missing_bits == 0 {
            visit(item);
        }
    });
}

/// Visits the items whose bits are all set in their buckets. `filter` must have a bucket.
#[inline]
fn visit_bucket_matches<T>(
    filter: &[u8],
    items: &[T],
    get_hash: impl Fn(&T) -> IdHash,
    mut visit: impl FnMut(&T),
) {
    let (buckets, _) = filter.as_chunks::<BUCKET_BYTES>();
    let mut loaded_buckets = [0; CHUNK_ITEM_COUNT];
    for chunk in items.chunks(CHUNK_ITEM_COUNT) {
        for (bucket, item) in loaded_buckets.iter_mut().zip(chunk) {
            *bucket = u128::from_le_bytes(buckets[get_hash(item).select_bucket(buckets.len())]);
        }
        for (&bucket, item) in loaded_buckets.iter().zip(chunk) {
            if !bucket & compute_bucket_mask(get_hash(item)) == 0 {
                visit(item);
            }
        }
    }
}

#[inline]
fn compute_bucket_mask(hash: IdHash) -> u128 {
    let bits = hash.mix_bits(BUCKET_MULTIPLIER);
    u128::from(compute_mask::<4>(bits >> 16)) << 64 | u128::from(compute_mask::<4>(bits >> 40))
}

/// Returns the index and the mask of each word.
#[inline]
fn select_words(hash: IdHash, word_count: usize) -> [(usize, u64); WORD_MULTIPLIERS.len()] {
    WORD_MULTIPLIERS.map(|multiplier| {
        let bits = hash.mix_bits(multiplier);
        ((((bits >> 32) * word_count as u64) >> 32) as usize, compute_mask::<2>(bits >> 20))
    })
}

/// Sets one bit for each of the lowest `BIT_COUNT` six-bit fields of `bits`.
#[inline]
fn compute_mask<const BIT_COUNT: u32>(bits: u64) -> u64 {
    (0..BIT_COUNT).fold(0, |mask, index| mask | 1 << (bits >> (6 * index) & 63))
}

fn set_bits(bucket: &mut [u8; BUCKET_BYTES], mask: u128) {
    *bucket = (u128::from_le_bytes(*bucket) | mask).to_le_bytes();
}

/// As disk format 1 did.
pub(super) fn build_filter(hashes: impl ExactSizeIterator<Item = IdHash>) -> Vec<u8> {
    let mut filter = vec![0; compute_filter_bytes(hashes.len())];
    for hash in hashes {
        let (buckets, _) = filter.as_chunks_mut::<BUCKET_BYTES>();
        set_bits(&mut buckets[hash.select_bucket(buckets.len())], compute_bucket_mask(hash));
        let (words, _) = filter.as_chunks_mut::<WORD_BYTES>();
        for (index, mask) in select_words(hash, words.len()) {
            words[index] = (u64::from_le_bytes(words[index]) | mask).to_le_bytes();
        }
    }
    filter
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::filter::tests::assert_filter_accuracy;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        assert_filter_accuracy(65_536, 300, build_filter, |filter, hashes, visit| {
            visit_filter_matches(filter, hashes, |&hash| hash, visit)
        });
    }
}
