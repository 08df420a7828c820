//! Keeps file order for rows that name an account which the credential cannot read.
//!
//! Such a row is *uncertain*: it is predicted as if that account admitted it, but the ledger may
//! refuse it. The rows of an unreadable account get one stage each. Rows still share stages on a
//! readable account while they commit whichever uncertain rows do. From the first row for which that
//! fails, the account's rows are uncertain too, and get one stage each.

use mergeledger_types::{AccountId, RefusalReason};
use smallvec::SmallVec;

use super::{AccountPlan, DEBIT, Planner, Prediction};

/// How an account or a parent may differ from its plan.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub(super) enum Uncertainty {
    #[default]
    None,
    /// Only by planned commits that the ledger refuses.
    Bounded,
    Unbounded,
}

/// What the outcome of a row depends on, besides the limits of its accounts.
#[derive(Clone, Copy, Default)]
pub(super) struct Dependencies {
    /// Its amount or its outcome depends on an uncertain remainder, or on an uncertain balance.
    pub has_uncertain_amount: bool,
    /// The stage after the last row of its parent.
    pub parent_end_stage: u32,
}

impl AccountPlan {
    /// Returns `None` if the account equals its plan.
    pub(super) fn encode_uncertainty(&self) -> Option<[u8; 24]> {
        let [debits, credits] = self.sides.each_ref().map(|side| side.uncertain_margin);
        let bytes = [self.uncertainty as u64, debits, credits].map(u64::to_le_bytes);
        let bytes = bytes.as_flattened().try_into().expect("three words have 24 bytes");
        (self.uncertainty > Uncertainty::None).then_some(bytes)
    }

    /// For a plan without any row.
    pub(super) fn decode_uncertainty(&mut self, bytes: [u8; 24]) {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        self.uncertainty = match get_word(0) == Uncertainty::Bounded as u64 {
            true => Uncertainty::Bounded,
            false => Uncertainty::Unbounded,
        };
        for (index, side) in (1..).zip(&mut self.sides) {
            side.uncertain_margin = get_word(index);
            side.safe_margin = side.margin.saturating_sub(side.uncertain_margin);
        }
    }

    fn get_margins(&self) -> ([u64; 2], Option<u64>) {
        (
            self.sides.each_ref().map(|side| side.margin),
            self.sides[DEBIT].period.compute_remainder(),
        )
    }
}

impl Planner {
    pub(super) fn get_uncertainty(&self, account: AccountId) -> Uncertainty {
        match self.accounts.get(&account) {
            Some(plan) => plan.uncertainty,
            None if self.can_read_account(account) => Uncertainty::None,
            None => Uncertainty::Unbounded,
        }
    }

    /// Calls `plan_row` with the first stage after the earlier rows of the unreadable ones of
    /// `accounts`. Also returns how the row's effects may differ from the plan.
    pub(super) fn plan_uncertain_row(
        &mut self,
        accounts: impl Iterator<Item = AccountId>,
        dependencies: Dependencies,
        plan_row: impl FnOnce(&mut Self, u32) -> Prediction,
    ) -> (Prediction, Uncertainty) {
        if self.can_read_all {
            return (plan_row(self, 0), Uncertainty::None);
        }
        let (readable_ids, unreadable_ids): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
            accounts.partition(|&id| self.can_read_account(id));
        let plans = readable_ids.iter().filter_map(|id| Some((*id, self.accounts.get(id)?)));
        let end_stage = (plans.clone())
            .map(|(_, plan)| plan.get_end_stage())
            .fold(dependencies.parent_end_stage, u32::max);
        let previous_margins: SmallVec<[_; 4]> =
            plans.map(|(id, plan)| (id, plan.get_margins())).collect();
        let end_stages = unreadable_ids.iter().filter_map(|id| self.unreadable_end_stages.get(id));
        let min_stage = end_stages.copied().max().unwrap_or(0);

        let mut prediction = plan_row(self, min_stage);
        let reason = prediction.refusal.map(|refusal| refusal.reason);
        if let Some(RefusalReason::AccountNotFound | RefusalReason::AssetMismatch) = reason {
            // The row is invalid, so it is not submitted.
            return (prediction, Uncertainty::None);
        }
        let has_unreadable_account = !unreadable_ids.is_empty();
        let depends_on_uncertain_rows = |&(id, (_, previous_remainder)): &(_, (_, Option<u64>))| {
            let plan = &self.accounts[&id];
            match plan.uncertainty {
                Uncertainty::Unbounded => true,
                Uncertainty::Bounded if reason.is_some() => true,
                _ => {
                    plan.sides.iter().any(|side| side.margin < side.uncertain_margin)
                        || has_unreadable_account && plan.get_margins().1 > previous_remainder
                }
            }
        };
        let mut uncertainty = Uncertainty::None;
        if dependencies.has_uncertain_amount
            || previous_margins.iter().any(depends_on_uncertain_rows)
        {
            uncertainty = Uncertainty::Unbounded;
            prediction.stage = prediction.stage.max(end_stage);
        } else if has_unreadable_account && reason.is_none() {
            uncertainty = Uncertainty::Bounded;
        }
        prediction.stage = prediction.stage.max(min_stage);
        prediction.is_uncertain = has_unreadable_account || uncertainty > Uncertainty::None;
        self.unreadable_end_stages
            .extend(unreadable_ids.iter().map(|&id| (id, prediction.stage + 1)));
        for (id, (margins, _)) in previous_margins {
            let plan = self.get_plan(id);
            plan.uncertainty = plan.uncertainty.max(uncertainty);
            match uncertainty {
                Uncertainty::None => {}
                Uncertainty::Bounded => {
                    for (side, margin) in plan.sides.iter_mut().zip(margins) {
                        let gain = side.margin.saturating_sub(margin);
                        side.uncertain_margin = side.uncertain_margin.saturating_add(gain);
                    }
                }
                Uncertainty::Unbounded => self.delay_accounts(&[id], prediction.stage + 1),
            }
        }
        (prediction, uncertainty)
    }
}
