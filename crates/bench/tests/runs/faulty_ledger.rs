//! A one-shard ledger in memory, around the real executor, into which tests plant bugs.

use std::collections::HashMap;
use std::mem;
use std::time::{Duration, Instant};

use mergeledger_executor::{BlockInput, FinishedBlock, HashSeed, Progress, ShardLedger};
use mergeledger_protocol::batch::decode_batch;
use mergeledger_protocol::client::{
    Answer, BlockSelector, OperationResult, Query, Rejection, Request, Response,
};
use mergeledger_protocol::config::{AdminCommand, Asset, ClusterConfig};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_protocol::status::NodeStatus;
use mergeledger_types::*;

const SHARD: ShardId = ShardId(0);
const REPEAT_DELAY: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// Executes 1% of the transfers with the payer and the payee exchanged.
    ReversePayments,
    /// Executes 1% of the transfers a second time, under another ID.
    RepeatPayments,
    SkipDuplicateCheck,
    IgnoreCaps,
    /// Lookups find no committed operation.
    ForgetCommits,
    /// Answers a repeated ID only after `REPEAT_DELAY`, and with a wrong block.
    MisreportRepeatsLate,
}

pub type Reply = Box<dyn Fn(&ClusterConfig, Response) + Send>;

pub struct FaultyLedger {
    config: ClusterConfig,
    bug: Option<Bug>,
    ledger: ShardLedger,
    history: HashMap<PaymentId, StoredOperation>,
    operations: OperationTable,
    /// The end index in `operations` of each submitted batch.
    batches: Vec<(usize, Reply)>,
    /// Executed batches with the index and ID of each operation that is still deferred.
    deferrals: Vec<(Vec<(u32, PaymentId)>, Reply)>,
    /// When each unanswered repeat of `Bug::MisreportRepeatsLate` first arrived.
    repeat_times: HashMap<PaymentId, Instant>,
}

impl FaultyLedger {
    pub fn new(config: ClusterConfig, bug: Option<Bug>) -> Self {
        let mut ledger = ShardLedger::new(SHARD, ShardCount(1), HashSeed(1));
        ledger.set_oldest_pinned_block(Some(BlockNumber(0)));
        let (history, operations, batches, deferrals, repeat_times) = Default::default();
        Self { config, bug, ledger, history, operations, batches, deferrals, repeat_times }
    }

    pub fn handle_request(&mut self, request: Request, reply: Reply) {
        let newest_block = self.ledger.get_block();
        let response = match request {
            Request::GetTrace(_) => Response::Trace(Vec::new()),
            Request::GetAuditLog { .. } => Response::AuditLog(Vec::new()),
            Request::Ping => Response::Pong,
            Request::PermitFounding
            | Request::ReadLegacySettlements { .. }
            | Request::Restore(_) => Response::Administered,
            Request::Submit { batch, .. } => {
                decode_batch(&mut &batch[..], &mut self.operations).unwrap();
                return self.batches.push((self.operations.len(), reply));
            }
            Request::Query { block: selector, query, .. } => {
                let block =
                    if let BlockSelector::Exactly(block) = selector { block } else { newest_block };
                let answer = self.answer_query(block, query);
                answer.map_or(Response::Rejected(Rejection::Unavailable), |answer| {
                    Response::Answer { block, answer }
                })
            }
            Request::GetCurrentBlock => Response::CurrentBlock(newest_block),
            Request::GetConfig => Response::Config(Box::new(self.config.clone())),
            Request::GetStatus => {
                let status = NodeStatus {
                    is_serving: true,
                    finished_block: newest_block,
                    ..NodeStatus::default()
                };
                Response::Status(Box::new(status))
            }
            Request::AdministerAt {
                command: AdminCommand::CreateAsset { id, code, scale },
                ..
            } => {
                self.config.assets = vec![Asset { id, code, scale, first_block: newest_block + 1 }];
                self.config.version += 1;
                Response::Administered
            }
            Request::Administer(command) | Request::AdministerAt { command, .. } => {
                panic!("the benchmark sent {command:?}")
            }
        };
        reply(&self.config, response);
    }

    fn answer_query(&self, block: BlockNumber, query: Query) -> Option<Answer> {
        let is_visible = |stored: &&StoredOperation| {
            self.bug != Some(Bug::ForgetCommits) || stored.outcome.get_refusal().is_some()
        };
        Some(match query {
            Query::ReadAccounts(ids) => Answer::Accounts(self.ledger.read_accounts(block, &ids)?),
            Query::FindPayments(ids) => Answer::Payments(
                ids.iter().map(|id| self.history.get(id).filter(is_visible).cloned()).collect(),
            ),
            Query::PinBlock => Answer::Pinned,
            Query::ScanAccounts { cursor } => {
                let (accounts, next_cursor) = self.ledger.scan_accounts(block, cursor, 4096)?;
                Answer::AccountPage { accounts, next_cursor }
            }
            Query::Summarize => Answer::Summary(self.ledger.summarize_block(block)?),
            Query::ExportPayments { .. }
            | Query::ReadSettlements(..)
            | Query::FindPaymentsWithHolds(_)
            | Query::GetBlockTime(_)
            | Query::HashHistory { .. } => {
                panic!("the benchmark does not export")
            }
        })
    }

