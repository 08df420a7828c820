//! What a block did to the open holds. Each change has the previous value, so it can be undone.

use std::collections::BTreeMap;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{AssetId, PaymentId};

use super::{HoldTable, OpenHold};
use crate::hash::HashSeed;
use crate::id_set::IdSet;

/// A block has at most one for each hold.
#[derive(Clone, Copy, Debug)]
pub enum HoldChange {
    Placed(OpenHold),
    Reduced {
        previous: OpenHold,
        remainder: u64,
        settlement_count: u16,
    },
    /// By a caller's settlement.
    Closed(OpenHold),
    Expired(OpenHold),
}

impl HoldChange {
    pub fn get_id(&self) -> PaymentId {
        self.get_hold().id
    }

    /// Returns the old hold, or else the new one.
    pub fn get_hold(&self) -> &OpenHold {
        let (Self::Placed(hold)
        | Self::Reduced { previous: hold, .. }
        | Self::Closed(hold)
        | Self::Expired(hold)) = self;
        hold
    }

    pub fn get_old_hold(&self) -> Option<OpenHold> {
        match *self {
            Self::Placed(_) => None,
            Self::Reduced { previous: hold, .. } | Self::Closed(hold) | Self::Expired(hold) => {
                Some(hold)
            }
        }
    }

    pub fn get_new_hold(&self) -> Option<OpenHold> {
        match *self {
            Self::Placed(hold) => Some(hold),
            Self::Reduced { previous, remainder, settlement_count } => {
                Some(OpenHold { remainder, settlement_count, ..previous })
            }
            Self::Closed(_) | Self::Expired(_) => None,
        }
    }

    pub fn to_inverse(self) -> Self {
        match (self.get_old_hold(), self.get_new_hold()) {
            (Some(OpenHold { remainder, settlement_count, .. }), Some(previous)) => {
                Self::Reduced { previous, remainder, settlement_count }
            }
            (Some(hold), None) => Self::Placed(hold),
            (None, hold) => Self::Closed(hold.expect("a change has a hold")),
        }
    }
}

impl HoldTable {
    /// Checks the preconditions of [`Self::apply_changes`] for changes that came from outside.
    pub fn validate_changes(
        &self,
        changes: &[HoldChange],
        seed: HashSeed,
    ) -> Result<(), DecodeError> {
        let mut ids =
            IdSet::with_candidates(changes.iter().map(HoldChange::get_id).collect(), seed);
        changes.iter().enumerate().try_for_each(|(position, change)| {
            self.prefetch_later_holds(position, |it| changes.get(it).map(HoldChange::get_id));
            let id = change.get_id();
            if ids.find_or_insert(position as u32).is_some()
                || self.find_hold(id) != change.get_old_hold()
            {
                return Err(DecodeError::Malformed("changes do not match the open holds"));
            }
            change.get_new_hold().iter().try_for_each(OpenHold::validate)
        })
    }

    /// Returns the holds `ids` as they were before the blocks that have `later_changes`, oldest first.
    pub fn find_earlier_holds<'a>(
        &self,
        ids: &[PaymentId],
        later_changes: impl DoubleEndedIterator<Item = &'a [HoldChange]>,
    ) -> Vec<Option<OpenHold>> {
        let mut holds = BTreeMap::from_iter(ids.iter().map(|&id| (id, self.find_hold(id))));
        for change in later_changes.rev().flatten() {
            holds.entry(change.get_id()).and_modify(|hold| *hold = change.get_old_hold());
        }
        ids.iter().map(|id| holds[id]).collect()
    }

    /// Returns the positive sums of the remainders before `later_changes`.
    pub fn sum_earlier_remainders<'a>(
        &self,
        later_changes: impl Iterator<Item = &'a HoldChange>,
    ) -> BTreeMap<AssetId, u128> {
        let mut sums = self.get_remainders_by_asset().clone();
        for change in later_changes {
            for (hold, sign) in [(change.get_old_hold(), 1), (change.get_new_hold(), -1)] {
                let Some(OpenHold { asset, remainder, .. }) = hold else { continue };
                let sum = sums.entry(asset).or_default();
                *sum = sum.wrapping_add_signed(sign * i128::from(remainder));
            }
        }
        sums.retain(|_, sum| *sum > 0);
        sums
    }

    /// Each new hold takes the slot of a closed one, for as long as there is one.
    pub fn apply_changes(&mut self, changes: &[HoldChange]) {
        let (mut placed_holds, mut closed_ids) =
            (Vec::with_capacity(changes.len()), Vec::with_capacity(changes.len()));
        for change in changes {
            match change {
                HoldChange::Placed(hold) => placed_holds.push(hold),
                HoldChange::Closed(hold) | HoldChange::Expired(hold) => closed_ids.push(hold.id),
                HoldChange::Reduced { .. } => {
                    change.get_new_hold().iter().for_each(|hold| self.put_hold(hold))
                }
            }
        }
        for position in 0..placed_holds.len().max(closed_ids.len()) {
            self.prefetch_later_holds(position, |it| placed_holds.get(it).map(|hold| hold.id));
            self.prefetch_later_holds(position, |it| closed_ids.get(it).copied());
            match (placed_holds.get(position), closed_ids.get(position)) {
                (Some(hold), Some(&closed_id)) => self.replace_hold(closed_id, hold),
                (Some(hold), None) => self.put_hold(hold),
                (None, _) => self.remove_hold(closed_ids[position]),
            }
        }
    }
}
