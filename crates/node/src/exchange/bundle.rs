//! Packs the messages of many shard pairs into bundles, and unpacks them.

use std::{mem, ops::Range};

use mergeledger_executor::{MAX_STEP_COUNT, Outbox};
use mergeledger_protocol::DecodeError;
use mergeledger_protocol::peer::{ExchangeBundle, RoundId};
use mergeledger_types::{ShardCount, ShardId};

use crate::outgoing::TARGET_FRAME_BYTES;

/// Returns bundles that cover every pair of a source in `outboxes` and a shard in `destinations`.
pub(super) fn pack_bundles(
    round: RoundId,
    outboxes: &[&(ShardId, Outbox)],
    destinations: &[ShardId],
    is_subscribed: bool,
) -> Vec<ExchangeBundle> {
    let (mut bundles, mut outboxes) = (Vec::new(), outboxes.iter().peekable());
    let runs = destinations.chunk_by(|left, right| left.to_index() + 1 == right.to_index());
    let destination_runs =
        Vec::from_iter(runs.map(|run| run[0].to_index()..run[0].to_index() + run.len()));
    while outboxes.peek().is_some() {
        let (mut sources, mut layout, mut messages) = (Vec::new(), Vec::new(), Vec::new());
        let (mut byte_count, mut empty_count) = (0, 0);
        while let Some((source, outbox)) = outboxes.next_if(|_| byte_count < TARGET_FRAME_BYTES) {
            sources.push(*source);
            for run in &destination_runs {
                let Some((bytes, lengths)) = outbox.get_messages(run.clone()) else {
                    empty_count += run.len() as u32;
                    continue;
                };
                for length in lengths {
                    match length {
                        0 => empty_count += 1,
                        _ => layout.push((mem::take(&mut empty_count), length)),
                    }
                }
                byte_count += bytes.len();
                messages.push(bytes);
            }
        }
        let (destinations, payload) = (destinations.to_vec(), messages.concat().into());
        bundles.push(ExchangeBundle {
            round,
            sources,
            destinations,
            layout,
            payload,
            is_subscribed,
        });
    }
    bundles
}

pub(super) fn validate_bundle(
    bundle: &ExchangeBundle,
    shard_count: ShardCount,
) -> Result<(), DecodeError> {
    let is_shard_list = |shards: &[ShardId]| {
        shards.len() <= shard_count.to_usize() && shards.iter().all(|shard| shard.0 < shard_count.0)
    };
    if (bundle.round.step >= MAX_STEP_COUNT && bundle.round.step != RoundId::DEFERRED_DEMAND_STEP)
        || !is_shard_list(&bundle.sources)
        || !is_shard_list(&bundle.destinations)
    {
        return Err(DecodeError::Malformed("bundle step or shard is out of range"));
    }
    let pair_count: u64 =
        bundle.layout.iter().map(|&(empty_count, _)| u64::from(empty_count) + 1).sum();
    let byte_count: u64 = bundle.layout.iter().map(|&(_, length)| u64::from(length)).sum();
    if pair_count > (bundle.sources.len() * bundle.destinations.len()) as u64
        || byte_count != bundle.payload.len() as u64
    {
        return Err(DecodeError::Malformed("bundle layout does not match its payload"));
    }
    Ok(())
}

/// Yields the source index, the destination index and the payload range of each non-empty message
/// of a validated bundle.
pub(super) fn unpack_bundle(
    bundle: &ExchangeBundle,
) -> impl Iterator<Item = (usize, usize, Range<usize>)> {
    let destination_count = bundle.destinations.len();
    let (mut next_pair_index, mut offset) = (0, 0);
    bundle.layout.iter().map(move |&(empty_count, length)| {
        let pair_index = next_pair_index + empty_count as usize;
        let message = offset..offset + length as usize;
        next_pair_index = pair_index + 1;
        offset += length as usize;
        (pair_index / destination_count, pair_index % destination_count, message)
    })
}
