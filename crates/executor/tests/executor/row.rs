//! One replica of every shard, with an in-memory history and exchange.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use mergeledger_executor::*;
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use mergeledger_types::{Actor, Actors, Credential, Role};

use crate::operations::*;

pub struct Row {
    pub shard_count: ShardCount,
    pub ledgers: Vec<ShardLedger>,
    pub history: BTreeMap<PaymentId, StoredOperation>,
    /// Earlier blocks execute under rules version 1.
    pub first_netting_block: BlockNumber,
    /// Applies from `first_netting_block` on.
    rules_version: RulesVersion,
    pub clock: Clock,
    /// These apply to every shard in the following blocks.
    pub cap_window: Option<u64>,
    pub has_expiry_trigger: bool,
    pub max_open_hold_count: u32,
    pub actor: ActorId,
    /// Replace `actor` for the first operations of a block.
    pub actors: Vec<ActorId>,
    /// Of the first actors. The others are admins.
    pub scopes: Vec<Scope>,
    next_id: u128,
}

#[derive(Clone, Copy)]
pub struct Clock {
    pub origin_micros: u64,
    pub interval_micros: u64,
}

impl Clock {
    pub const DEFAULT: Self = Self { origin_micros: 0, interval_micros: 200_000 };

    pub fn get_time(self, block: BlockNumber) -> u64 {
        self.origin_micros + block.0 * self.interval_micros
    }
}

pub struct BlockReport {
    /// In submission order; `None` is a first commit.
    pub results: Vec<Option<OperationResult>>,
    /// By shard.
    pub finished: Vec<FinishedBlock>,
    /// By step and source shard.
    pub outboxes: Vec<Vec<Outbox>>,
    /// The steps of `outboxes` that nodes exchange.
    pub round_count: usize,
}

pub fn collect_inbox(outboxes: &[Outbox], destination: usize) -> Inbox {
    Inbox::from_iter(collect_messages(outboxes, destination))
}

pub fn collect_messages(outboxes: &[Outbox], destination: usize) -> Vec<Bytes> {
    let destination = ShardId(destination as u16);
    outboxes.iter().map(|outbox| Bytes::copy_from_slice(outbox.get_message(destination))).collect()
}

/// Asserts that `early` equals `expected`, apart from its undecided operations.
fn assert_results_are_final(early: BlockResults, expected: &FinishedBlock) {
    let (undecided, actual): (BTreeMap<_, _>, _) =
        early.exceptions.into_iter().partition(|entry| entry.1 == OperationResult::Deferred);
    let decided = expected.exceptions.iter().filter(|entry| !undecided.contains_key(&entry.0));
    assert_eq!(actual, decided.copied().collect());
    let mut resolved = expected.resolved.iter();
    assert!(early.resolved.iter().all(|entry| resolved.any(|other| other == entry)));
}

impl Row {
    pub fn new(shard_count: u16) -> Self {
        let shard_count = ShardCount(shard_count);
        let ledgers = shard_count
            .iter_shards()
            .map(|shard| ShardLedger::new(shard, shard_count, HashSeed(1)));
        Self {
            shard_count,
            ledgers: ledgers.collect(),
            history: BTreeMap::new(),
            first_netting_block: BlockNumber(0),
            rules_version: RulesVersion::LATEST,
            clock: Clock::DEFAULT,
            cap_window: None,
            has_expiry_trigger: false,
            max_open_hold_count: u32::MAX,
            actor: ActorId::NONE,
            actors: Vec::new(),
            scopes: Vec::new(),
            next_id: 1 << 64,
        }
    }

    pub fn with_balances(shard_count: u16, balances: &[u64]) -> Self {
        Self::new(shard_count).create_accounts(balances)
    }

