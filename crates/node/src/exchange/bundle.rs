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
    let step = bundle.round.step;
    if step >= MAX_STEP_COUNT && step != RoundId::DEFERRED_DEMAND_STEP {
        let expected = (0..MAX_STEP_COUNT, RoundId::DEFERRED_DEMAND_STEP);
        return Err(DecodeError::from_value("bundle step", step, expected));
    }
    for shards in [&bundle.sources, &bundle.destinations] {
        if shards.len() > shard_count.to_usize() {
            return Err(DecodeError::from_value("shard count", shards.len(), 0..=shard_count.0));
        }
        if let Some(shard) = shards.iter().find(|shard| shard.0 >= shard_count.0) {
            return Err(DecodeError::from_value("shard", shard.0, 0..shard_count.0));
        }
    }
    let pair_count: u64 =
        bundle.layout.iter().map(|&(empty_count, _)| u64::from(empty_count) + 1).sum();
    let byte_count: u64 = bundle.layout.iter().map(|&(_, length)| u64::from(length)).sum();
    let max_pair_count = (bundle.sources.len() * bundle.destinations.len()) as u64;
    if pair_count > max_pair_count {
        return Err(DecodeError::from_value("message count", pair_count, 0..=max_pair_count));
    }
    if byte_count != bundle.payload.len() as u64 {
        return Err(DecodeError::from_value("payload length", bundle.payload.len(), byte_count));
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
