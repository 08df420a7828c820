//! Groups the responses of a poll by connection, and adds the header that paces each client.

use std::cell::LazyCell;

use mergeledger_protocol::client::{Response, ResponseFrame};

use mergeledger_types::{BlockNumber, Lineage};

use crate::context::Context;
use crate::ingest::{Credits, FlushSchedule};
use crate::outgoing::ConnectionId;
use crate::replica_set::ReplicaSet;

pub(crate) fn create_response_frames(
    lineage: Option<Lineage>,
    credits: &mut Credits,
    schedule: &FlushSchedule,
    replicas: &ReplicaSet,
    context: &mut Context,
) -> Vec<(ConnectionId, ResponseFrame)> {
    credits.divide_credits().into_iter().for_each(|id| context.outgoing.send_header(id));
    let (now, awaits_decisions) = (context.now, LazyCell::new(|| replicas.awaits_decisions()));
    let is_due = |connection, responses: &[(_, Response)]| {
        !credits.hold_frame(now, connection, responses, || *awaits_decisions)
    };
    let frames: Vec<_> = context.outgoing.take_responses(is_due).collect();
    if frames.is_empty() {
        return Vec::new();
    }
    // Each caller that left a follower would send a frame to each of several siblings instead.
    let mut progress = if credits.frames.has_many_callers() {
        replicas.get_serving_progress(context)
    } else {
        replicas.get_progress(context)
    };
    if let Some(verified_block) = find_progress_limit(replicas, context) {
        progress.finished_block = progress.finished_block.min(verified_block);
    }
    let submit_delay = schedule.get_submit_delay(context.now + credits.frames.get_receive_time());
    let create_frame = |(connection, responses)| {
        let frame = ResponseFrame {
            lineage,
            config_version: context.feed.config.version,
            submit_deadline_micros: submit_delay.as_micros() as u64,
            flush_slot_count: credits.frames.get_flush_slot_count(),
            flush_period: credits.frames.get_flush_period(),
            credit: credits.grant_credit(connection),
            progress,
            responses,
        };
        (connection, frame)
    };
    frames.into_iter().map(create_frame).collect()
}

/// A client resends the unanswered batches of a finished block to a sibling. While another sibling is
/// substituted, the results wait for the digests of that very node, so only verified blocks are reported.
/// A node that lacks some shard has no limit, because clients learn newer blocks from its row anyway.
fn find_progress_limit(replicas: &ReplicaSet, context: &Context) -> Option<BlockNumber> {
    let feed = &context.feed;
    if replicas.iter().len() < feed.config.shards.len()
        || feed.routes.substituted_nodes.iter().all(|&node| node == context.node)
    {
        return None;
    }
    let active_replicas = replicas.iter().filter(|replica| replica.is_active());
    active_replicas.map(|replica| replica.get_verified_block().max(feed.watermark)).min()
}
