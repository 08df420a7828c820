//! Passes each message from a sibling to the role that it addresses, if the replica's phase has it.

use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::peer::{BlockRequest, ReplicaMessage, StreamEntry};
use mergeledger_types::{BlockNumber, NodeId};

use super::{Phase, Replica, can_report};
use crate::context::Context;

impl Replica {
    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage, context: &mut Context) {
        if !self.sibling_requests.admit_message(from, &message, context) {
            return;
        }
        self.record_sibling_progress(from, &message, context);
        let can_log_entries = self.can_log_entries(&message, context);
        // Replicas with corrupt history may need each other's blocks before any of them can match.
        let can_serve_repair = self.has_matched()
            || context.has_elapsed(context.feed.watermark_time, context.feed.timing.halt_timeout);
        match (message, &mut self.phase) {
            (_, Phase::Diverged | Phase::Releasing(_) | Phase::Removing | Phase::Removed) => {}
            (ReplicaMessage::Entries(entries), _) if can_log_entries => {
                self.handle_entries(from, entries, context)
            }
            (ReplicaMessage::Acknowledge { epoch, position }, _) => {
                self.streams.writer.record_vote(from, epoch, position, context);
                self.pings.record_response(from, self.id, context);
            }
            (ReplicaMessage::Ping, _) if can_log_entries => self.pings.queue_ping(from, context),
            (ReplicaMessage::Pong, _) => self.pings.record_response(from, self.id, context),
            (ReplicaMessage::Decisions(decisions), _) => {
                self.streams.handle_decisions(from, decisions, context)
            }
            (ReplicaMessage::FetchEntries(ids), _) => {
                self.sibling_requests.queue_entry_request(from, &ids, &self.log);
            }
            (ReplicaMessage::FetchBlocks(request), _) => {
                self.handle_block_request(from, request, context)
            }
            (ReplicaMessage::Blocks(blocks), Phase::Open(open)) => {
                open.catch_up.handle_blocks(blocks, &mut open.execution, &mut self.log, context);
            }
            (
                ReplicaMessage::BlocksUnavailable { first_block, checkpoint_block },
                Phase::Open(open),
            ) => {
                open.catch_up.handle_blocks_unavailable(
                    from,
                    first_block,
                    checkpoint_block,
                    context,
                );
            }
            (ReplicaMessage::FetchSnapshot(request), Phase::Open(open)) if open.has_matched() => {
                self.log_leases.renew_lease(context.now, from, self.checkpoint.block + 1);
                self.sibling_requests.queue_snapshot_request(from, request, &open.shard.store);
            }
            (ReplicaMessage::FetchRepair(request), Phase::Open(open)) if can_serve_repair => {
                self.sibling_requests.queue_snapshot_request(from, request, &open.shard.store);
            }
            (ReplicaMessage::FetchRepair(request), Phase::Receiving(transfer))
                if can_serve_repair =>
            {
                self.sibling_requests.queue_snapshot_request(from, request, transfer.get_store());
            }
            (ReplicaMessage::SnapshotChunk(chunk), Phase::Open(open)) => {
                context.snapshot_throttle.record_chunk(chunk.len());
                open.actor_repair.queue_response(from, &chunk);
                open.repair.queue_response(from, chunk);
            }
            (ReplicaMessage::SnapshotChunk(chunk), Phase::Receiving(transfer)) => {
                context.snapshot_throttle.record_chunk(chunk.len());
                transfer.handle_chunk(from, chunk)
            }
            (ReplicaMessage::Digest { block, digest }, Phase::Open(open))
                if !open.digests.is_incomplete(block) =>
            {
                let own_digest = open.digests.find_own_digest(block);
                open.sibling_digests.handle_sibling_digest(
                    from,
                    (block, digest),
                    own_digest,
                    context,
                );
                self.log_leases.record_digest(context.now, from, block);
                self.release_verified_results(context);
            }
            (ReplicaMessage::FetchWatermarkDigest(block), Phase::Open(open)) => {
                let digest = open.digests.find_own_digest(block);
                // A replica that still applies its own log answers a repeat of the request.
                if digest.is_some() || self.has_gap_before(block) {
                    let message = ReplicaMessage::WatermarkDigest { block, digest };
                    context.outgoing.send_to_sibling(from, self.id, message);
                }
            }
            (ReplicaMessage::WatermarkDigest { block, digest }, _) => {
                self.digest_poll.record_answer(from, block, digest)
            }
            (ReplicaMessage::Diverged { block }, _) => {
                tracing::error!(shard = %self.id, %block, sibling = %from, "a sibling has diverged, and exits");
                context.counters.digest_tie_count += 1;
            }
            (ReplicaMessage::Follow { last_block, source }, Phase::Open(open)) => {
                open.followers
                    .update_follower(from, (source == context.node).then_some(last_block));
            }
            (ReplicaMessage::Effects(block), Phase::Open(open)) => {
                open.catch_up.subscription.insert_block(block, context);
            }
            // The sender repeats the message or no longer needs an answer.
            _ => {}
        }
    }

    /// Without recent cuts, as after a pause, the entries may be a backlog that is long certified.
    /// One write of all of them would delay the votes for new entries. But the next cut may wait for
    /// this replica's next block, so that block's entries are no such backlog.
    fn can_log_entries(&self, message: &ReplicaMessage, context: &Context) -> bool {
        let is_in_next_block = || {
            let ReplicaMessage::Entries(entries) = message else { return false };
            let cut = context.feed.find_cut(self.get_finished_block() + 1);
            cut.zip(entries.first()).is_some_and(|(cut, entry)| {
                let ranges = cut.get_shard_ranges(self.id);
                ranges.iter().flat_map(StreamRange::iter_entry_ids).any(|id| id == entry.id)
            })
        };
        !context.is_distant(self.id, self.get_finished_block())
            && !context.log.is_blocked()
            && (can_report(context) || !context.log.has_long_queue() || is_in_next_block())
    }

    fn handle_entries(&mut self, from: NodeId, entries: Vec<StreamEntry>, context: &mut Context) {
        for entry in entries.into_iter().filter(|entry| entry.id.stream.shard == self.id) {
            if entry.id.stream.writer == from && self.membership.is_active() {
                self.streams.expect_acknowledgement(entry.id);
            }
            self.log.append_entry(entry, &mut context.log);
            context.log.request_write();
        }
    }

    fn handle_block_request(&mut self, from: NodeId, request: BlockRequest, context: &mut Context) {
        // Without the first block, a sibling within its execution slack executes it, and needs the
        // rest. Any other copies a snapshot, which has its own lease.
        let oldest_block = context.feed.watermark.saturating_sub(context.get_execution_slack());
        let leased_block = if self.log.has_block(request.first_block) {
            request.first_block
        } else {
            request.first_block.max(oldest_block)
        };
        self.log_leases.renew_lease(context.now, from, leased_block);
        if self.sibling_requests.queue_block_request(from, request, &self.log) {
            return;
        }
        let checkpoint_block =
            if self.has_matched() { self.checkpoint.block } else { BlockNumber(0) };
        let message = ReplicaMessage::BlocksUnavailable {
            first_block: request.first_block,
            checkpoint_block,
        };
        context.outgoing.send_to_sibling(from, self.id, message);
    }
}
