//! The operations that a shard considers in one block, in priority order.

use mergeledger_types::prefetch::PrefetchSchedule;
use mergeledger_types::{Body, BodyView, OperationRow, OperationTable, Outcome, Refusal, RowKind};
use serde::{Deserialize, Serialize};

use crate::table::prefetch_lines;

/// An index into the deferred queue followed by the block's input.
pub type Position = u32;

/// The payments that earlier blocks left undecided, oldest first.
#[derive(Default, PartialEq)]
pub struct DeferredQueue {
    pub operations: OperationTable,
    /// For each operation, the blocks that deferred it: 1 to `MAX_AGE`.
    pub ages: Vec<u8>,
}

#[derive(Clone, Copy)]
pub struct Worklist<'a> {
    pub queue: &'a DeferredQueue,
    pub input: &'a OperationTable,
}

#[derive(Clone, Copy)]
pub struct WorkItem<'a> {
    pub table: &'a OperationTable,
    pub row: &'a OperationRow,
    pub age: u8,
}

impl<'a> WorkItem<'a> {
    #[inline(always)]
    pub fn get_body(self) -> BodyView<'a> {
        self.table.get_body(self.row)
    }

    /// Returns `None` for a transfer.
    #[inline(always)]
    pub fn get_other_body(self) -> Option<&'a Body> {
        self.table.get_other_body(self.row)
    }
}

/// What a block did with a position, unless it committed it as requested. Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disposition {
    Refused(Refusal),
    Deferred,
    /// The ID belongs to an operation with other content.
    IdConflict,
    /// An earlier block decided the ID.
    Replayed(Outcome),
    /// Shares the result of the operation at another position.
    Repeats(Position),
    /// The operation did not take part, and its ID stays unused.
    Skipped,
    /// A sweep or a settlement committed with this amount.
    CommittedAmount(u64),
    /// The settlement at another position has this ID and other content. If the block gives that one
    /// a record, this is `IdConflict`. Otherwise the ID may stay unused, and this is `Skipped`.
    Contests(Position),
}

/// Returns the disposition of `position` in a sorted list, or `None` if it committed.
pub fn find_disposition(
    dispositions: &[(Position, Disposition)],
    position: Position,
) -> Option<Disposition> {
    let index = dispositions.binary_search_by_key(&position, |entry| entry.0).ok()?;
    Some(dispositions[index].1)
}

impl<'a> Worklist<'a> {
    #[inline]
    pub fn get_queue_length(self) -> Position {
        self.queue.ages.len() as Position
    }

    pub fn get_length(self) -> Position {
        let length = self.queue.ages.len() + self.input.len();
        Position::try_from(length).expect("a block has fewer than 2^32 operations")
    }

    #[inline]
    pub fn get_item(self, position: Position) -> WorkItem<'a> {
        let (table, index) = self.locate_position(position);
        let age = self.queue.ages.get(position as usize).copied().unwrap_or(0);
        WorkItem { table, row: &table.get_rows()[index], age }
    }

    /// Overlaps the cache misses of reading the bodies at a list of positions that are no transfers. A loop
    /// calls it with each `index` of the list. `get_position` returns `None` after the list.
    #[inline(always)]
    pub fn prefetch_later_bodies(
        self,
        index: usize,
        get_position: impl Fn(usize) -> Option<Position>,
    ) {
        const DISTANCE: usize = 6;
        let list_items = |distance| {
            let positions =
                PrefetchSchedule::new(distance, 8).select_indices(index).map_while(&get_position);
            positions.map(|position| self.get_item(position))
        };
        list_items(3 * DISTANCE).for_each(|item| prefetch_lines(item.row));
        list_items(2 * DISTANCE).filter_map(WorkItem::get_other_body).for_each(prefetch_lines);
        for item in list_items(DISTANCE).filter(|item| item.row.get_kind() == RowKind::Settlement) {
            item.get_body().get_settlement().into_iter().for_each(prefetch_lines);
        }
    }

    /// Returns the table that holds `position`, and the index in it.
    #[inline]
    pub fn locate_position(self, position: Position) -> (&'a OperationTable, usize) {
        match position.checked_sub(self.get_queue_length()) {
            Some(index) => (self.input, index as usize),
            None => (&self.queue.operations, position as usize),
        }
    }
}
