//! What the ledger and the ID window know about the parents of settlements.

use mergeledger_executor::ShardLedger;
use mergeledger_storage::{Lookup, LookupTarget, StorageError};
use mergeledger_types::{BlockNumber, OperationTable, PaymentId, StoredOperation};

use super::Shard;
use crate::ingest::LookupScope;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

impl Shard {
    /// Returns any of `ids` that are open holds at `block` or later.
    pub fn find_open_holds(
        &self,
        ids: &[PaymentId],
        block: BlockNumber,
        scope: LookupScope,
    ) -> Vec<PaymentId> {
        // The holder of the lock has a lower priority than a check in memory. Without an answer,
        // that check finds a recent hold in history, and passes an older one to the next scope.
        let state = match scope {
            LookupScope::Memory => self.state.try_lock().ok(),
            LookupScope::Disk | LookupScope::Archive => Some(self.lock_state()),
        };
        let Some(state) = state.filter(|it| it.ledger.get_block() >= block) else {
            return Vec::new();
        };
        let mut ids = ids.to_vec();
        state.ledger.retain_holds(&mut ids, true);
        ids
    }

    /// Returns the records that make the parent states of the next block exact. Those of its
    /// `operations` cover `checked_block`, and a deferred one is from within the ledger's last block.
    pub(super) fn find_parent_records(
        &self,
        ledger: &ShardLedger,
        operations: &OperationTable,
        checked_block: BlockNumber,
    ) -> Result<Vec<StoredOperation>, StorageError> {
        let mut parents = Vec::from_iter(ledger.iter_parents(operations));
        ledger.retain_holds(&mut parents, false);
        parents.sort_unstable();
        parents.dedup();
        let ids = parents;
        #[cfg(feature = "planted-bugs")]
        let ids = if is_planted(PlantedBug::ParentStateOmitsIdWindow) { Vec::new() } else { ids };
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let last_block = ledger.get_block();
        let (blocks, mut records) = (last_block.min(checked_block + 1)..=last_block, Vec::new());
        for target in [LookupTarget::Record, LookupTarget::LastCommit] {
            let lookup = Lookup { ids: &ids, target };
            let hits = self.store.find_operations_in_range(lookup, blocks.clone())?;
            records.extend(hits.into_iter().map(|hit| hit.1));
        }
        Ok(records)
    }
}
