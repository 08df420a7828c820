//! The flat in-memory form of many operations, used on every hot path.

use std::{convert::Infallible, ops::Range};

use crate::{
    AccountId, ActorId, AssetId, Body, BodyView, CallerData, Leg, Operation, ParentState,
    PaymentId, Settlement,
};

/// Bounds the memory that one unusual batch can reserve, as a multiple of its own.
const MAX_RESERVATION_FACTOR: f32 = 64.0;

/// A list of operations with one row each. A plain transfer (one leg, no caller data) is only its
/// row. The legs and memos of all other transfers share two arrays, so no transfer allocates.
#[derive(Clone, Debug, Default)]
pub struct OperationTable {
    rows: Vec<OperationRow>,
    legs: Vec<Leg>,
    memos: String,
    memo_ranges: Vec<Range<usize>>,
    /// By row. The rows after its end have [`ActorId::NONE`].
    actors: Vec<ActorId>,
    /// The bodies that are not transfers.
    bodies: Vec<Body>,
    /// The rows that refer to `legs`.
    transfer_row_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct OperationRow {
    pub id: PaymentId,
    content: RowContent,
}

/// The first variant spells out the fields of a [`Leg`], so that the tag takes its padding.
#[derive(Clone, Copy, Debug)]
enum RowContent {
    Plain {
        from: AccountId,
        to: AccountId,
        amount: u64,
        asset: AssetId,
    },
    /// `memo_number` is 0 without a memo, and otherwise 1 + an index into `memo_ranges`.
    Transfer {
        first_leg: u32,
        leg_count: u32,
        memo_number: u32,
        code: u16,
        reference: u128,
    },
    Other {
        body_index: u32,
        kind: RowKind,
        /// That of a settlement, and otherwise 0.
        parent: PaymentId,
    },
}

/// What a row shows of its body, without loading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowKind {
    Plain,
    /// Any other transfer.
    Transfer,
    Hold,
    Settlement,
    Other,
}

const ROW_KIND_COUNT: usize = RowKind::Other as usize + 1;

const _: () = assert!(size_of::<OperationRow>() == 48);

impl OperationRow {
    #[inline(always)]
    fn from_leg(id: PaymentId, Leg { from, to, amount, asset }: Leg) -> Self {
        Self { id, content: RowContent::Plain { from, to, amount, asset } }
    }

    #[inline(always)]
    pub fn get_kind(&self) -> RowKind {
        match self.content {
            RowContent::Plain { .. } => RowKind::Plain,
            RowContent::Transfer { .. } => RowKind::Transfer,
            RowContent::Other { kind, .. } => kind,
        }
    }

    /// Returns the parent of a settlement, and `None` for any other operation.
    #[inline(always)]
    pub fn find_parent(&self) -> Option<PaymentId> {
        let RowContent::Other { kind: RowKind::Settlement, parent, .. } = self.content else {
            return None;
        };
        Some(parent)
    }

    /// Returns the leg of a plain transfer, and `None` for any other operation.
    #[inline]
    pub fn get_plain_leg(&self) -> Option<Leg> {
        let RowContent::Plain { from, to, amount, asset } = self.content else { return None };
        Some(Leg { from, to, amount, asset })
    }
}

