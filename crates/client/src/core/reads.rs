//! Account reads, and lookups of payments and of their settlements.
//!
//! Keys of all calls that need the same block share one query per shard. No call reflects a block
//! older than its minimum, and a snapshot reflects exactly one block.
//!
//! A call for a block that may not exist yet first waits with a query without keys, so that its keys
//! occupy neither the link's window nor the node's queue.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use mergeledger_protocol::client::{
    Answer, BlockSelector, HoldRemainder, MAX_READ_KEY_COUNT, MAX_SETTLEMENT_READ_ID_COUNT, Query,
    Request,
};
use mergeledger_types::{
    AccountId, BlockNumber, MonotonicTime, PaymentId, PaymentSettlements, SettlementRange,
    ShardCount, ShardId, StoredOperation,
};

use super::calls::{CallTable, Origin, Slot};
use super::task::{Owner, Target, Task};
use super::{CallId, ClientOutput, Reply};
use crate::{AccountAtBlock, AccountsAtBlock, ClientError};

/// A barrier wakes every voter. After one that several calls shared, the next one starts at
/// least this much later than it did.
const SHARED_BARRIER_SPACING: Duration = Duration::from_millis(3);

pub struct Reads {
    shard_count: ShardCount,
    calls: CallTable<Call>,
    /// Indexed by shard.
    stages: Vec<Vec<Stage>>,
    /// Calls for the next barrier. One in flight may predate them, so they cannot share it.
    barrier_waiters: Vec<Slot>,
    is_barrier_in_flight: bool,
    next_barrier_time: MonotonicTime,
    /// Calls for the next queries without keys, by minimum block and by the shard of their first key.
    block_waiters: BTreeMap<(BlockNumber, ShardId), Vec<Slot>>,
    replies: Vec<ClientOutput>,
}

pub enum Keys {
    /// Accounts to read at one block.
    Snapshot(Vec<AccountId>),
    /// Accounts to read each at its own block.
    Accounts(Vec<AccountId>),
    Payments(Vec<PaymentId>),
    PaymentsWithHolds(Vec<PaymentId>),
    Settlements(Vec<PaymentId>),
}

impl Keys {
    fn get_shard(&self, shard_count: ShardCount, index: usize) -> Option<ShardId> {
        Some(match self {
            Self::Snapshot(ids) | Self::Accounts(ids) => {
                shard_count.get_account_shard(*ids.get(index)?)
            }
            Self::Payments(ids) | Self::PaymentsWithHolds(ids) | Self::Settlements(ids) => {
                shard_count.get_payment_shard(*ids.get(index)?)
            }
        })
    }

    /// Returns an empty query of the keys' kind, and its most keys.
    fn create_query(&self) -> (Query, usize) {
        match self {
            Self::Snapshot(_) | Self::Accounts(_) => {
                (Query::ReadAccounts(vec![]), MAX_READ_KEY_COUNT)
            }
            Self::Payments(_) => (Query::FindPayments(vec![]), MAX_READ_KEY_COUNT),
            Self::PaymentsWithHolds(_) => {
                (Query::FindPaymentsWithHolds(vec![]), MAX_READ_KEY_COUNT)
            }
            Self::Settlements(_) => (
                Query::ReadSettlements(vec![], SettlementRange::NONE, None),
                MAX_SETTLEMENT_READ_ID_COUNT,
            ),
        }
    }
}

struct Call {
    id: CallId,
    deadline: MonotonicTime,
    keys: Keys,
    selector: BlockSelector,
    restart_count: u64,
    missing_count: usize,
    /// One of these three has an entry per key.
    accounts: Vec<AccountAtBlock>,
    payments: Vec<Option<StoredOperation>>,
    settlements: Vec<Option<PaymentSettlements>>,
    /// Of the holds among `payments`, by index.
    remainders: BTreeMap<u32, HoldRemainder>,
}

/// The next query of one kind for one shard and selector.
struct Stage {
    selector: BlockSelector,
    query: Query,
    origins: Vec<Origin>,
    deadline: MonotonicTime,
}

