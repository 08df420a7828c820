//! Finds the newest state of a parent among records of history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ParentState, PaymentId, RefusalReason, Settlement, SettlementPosition, StoredOperation,
};

/// A payment, and what has been settled of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentSettlements {
    pub payment: StoredOperation,
    /// `None` if the payment cannot be settled.
    pub state: Option<ParentState>,
    /// In the order of their outcomes, stored refusals included.
    pub settlements: Vec<StoredOperation>,
    /// `None` unless the read's limit has omitted later settlements.
    pub next_cursor: Option<SettlementPosition>,
    /// Whether it is a transfer that may be from before release 0.5.0. `settlements` then omits those
    /// of earlier releases, and so does `state` unless `settlements` has a commit.
    pub needs_legacy_state: bool,
}

impl PaymentSettlements {
    /// Keeps the first `limit` settlements, and sets `next_cursor` if that omits others.
    pub fn limit_settlements(&mut self, limit: u32) {
        let has_excess = self.settlements.len() > limit as usize;
        self.settlements.truncate(limit as usize);
        let last_record = self.settlements.last().filter(|_| has_excess);
        self.next_cursor = last_record.map(SettlementPosition::from_record);
    }
}

/// An index of any records, in any order and with any repeats.
#[derive(Default)]
pub struct FamilyRecords<'a> {
    records: BTreeMap<PaymentId, &'a StoredOperation>,
    /// By parent: its committed settlement with the highest `settlement_count`, and that count.
    last_commits: BTreeMap<PaymentId, (u32, &'a StoredOperation)>,
}

impl<'a> FamilyRecords<'a> {
    pub fn new(records: impl IntoIterator<Item = &'a StoredOperation>) -> Self {
        let mut index = Self::default();
        for record in records {
            index.records.insert(record.operation.id, record);
            if let Some(settlement) = record.to_view().body.get_settlement()
                && record.outcome.get_refusal().is_none()
            {
                let commit = (settlement.get_committed_state().settlement_count, record);
                let last_commit = index.last_commits.entry(settlement.parent).or_insert(commit);
                *last_commit = std::cmp::max_by_key(*last_commit, commit, |commit| commit.0);
            }
        }
        index
    }

    pub fn find_record(&self, id: PaymentId) -> Option<&'a StoredOperation> {
        self.records.get(&id).copied()
    }

    /// Returns the state of `parent` after the last of its committed settlements, if there is one.
    pub fn find_settled_state(&self, parent: PaymentId) -> Option<ParentState> {
        let record = self.last_commits.get(&parent)?.1.to_view();
        let legs = record.actual_legs.expect("a committed settlement has actual legs");
        Some(record.body.get_settlement()?.compute_next_state(legs))
    }

    /// Returns the state of the parent of `settlement`. The parent must not be an open hold, and the
    /// records must include its own and its last commit, if they are after the settlement's `parent_state`.
    pub fn find_parent_state(&self, settlement: &Settlement) -> Result<ParentState, RefusalReason> {
        let parent = settlement.parent;
        // The last of equal counts is chosen. The writer may have corrected a payer that 0.5.0 recorded.
        let states = [self.find_settled_state(parent), settlement.parent_state.clone()];
        if let Some(state) = states.into_iter().flatten().max_by_key(|it| it.settlement_count) {
            return Ok(state);
        }
        let record = self.find_record(parent).ok_or(RefusalReason::PaymentNotFound)?;
        let state = ParentState::from_record(record)?;
        Ok(state.unwrap_or_else(|| panic!("hold {parent} is neither open nor settled")))
    }
}