    /// Creates accounts 0, 1, ... with `balances` and default limits, in one block.
    pub fn create_accounts(mut self, balances: &[u64]) -> Self {
        let accounts = (0..).zip(balances);
        let creations =
            accounts.clone().map(|(account, _)| build_creation(account, ASSET, Limits::default()));
        let mints = accounts
            .filter(|entry| *entry.1 > 0)
            .map(|(account, &balance)| build_mint(account, balance));
        self.commit_bodies(creations.chain(mints));
        self
    }

    pub fn use_rules_version(mut self, version: RulesVersion) -> Self {
        self.rules_version = version;
        self
    }

    pub fn get_block(&self) -> BlockNumber {
        self.ledgers[0].get_block()
    }

    /// Gives `body` an unused ID of one of the first `shard_limit` shards.
    pub fn assign_id(&mut self, body: Body, shard_limit: u16) -> Operation {
        loop {
            self.next_id += 1;
            if self.shard_count.get_payment_shard(PaymentId(self.next_id)).0 < shard_limit {
                return build_operation(self.next_id, body);
            }
        }
    }

    /// Executes a block of `bodies` with unused IDs on all shards.
    pub fn execute_bodies(&mut self, bodies: impl IntoIterator<Item = Body>) -> BlockReport {
        let operations: Vec<_> =
            bodies.into_iter().map(|body| self.assign_id(body, u16::MAX)).collect();
        self.execute_block(&operations)
    }

    pub fn commit_bodies(&mut self, bodies: impl IntoIterator<Item = Body>) {
        assert_eq!(self.execute_bodies(bodies).results.into_iter().flatten().next(), None);
    }

    /// Splits the next block by shard, and adds the history hits.
    pub fn build_inputs(&self, operations: &[Operation]) -> Vec<BlockInput> {
        let block = self.get_block() + 1;
        let create_actor = |index: usize| Actor {
            credential: Credential::Token { name: "test".into() },
            scope: self.scopes.get(index).cloned().unwrap_or(Role::Admin.into()),
            first_block: BlockNumber(0),
            is_revoked: false,
            end_block: None,
        };
        let actor_count = self.scopes.len().max(self.actor.0 as usize);
        let empty_input = BlockInput {
            actors: Actors(Vec::from_iter((0..actor_count).map(create_actor)).into()),
            block,
            rules_version: if block < self.first_netting_block {
                RulesVersion::FIRST
            } else {
                self.rules_version
            },
            timestamp_micros: self.clock.get_time(block),
            cap_window: self.cap_window,
            assets: [ASSET, OTHER_ASSET].into(),
            operations: OperationTable::default(),
            stored: Vec::new(),
            skipped_indices: Vec::new(),
            has_expiry_trigger: self.has_expiry_trigger,
            max_open_hold_count: self.max_open_hold_count,
        };
        let mut inputs = vec![empty_input; self.ledgers.len()];
        for (position, operation) in operations.iter().enumerate() {
            let input = &mut inputs[self.shard_count.get_payment_shard(operation.id).to_index()];
            let index = input.operations.len() as u32;
            input
                .stored
                .extend(self.history.get(&operation.id).map(|stored| (index, stored.clone())));
            input.operations.push_operation(operation.clone());
            let actor = self.actors.get(position).copied().unwrap_or(self.actor);
            input.operations.set_actors(index as usize, [actor]);
        }
        inputs
    }

