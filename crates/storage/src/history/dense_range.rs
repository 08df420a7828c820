//! The choice of the ID range in which a block's IDs need no index entry.
//!
//! Every choice is correct, because the block stores its range and indexes the IDs outside it. A
//! good choice is narrow and overlaps few other blocks, so that a lookup probes few filters.

use std::collections::VecDeque;

use mergeledger_types::DecidedBlock;

use super::key::{ID_SUFFIX_BITS, KeyRange, get_id_key};
use super::segment_list::SegmentList;

const SAMPLE_COUNT: usize = 32;
/// About one second of UUIDv7 time.
const WINDOW_RADIUS: u128 = 1024 << ID_SUFFIX_BITS;
const RADIUS_PER_HALF_WIDTH: u128 = 8;
/// About one minute of UUIDv7 time.
const MAX_CLOCK_SKEW: u128 = 65_536 << ID_SUFFIX_BITS;
/// In a smaller block, a cluster far from the block's time may be a coincidence.
const MIN_UNANCHORED_OPERATION_COUNT: usize = 64;
/// Beyond this many overlapping blocks or segments, probing them costs more than the index does.
const MAX_OVERLAP_COUNT: usize = 24;
const RECENT_RANGE_COUNT: usize = 64;

/// The most recent non-empty dense ranges of a shard.
#[derive(Default)]
pub(super) struct RecentRanges(VecDeque<KeyRange>);

impl RecentRanges {
    pub fn record_range(&mut self, range: KeyRange) {
        if !range.is_empty() {
            self.0.push_front(range);
            self.0.truncate(RECENT_RANGE_COUNT);
        }
    }

    /// Returns the window whose IDs form the dense range of `block`. It may be empty.
    pub fn choose_window(&self, block: &DecidedBlock, segments: &SegmentList) -> KeyRange {
        let sample = iter_sample(block.operations.get_rows()).map(|row| row.id.0);
        let block_time = u128::from(block.timestamp_micros / 1000) << ID_SUFFIX_BITS;
        let is_near_block = |id: &u128| id.abs_diff(block_time) <= MAX_CLOCK_SKEW;
        let anchored_sample = sort_ids(sample.clone().filter(is_near_block));
        let whole_sample;

        // IDs near the block's time are preferred, so consecutive blocks choose the same cluster
        // and a segment's range stays narrow. Counters and a wrong block clock are the second case.
        let mut cluster = find_largest_cluster(&anchored_sample);
        let is_anchored = cluster.len() * 8 >= sample.len();
        if !is_anchored {
            if block.operations.len() < MIN_UNANCHORED_OPERATION_COUNT {
                return KeyRange::EMPTY;
            }
            whole_sample = sort_ids(sample);
            cluster = find_largest_cluster(&whole_sample);
            if cluster.len() * 4 < whole_sample.len() * 3 {
                return KeyRange::EMPTY;
            }
        }
        let Some(&median) = cluster.get(cluster.len() / 2) else { return KeyRange::EMPTY };
        // The segments show an overlap that recurs too rarely for the recent ranges.
        let groups = segments.iter_groups().filter(|group| group.0.contains_key(median));
        let segment_ranges = groups.flat_map(|group| group.1).map(|segment| &segment.dense_range);
        if exceeds_overlap_limit(self.0.iter(), median)
            || exceeds_overlap_limit(segment_ranges, median)
        {
            KeyRange::EMPTY
        } else {
            let radius = if is_anchored { WINDOW_RADIUS } else { measure_radius(cluster) };
            let window = create_window(median, radius);
            if contains_settlement(window, block) { KeyRange::EMPTY } else { window }
        }
    }
}

/// A dense range knows only a settlement's family, so each later key of it would read the block.
fn contains_settlement(window: KeyRange, block: &DecidedBlock) -> bool {
    let mut ids = block.operations.get_rows().iter().map(|row| row.id);
    block.operations.may_have_other_bodies()
        && ids.any(|id| id.is_settlement() && window.contains_key(get_id_key(id)))
}

/// A window of [`WINDOW_RADIUS`] can span several counters, and so all future IDs of one. The
/// narrowest half of `cluster` is within one counter.
fn measure_radius(cluster: &[u128]) -> u128 {
    let halves = cluster.windows(cluster.len().div_ceil(2));
    let width = halves.map(|half| half[half.len() - 1] - half[0]).min().unwrap_or(0);
    WINDOW_RADIUS.min(width * RADIUS_PER_HALF_WIDTH)
}

fn exceeds_overlap_limit<'a>(ranges: impl Iterator<Item = &'a KeyRange>, id: u128) -> bool {
    ranges.filter(|range| range.contains_key(id)).nth(MAX_OVERLAP_COUNT - 1).is_some()
}

/// Returns a narrow window that contains as many of the items' IDs as possible.
pub(super) fn find_densest_window<T>(items: &[T], get_id: impl Fn(&T) -> u128) -> KeyRange {
    let sample = sort_ids(iter_sample(items).map(get_id));
    let cluster = find_largest_cluster(&sample);
    cluster
        .get(cluster.len() / 2)
        .map_or(KeyRange::EMPTY, |&median| create_window(median, WINDOW_RADIUS))
}

fn iter_sample<T>(items: &[T]) -> impl ExactSizeIterator<Item = &T> + Clone {
    // An odd step avoids most resonance with clients that interleave kinds of IDs.
    items.iter().step_by((items.len() / SAMPLE_COUNT) | 1)
}

fn sort_ids(ids: impl Iterator<Item = u128>) -> Vec<u128> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
}

/// Returns the last of the largest ones.
fn find_largest_cluster(sorted_ids: &[u128]) -> &[u128] {
    let (mut start, mut largest) = (0, &sorted_ids[..0]);
    for (index, id) in sorted_ids.iter().enumerate() {
        while id - sorted_ids[start] > WINDOW_RADIUS {
            start += 1;
        }
        if index + 1 - start >= largest.len() {
            largest = &sorted_ids[start..=index];
        }
    }
    largest
}

fn create_window(median: u128, radius: u128) -> KeyRange {
    KeyRange { first: median.saturating_sub(radius), last: median.saturating_add(radius) }
}
