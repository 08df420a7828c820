//! The Bloom filter of an index partition.
//!
//! Every random ID probes the filter of every run, so a probe touches one cache line: a key sets
//! one bit in each of its eight words. At 8, 10, 14 and 20 bits per key, about 3%, 1.1%, 0.18% and 0.03% of
//! absent keys pass.

use super::bucket_filter;
use crate::history::key::IdHash;

const WORD_COUNT: usize = 8;
const LINE_BYTES: usize = 8 * WORD_COUNT;
/// Ends the stored bytes, so that their length differs from that of every other kind of filter.
const LAYOUT_MARKER: u8 = 1;

/// Odd, and otherwise arbitrary. The hashes of one partition can share their leading bits, so even
/// the line is selected by a product.
const LINE_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const BIT_MULTIPLIER: u64 = 0xbf58_476d_1ce4_e5b9;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(in crate::history) struct Line([u64; WORD_COUNT]);

impl Line {
    #[inline]
    fn contains_hash(&self, first_word: u64, hash: IdHash) -> bool {
        let mut result = first_word >> select_bit(hash, 0);
        for index in 1..WORD_COUNT {
            result &= self.0[index] >> select_bit(hash, index);
        }
        result & 1 == 1
    }
}

/// Visits the items whose lines may contain their hashes.
#[inline]
pub(super) fn visit_line_matches<T>(
    probes: &[(&Line, T)],
    get_hash: impl Fn(&T) -> IdHash,
    mut visit: impl FnMut(&T),
) {
    const CHUNK_PROBE_COUNT: usize = 128;
    let mut first_words = [0; CHUNK_PROBE_COUNT];
    for chunk in probes.chunks(CHUNK_PROBE_COUNT) {
        // This loop is short and has no data-dependent branch, so its cache misses overlap.
        for (word, (line, _)) in first_words.iter_mut().zip(chunk) {
            *word = line.0[0];
        }
        for (&word, (line, item)) in first_words.iter().zip(chunk) {
            if line.contains_hash(word, get_hash(item)) {
                visit(item);
            }
        }
    }
}

pub(in crate::history) enum Filter {
    Lines(Box<[Line]>),
    /// Written by disk format 1.
    Buckets(Vec<u8>),
}

impl Filter {
    pub fn build(hashes: impl ExactSizeIterator<Item = IdHash>, bits_per_key: usize) -> Self {
        let line_count = (hashes.len() * bits_per_key).div_ceil(8 * LINE_BYTES).max(1);
        Self::build_lines(hashes, line_count)
    }

    /// Returns whether `bytes` is exactly the filter of `hashes` that has its length.
    pub fn is_encoding_of(bytes: &[u8], hashes: impl ExactSizeIterator<Item = IdHash>) -> bool {
        match has_line_layout(bytes.len()) {
            true => bytes == Self::build_lines(hashes, bytes.len() / LINE_BYTES).encode(),
            false => bytes == bucket_filter::build_filter(hashes),
        }
    }

    fn build_lines(hashes: impl Iterator<Item = IdHash>, line_count: usize) -> Self {
        let mut lines = vec![Line::default(); line_count];
        for hash in hashes {
            let words = &mut lines[select_line_index(hash, line_count)].0;
            for (index, word) in words.iter_mut().enumerate() {
                *word |= 1 << select_bit(hash, index);
            }
        }
        Self::Lines(lines.into())
    }

    pub fn is_valid_length(byte_count: usize, key_count: usize) -> bool {
        has_line_layout(byte_count) || byte_count == bucket_filter::compute_filter_bytes(key_count)
    }

    /// The length of `bytes` must be valid.
    pub fn decode(bytes: Vec<u8>) -> Self {
        if !has_line_layout(bytes.len()) {
            return Self::Buckets(bytes);
        }
        let (lines, _) = bytes.as_chunks::<8>().0.as_chunks::<WORD_COUNT>();
        Self::Lines(lines.iter().map(|words| Line(words.map(u64::from_le_bytes))).collect())
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Lines(lines) => {
                let mut bytes = Vec::with_capacity(lines.len() * LINE_BYTES + 1);
                for line in lines {
                    bytes.extend_from_slice(line.0.map(u64::to_le_bytes).as_flattened());
                }
                bytes.push(LAYOUT_MARKER);
                bytes
            }
            Self::Buckets(bytes) => bytes.clone(),
        }
    }
}

#[inline]
pub(super) fn select_line(lines: &[Line], hash: IdHash) -> &Line {
    &lines[select_line_index(hash, lines.len())]
}

fn has_line_layout(byte_count: usize) -> bool {
    byte_count > LINE_BYTES && byte_count % LINE_BYTES == 1
}

#[inline]
fn select_line_index(hash: IdHash, line_count: usize) -> usize {
    (((hash.mix_bits(LINE_MULTIPLIER) >> 32) * line_count as u64) >> 32) as usize
}

#[inline(always)]
fn select_bit(hash: IdHash, word_index: usize) -> u64 {
    hash.mix_bits(BIT_MULTIPLIER) >> (16 + 6 * word_index) & 63
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::filter::{self as block_filter, tests::assert_filter_accuracy};

    #[test]
    fn stored_filter_has_no_false_negatives_and_few_false_positives() {
        for (bits_per_key, false_positive_limit) in [(10, 120_000), (14, 20_000), (20, 3_000)] {
            let build = |hashes| Filter::build(hashes, bits_per_key).encode();
            assert_filter_accuracy(65_536, false_positive_limit, build, |bytes, hashes, visit| {
                let Filter::Lines(lines) = Filter::decode(bytes.to_vec()) else {
                    panic!("a new filter has lines")
                };
                let probes = hashes.iter().map(|&hash| (select_line(&lines, hash), hash));
                visit_line_matches(&Vec::from_iter(probes), |&hash| hash, visit);
            });
        }
    }

    #[test]
    fn length_identifies_the_layout() {
        for key_count in 1..100 {
            let bucket_bytes = bucket_filter::compute_filter_bytes(key_count);
            assert!(Filter::is_valid_length(bucket_bytes, key_count));
            assert!(matches!(Filter::decode(vec![0; bucket_bytes]), Filter::Buckets(_)));
            let block_filter_bytes = block_filter::compute_filter_bytes(key_count);
            assert!(!Filter::is_valid_length(block_filter_bytes, key_count));
        }
    }
}
