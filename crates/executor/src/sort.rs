//! Linear-time sorting by small integer keys.

const MAX_DIGIT_BIT_COUNT: u32 = 11;

/// Below this length, clearing the counters costs more than comparing.
const MIN_RADIX_LENGTH: usize = 32;

/// Replaces each count with the sum of the counts before it.
pub fn convert_counts_to_offsets(counts: &mut [u32]) {
    let mut offset = 0;
    for count in counts {
        offset += std::mem::replace(count, offset);
    }
}

/// Sorts stably by `get_key`, whose results are below `key_limit`.
pub fn sort_by_radix<T: Copy>(items: &mut Vec<T>, key_limit: u32, get_key: impl Fn(&T) -> u32) {
    if items.len() < MIN_RADIX_LENGTH {
        return items.sort_by_key(get_key);
    }
    let key_bit_count = u32::BITS - key_limit.saturating_sub(1).leading_zeros();
    // A pass has at most about twice as many counters as items.
    let pass_count = key_bit_count.div_ceil(MAX_DIGIT_BIT_COUNT.min(items.len().ilog2() + 1));
    let digit_bit_count = key_bit_count.div_ceil(pass_count.max(1));
    let mut sorted = items.clone();
    for shift in (0..pass_count).map(|pass| pass * digit_bit_count) {
        let mut cursors = vec![0; 1 << digit_bit_count];
        let digit_mask = cursors.len() - 1;
        let get_digit = |item: &T| (get_key(item) >> shift) as usize & digit_mask;
        items.iter().for_each(|item| cursors[get_digit(item)] += 1);
        convert_counts_to_offsets(&mut cursors);
        for item in items.iter() {
            let cursor = &mut cursors[get_digit(item)];
            sorted[*cursor as usize] = *item;
            *cursor += 1;
        }
        std::mem::swap(items, &mut sorted);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_the_stable_sort(
            keys in prop::collection::vec(any::<u32>(), 0..3000),
            (limit_bits, shift) in (any::<u32>(), 0..32u32),
        ) {
            let key_limit = (limit_bits >> shift).max(1);
            let mut actual: Vec<_> = keys.iter().map(|key| key % key_limit).zip(0..).collect();
            let mut expected: Vec<(u32, u32)> = actual.clone();
            expected.sort_by_key(|item| item.0);
            sort_by_radix(&mut actual, key_limit, |item| item.0);
            prop_assert_eq!(actual, expected);
        }
    }
}