impl Reads {
    pub fn new(shard_count: ShardCount) -> Self {
        Self {
            shard_count,
            calls: CallTable::default(),
            stages: shard_count.iter_shards().map(|_| Vec::new()).collect(),
            barrier_waiters: Vec::new(),
            is_barrier_in_flight: false,
            next_barrier_time: MonotonicTime::default(),
            block_waiters: BTreeMap::new(),
            replies: Vec::new(),
        }
    }

    /// Without `minimum_block`, the call waits for a barrier. `cut_block` is known to exist.
    /// Returns true if the call needs a poll
    /// before the next scheduled one.
    pub fn add_call(
        &mut self,
        id: CallId,
        deadline: MonotonicTime,
        keys: Keys,
        minimum_block: Option<BlockNumber>,
        cut_block: BlockNumber,
    ) -> bool {
        let first_shard = keys.get_shard(self.shard_count, 0);
        let missing_account = AccountAtBlock { block: BlockNumber(0), account: None };
        let (mut accounts, mut payments, mut settlements) = (vec![], vec![], vec![]);
        match &keys {
            Keys::Snapshot(ids) | Keys::Accounts(ids) => {
                accounts.resize(ids.len(), missing_account)
            }
            Keys::Payments(ids) | Keys::PaymentsWithHolds(ids) => payments.resize(ids.len(), None),
            Keys::Settlements(ids) => settlements.resize(ids.len(), None),
        }
        let selector = BlockSelector::AtLeast(BlockNumber(0));
        let call = Call {
            id,
            deadline,
            keys,
            selector,
            restart_count: 0,
            missing_count: 0,
            accounts,
            payments,
            settlements,
            remainders: BTreeMap::new(),
        };
        let slot = self.calls.insert_call(deadline, call);
        match minimum_block {
            Some(block)
                if block > cut_block
                    && let Some(shard) = first_shard =>
            {
                self.block_waiters.entry((block, shard)).or_default().push(slot);
                true
            }
            Some(block) => self.stage_call(slot, block),
            None => {
                self.barrier_waiters.push(slot);
                !self.is_barrier_in_flight
            }
        }
    }

    /// Returns the calls of a new barrier, if one should start.
    pub fn start_barrier(&mut self, now: MonotonicTime) -> Option<Vec<Slot>> {
        self.find_barrier_time().filter(|&time| time <= now)?;
        self.is_barrier_in_flight = true;
        if self.barrier_waiters.len() > 1 {
            self.next_barrier_time = now + SHARED_BARRIER_SPACING;
        }
        Some(mem::take(&mut self.barrier_waiters))
    }

    fn find_barrier_time(&self) -> Option<MonotonicTime> {
        let is_needed = !self.is_barrier_in_flight && !self.barrier_waiters.is_empty();
        is_needed.then_some(self.next_barrier_time)
    }

    pub fn finish_barrier(&mut self, slots: &[Slot], result: Result<BlockNumber, ClientError>) {
        self.is_barrier_in_flight = false;
        self.resume_calls(slots, result);
    }

    pub fn start_block_waits(&mut self, deadline: MonotonicTime) -> impl Iterator<Item = Task> {
        mem::take(&mut self.block_waiters).into_iter().map(move |((block, shard), slots)| Task {
            target: Target::Shard(shard),
            request: Request::Query {
                shard,
                block: BlockSelector::AtLeast(block),
                query: Query::ReadAccounts(Vec::new()),
            },
            deadline,
            owner: Owner::BlockWait(block, slots),
        })
    }

    /// Ends the wait of calls for their block.
    pub fn resume_calls(&mut self, slots: &[Slot], result: Result<BlockNumber, ClientError>) {
        for &slot in slots {
            match &result {
                Ok(block) => _ = self.stage_call(slot, *block),
                Err(error) => self.finish_call(slot, Err(error.clone())),
            }
        }
    }

    pub fn has_staged_keys(&self, shard: ShardId) -> bool {
        !self.stages[shard.to_index()].is_empty()
    }

    pub fn seal_queries(&mut self, shard: ShardId) -> impl Iterator<Item = Task> {
        self.stages[shard.to_index()].drain(..).map(move |stage| Task {
            target: Target::Shard(shard),
            request: Request::Query { shard, block: stage.selector, query: stage.query },
            deadline: stage.deadline,
            owner: Owner::Read(stage.selector, stage.origins),
        })
    }