    pub fn execute_block(&mut self, operations: &[Operation]) -> BlockReport {
        let inputs = self.build_inputs(operations);
        let records = LazyCell::new(|| FamilyRecords::new(self.history.values()));
        let find_state = |settlement: &Settlement| records.find_parent_state(settlement);
        let first_outboxes = self
            .ledgers
            .iter_mut()
            .zip(inputs)
            .map(|(ledger, input)| ledger.begin_block(input, &find_state));
        let mut outboxes: Vec<Vec<Outbox>> = vec![first_outboxes.collect()];
        drop(records);
        let (mut finished, mut early_results) = (Vec::new(), Vec::new());
        let mut round_count = 0;
        while finished.is_empty() {
            round_count += usize::from(!self.is_round_skipped(outboxes.last().unwrap()));
            let mut next_outboxes = Vec::new();
            for (shard, ledger) in self.ledgers.iter_mut().enumerate() {
                match ledger.advance_block(&collect_inbox(outboxes.last().unwrap(), shard)).unwrap()
                {
                    Progress::Send(outbox) => next_outboxes.push(outbox),
                    Progress::Finished(block) => finished.push(block),
                }
                early_results
                    .extend(ledger.collect_early_results().map(|results| (shard, results)));
            }
            assert!(
                finished.is_empty() || next_outboxes.is_empty(),
                "shards finish after different steps"
            );
            outboxes.extend(finished.is_empty().then_some(next_outboxes));
        }
        for (shard, results) in early_results {
            assert_results_are_final(results, &finished[shard]);
        }
        finished.iter().for_each(|block| self.record_history(&block.decided));
        BlockReport {
            results: self.collect_results(operations, &finished),
            finished,
            outboxes,
            round_count,
        }
    }

    /// Asserts that the shards agree, and that a skipped round has no message.
    fn is_round_skipped(&self, outboxes: &[Outbox]) -> bool {
        let is_skipped = self.ledgers[0].is_round_skipped();
        for (ledger, outbox) in self.ledgers.iter().zip(outboxes) {
            assert_eq!(ledger.is_round_skipped(), is_skipped);
            assert!(!is_skipped || outbox.get_byte_count() == 0);
        }
        is_skipped
    }

    fn record_history(&mut self, decided: &DecidedBlock) {
        for index in 0..decided.operations.len() {
            let stored = decided.get_stored_operation(index);
            assert_eq!(
                self.history.insert(stored.operation.id, stored),
                None,
                "an ID is decided twice"
            );
        }
    }

    fn collect_results(
        &self,
        operations: &[Operation],
        finished: &[FinishedBlock],
    ) -> Vec<Option<OperationResult>> {
        let mut indices = vec![0..; finished.len()];
        let get_result = |operation: &Operation| {
            let shard = self.shard_count.get_payment_shard(operation.id).to_index();
            let (exceptions, index) = (&finished[shard].exceptions, indices[shard].next().unwrap());
            exceptions
                .binary_search_by_key(&index, |entry| entry.0)
                .ok()
                .map(|found| exceptions[found].1)
        };
        operations.iter().map(get_result).collect()
    }

    pub fn scan_accounts(&self, block: BlockNumber) -> BTreeMap<AccountId, Account> {
        let pages =
            self.ledgers.iter().map(|ledger| ledger.scan_accounts(block, 0, usize::MAX).unwrap().0);
        pages.flatten().map(|account| (account.id, account)).collect()
    }

    /// Returns the newest balances in order of account ID, after auditing them.
    pub fn get_balances(&self) -> Vec<i64> {
        self.assert_audit_passes(self.get_block());
        self.scan_accounts(self.get_block()).values().map(|account| account.balance).collect()
    }

    /// Asserts that limits hold, that each asset's balances sum to minted minus burned, and that its
    /// held amounts sum to the remainders of the open holds.
    pub fn assert_audit_passes(&self, block: BlockNumber) {
        let mut surpluses = BTreeMap::<AssetId, [i128; 2]>::new();
        for summary in self.ledgers.iter().map(|ledger| ledger.summarize_block(block).unwrap()) {
            assert_eq!(summary.limit_violation_count, 0);
            for totals in summary.assets {
                let [balance, held] = surpluses.entry(totals.asset).or_default();
                *balance += totals.balance_sum - totals.minted as i128 + totals.burned as i128;
                *held += totals.held_sum as i128 - totals.hold_remainder_sum as i128;
            }
        }
        assert!(surpluses.values().all(|&surplus| surplus == [0; 2]), "{surpluses:?}");
    }
}
