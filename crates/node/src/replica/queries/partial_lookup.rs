//! The searches of history for one query, which take several tasks if they need the archive.

use mergeledger_storage::{Lookup, LookupTarget, ShardStore, StorageError};
use mergeledger_types::{BlockNumber, PaymentId, StoredOperation};

use crate::ingest::{LookupScope, count_task_ids};

/// The state of a `FindPayments` or a `ReadSettlements` between its tasks.
pub(crate) struct PartialLookup {
    /// Sorted, so that the IDs of one block share a task, and distinct.
    ids: Vec<PaymentId>,
    /// For each target whose search has begun, the records with their queried IDs. They are sorted by
    /// those once the search is complete.
    hits: Vec<Vec<(PaymentId, StoredOperation)>>,
    /// Those of the last of these targets.
    unresolved_ids: Vec<PaymentId>,
    pub has_read_archive: bool,
}

impl PartialLookup {
    pub fn new(ids: &[PaymentId]) -> Self {
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        ids.dedup();
        Self { ids, hits: Vec::new(), unresolved_ids: Vec::new(), has_read_archive: false }
    }

    /// Returns whether the search for all `targets` is complete. Otherwise it needs the archive.
    pub fn advance_search(
        &mut self,
        store: &ShardStore,
        targets: &[LookupTarget],
        block: BlockNumber,
        scope: LookupScope,
    ) -> Result<bool, StorageError> {
        self.has_read_archive = scope == LookupScope::Archive;
        loop {
            if self.unresolved_ids.is_empty() {
                if self.hits.len() == targets.len() {
                    return Ok(true);
                }
                self.unresolved_ids = self.ids.clone();
                self.hits.push(Vec::new());
            }
            let id_count = match self.has_read_archive {
                true => count_task_ids(self.unresolved_ids.iter().copied()),
                false => self.unresolved_ids.len(),
            };
            let ids = Vec::from_iter(self.unresolved_ids.drain(..id_count));
            let target_index = self.hits.len() - 1;
            let lookup = Lookup { ids: &ids, target: targets[target_index] };
            let (result, loss) = scope.find_operations(store, lookup, BlockNumber(1)..=block)?;
            loss.map_or(Ok(()), Err)?;
            store.record_lookup_hits(&result.stored);
            let (hits, unresolved_positions) =
                (&mut self.hits[target_index], result.unresolved_positions);
            for (position, record) in result.stored {
                if unresolved_positions.binary_search(&position).is_err() {
                    hits.push((ids[position as usize], record));
                }
            }
            let unresolved_ids = unresolved_positions.iter().map(|&it| ids[it as usize]);
            self.unresolved_ids.splice(..0, unresolved_ids);
            if !self.unresolved_ids.is_empty() {
                return Ok(false);
            }
            hits.sort_by_cached_key(|hit| hit.0);
        }
    }

    /// Yields what the complete search has found for `id` and the target at `target_index`.
    pub fn iter_hits(
        &self,
        target_index: usize,
        id: PaymentId,
    ) -> impl Iterator<Item = &StoredOperation> {
        let hits = self.hits.get(target_index).map_or(&[][..], Vec::as_slice);
        let hits = &hits[hits.partition_point(|hit| hit.0 < id)..];
        hits.iter().take_while(move |hit| hit.0 == id).map(|hit| &hit.1)
    }
}