    /// `answer` must have one value of the right kind per origin.
    pub fn record_answer(
        &mut self,
        selector: BlockSelector,
        origins: &[Origin],
        block: BlockNumber,
        answer: Answer,
    ) {
        match answer {
            Answer::Accounts(accounts) => {
                for (origin, account) in origins.iter().zip(accounts) {
                    let value = AccountAtBlock { block, account };
                    self.record_value(selector, origin, |call, index| call.accounts[index] = value);
                }
            }
            Answer::Payments(payments) => {
                for (origin, value) in origins.iter().zip(payments) {
                    self.record_value(selector, origin, |call, index| call.payments[index] = value);
                }
            }
            Answer::PaymentsWithHolds { payments, remainders } => {
                for ((origin, value), remainder) in origins.iter().zip(payments).zip(remainders) {
                    self.record_value(selector, origin, |call, index| {
                        call.payments[index] = value;
                        call.remainders.extend(remainder.map(|it| (origin.index, it)));
                    });
                }
            }
            Answer::Settlements(settlements) => {
                for (origin, value) in origins.iter().zip(settlements) {
                    self.record_value(selector, origin, |call, index| {
                        call.settlements[index] = value
                    });
                }
            }
            _ => unreachable!("the dispatcher checks the kind of an answer"),
        }
    }

    /// Starts snapshots over at `newest_block`. Each further restart aims one block later, so that
    /// a round trip longer than the readable window cannot make a call restart until its deadline.
    pub fn restart_calls(
        &mut self,
        selector: BlockSelector,
        origins: &[Origin],
        newest_block: BlockNumber,
    ) {
        let (BlockSelector::Exactly(block) | BlockSelector::AtLeast(block)) = selector;
        for origin in origins {
            if let Some(call) = self.get_current_call(origin.slot, selector) {
                let next_block = newest_block.max(block + 1) + call.restart_count;
                call.restart_count += 1;
                self.stage_call(origin.slot, next_block);
            }
        }
    }

    pub fn extend_deadlines(&mut self, origins: &[Origin], deadline: MonotonicTime) {
        for run in origins.chunk_by(|left, right| left.slot == right.slot) {
            self.calls.extend_deadline(run[0].slot, deadline);
        }
    }

    pub fn cancel_calls(&mut self, ids: &BTreeSet<CallId>) {
        if !ids.is_empty() {
            for slot in self.calls.list_slots(|call| ids.contains(&call.id)) {
                self.finish_call(slot, Err(ClientError::Closed));
            }
        }
    }

    pub fn has_unfinished_call(&mut self, origins: &[Origin]) -> bool {
        origins.iter().any(|origin| self.calls.get_call(origin.slot).is_some())
    }

    pub fn fail_calls(&mut self, selector: BlockSelector, origins: &[Origin], error: &ClientError) {
        for origin in origins {
            if self.get_current_call(origin.slot, selector).is_some() {
                self.finish_call(origin.slot, Err(error.clone()));
            }
        }
    }