    pub fn run_block(&mut self) {
        let submitted = mem::take(&mut self.operations);
        let operations = self.plant_bug(&submitted);
        let FinishedBlock { decided, mut exceptions, .. } = self.execute_operations(operations);
        let stored = (0..decided.operations.len()).map(|index| decided.get_stored_operation(index));
        self.history.extend(stored.map(|stored| (stored.operation.id, stored)));
        let due_repeats: HashMap<_, _> =
            self.repeat_times.extract_if(|_, time| time.elapsed() >= REPEAT_DELAY).collect();
        self.deferrals.retain_mut(|(deferred, reply)| {
            let resolved = deferred.extract_if(.., |(_, id)| {
                self.history.contains_key(id) && !self.repeat_times.contains_key(id)
            });
            let get_outcome = |id| match due_repeats.contains_key(&id) {
                true => Outcome::new(decided.block, None),
                false => self.history[&id].outcome,
            };
            let outcomes = resolved.map(|(index, id)| (index, get_outcome(id))).collect();
            reply(&self.config, Response::Resolved { outcomes });
            !deferred.is_empty()
        });
        for (index, result) in &mut exceptions {
            if self.bug == Some(Bug::MisreportRepeatsLate)
                && matches!(result, OperationResult::Replayed(_))
                && let Operation { id, body: Body::Transfer { .. } } =
                    submitted.get_operation(*index as usize)
            {
                self.repeat_times.entry(id).or_insert_with(Instant::now);
                *result = OperationResult::Deferred;
            }
        }
        let mut start = 0;
        for (end, reply) in mem::take(&mut self.batches) {
            let in_batch =
                exceptions.iter().filter(|entry| (start..end).contains(&(entry.0 as usize)));
            let exceptions: Vec<_> =
                in_batch.map(|&(index, result)| (index - start as u32, result)).collect();
            let deferred = exceptions.iter().filter(|entry| entry.1 == OperationResult::Deferred);
            let deferred: Vec<_> = deferred
                .map(|entry| (entry.0, submitted.get_rows()[start + entry.0 as usize].id))
                .collect();
            reply(&self.config, Response::Executed { block: decided.block, exceptions });
            self.deferrals.extend((!deferred.is_empty()).then_some((deferred, reply)));
            start = end;
        }
    }

    fn plant_bug(&self, submitted: &OperationTable) -> OperationTable {
        let mut operations: Vec<_> = submitted.iter_operations().collect();
        let mut repetitions = Vec::new();
        for Operation { id, body } in &mut operations {
            let is_selected = id.0.is_multiple_of(100);
            match (self.bug, body) {
                (Some(Bug::ReversePayments), Body::Transfer { legs, reference: 0, .. })
                    if is_selected =>
                {
                    (legs[0].from, legs[0].to) = (legs[0].to, legs[0].from);
                }
                (Some(Bug::RepeatPayments), body @ Body::Transfer { .. }) if is_selected => {
                    repetitions.push(Operation { id: PaymentId(!id.0), body: body.clone() });
                }
                (Some(Bug::IgnoreCaps), Body::UpdateAccount { patch, .. }) => {
                    *patch = LimitsPatch::default()
                }
                _ => {}
            }
        }
        operations.into_iter().chain(repetitions).collect()
    }

    fn execute_operations(&mut self, operations: OperationTable) -> FinishedBlock {
        let rows =
            (0..).zip(operations.get_rows()).filter(|_| self.bug != Some(Bug::SkipDuplicateCheck));
        let stored = rows
            .filter_map(|(index, row)| Some((index, self.history.get(&row.id)?.clone())))
            .collect();
        let assets = self.config.assets.iter().map(|asset| asset.id).collect();
        let block = self.ledger.get_block() + 1;
        let input = BlockInput {
            actors: Default::default(),
            skipped_indices: Vec::new(),
            block,
            rules_version: RulesVersion::LATEST,
            timestamp_micros: 0,
            assets,
            operations,
            stored,
            cap_window: None,
            has_expiry_trigger: false,
            max_open_hold_count: u32::MAX,
        };
        let mut outbox = self.ledger.begin_block(input, &mergeledger_executor::find_no_parent);
        loop {
            match self.ledger.advance_block(&[outbox.get_message(SHARD)].iter().collect()).unwrap()
            {
                Progress::Send(next_outbox) => outbox = next_outbox,
                Progress::Finished(finished) => return finished,
            }
        }
    }
}
