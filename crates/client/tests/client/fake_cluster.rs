//! Nodes that speak the client protocol with realistic timing, and fail as scripted. No I/O.
//!
//! Blocks are cut at multiples of the block interval. The submit deadline is a tenth of an interval
//! before the cut, and a block finishes a quarter of an interval after it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use mergeledger_protocol::batch::decode_batch;
use mergeledger_protocol::client::{
    Answer, ArchiveReadState, BlockSelector, MAX_READ_KEY_COUNT, OperationResult, Query, Rejection,
    Request, RequestFrame, RequestId, Response, ResponseFrame,
};
use mergeledger_protocol::config::{AdminCommand, Asset, ClusterConfig, NodeRecord};
use mergeledger_protocol::flow::{LagState, NodeProgress, compute_batch_cost};
use mergeledger_protocol::status::{NodeStatus, SequencerStatus};
use mergeledger_types::{BlockNumber, ClusterId, NodeId, OperationTable, PaymentId, ShardId};

use crate::fake_ledger::{FakeLedger, SHARD_COUNT};

const READABLE_BLOCK_COUNT: u64 = 8;
pub const ARCHIVED_ID: PaymentId = PaymentId(1 << 40);
pub const LAST_ARCHIVED_BLOCK: BlockNumber = BlockNumber(8);

/// A node, and a number that tells its connections apart.
pub type Connection = (NodeId, u64);
type Caller = (Connection, RequestId);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Answers clients, and claims to serve, but stays at this block.
    Isolated(BlockNumber),
    /// Executes blocks, but its own batches are never cut.
    IngestStuck,
    /// Like `IngestStuck`, but first reports each batch as pending at this block.
    CheckStuck(BlockNumber),
    /// Like `IngestStuck`, and its requests for the current block are lost too.
    LeaderUnreachable,
    /// Like `IngestStuck`, and receives cuts but stays at this block, with this report.
    ExecutionStuck(BlockNumber, LagState),
    /// Like `IngestStuck`, but first reports that each operation or query waits for the archive.
    ArchiveStuck,
    /// Works, but reports that it was behind a moment ago.
    RecentLag,
    /// Rejects every batch and query.
    Rejecting(Rejection),
    /// Does not serve. It rejects each batch as `Unavailable`, and then sends a partial response to it.
    AnsweringAfterRejection,
    /// Its summaries have another digest.
    Diverged,
    /// Is not registered with the sequencer, so it answers only `GetConfig` and `GetStatus`.
    Starting,
}

pub struct FakeCluster {
    pub config: ClusterConfig,
    pub ledger: FakeLedger,
    pub faults: BTreeMap<NodeId, Fault>,
    /// What a node answers with instead of `config`.
    pub stale_configs: BTreeMap<NodeId, ClusterConfig>,
    /// The sequencer makes no cuts.
    pub is_stalled: bool,
    /// Operations per block. Nodes admit twice that, and then answer `Overloaded`.
    pub block_capacity: usize,
    /// 0 is no limit.
    pub flush_slot_count: u8,
    pub flush_period: u8,
    pub finished_block: BlockNumber,
    /// How many blocks old a client's current block is when it arrives.
    pub barrier_age_block_count: u64,
    pub export_count: usize,
    /// An export of shard 0 waits until its first block is this old.
    pub export_delay_block_count: u64,
    /// Queries of later shards wait.
    pub readable_shard_count: u16,
    /// The response to each lookup of `ARCHIVED_ID`, and each export up to `LAST_ARCHIVED_BLOCK`.
    pub archive_response: Option<Response>,
    pub archive_query_count: usize,
    cut_block: BlockNumber,
    /// The `next_cut_time` of each connection's last grant.
    grant_times: BTreeMap<Connection, Duration>,
    next_cut_time: Duration,
    /// The cost and the operation count of all batches.
    received_totals: (u64, u64),
    uncut_batches: Vec<(Duration, Caller, OperationTable)>,
    /// Responses that wait for a block to finish.
    block_responses: Vec<(BlockNumber, Caller, Response)>,
    waiting_queries: Vec<(Caller, Request)>,
    pins: BTreeSet<(NodeId, ShardId, BlockNumber)>,
    responses: Vec<(Caller, Response)>,
}

