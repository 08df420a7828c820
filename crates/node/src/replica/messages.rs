//! Passes each message from a sibling to the role that it addresses, if the replica's phase has it.

use mergeledger_protocol::peer::{BlockRequest, ReplicaMessage, StreamEntry};
use mergeledger_types::{BlockNumber, NodeId};

use super::digests::Digest;
use super::{Phase, Replica, can_report};
use crate::context::Context;

impl Replica {
    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage, context: &mut Context) {
        self.reject_batches_if_suspended(context);
        if !self.sibling_requests.admit_message(from, &message, context) {
            return;
        }
        let can_log_entries = self.can_log_entries(context);
        match (message, &mut self.phase) {
            (_, Phase::Releasing(_) | Phase::Removing | Phase::Removed) => {}
            (ReplicaMessage::Entries(entries), _) if can_log_entries => {
                self.handle_entries(from, entries, context)
            }
            (ReplicaMessage::Acknowledge { epoch, position }, _) => {
                self.streams.writer.record_vote(from, epoch, position, context);
                self.pings.record_response(from, self.id, context);
            }
            (ReplicaMessage::Ping { .. }, _) if can_log_entries => {
                self.pings.queue_ping(from, context)
            }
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
                open.catch_up.handle_blocks(from, blocks, &open.execution, &mut self.log, context);
            }
            (
                ReplicaMessage::BlocksUnavailable { first_block, checkpoint_block },
                Phase::Open(open),
            ) => {
                // Only another sibling's snapshot can then continue this replica's history.
                let is_usable = !self.differing_histories.contains_key(&from);
                let checkpoint_block = if is_usable { checkpoint_block } else { BlockNumber(0) };
                open.catch_up.handle_blocks_unavailable(
                    from,
                    first_block,
                    checkpoint_block,
                    context,
                );
            }
            (ReplicaMessage::FetchSnapshot(request), Phase::Open(open)) => {
                self.log_leases.renew_lease(context.now, from, self.checkpoint.block + 1);
                self.sibling_requests.queue_snapshot_request(from, request, &open.shard.store);
            }
            (ReplicaMessage::FetchSnapshot(request), Phase::Receiving(transfer)) => {
                self.sibling_requests.queue_snapshot_request(from, request, transfer.get_store());
            }
            (ReplicaMessage::SnapshotChunk(chunk), Phase::Open(open)) => {
                context.snapshot_throttle.record_chunk(chunk.len());
                open.repair.queue_response(from, chunk);
            }
            (ReplicaMessage::SnapshotChunk(chunk), Phase::Receiving(transfer)) => {
                context.snapshot_throttle.record_chunk(chunk.len());
                transfer.handle_chunk(from, chunk)
            }
            (
                message @ (ReplicaMessage::Digest { block, digest }
                | ReplicaMessage::CopiedDigest { block, digest }),
                _,
            ) => {
                let is_vote = matches!(message, ReplicaMessage::Digest { .. });
                self.handle_digest(from, block, Digest { value: digest, is_vote }, context);
            }
            (
                ReplicaMessage::DigestAfterCopy { block, digest, copied_block, copied_digest },
                Phase::Open(open),
            ) => {
                let is_vote = open.digests.compare_copied_digest(from, copied_block, copied_digest);
                self.handle_digest(from, block, Digest { value: digest, is_vote }, context);
            }
            (ReplicaMessage::ForwardedDigest { block, digest }, Phase::Open(open)) => {
                open.digests.handle_forwarded_digest(block, digest);
                self.release_verified_results(context);
            }
            (ReplicaMessage::Disagreement { block }, Phase::Open(open)) => {
                open.digests.handle_disagreement(from, block, context);
            }
            (ReplicaMessage::Follow { last_block, source }, Phase::Open(open)) => {
                open.followers.insert_follower(from, last_block, source);
            }
            (ReplicaMessage::Effects(block), Phase::Open(open)) => {
                open.catch_up.subscription.insert_block(from, block, context);
            }
            // The sender repeats the message or no longer needs an answer.
            _ => {}
        }
    }

    /// Without recent cuts, as after a pause, the entries may be a backlog that is long certified.
    /// One write of all of them would delay the votes for new entries.
    fn can_log_entries(&self, context: &Context) -> bool {
        !context.is_distant(self.id, self.get_finished_block())
            && !context.log.is_blocked()
            && (can_report(context) || !context.log.has_long_queue())
    }

    fn handle_digest(
        &mut self,
        from: NodeId,
        block: BlockNumber,
        digest: Digest,
        context: &mut Context,
    ) {
        let Phase::Open(open) = &mut self.phase else { return };
        open.digests.handle_sibling_digest(from, block, digest, context);
        self.log_leases.record_digest(context.now, from, block);
        self.release_verified_results(context);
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
        if self.sibling_requests.queue_block_request(
            from,
            request,
            context.feed.watermark,
            &self.log,
        ) {
            return;
        }
        let checkpoint_block =
            self.get_open_shard().map_or(BlockNumber(0), |_| self.checkpoint.block);
        let message = ReplicaMessage::BlocksUnavailable {
            first_block: request.first_block,
            checkpoint_block,
        };
        context.outgoing.send_to_sibling(from, self.id, message);
    }
}
