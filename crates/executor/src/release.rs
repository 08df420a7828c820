//! The suffix of a demand message after the first pass: what the previous pass did not commit, and
//! what it took from holds.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | whether the source has demands for any shard in this round | one byte |
//! | each released demand, by ascending entry index | a varint of `index_difference << 2 \| is_wide` |
//! | its uncommitted gross amount | a varint of the low half; if `is_wide`, one of the high half |
//! | its number of uncommitted deltas | a varint |
//! | each [`HeldChange`] | a varint of `entry_index << 2 \| 2`, and postcard |
//!
//! A source without demands omits a suffix that has no release. After renewals, the first byte is
//! also the marker, and the suffix is omitted as well if a renewal in the message implies it.

pub mod held_changes;

use mergeledger_protocol::varint::{decode_varint, push_varint};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::ShardId;

use self::held_changes::HeldChange;
use crate::combiner::CombinedDemands;
use crate::delta::Limit;
use crate::demand::{SUFFIX_MARKER, decode_count};
use crate::message::Messages;
use crate::options::ExecutionOptions;
use crate::sort::sort_by_radix;

const TYPICAL_RELEASE_BYTES: usize = 4;

/// Starts a suffix after renewals. Its low bit is set if the source has demands.
const SHORT_MARKER: u8 = SUFFIX_MARKER - 1;

const IS_WIDE: u64 = 1;
const IS_HELD_CHANGE: u64 = 2;
const FLAG_BIT_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub amount: u128,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SuffixRecord {
    Release(Release),
    HeldChange(HeldChange),
}

/// Appends the releases of `link_indices`, which are links of `demands`, and the unsent held changes
/// to the next pass's `messages`.
pub fn append_releases(
    messages: Messages,
    demands: &mut CombinedDemands,
    link_indices: &[u32],
    options: ExecutionOptions,
) -> Messages {
    let has_demands = !messages.is_empty();
    let held_changes = demands.held_changes.take_changes(demands.keys.len() as u32);
    if link_indices.is_empty() && held_changes.is_empty() && !has_demands {
        return messages;
    }
    let demands @ CombinedDemands { layout, links, .. } = &*demands;
    let locate_change = |(index, change)| (layout.locate_demand(index), change);
    let mut held_changes = Vec::from_iter(held_changes.into_iter().map(locate_change));
    held_changes.sort_unstable_by_key(|entry| entry.0);
    let get_release =
        |&index: &u32| (layout.get_entry_number(links[index as usize].demand_index), index);
    let mut releases: Vec<(u32, u32)> = link_indices.iter().map(get_release).collect();
    sort_by_radix(&mut releases, layout.get_demand_count() as u32, |release| release.0);
    let get_amount = |&(_, index): &(u32, u32)| {
        demands.get_amounts(links[index as usize].amount)[Limit::Cap as usize]
    };
    let (mut unsent, mut unsent_changes) = (&releases[..], &held_changes[..]);
    let write_suffix = |owner: ShardId, message_length: usize, output: &mut Vec<u8>| {
        let entries = layout.get_entry_range(owner);
        let count = unsent.iter().take_while(|release| (release.0 as usize) < entries.end).count();
        let change_count = unsent_changes.iter().take_while(|entry| entry.0.0 == owner).count();
        if options.has_renewals() {
            if count + change_count > 0 || (has_demands && message_length == 0) {
                output.push(SHORT_MARKER | u8::from(has_demands));
            }
        } else if has_demands || count > 0 {
            output.extend([SUFFIX_MARKER, has_demands.into()]);
        }
        let mut previous_number = entries.start as u32;
        for releases in unsent[..count].chunk_by(|left, right| left.0 == right.0) {
            let (number, amount) = (releases[0].0, releases.iter().map(get_amount).sum());
            let release = Release { amount, count: releases.len() as u32 };
            push_release(number - previous_number, release, output);
            previous_number = number;
        }
        for ((_, entry_index), change) in &unsent_changes[..change_count] {
            push_held_change(*entry_index, change, output);
        }
        (unsent, unsent_changes) = (&unsent[count..], &unsent_changes[change_count..]);
    };
    messages.append_suffixes(releases.len() * TYPICAL_RELEASE_BYTES, write_suffix)
}

