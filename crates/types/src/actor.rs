//! Every credential that a ledger has had, by the number that history stores.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ActorId, BlockNumber, Principal, Scope};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Credential {
    Certificate(Principal),
    Token { name: String },
}

/// Only `is_revoked` and `end_block` ever change, and never for a block that is cut. So any later
/// configuration can replay a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub credential: Credential,
    pub scope: Scope,
    /// No earlier block has its operations.
    pub first_block: BlockNumber,
    pub is_revoked: bool,
    /// The first block of rules version 6 or later that was cut after the revocation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_block: Option<BlockNumber>,
}

impl Actor {
    /// Returns whether the credential was revoked before the cut of `block`, or has expired at its time.
    pub fn has_ended(&self, block: BlockNumber, timestamp_micros: u64) -> bool {
        self.end_block.is_some_and(|end_block| end_block <= block)
            || self.scope.is_expired(timestamp_micros)
    }

    pub fn get_name(&self) -> String {
        match &self.credential {
            Credential::Certificate(principal) => principal.get_name(),
            Credential::Token { name } => name.clone(),
        }
    }
}

/// Append-only. The first has the ID 1. A clone shares the list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actors(pub Arc<Vec<Actor>>);

impl Actors {
    #[inline]
    pub fn find_actor(&self, id: ActorId) -> Option<&Actor> {
        self.0.get((id.0 as usize).checked_sub(1)?)
    }

    pub fn iter_actors(&self) -> impl DoubleEndedIterator<Item = (ActorId, &Actor)> {
        self.0.iter().enumerate().map(|(index, actor)| (ActorId(index as u32 + 1), actor))
    }

    /// Returns the scope of `id`, if it has account ranges.
    ///
    /// # Panics
    ///
    /// If `id` is unknown. A node accepts a batch only after its actor's registration, which therefore
    /// precedes the batch's cut in the sequencer's log.
    #[inline]
    pub fn find_ranged_scope(&self, id: ActorId) -> Option<&Scope> {
        if id == ActorId::NONE {
            return None;
        }
        let actor = self.find_actor(id).unwrap_or_else(|| panic!("actor {id} is not registered"));
        Some(&actor.scope).filter(|scope| scope.has_ranges())
    }

    /// Returns the scope of `id`, if some records are hidden from it.
    pub fn find_filtering_scope(&self, id: ActorId) -> Option<&Scope> {
        self.find_actor(id).map(|actor| &actor.scope).filter(|scope| !scope.can_read_all())
    }

    /// Returns the scope of a certificate. It is `None` for a scoped one that is revoked or not recorded.
    pub fn find_certificate_scope(&self, principal: &Principal) -> Option<Scope> {
        principal.find_role().map(Scope::from).or_else(|| {
            let credential = Credential::Certificate(principal.clone());
            let actor = self.0.iter().rfind(|it| !it.is_revoked && it.credential == credential)?;
            Some(actor.scope.clone())
        })
    }
}
