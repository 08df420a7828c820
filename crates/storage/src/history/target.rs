//! What a lookup searches for, and the bounded set of settlements that it keeps per parent.

use std::{borrow::Cow, collections::BTreeMap};

use mergeledger_types::{
    BlockNumber, PaymentId, Scope, SettlementPosition, SettlementRange, StoredOperation,
};

/// A list of IDs converts to the lookup of their records.
#[derive(Clone, Copy)]
pub struct Lookup<'a> {
    pub ids: &'a [PaymentId],
    pub target: LookupTarget<'a>,
}

/// What a lookup finds for each ID. The search for a repeated parent is correct, but reads all its
/// settlements.
#[derive(Clone, Copy)]
pub enum LookupTarget<'a> {
    /// The record with that ID.
    Record,
    /// Like `Record`, but also under the key that releases up to 0.4.0 gave an ID of a settlement's form.
    ReleasedRecord,
    /// The newest committed settlement of that parent.
    LastCommit,
    /// A range of the settlements of that parent that the scope, if there is one, may read.
    Settlements(SettlementRange, Option<&'a Scope>),
}

impl LookupTarget<'_> {
    pub(super) fn is_record(self) -> bool {
        matches!(self, Self::Record | Self::ReleasedRecord)
    }
}

impl<'a, T: AsRef<[PaymentId]> + ?Sized> From<&'a T> for Lookup<'a> {
    fn from(ids: &'a T) -> Self {
        Self { ids: ids.as_ref(), target: LookupTarget::Record }
    }
}

impl<'a> Lookup<'a> {
    /// Returns, for each ID, one whose hash selects the pages to search.
    pub(super) fn list_page_ids(self) -> Cow<'a, [PaymentId]> {
        match self.target {
            LookupTarget::Record | LookupTarget::ReleasedRecord => self.ids.into(),
            _ => self.ids.iter().map(|id| id.derive_family_id()).collect(),
        }
    }
}

/// The best matches so far, by the position of their parent in the lookup.
#[derive(Default)]
pub(super) struct SettlementHits(BTreeMap<u32, BTreeMap<SettlementPosition, StoredOperation>>);

impl SettlementHits {
    /// `record` must be a settlement of the parent at `position`.
    pub fn add_record(&mut self, target: LookupTarget, position: u32, record: StoredOperation) {
        let key = SettlementPosition::from_record(&record);
        let is_selected = match target {
            LookupTarget::Record | LookupTarget::ReleasedRecord => {
                unreachable!("the lookup has no parents")
            }
            LookupTarget::LastCommit => record.outcome.get_refusal().is_none(),
            LookupTarget::Settlements(range, scope) => {
                Some(key) > range.cursor
                    && scope.is_none_or(|scope| scope.can_read_record(record.to_view()))
            }
        };
        if !is_selected {
            return;
        }
        let records = self.0.entry(position).or_default();
        records.insert(key, record);
        match target {
            LookupTarget::Settlements(range, _) if records.len() > range.limit as usize => {
                records.pop_last();
            }
            LookupTarget::LastCommit if records.len() > 1 => _ = records.pop_first(),
            _ => {}
        }
    }

    /// Returns whether a block from `first_block` through `last_block` can change the hits of
    /// `position`. One page has all settlements of a parent in a block, so a hit's block cannot.
    pub fn needs_blocks(
        &self,
        target: LookupTarget,
        position: u32,
        [first_block, last_block]: [BlockNumber; 2],
    ) -> bool {
        let records = self.0.get(&position);
        let hit_block = records.and_then(BTreeMap::last_key_value).map(|(key, _)| key.block);
        match target {
            LookupTarget::Record | LookupTarget::ReleasedRecord => true,
            LookupTarget::LastCommit => Some(last_block) > hit_block,
            LookupTarget::Settlements(range, _) => {
                let has_room = records.map_or(0, BTreeMap::len) < range.limit as usize;
                range.cursor.is_none_or(|cursor| cursor.block <= last_block)
                    && (has_room || Some(first_block) < hit_block)
            }
        }
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = u32> {
        self.0.keys().copied()
    }

    /// They are sorted by position, and then in the order of their outcomes.
    pub fn into_hits(self) -> Vec<(u32, StoredOperation)> {
        let mut hits = Vec::new();
        for (position, records) in self.0 {
            hits.extend(records.into_values().map(|record| (position, record)));
        }
        hits
    }
}