    /// Delivers finished calls, then ends those whose deadline is at most `expiry_time`.
    pub fn deliver_replies(
        &mut self,
        expiry_time: MonotonicTime,
        expiry_error: &ClientError,
        outputs: &mut Vec<ClientOutput>,
    ) {
        outputs.append(&mut self.replies);
        while let Some(call) = self.calls.remove_expired_call(expiry_time) {
            outputs.push(ClientOutput::Reply { call: call.id, reply: Err(expiry_error.clone()) });
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        [self.calls.get_next_deadline(), self.find_barrier_time()].into_iter().flatten().min()
    }

    /// Returns true if a shard got its first staged key, or the call finished.
    fn stage_call(&mut self, slot: Slot, block: BlockNumber) -> bool {
        let shard_count = self.shard_count;
        let Some(call) = self.calls.get_call(slot) else { return false };
        call.missing_count = call.accounts.len() + call.payments.len() + call.settlements.len();
        call.selector = match &call.keys {
            Keys::Snapshot(ids) if spans_shards(shard_count, ids) => BlockSelector::Exactly(block),
            _ => BlockSelector::AtLeast(block),
        };
        if call.missing_count == 0 {
            self.finish_call(slot, Ok(()));
            return true;
        }
        let mut has_new_stage = false;
        for index in 0..call.missing_count {
            let shard = call.keys.get_shard(shard_count, index).expect("the key exists");
            let stages = &mut self.stages[shard.to_index()];
            has_new_stage |= stages.is_empty();
            call.stage_key(stages, Origin { slot, index: index as u32 });
        }
        has_new_stage
    }

    /// Returns the call unless it has ended, or has restarted with another selector.
    fn get_current_call(&mut self, slot: Slot, selector: BlockSelector) -> Option<&mut Call> {
        self.calls.get_call(slot).filter(|call| call.selector == selector)
    }

    fn record_value(
        &mut self,
        selector: BlockSelector,
        origin: &Origin,
        store_value: impl FnOnce(&mut Call, usize),
    ) {
        let Some(call) = self.get_current_call(origin.slot, selector) else { return };
        store_value(call, origin.index as usize);
        call.missing_count -= 1;
        if call.missing_count == 0 {
            self.finish_call(origin.slot, Ok(()));
        }
    }

    fn finish_call(&mut self, slot: Slot, result: Result<(), ClientError>) {
        if let Some(call) = self.calls.remove_call(slot) {
            let id = call.id;
            self.replies
                .push(ClientOutput::Reply { call: id, reply: result.map(|()| call.into_reply()) });
        }
    }
}

impl Call {
    fn stage_key(&self, stages: &mut Vec<Stage>, origin: Origin) {
        // A snapshot with `AtLeast` is at one block only if one query carries all its keys.
        let needed_count = match (&self.keys, self.selector) {
            (Keys::Snapshot(ids), BlockSelector::AtLeast(_)) => ids.len() - origin.index as usize,
            _ => 1,
        };
        let (query, max_key_count) = self.keys.create_query();
        let newest_match = stages.iter().rposition(|stage| {
            stage.selector == self.selector
                && mem::discriminant(&stage.query) == mem::discriminant(&query)
        });
        let has_room = |&index: &usize| stages[index].origins.len() + needed_count <= max_key_count;
        let stage_index = newest_match.filter(has_room).unwrap_or_else(|| {
            stages.push(Stage {
                selector: self.selector,
                query,
                origins: vec![],
                deadline: self.deadline,
            });
            stages.len() - 1
        });
        let stage = &mut stages[stage_index];
        stage.origins.push(origin);
        stage.deadline = stage.deadline.max(self.deadline);
        match (&mut stage.query, &self.keys) {
            (Query::FindPayments(keys), Keys::Payments(ids))
            | (Query::FindPaymentsWithHolds(keys), Keys::PaymentsWithHolds(ids))
            | (Query::ReadSettlements(keys, ..), Keys::Settlements(ids)) => {
                keys.push(ids[origin.index as usize])
            }
            (Query::ReadAccounts(keys), Keys::Snapshot(ids) | Keys::Accounts(ids)) => {
                keys.push(ids[origin.index as usize]);
            }
            _ => unreachable!("the stage was selected by its kind"),
        }
    }

    fn into_reply(self) -> Reply {
        match self.keys {
            Keys::Snapshot(_) => {
                let (BlockSelector::Exactly(minimum) | BlockSelector::AtLeast(minimum)) =
                    self.selector;
                let block = self.accounts.first().map_or(minimum, |value| value.block);
                let accounts = self.accounts.into_iter().map(|value| {
                    assert_eq!(value.block, block, "a snapshot reflects one block");
                    value.account
                });
                Reply::Snapshot(AccountsAtBlock { block, accounts: accounts.collect() })
            }
            Keys::Accounts(_) => Reply::Accounts(self.accounts),
            Keys::Payments(_) => Reply::Payments(self.payments),
            Keys::PaymentsWithHolds(_) => Reply::PaymentsWithHolds(self.payments, self.remainders),
            Keys::Settlements(_) => Reply::Settlements(self.settlements),
        }
    }
}

/// Returns true if `ids` need more than one query.
fn spans_shards(shard_count: ShardCount, ids: &[AccountId]) -> bool {
    let get_shard = |&id| shard_count.get_account_shard(id);
    ids.len() > MAX_READ_KEY_COUNT
        || ids.windows(2).any(|pair| get_shard(&pair[0]) != get_shard(&pair[1]))
}