#[inline(always)]
fn push_release(index_difference: u32, Release { amount, count }: Release, output: &mut Vec<u8>) {
    let high_half = (amount >> 64) as u64;
    let word = u64::from(index_difference) << FLAG_BIT_COUNT;
    push_varint(word | if high_half != 0 { IS_WIDE } else { 0 }, output);
    push_varint(amount as u64, output);
    if high_half != 0 {
        push_varint(high_half, output);
    }
    push_varint(count.into(), output);
}

fn push_held_change(entry_index: u32, change: &HeldChange, output: &mut Vec<u8>) {
    push_varint(u64::from(entry_index) << FLAG_BIT_COUNT | IS_HELD_CHANGE, output);
    encode_into(change, output);
}

/// Calls `visit` with each record in `suffix` and its entry index. Returns whether the source has
/// demands.
#[inline]
pub fn visit_suffix(
    suffix: &[u8],
    mut visit: impl FnMut(u32, SuffixRecord) -> Result<(), DecodeError>,
) -> Result<bool, DecodeError> {
    let (&has_demands, mut input) = suffix.split_first().ok_or(DecodeError::Truncated)?;
    let mut entry_index = 0u32;
    while !input.is_empty() {
        let word = decode_varint(&mut input)?;
        let index = (word >> FLAG_BIT_COUNT).try_into().unwrap_or(u32::MAX);
        if word & IS_HELD_CHANGE != 0 {
            visit(index, SuffixRecord::HeldChange(decode_prefix(&mut input)?))?;
            continue;
        }
        entry_index = entry_index.saturating_add(index);
        let low_half = decode_varint(&mut input)?;
        let high_half = if word & IS_WIDE != 0 { decode_varint(&mut input)? } else { 0 };
        let amount = u128::from(high_half) << 64 | u128::from(low_half);
        let count = decode_count(&mut input)?;
        visit(entry_index, SuffixRecord::Release(Release { amount, count }))?;
    }
    Ok(has_demands & 1 != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_suffix(suffix: &[u8]) -> Result<(bool, Vec<(u32, SuffixRecord)>), DecodeError> {
        let mut records = Vec::new();
        let has_demands = visit_suffix(suffix, |entry_index, record| {
            records.push((entry_index, record));
            Ok(())
        })?;
        Ok((has_demands, records))
    }

    #[test]
    fn amounts_of_both_widths_round_trip_and_reject_truncation() {
        for count in [1, 300] {
            let (mut suffix, mut expected) = (vec![1], Vec::new());
            for (index_difference, entry_index, amount) in
                [(0, 0, 5), (300, 300, u64::MAX.into()), (1, 301, 7 << 64)]
            {
                push_release(index_difference, Release { amount, count }, &mut suffix);
                expected.push((entry_index, SuffixRecord::Release(Release { amount, count })));
            }
            assert_eq!(decode_suffix(&suffix), Ok((true, expected)));
            assert_eq!(decode_suffix(&suffix[..suffix.len() - 1]), Err(DecodeError::Truncated));
            assert_eq!(decode_suffix(&[0]), Ok((false, Vec::new())));
        }
    }

    #[test]
    fn held_change_round_trips_after_a_release_of_a_later_entry() {
        let release = Release { amount: 5, count: 2 };
        let change = HeldChange { released: u64::MAX, restored: [0, 9] };
        let mut suffix = vec![0];
        push_release(70, release, &mut suffix);
        push_held_change(3, &change, &mut suffix);
        let expected =
            vec![(70, SuffixRecord::Release(release)), (3, SuffixRecord::HeldChange(change))];
        assert_eq!(decode_suffix(&suffix), Ok((false, expected)));
    }
}