impl OperationTable {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.legs.clear();
        self.memos.clear();
        self.memo_ranges.clear();
        self.actors.clear();
        self.bodies.clear();
        self.transfer_row_count = 0;
    }

    pub fn reserve_rows(&mut self, additional_count: usize) {
        self.rows.reserve(additional_count);
    }

    pub fn reserve_legs(&mut self, additional_count: usize) {
        self.legs.reserve(additional_count);
    }

    /// Assumes that the table has `decoded_bytes` of an input of `total_bytes`, and that the rest is like
    /// them. Each array that is too small for that gets some spare capacity too, so it is rarely copied again.
    pub fn reserve_remainder(&mut self, decoded_bytes: usize, total_bytes: usize) {
        fn reserve_items<T>(items: &mut Vec<T>, factor: f32) {
            if (items.capacity() as f32) < items.len() as f32 * factor.min(2.0) {
                let expected_count = (items.len() as f32 * factor) as usize;
                items.reserve_exact(
                    (expected_count + expected_count / 4).saturating_sub(items.len()),
                );
            }
        }
        let factor =
            (total_bytes as f32 / decoded_bytes.max(1) as f32).clamp(1.0, MAX_RESERVATION_FACTOR);
        reserve_items(&mut self.rows, factor);
        reserve_items(&mut self.legs, factor);
        reserve_items(&mut self.bodies, factor);
        reserve_items(&mut self.actors, factor);
    }

    #[inline]
    pub fn get_rows(&self) -> &[OperationRow] {
        &self.rows
    }

    /// Returns the ascending row indices of each [`RowKind`]. Kinds alternate unpredictably, so a loop
    /// over these mispredicts fewer branches than one over the rows.
    pub fn group_rows(&self) -> [Vec<u32>; ROW_KIND_COUNT] {
        let mut groups = [(); _].map(|()| Vec::with_capacity(self.rows.len()));
        (0..).zip(&self.rows).for_each(|(index, row)| groups[row.get_kind() as usize].push(index));
        groups
    }

    /// Returns false only if all rows are transfers.
    pub fn may_have_other_bodies(&self) -> bool {
        !self.bodies.is_empty()
    }

    /// Returns false only if all rows are plain transfers.
    pub fn may_have_extended_bodies(&self) -> bool {
        self.transfer_row_count > 0 || self.may_have_other_bodies()
    }

    /// Returns an upper bound on the number of legs, where any other operation counts as one.
    pub fn get_max_leg_count(&self) -> usize {
        self.legs.len() + self.rows.len() - self.transfer_row_count
    }

    /// Returns the total length of the transfers' memos, including those of removed rows.
    pub fn get_memo_bytes(&self) -> usize {
        self.memos.len()
    }

    /// Returns false only if every row has [`ActorId::NONE`].
    pub fn may_have_actors(&self) -> bool {
        !self.actors.is_empty()
    }

    #[inline(always)]
    pub fn get_actor(&self, index: usize) -> ActorId {
        self.actors.get(index).copied().unwrap_or(ActorId::NONE)
    }

    /// Returns the actors by row. The rows after its end have [`ActorId::NONE`].
    pub fn get_actors(&self) -> &[ActorId] {
        &self.actors
    }

    /// Sets the actors of the rows from `first_index` on, which must have none yet.
    #[inline]
    pub fn set_actors(&mut self, first_index: usize, actors: impl IntoIterator<Item = ActorId>) {
        assert!(self.actors.len() <= first_index, "row {first_index} has an actor already");
        for (index, actor) in (first_index..).zip(actors).filter(|it| it.1 != ActorId::NONE) {
            assert!(index < self.rows.len(), "actor {actor} is for the missing row {index}");
            self.actors.resize(index, ActorId::NONE);
            self.actors.push(actor);
        }
    }

    /// Takes the actor of each row.
    pub fn replace_actors(&mut self, actors: impl IntoIterator<Item = ActorId>) {
        self.actors.clear();
        self.set_actors(0, actors);
    }

    /// Returns the body of a row of this table.
    #[inline(always)]
    pub fn get_body(&self, row: &OperationRow) -> BodyView<'_> {
        match row.content {
            RowContent::Plain { from, to, amount, asset } => {
                BodyView::Plain(Leg { from, to, amount, asset })
            }
            RowContent::Transfer { first_leg, leg_count, memo_number, code, reference } => {
                let legs = &self.legs[first_leg as usize..][..leg_count as usize];
                let get_memo = |index| &self.memos[self.memo_ranges[index as usize].clone()];
                let memo = memo_number.checked_sub(1).map_or("", get_memo);
                BodyView::Transfer { legs, data: CallerData { code, reference, memo } }
            }
            RowContent::Other { body_index, .. } => {
                BodyView::Other(&self.bodies[body_index as usize])
            }
        }
    }

    /// Returns the body of a row of this table, unless the row is a transfer.
    #[inline]
    pub fn get_other_body(&self, row: &OperationRow) -> Option<&Body> {
        let RowContent::Other { body_index, .. } = row.content else { return None };
        Some(&self.bodies[body_index as usize])
    }

    /// May include settlements whose rows were removed.
    pub fn iter_settlements(&self) -> impl Iterator<Item = &Settlement> {
        self.bodies.iter().filter_map(|body| match body {
            Body::Settlement(settlement) => Some(&**settlement),
            _ => None,
        })
    }

    /// Replaces the `parent_state` of operation `index`, which must be a settlement.
    #[inline]
    pub fn set_parent_state(&mut self, index: usize, state: ParentState) {
        if let RowContent::Other { body_index, .. } = self.rows[index].content
            && let Body::Settlement(settlement) = &mut self.bodies[body_index as usize]
        {
            (settlement.parent_state, settlement.legacy) = (Some(state), None);
        } else {
            panic!("operation {index} is not a settlement");
        }
    }

    pub fn set_id(&mut self, index: usize, id: PaymentId) {
        self.rows[index].id = id;
    }

    pub fn get_operation(&self, index: usize) -> Operation {
        let row = &self.rows[index];
        Operation { id: row.id, body: self.get_body(row).to_body() }
    }

    pub fn iter_operations(&self) -> impl ExactSizeIterator<Item = Operation> + '_ {
        (0..self.len()).map(|index| self.get_operation(index))
    }

    /// Yields all that the table stores for each row. [`Self::from_entries`] is its inverse.
    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = (Operation, ActorId)> + '_ {
        // A new column fails to compile here. Checkpoints and comparisons have only these items.
        let Self {
            rows,
            actors: _,
            legs: _,
            memos: _,
            memo_ranges: _,
            bodies: _,
            transfer_row_count: _,
        } = self;
        (0..rows.len()).map(|index| (self.get_operation(index), self.get_actor(index)))
    }

    pub fn from_entries(entries: impl IntoIterator<Item = (Operation, ActorId)>) -> Self {
        let mut table = Self::default();
        for (index, (operation, actor)) in entries.into_iter().enumerate() {
            table.push_operation(operation);
            table.set_actors(index, [actor]);
        }
        table
    }

    #[inline]
    pub fn push_plain_transfer(&mut self, id: PaymentId, leg: Leg) {
        self.rows.push(OperationRow::from_leg(id, leg));
    }

    #[inline]
    pub fn extend_plain_transfers(&mut self, transfers: impl Iterator<Item = (PaymentId, Leg)>) {
        self.rows.extend(transfers.map(|(id, leg)| OperationRow::from_leg(id, leg)));
    }

    /// Appends a transfer with `leg_count` results of `get_leg`, or nothing if one is an error.
    #[inline(always)]
    pub fn try_push_transfer<E>(
        &mut self,
        id: PaymentId,
        data @ CallerData { code, reference, memo }: CallerData,
        leg_count: usize,
        mut get_leg: impl FnMut(usize) -> Result<Leg, E>,
    ) -> Result<(), E> {
        if leg_count == 1 && data.is_empty() {
            return get_leg(0).map(|leg| self.push_plain_transfer(id, leg));
        }
        let (first_leg, end) = (self.legs.len() as u32, self.legs.len() + leg_count);
        assert!(u32::try_from(end).is_ok(), "a table must have fewer than 2^32 legs");
        for index in 0..leg_count {
            self.legs.push(get_leg(index)?);
        }
        let leg_count = leg_count as u32;
        let memo_number = if memo.is_empty() { 0 } else { self.push_memo(memo) };
        let content = RowContent::Transfer { first_leg, leg_count, memo_number, code, reference };
        self.rows.push(OperationRow { id, content });
        self.transfer_row_count += 1;
        Ok(())
    }

    fn push_memo(&mut self, memo: &str) -> u32 {
        self.memo_ranges.push(self.memos.len()..self.memos.len() + memo.len());
        self.memos.push_str(memo);
        u32::try_from(self.memo_ranges.len()).expect("fewer than 2^32 memos")
    }

    #[inline(always)]
    pub fn push_body(&mut self, id: PaymentId, body: BodyView) {
        match body {
            BodyView::Plain(leg) => self.push_plain_transfer(id, leg),
            BodyView::Transfer { legs, data } => {
                let get_leg = |index: usize| Ok::<_, Infallible>(legs[index]);
                let Ok(()) = self.try_push_transfer(id, data, legs.len(), get_leg);
            }
            BodyView::Other(body) => self.push_other_body(id, body.clone()),
        }
    }

    /// `body` must not be a transfer.
    #[inline(always)]
    pub fn push_other_body(&mut self, id: PaymentId, body: Body) {
        assert!(!matches!(body, Body::Transfer { .. }), "the body of operation {id} is a transfer");
        let body_index = u32::try_from(self.bodies.len()).expect("fewer than 2^32 bodies");
        let (kind, parent) = match &body {
            Body::Hold(_) => (RowKind::Hold, PaymentId(0)),
            Body::Settlement(settlement) => (RowKind::Settlement, settlement.parent),
            _ => (RowKind::Other, PaymentId(0)),
        };
        self.bodies.push(body);
        self.rows
            .push(OperationRow { id, content: RowContent::Other { body_index, kind, parent } });
    }

    #[inline]
    pub fn push_operation(&mut self, operation: Operation) {
        match operation.body {
            ref body @ Body::Transfer { .. } => self.push_body(operation.id, BodyView::from(body)),
            body => self.push_other_body(operation.id, body),
        }
    }

    /// Appends operation `index` of `source`, with its actor.
    #[inline]
    pub fn push_from(&mut self, source: &Self, index: usize) {
        let row = &source.rows[index];
        self.push_body(row.id, source.get_body(row));
        if source.may_have_actors() {
            self.set_actors(self.len() - 1, [source.get_actor(index)]);
        }
    }

    /// Keeps the operations for whose index `predicate` holds, in order.
    pub fn retain_indices(&mut self, mut predicate: impl FnMut(usize) -> bool) {
        let (mut kept_count, mut kept_actor_count) = (0, 0);
        for index in 0..self.rows.len() {
            let (row, is_kept) = (self.rows[index], predicate(index));
            let is_transfer = matches!(row.content, RowContent::Transfer { .. });
            self.transfer_row_count -= usize::from(is_transfer & !is_kept);
            self.rows[kept_count] = row;
            kept_count += usize::from(is_kept);
            if let Some(&actor) = self.actors.get(index) {
                self.actors[kept_actor_count] = actor;
                kept_actor_count = kept_count;
            }
        }
        self.actors.truncate(kept_actor_count);
        self.rows.truncate(kept_count);
    }
}

impl PartialEq for OperationTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter_entries().eq(other.iter_entries())
    }
}

impl Eq for OperationTable {}

impl FromIterator<Operation> for OperationTable {
    fn from_iter<I: IntoIterator<Item = Operation>>(operations: I) -> Self {
        let mut table = Self::default();
        operations.into_iter().for_each(|operation| table.push_operation(operation));
        table
    }
}
