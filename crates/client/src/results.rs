//! What submissions and reads return.

use std::collections::BTreeMap;

use mergeledger_types::{Account, BlockNumber, Denial, InvalidOperation, Outcome, PaymentId};

use crate::ClientError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitResult {
    /// Final. `is_replay` means that another submission of the ID is known to have decided it, and
    /// never that the client resent this one. It can be false for a repeat that was resent, or that
    /// arrived while the ID was deferred.
    ///
    /// A settlement's refusal is not stored if its reason [leaves the ID unused](crate::RefusalReason::leaves_id_unused).
    Decided { outcome: Outcome, is_replay: bool },
    /// Not sent; nothing is stored.
    Invalid(InvalidOperation),
    /// Not executed; nothing is stored.
    Forbidden(Denial),
    /// The operation may or may not commit. Resend it or cancel it to get its outcome.
    /// [`BatchResult::get_unknown_cause`] says why it has none.
    Unknown,
}

impl SubmitResult {
    pub fn get_outcome(&self) -> Option<Outcome> {
        match *self {
            Self::Decided { outcome, .. } => Some(outcome),
            _ => None,
        }
    }
}

/// One result per operation, in input order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchResult {
    pub(crate) results: Vec<SubmitResult>,
    pub(crate) unknown_cause: Option<ClientError>,
    pub(crate) legacy_ids: BTreeMap<u32, PaymentId>,
}

impl BatchResult {
    pub fn len(&self) -> usize {
        self.results.len()
    }

    pub fn is_empty(&self) -> bool {
        self.results.is_empty()
    }

    pub fn get_result(&self, index: usize) -> SubmitResult {
        self.results[index].clone()
    }

    /// Returns the cause of the last [`SubmitResult::Unknown`], if there is one. No cause is a refusal:
    /// an earlier attempt may still commit.
    pub fn get_unknown_cause(&self) -> Option<&ClientError> {
        self.unknown_cause.as_ref()
    }

    /// Returns the stored ID of operation `index`, if that is a settlement in a namespace, one whose
    /// derived ID another key occupies, or a repeat of one of release 0.3.0 or 0.4.0. Any other operation is found under its own ID.
    pub fn find_legacy_id(&self, index: usize) -> Option<PaymentId> {
        self.legacy_ids.get(&(index as u32)).copied()
    }

    pub fn iter_results(&self) -> impl ExactSizeIterator<Item = SubmitResult> + '_ {
        self.results.iter().cloned()
    }
}

/// Accounts in request order, all as of one block. `None` is an account that does not exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountsAtBlock {
    pub block: BlockNumber,
    pub accounts: Vec<Option<Account>>,
}

/// The result of one of several independent reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountAtBlock {
    pub block: BlockNumber,
    pub account: Option<Account>,
}
