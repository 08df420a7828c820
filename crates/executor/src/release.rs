//! The suffix of a demand message after the first pass: what the previous pass did not commit.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | whether the source has demands for any shard in this round | one byte |
//! | each released demand, by ascending entry index | a varint of `index_difference << 1 \| is_wide` |
//! | its uncommitted gross amount | a varint of the low half; if `is_wide`, one of the high half |
//!
//! A source without demands omits a suffix that has no release. After renewals, the first byte is
//! also the marker, and the suffix is omitted as well if a renewal in the message implies it.

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::varint::{decode_varint, push_varint};
use mergeledger_types::ShardId;

use crate::combiner::CombinedDemands;
use crate::delta::Limit;
use crate::demand::SUFFIX_MARKER;
use crate::message::Messages;
use crate::options::ExecutionOptions;
use crate::sort::sort_by_radix;

const TYPICAL_RELEASE_BYTES: usize = 4;

/// Starts a suffix after renewals. Its low bit is set if the source has demands.
const SHORT_MARKER: u8 = SUFFIX_MARKER - 1;

/// Appends the releases of `link_indices`, which are links of `demands`, to the next pass's `messages`.
pub fn append_releases(
    messages: Messages,
    demands: &CombinedDemands,
    link_indices: &[u32],
    options: ExecutionOptions,
) -> Messages {
    let has_demands = !messages.is_empty();
    if link_indices.is_empty() && !has_demands {
        return messages;
    }
    let CombinedDemands { layout, links, .. } = demands;
    let get_release =
        |&index: &u32| (layout.get_entry_number(links[index as usize].demand_index), index);
    let mut releases: Vec<(u32, u32)> = link_indices.iter().map(get_release).collect();
    sort_by_radix(&mut releases, layout.get_demand_count() as u32, |release| release.0);
    let get_amount = |&(_, index): &(u32, u32)| {
        demands.get_amounts(links[index as usize].amount)[Limit::Cap as usize]
    };
    let mut unsent = &releases[..];
    let write_suffix = |owner: ShardId, message_length: usize, output: &mut Vec<u8>| {
        let entries = layout.get_entry_range(owner);
        let count = unsent.iter().take_while(|release| (release.0 as usize) < entries.end).count();
        if options.has_renewals() {
            if count > 0 || (has_demands && message_length == 0) {
                output.push(SHORT_MARKER | u8::from(has_demands));
            }
        } else if has_demands || count > 0 {
            output.extend([SUFFIX_MARKER, has_demands.into()]);
        }
        let mut previous_number = entries.start as u32;
        for releases in unsent[..count].chunk_by(|left, right| left.0 == right.0) {
            let (number, amount) = (releases[0].0, releases.iter().map(get_amount).sum());
            push_release(number - previous_number, amount, output);
            previous_number = number;
        }
        unsent = &unsent[count..];
    };
    messages.append_suffixes(releases.len() * TYPICAL_RELEASE_BYTES, write_suffix)
}

#[inline(always)]
fn push_release(index_difference: u32, amount: u128, output: &mut Vec<u8>) {
    let high_half = (amount >> 64) as u64;
    push_varint(u64::from(index_difference) << 1 | u64::from(high_half != 0), output);
    push_varint(amount as u64, output);
    if high_half != 0 {
        push_varint(high_half, output);
    }
}

/// Calls `visit` with the entry index and the amount of each release in `suffix`. Returns whether
/// its source has demands.
#[inline]
pub fn visit_releases(
    suffix: &[u8],
    mut visit: impl FnMut(u32, u128) -> Result<(), DecodeError>,
) -> Result<bool, DecodeError> {
    let (&has_demands, mut input) = suffix.split_first().ok_or(DecodeError::Truncated)?;
    let mut entry_index = 0u32;
    while !input.is_empty() {
        let word = decode_varint(&mut input)?;
        entry_index = entry_index.saturating_add((word >> 1).try_into().unwrap_or(u32::MAX));
        let low_half = decode_varint(&mut input)?;
        let high_half = if word & 1 != 0 { decode_varint(&mut input)? } else { 0 };
        visit(entry_index, u128::from(high_half) << 64 | u128::from(low_half))?;
    }
    Ok(has_demands & 1 != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_releases(suffix: &[u8]) -> Result<(bool, Vec<(u32, u128)>), DecodeError> {
        let mut releases = Vec::new();
        let has_demands = visit_releases(suffix, |entry_index, amount| {
            releases.push((entry_index, amount));
            Ok(())
        })?;
        Ok((has_demands, releases))
    }

    #[test]
    fn amounts_of_both_widths_round_trip_and_reject_truncation() {
        let mut suffix = vec![1];
        for (index_difference, amount) in [(0, 5), (300, u64::MAX.into()), (1, 7 << 64)] {
            push_release(index_difference, amount, &mut suffix);
        }
        let expected = vec![(0, 5), (300, u64::MAX.into()), (301, 7 << 64)];
        assert_eq!(decode_releases(&suffix), Ok((true, expected)));
        assert_eq!(decode_releases(&suffix[..suffix.len() - 1]), Err(DecodeError::Truncated));
        assert_eq!(decode_releases(&[0]), Ok((false, Vec::new())));
    }
}