impl FakeCluster {
    /// Node `n` has `addresses[n - 1]`, and is in row `(n - 1) % 3`. Five nodes form five rows.
    pub fn new(addresses: Vec<String>, block_interval: Duration) -> Self {
        let row_count = if addresses.len() == 5 { 5 } else { 3 };
        let create_record = |(index, address)| NodeRecord {
            id: NodeId(index + 1),
            row: (index % u32::from(row_count)) as u8,
            address,
            accepts_replicas: true,
        };
        let nodes = (0u32..).zip(addresses).map(create_record).collect();
        Self {
            config: ClusterConfig::new(ClusterId(1), nodes, row_count, SHARD_COUNT, block_interval),
            ledger: FakeLedger::default(),
            faults: BTreeMap::new(),
            stale_configs: BTreeMap::new(),
            is_stalled: false,
            block_capacity: 1 << 30,
            flush_slot_count: 0,
            flush_period: 1,
            finished_block: BlockNumber(0),
            barrier_age_block_count: 0,
            export_count: 0,
            grant_times: BTreeMap::new(),
            export_delay_block_count: 0,
            readable_shard_count: SHARD_COUNT.0,
            archive_response: None,
            archive_query_count: 0,
            cut_block: BlockNumber(0),
            next_cut_time: block_interval,
            received_totals: (0, 0),
            uncut_batches: Vec::new(),
            block_responses: Vec::new(),
            waiting_queries: Vec::new(),
            pins: BTreeSet::new(),
            responses: Vec::new(),
        }
    }

    pub fn handle_frame(&mut self, now: Duration, connection: Connection, frame: RequestFrame) {
        for (id, request) in frame.requests {
            self.handle_request(now, (connection, id), request);
        }
    }

    pub fn poll(&mut self, now: Duration) -> BTreeMap<Connection, ResponseFrame> {
        let interval = self.config.block_interval;
        if now + interval * 3 / 4 >= self.next_cut_time && self.finished_block < self.cut_block {
            self.finish_block(now);
        }
        if now >= self.next_cut_time {
            if !self.is_stalled {
                self.cut_batches(self.next_cut_time - interval / 10);
            }
            self.next_cut_time += interval;
        }
        let deadline = self.next_cut_time - interval / 10;
        let remaining =
            deadline.checked_sub(now).unwrap_or((deadline + interval).saturating_sub(now));
        // Unlike a real node's, this credit ignores the backlog, so a stall causes rejections.
        let (cost, operation_count) = self.received_totals;
        let credit_count = (self.block_capacity * 3 / self.config.nodes.len()) as u64;
        let mut frames = BTreeMap::<Connection, ResponseFrame>::new();
        for ((connection, id), response) in mem::take(&mut self.responses) {
            let frame = frames.entry(connection).or_default();
            frame.config_version = self.get_node_config(connection.0).version;
            frame.submit_deadline_micros = remaining.as_micros() as u64;
            if self.grant_times.insert(connection, self.next_cut_time) != Some(self.next_cut_time) {
                let batches = self.uncut_batches.iter().filter(|(time, caller, _)| {
                    caller.0 == connection && *time + interval > deadline
                });
                let admitted_count: usize =
                    batches.map(|(_, _, operations)| operations.len()).sum();
                let remaining_count = credit_count.saturating_sub(admitted_count as u64).max(1);
                frame.credit = (remaining_count * cost).checked_div(operation_count);
            }
            frame.flush_slot_count = self.flush_slot_count;
            frame.flush_period = self.flush_period;
            frame.progress = self.get_progress(connection.0);
            frame.responses.push((id, response));
        }
        frames
    }

    fn handle_request(&mut self, now: Duration, caller: Caller, request: Request) {
        let node = caller.0.0;
        let response = match &request {
            Request::GetConfig => Response::Config(Box::new(self.get_node_config(node).clone())),
            Request::Ping => Response::Pong,
            Request::GetStatus => Response::Status(Box::new(self.get_status(node))),
            _ if self.faults.get(&node) == Some(&Fault::Starting) => {
                Response::Rejected(Rejection::Unavailable)
            }
            Request::Submit { shard, .. } | Request::Query { shard, .. }
                if let Some(rejection) = self.find_rejection(node, *shard) =>
            {
                Response::Rejected(rejection)
            }
            Request::Submit { shard, batch } => {
                return self.admit_batch(now, caller, *shard, batch);
            }
            Request::Query { .. } if self.faults.get(&node) == Some(&Fault::ArchiveStuck) => {
                Response::ArchiveRead { state: ArchiveReadState::Queued, indices: Vec::new() }
            }
            Request::Query { shard, block, query } => {
                match self.run_query(node, *shard, *block, query) {
                    Some(response) => response,
                    None => return self.waiting_queries.push((caller, request)),
                }
            }
            Request::GetCurrentBlock
                if self.faults.get(&node) == Some(&Fault::LeaderUnreachable) =>
            {
                return;
            }
            Request::GetCurrentBlock => {
                Response::CurrentBlock(self.cut_block.saturating_sub(self.barrier_age_block_count))
            }
            Request::AdministerAt {
                command: AdminCommand::CreateAsset { id, code, scale },
                ..
            } => {
                self.config.assets.push(Asset {
                    id: *id,
                    code: code.clone(),
                    scale: *scale,
                    first_block: self.cut_block + 1,
                });
                self.config.version += 1;
                Response::Administered
            }
            Request::AdministerAt { command: AdminCommand::RevokeToken { .. }, .. } => {
                self.config.version += 1;
                Response::Administered
            }
            Request::Administer(_)
            | Request::AdministerAt { .. }
            | Request::Restore(_)
            | Request::PermitFounding
            | Request::GetAuditLog { .. }
            | Request::ReadLegacySettlements { .. }
            | Request::GetTrace(_) => {
                Response::Rejected(Rejection::Invalid("unsupported command".into()))
            }
        };
        self.responses.push((caller, response));
    }

