//! Linear-time sorting by small integer keys.

const DIGIT_BIT_COUNT: u32 = 10;

/// Below this length, clearing the counters costs more than comparing.
const MIN_RADIX_LENGTH: usize = 256;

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
    let mut sorted = items.clone();
    for shift in (0..u32::BITS - key_limit.leading_zeros()).step_by(DIGIT_BIT_COUNT as usize) {
        let get_digit = |item: &T| (get_key(item) >> shift) as usize % (1 << DIGIT_BIT_COUNT);
        let mut cursors = [0; 1 << DIGIT_BIT_COUNT];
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
