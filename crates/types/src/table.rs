//! The flat in-memory form of many operations, used on every hot path.

use crate::{AccountId, AssetId, Body, Leg, Operation, PaymentId};

/// A list of operations in which a plain transfer (one leg, no code, no reference) is one row.
/// Any other operation has a row with its ID and a [`Body`] in a side list.
#[derive(Clone, Debug, Default)]
pub struct OperationTable {
    rows: Vec<OperationRow>,
    bodies: Vec<Body>,
}

#[derive(Clone, Copy, Debug)]
pub struct OperationRow {
    pub id: PaymentId,
    from: AccountId,
    to: AccountId,
    /// In a row with a body, the result of [`Self::get_leg_count`].
    amount: u64,
    asset: AssetId,
    /// 0 for a plain transfer; otherwise 1 + the index of the body.
    body_number: u32,
}

impl OperationRow {
    /// Returns the leg of a plain transfer, and `None` for any other operation.
    #[inline]
    pub fn get_plain_leg(&self) -> Option<Leg> {
        let Self { from, to, amount, asset, .. } = *self;
        (self.body_number == 0).then_some(Leg { from, to, amount, asset })
    }

    /// Returns 0 unless the row is a transfer. It does not load the body.
    #[inline]
    pub fn get_leg_count(&self) -> usize {
        if self.body_number == 0 { 1 } else { self.amount as usize }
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
        self.bodies.clear();
    }

    pub fn reserve_rows(&mut self, additional_count: usize) {
        self.rows.reserve(additional_count);
    }

    #[inline]
    pub fn get_rows(&self) -> &[OperationRow] {
        &self.rows
    }

    /// Returns false only if every row is a plain transfer.
    pub fn has_extended_bodies(&self) -> bool {
        !self.bodies.is_empty()
    }

    /// Returns the body of a row of this table, unless the row is a plain transfer.
    #[inline]
    pub fn get_extended_body(&self, row: &OperationRow) -> Option<&Body> {
        row.body_number.checked_sub(1).map(|index| &self.bodies[index as usize])
    }

    pub fn get_operation(&self, index: usize) -> Operation {
        let row = &self.rows[index];
        let body = match row.get_plain_leg() {
            Some(leg) => leg.into(),
            None => self.bodies[row.body_number as usize - 1].clone(),
        };
        Operation { id: row.id, body }
    }

    pub fn iter_operations(&self) -> impl ExactSizeIterator<Item = Operation> + '_ {
        (0..self.len()).map(|index| self.get_operation(index))
    }

    #[inline]
    pub fn push_plain_transfer(&mut self, id: PaymentId, leg: Leg) {
        let Leg { from, to, amount, asset } = leg;
        self.rows.push(OperationRow { id, from, to, amount, asset, body_number: 0 });
    }

    #[inline]
    pub fn push_operation(&mut self, Operation { id, body }: Operation) {
        match body {
            Body::Transfer { ref legs, code: 0, reference: 0 } if legs.len() == 1 => {
                self.push_plain_transfer(id, legs[0]);
            }
            body => {
                let amount = match &body {
                    Body::Transfer { legs, .. } => legs.len() as u64,
                    _ => 0,
                };
                self.bodies.push(body);
                let body_number = u32::try_from(self.bodies.len()).expect("fewer than 2^32 bodies");
                let (from, to, asset) = Default::default();
                self.rows.push(OperationRow { id, from, to, amount, asset, body_number });
            }
        }
    }

    /// Appends operation `index` of `source`.
    #[inline]
    pub fn push_from(&mut self, source: &Self, index: usize) {
        let row = source.rows[index];
        if row.body_number == 0 {
            self.rows.push(row);
        } else {
            self.push_operation(source.get_operation(index));
        }
    }

    /// Keeps the operations for whose index `predicate` holds, in order.
    pub fn retain_indices(&mut self, mut predicate: impl FnMut(usize) -> bool) {
        let mut indices = 0..;
        self.rows.retain(|_| indices.next().is_some_and(&mut predicate));
    }
}

impl PartialEq for OperationTable {
    fn eq(&self, other: &Self) -> bool {
        self.iter_operations().eq(other.iter_operations())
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
