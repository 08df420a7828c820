//! What the ledger and the ID window know about the parents of settlements.

use mergeledger_types::{BlockNumber, PaymentId};

use super::Shard;
use crate::ingest::LookupScope;

impl Shard {
    /// Returns any of `ids` that are open holds at `block` or later.
    pub fn find_open_holds(
        &self,
        _ids: &[PaymentId],
        _block: BlockNumber,
        _scope: LookupScope,
    ) -> Vec<PaymentId> {
        Vec::new() // PENDING(settle)
    }
}
