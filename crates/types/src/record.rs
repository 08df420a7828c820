//! History records: what was requested, what happened, and who requested it.
//!
//! | Part | Content | Compared for `id_conflict` |
//! | --- | --- | --- |
//! | Request | The body | Yes |
//! | Resolution | The refusal, or the *actual legs* if the request does not state them | No |
//! | Attribution | The actor | No |

use crate::{
    AccountId, ActorId, BlockNumber, Body, BodyView, HeldChange, Leg, Legs, Operation,
    OperationTable, Outcome, PaymentId, Postings, Refusal, SettlementAction, iter_postings,
};

/// One record. An ID that was cancelled before it was seen has the body `Cancel`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StoredOperation {
    pub operation: Operation,
    pub outcome: Outcome,
    #[serde(default)]
    pub actual_legs: Option<Box<[Leg]>>,
    #[serde(default)]
    pub actor: ActorId,
    /// Bit `i` is set if a scope has removed the leg with index `i`. It is never stored.
    #[serde(default)]
    pub hidden_leg_mask: u16,
}

impl StoredOperation {
    pub fn find_committed_hold(&self) -> Option<&crate::Hold> {
        match &self.operation.body {
            crate::Body::Hold(hold) if self.outcome.get_refusal().is_none() => Some(hold),
            _ => None,
        }
    }

    /// Creates a record without actual legs or an actor.
    pub fn new(operation: Operation, outcome: Outcome) -> Self {
        assert_eq!(outcome.get_amount(), None, "an outcome with an amount needs actual legs");
        Self { operation, outcome, actual_legs: None, actor: ActorId::NONE, hidden_leg_mask: 0 }
    }

    /// Yields the index by which a settlement selects each leg that this record has, in order.
    pub fn iter_leg_indices(&self) -> impl Iterator<Item = u16> + use<> {
        let mask = self.hidden_leg_mask;
        (0..u16::BITS as u16).filter(move |index| mask >> index & 1 == 0)
    }

    pub fn to_view(&self) -> RecordView<'_> {
        RecordView {
            id: self.operation.id,
            body: BodyView::from(&self.operation.body),
            refusal: self.outcome.get_refusal(),
            actual_legs: self.actual_legs.as_deref(),
            actor: self.actor,
        }
    }
}

/// A borrowed record, without its block.
#[derive(Clone, Copy, Debug)]
pub struct RecordView<'a> {
    pub id: PaymentId,
    pub body: BodyView<'a>,
    pub refusal: Option<Refusal>,
    /// The first has the outcome's amount. They are empty if that is 0.
    pub actual_legs: Option<&'a [Leg]>,
    pub actor: ActorId,
}

impl<'a> RecordView<'a> {
    /// Returns the hold of an expiry. It identifies the record, whose own ID need not be unique.
    pub fn find_expired_hold(self) -> Option<PaymentId> {
        let settlement = self.body.get_settlement()?;
        (settlement.action == SettlementAction::Expire).then_some(settlement.parent)
    }

    /// A refused operation has none.
    #[inline(always)]
    pub fn iter_postings(self) -> Postings<'a> {
        iter_postings(self.body, if self.refusal.is_some() { Some(&[]) } else { self.actual_legs })
    }

    /// Returns `None` unless the record is the commit of a hold, or of a settlement of one.
    #[inline]
    pub fn get_held_change(self) -> Option<HeldChange> {
        let (captured, released, placed, placed_at_micros) = (0, 0, 0, 0);
        match self.body {
            _ if self.refusal.is_some() => None,
            BodyView::Other(Body::Hold(hold)) => {
                let (account, asset, placed) = (hold.from, hold.asset, hold.amount);
                Some(HeldChange { account, asset, placed, captured, released, placed_at_micros })
            }
            BodyView::Other(Body::Settlement(settlement)) => {
                let placed_at_micros = settlement.get_committed_state().hold?.placed_at_micros;
                let legs = self.actual_legs.expect("a committed settlement has actual legs");
                let Leg { from: account, asset, amount, .. } = legs[0];
                let is_capture = matches!(settlement.action, SettlementAction::Capture { .. });
                let captured = if is_capture { amount } else { 0 };
                let released = legs.last().filter(|leg| leg.is_release()).map_or(0, |it| it.amount);
                Some(HeldChange { account, asset, placed, captured, released, placed_at_micros })
            }
            _ => None,
        }
    }

    pub fn get_outcome(self, block: BlockNumber) -> Outcome {
        let amount = self.actual_legs.map(|legs| legs.first().map_or(0, |leg| leg.amount));
        match self.refusal {
            Some(refusal) => Outcome::Refused { block, refusal },
            None => Outcome::Committed { block, amount },
        }
    }

    pub fn to_stored_operation(self, block: BlockNumber) -> StoredOperation {
        let (Self { id, body, actual_legs, actor, .. }, outcome) = (self, self.get_outcome(block));
        let operation = Operation { id, body: body.to_body() };
        StoredOperation {
            operation,
            outcome,
            actual_legs: actual_legs.map(Box::from),
            actor,
            hidden_leg_mask: 0,
        }
    }
}

/// The records of one shard that got their outcome in one block. Their IDs are distinct, and occur
/// in no other block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DecidedBlock {
    pub block: BlockNumber,
    /// The block's time, in microseconds since the Unix epoch.
    pub timestamp_micros: u64,
    /// The requests and their actors.
    pub operations: OperationTable,
    /// Sorted by index into `operations`. Every other operation committed.
    pub refusals: Vec<(u32, Refusal)>,
    /// Sorted by index into `operations`. Every other commit moved what its request states.
    pub actual_legs: Vec<(u32, Legs)>,
    /// Each [`StoredOperation::hidden_leg_mask`] other than 0, sorted by index into `operations`. Only
    /// [`crate::Scope::filter_block`] adds one, so a stored block has none.
    pub hidden_leg_masks: Vec<(u32, u16)>,
}

