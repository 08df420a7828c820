//! Finds the payments whose remainders the history does not determine.
//!
//! A *family* is a payment with its settlements, and with theirs. One unknown outcome can change
//! the amounts of all later members, so the whole family is left out of the replay.

use foldhash::{HashMap, HashSet};
use mergeledger_types::PaymentId;

#[derive(Default)]
pub struct Families {
    /// By settlement.
    parents: HashMap<PaymentId, PaymentId>,
    unchecked_roots: HashSet<PaymentId>,
}

impl Families {
    pub fn add_settlement(&mut self, id: PaymentId, parent: PaymentId) {
        self.parents.insert(id, parent);
    }

    /// Must follow every call of [`Self::add_settlement`].
    pub fn exclude_family(&mut self, member: PaymentId) {
        self.unchecked_roots.insert(self.find_root(member));
    }

    pub fn has_unchecked_family(&self) -> bool {
        !self.unchecked_roots.is_empty()
    }

    pub fn is_unchecked(&self, member: PaymentId) -> bool {
        self.unchecked_roots.contains(&self.find_root(member))
    }

    /// The bound ends the cycle that a malformed history can have.
    fn find_root(&self, member: PaymentId) -> PaymentId {
        let ancestors = std::iter::successors(Some(member), |id| self.parents.get(id).copied());
        ancestors.take(self.parents.len() + 1).last().unwrap_or(member)
    }
}