    fn find_rejection(&self, node: NodeId, shard: ShardId) -> Option<Rejection> {
        match self.faults.get(&node) {
            Some(Fault::Rejecting(rejection)) => Some(rejection.clone()),
            _ => (!self.config.get_placement(shard).replicas.contains(&node))
                .then_some(Rejection::WrongNode),
        }
    }

    fn get_node_config(&self, node: NodeId) -> &ClusterConfig {
        self.stale_configs.get(&node).unwrap_or(&self.config)
    }

    fn get_node_block(&self, node: NodeId) -> BlockNumber {
        match self.faults.get(&node) {
            Some(&(Fault::Isolated(block) | Fault::ExecutionStuck(block, _))) => block,
            Some(Fault::Starting) => BlockNumber(0),
            _ => self.finished_block,
        }
    }

    fn get_status(&self, node: NodeId) -> NodeStatus {
        let finished_block = self.get_node_block(node);
        NodeStatus {
            node,
            has_recent_lag: self.faults.get(&node) == Some(&Fault::RecentLag),
            is_serving: !matches!(
                self.faults.get(&node),
                Some(Fault::Rejecting(Rejection::Unavailable) | Fault::AnsweringAfterRejection)
            ),
            last_cut_block: match self.faults.get(&node) {
                Some(Fault::Starting) => BlockNumber(0),
                _ => self.cut_block.min(finished_block + 1),
            },
            finished_block,
            sequencer: SequencerStatus {
                leader: Some(NodeId(3)),
                voters: (1..=3).map(NodeId).collect(),
                ..Default::default()
            },
            ..Default::default()
        }
    }

    fn get_progress(&self, node: NodeId) -> NodeProgress {
        if let Some(&Fault::ExecutionStuck(finished_block, lag)) = self.faults.get(&node) {
            return NodeProgress { lag, last_cut_block: self.cut_block, finished_block };
        }
        let status @ NodeStatus { last_cut_block, finished_block, .. } = self.get_status(node);
        let lag = match (status.is_serving, status.has_recent_lag) {
            (false, _) => LagState::Lagging,
            (true, true) => LagState::Recovering,
            (true, false) => LagState::Current,
        };
        NodeProgress { lag, last_cut_block, finished_block }
    }

    fn count_uncut_operations(&self) -> usize {
        self.uncut_batches.iter().map(|entry| entry.2.len()).sum()
    }

    fn admit_batch(&mut self, now: Duration, caller: Caller, shard: ShardId, mut batch: &[u8]) {
        let mut operations = OperationTable::default();
        let byte_count = batch.len();
        decode_batch(&mut batch, &mut operations).unwrap();
        self.received_totals.0 += compute_batch_cost(&operations, byte_count);
        self.received_totals.1 += operations.len() as u64;
        assert!(batch.is_empty(), "a request holds exactly one batch");
        for operation in operations.iter_operations() {
            assert_eq!(SHARD_COUNT.get_payment_shard(operation.id), shard);
            assert_eq!(operation.body.validate(), Ok(()));
        }
        if self.count_uncut_operations() >= 2 * self.block_capacity {
            self.responses.push((caller, Response::Rejected(Rejection::Overloaded)));
        } else if let Some(&Fault::CheckStuck(block)) = self.faults.get(&caller.0.0) {
            let indices = 0..operations.len() as u32;
            let exceptions = indices.map(|index| (index, OperationResult::Deferred)).collect();
            self.responses.push((caller, Response::Executed { block, exceptions }));
        } else if self.faults.get(&caller.0.0) == Some(&Fault::AnsweringAfterRejection) {
            self.responses.push((caller, Response::Rejected(Rejection::Unavailable)));
            self.responses.push((caller, Response::Replayed { outcomes: Vec::new() }));
        } else if self.faults.get(&caller.0.0) == Some(&Fault::ArchiveStuck) {
            let (state, indices) =
                (ArchiveReadState::Queued, (0..operations.len() as u32).collect());
            self.responses.push((caller, Response::ArchiveRead { state, indices }));
        } else if !matches!(
            self.faults.get(&caller.0.0),
            Some(
                Fault::Isolated(_)
                    | Fault::ExecutionStuck(..)
                    | Fault::IngestStuck
                    | Fault::LeaderUnreachable
            )
        ) {
            self.uncut_batches.push((now, caller, operations));
        }
    }