impl DecidedBlock {
    /// Creates a block in which all `operations` committed as requested.
    pub fn new(block: BlockNumber, timestamp_micros: u64, operations: OperationTable) -> Self {
        Self { block, timestamp_micros, operations, ..Self::default() }
    }

    #[inline]
    pub fn iter_records(&self) -> impl Iterator<Item = RecordView<'_>> {
        let (mut refusals, mut actual_legs) = (&self.refusals[..], &self.actual_legs[..]);
        (0..).zip(self.operations.get_rows()).map(move |(index, row)| RecordView {
            id: row.id,
            body: self.operations.get_body(row),
            refusal: take_entry(&mut refusals, index).copied(),
            actual_legs: take_entry(&mut actual_legs, index).map(Legs::as_slice),
            actor: self.operations.get_actor(index as usize),
        })
    }

    #[inline]
    pub fn find_actual_legs(&self, index: usize) -> Option<&[Leg]> {
        find_entry(&self.actual_legs, index).map(Legs::as_slice)
    }

    pub fn get_stored_operation(&self, index: usize) -> StoredOperation {
        let row = &self.operations.get_rows()[index];
        let record = RecordView {
            id: row.id,
            body: self.operations.get_body(row),
            refusal: find_entry(&self.refusals, index).copied(),
            actual_legs: self.find_actual_legs(index),
            actor: self.operations.get_actor(index),
        };
        let hidden_leg_mask = self.get_hidden_leg_mask(index);
        StoredOperation { hidden_leg_mask, ..record.to_stored_operation(self.block) }
    }

    fn get_hidden_leg_mask(&self, index: usize) -> u16 {
        find_entry(&self.hidden_leg_masks, index).copied().unwrap_or(0)
    }

    pub(crate) fn push_filtered_record(&mut self, record: RecordView, hidden_leg_mask: u16) {
        if hidden_leg_mask != 0 {
            self.hidden_leg_masks.push((self.operations.len() as u32, hidden_leg_mask));
        }
        self.push_record(record);
    }

    #[inline]
    pub fn push_record(&mut self, record: RecordView) {
        let index = self.operations.len();
        self.operations.push_body(record.id, record.body);
        self.operations.set_actors(index, [record.actor]);
        self.refusals.extend(record.refusal.map(|refusal| (index as u32, refusal)));
        self.actual_legs.extend(record.actual_legs.map(|legs| (index as u32, legs.into())));
    }

    /// Returns whether a record other than a settlement has a settlement's ID, which releases up to
    /// 0.4.0 accepted.
    pub fn has_reserved_id(&self) -> bool {
        let mut rows = self.operations.get_rows().iter().filter(|row| row.id.is_settlement());
        rows.any(|row| self.operations.get_body(row).get_settlement().is_none())
    }

    /// Sorts by ID.
    pub fn sort_records(&mut self) {
        let mut records = Vec::from_iter(self.iter_records());
        records.sort_by_key(|record| record.id);
        let mut sorted = Self::new(self.block, self.timestamp_micros, OperationTable::default());
        records.into_iter().for_each(|record| sorted.push_record(record));
        *self = sorted;
    }

    /// Appends the records of `source` for which `predicate` holds.
    pub fn extend_selected(
        &mut self,
        source: &Self,
        mut predicate: impl FnMut(&RecordView) -> bool,
    ) {
        for (index, record) in source.iter_records().enumerate().filter(|it| predicate(&it.1)) {
            self.push_filtered_record(record, source.get_hidden_leg_mask(index));
        }
    }

    /// Returns this block with the actors that only `other` has, or `None` if the two differ in anything
    /// else. After a restart, a replica of release 0.5.0 stored no actor for a deferred payment.
    pub fn merge_actors(&self, other: &Self) -> Option<Self> {
        let mut copies = [self.clone(), other.clone()];
        for (copy, source) in copies.iter_mut().zip([other, self]) {
            let select_actor = |index| match copy.operations.get_actor(index) {
                ActorId::NONE => source.operations.get_actor(index),
                actor => actor,
            };
            let actors = Vec::from_iter((0..copy.operations.len()).map(select_actor));
            copy.operations.replace_actors(actors);
        }
        let [merged, other] = copies;
        (merged == other).then_some(merged)
    }

    /// Returns whether two replicas have stored the same block. See [`Self::merge_actors`].
    pub fn are_equivalent(left: Option<&Self>, right: Option<&Self>) -> bool {
        left == right || left.zip(right).is_some_and(|(it, other)| it.merge_actors(other).is_some())
    }

    /// Returns the records that name one of `sorted_accounts`.
    pub fn select_accounts(&self, sorted_accounts: &[AccountId]) -> Self {
        let is_selected = |account: &AccountId| sorted_accounts.binary_search(account).is_ok();
        let mut selected = Self::new(self.block, self.timestamp_micros, OperationTable::default());
        selected.extend_selected(self, |record| record.body.names_account(is_selected));
        selected
    }
}

/// Removes the first of the sorted `entries`, if it has `index`.
#[inline(always)]
fn take_entry<'a, T>(entries: &mut &'a [(u32, T)], index: u32) -> Option<&'a T> {
    let (entry, later_entries) = entries.split_first().filter(|(entry, _)| entry.0 == index)?;
    *entries = later_entries;
    Some(&entry.1)
}

#[inline]
fn find_entry<T>(entries: &[(u32, T)], index: usize) -> Option<&T> {
    let position = entries.binary_search_by_key(&index, |entry| entry.0 as usize).ok()?;
    Some(&entries[position].1)
}
