//! The check's predictions for a whole file, in 4 bytes per entry.

use mergeledger_types::{Refusal, RefusalReason};

use super::planner::Prediction;
use super::{Entry, Record};

/// Enough for every [`Verdict`]: a payment names at most 32 accounts.
const VERDICT_BIT_COUNT: u32 = 12;

#[derive(Default)]
pub(super) struct Plan {
    /// For each entry, its stage in the high bits, and an index into `verdicts` in the low bits.
    codes: Vec<u32>,
    verdicts: Vec<Verdict>,
}

/// A prediction without its stage, in a form that many entries share.
#[derive(Clone, Copy, PartialEq)]
struct Verdict {
    reason: Option<RefusalReason>,
    /// The index of the refusal's account among the record's accounts.
    account_index: Option<usize>,
    is_stored: bool,
}

impl Plan {
    pub fn push_prediction<R: Record>(&mut self, entry: &Entry<R>, prediction: Prediction) {
        // An entry's stage is at most its index in the window.
        const { assert!(R::WINDOW_SIZE <= 1 << (u32::BITS - VERDICT_BIT_COUNT)) };
        let Prediction { stage, refusal, is_stored } = prediction;
        let account_index = refusal.and_then(|refusal| {
            entry.record.as_ref().ok()?.iter_accounts().position(|id| Some(id) == refusal.account)
        });
        let verdict = Verdict { reason: refusal.map(|it| it.reason), account_index, is_stored };
        let index = self.verdicts.iter().position(|&it| it == verdict).unwrap_or_else(|| {
            self.verdicts.push(verdict);
            self.verdicts.len() - 1
        });
        self.codes.push(stage << VERDICT_BIT_COUNT | index as u32);
    }

    /// Returns the default past the end, which only the check and a file that has changed reach.
    pub fn get_prediction<R: Record>(&self, index: usize, entry: &Entry<R>) -> Prediction {
        let Some(code) = self.codes.get(index) else { return Prediction::default() };
        let Verdict { reason, account_index, is_stored } =
            self.verdicts[(code % (1 << VERDICT_BIT_COUNT)) as usize];
        let account =
            account_index.and_then(|index| entry.record.as_ref().ok()?.iter_accounts().nth(index));
        let refusal = reason.map(|reason| Refusal { reason, account });
        Prediction { stage: code >> VERDICT_BIT_COUNT, refusal, is_stored }
    }
}