    /// Returns `None` if the query must wait for a block.
    fn run_query(
        &mut self,
        node: NodeId,
        shard: ShardId,
        selector: BlockSelector,
        query: &Query,
    ) -> Option<Response> {
        if shard.0 >= self.readable_shard_count {
            return None;
        }
        let newest_block = self.get_node_block(node);
        let block = match selector {
            BlockSelector::AtLeast(minimum) => minimum.max(newest_block),
            BlockSelector::Exactly(block) => block,
        };
        if block > newest_block {
            return None;
        }
        let needs_archive = match query {
            Query::FindPayments(ids) => ids.contains(&ARCHIVED_ID),
            Query::ExportPayments { first_block, .. } => *first_block <= LAST_ARCHIVED_BLOCK,
            _ => false,
        };
        if needs_archive && self.archive_response.is_some() {
            self.archive_query_count += 1;
            return self.archive_response.clone();
        }
        let is_readable = block + READABLE_BLOCK_COUNT >= newest_block
            || self.pins.contains(&(node, shard, block));
        match query {
            Query::ExportPayments { first_block, .. }
                if shard.0 == 0 && *first_block + self.export_delay_block_count > block =>
            {
                return None;
            }
            Query::ExportPayments { .. } => self.export_count += 1,
            Query::HashHistory { .. } => {}
            _ if !is_readable => {
                return Some(Response::Rejected(Rejection::BlockTooOld { newest_block }));
            }
            Query::PinBlock => _ = self.pins.insert((node, shard, block)),
            Query::ReadAccounts(ids) => assert!(ids.len() <= MAX_READ_KEY_COUNT),
            _ => {}
        }
        let mut answer = self.ledger.answer_query(shard, block, query, u64::from(node.0));
        if let (Answer::Summary(summary), Some(Fault::Diverged)) =
            (&mut answer, self.faults.get(&node))
        {
            summary.digest += 1;
        }
        Some(Response::Answer { block, answer })
    }

    fn cut_batches(&mut self, deadline: Duration) {
        let block = self.cut_block + 1;
        self.cut_block = block;
        let mut operation_count = 0;
        let batch_count = self
            .uncut_batches
            .iter()
            .take_while(|(time, _, operations)| {
                let previous_count = operation_count;
                operation_count += operations.len();
                *time <= deadline && previous_count < self.block_capacity
            })
            .count();
        for (_, caller, operations) in self.uncut_batches.drain(..batch_count) {
            let (mut exceptions, mut resolutions) = (Vec::new(), Vec::new());
            for (index, operation) in (0..).zip(operations.iter_operations()) {
                let id = operation.id;
                let exception = self.ledger.execute_operation(block, operation);
                if exception == Some(OperationResult::Deferred) {
                    let outcome = self.ledger.operations[&id].outcome;
                    resolutions.push((
                        outcome.get_block(),
                        caller,
                        Response::Resolved { outcomes: vec![(index, outcome)] },
                    ));
                }
                exceptions.extend(exception.map(|exception| (index, exception)));
            }
            self.block_responses.push((block, caller, Response::Executed { block, exceptions }));
            self.block_responses.append(&mut resolutions);
        }
    }

    fn finish_block(&mut self, now: Duration) {
        self.finished_block = self.cut_block;
        let due = self.block_responses.extract_if(.., |entry| entry.0 <= self.finished_block);
        let is_isolated = |node| matches!(self.faults.get(&node), Some(Fault::Isolated(_)));
        let answered = due.filter(|(_, ((node, _), _), _)| !is_isolated(*node));
        self.responses.extend(answered.map(|(_, caller, response)| (caller, response)));
        for (caller, request) in mem::take(&mut self.waiting_queries) {
            self.handle_request(now, caller, request);
        }
    }
}
