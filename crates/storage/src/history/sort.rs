//! Sorts by 128-bit keys, in linear time if they are evenly spread, as random IDs are.

/// Below this length a comparison sort is as fast.
const MIN_DISTRIBUTED_ITEM_COUNT: usize = 256;

/// Distributes `items` by the leading bits in which their keys differ, and sorts each bucket.
/// Clustered keys share a bucket, which costs a comparison sort and three passes.
pub(super) fn sort_by_key<T: Copy>(items: &mut [T], get_key: impl Fn(&T) -> u128 + Copy) {
    if items.len() < MIN_DISTRIBUTED_ITEM_COUNT || items.is_sorted_by_key(get_key) {
        return items.sort_unstable_by_key(get_key);
    }
    let first_key = get_key(&items[0]);
    let varying_bits = items.iter().fold(0, |bits, item| bits | get_key(item) ^ first_key);
    let bucket_bits = items.len().ilog2() + 1;
    let shift = (u128::BITS - varying_bits.leading_zeros()).saturating_sub(bucket_bits);
    let select_bucket = |item: &T| (get_key(item) >> shift) as usize & ((1 << bucket_bits) - 1);

    let mut offsets = vec![0_u32; 1 << bucket_bits];
    items.iter().for_each(|item| offsets[select_bucket(item)] += 1);
    let mut start = 0;
    offsets.iter_mut().for_each(|count| start += std::mem::replace(count, start));
    let unsorted_items = items.to_vec();
    for item in unsorted_items {
        let offset = &mut offsets[select_bucket(&item)];
        items[*offset as usize] = item;
        *offset += 1;
    }
    // Each offset is now the end of its bucket. Most neighbors are already in order.
    let mut index = 1;
    while index < items.len() {
        if get_key(&items[index - 1]) > get_key(&items[index]) {
            let bucket = select_bucket(&items[index]);
            let start = bucket.checked_sub(1).map_or(0, |previous| offsets[previous] as usize);
            index = offsets[bucket] as usize;
            items[start..index].sort_unstable_by_key(get_key);
        }
        index += 1;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sort_matches_the_standard_sort(
            values in prop::collection::vec(any::<(u128, bool)>(), 0..1_000),
            shifts in [0..128_u32, 0..128],
            base: u128,
        ) {
            let create_key = |&(value, is_second): &(u128, bool)| {
                base.wrapping_add(value >> shifts[usize::from(is_second)])
            };
            let mut keys: Vec<u128> = values.iter().map(create_key).collect();
            let mut expected = keys.clone();
            expected.sort_unstable();
            sort_by_key(&mut keys, |&key| key);
            prop_assert_eq!(keys, expected);
        }
    }
}
