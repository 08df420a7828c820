//! The writer's search for the ID of a settlement whose derived ID another parent or key occupies.
//!
//! A pair of a parent and a key has a fixed *probe sequence* of IDs, which starts with its derived ID.
//! Its ID is the first one without another pair's record. Records are permanent, so every attempt
//! reaches the same ID, which executes at most once. A block skips a settlement whose ID it finds
//! occupied, and its writer searches again.

use std::collections::BTreeMap;

use mergeledger_storage::StorageError;
use mergeledger_types::{
    BlockNumber, BodyView, OperationTable, PaymentId, Settlement, StoredOperation,
};

use super::id_check::LookupScope;
use super::parent_search::ParentSearch;

/// The limit on one pair's IDs in one lookup. Their number starts at 1, and doubles.
const MAX_LOOKUP_PROBE_COUNT: u64 = 1024;
/// A longer sequence continues in its connection's cold queue, so that it delays no other batch.
const MAX_MEMORY_PROBE_COUNT: u64 = 3;

/// The end of a probe sequence.
#[derive(Clone)]
pub(super) enum ProbeResult {
    Unused(PaymentId),
    Stored(Box<StoredOperation>),
    /// Needs a wider scope.
    Unresolved,
}

#[derive(Default)]
pub(super) struct CollisionSearchResult {
    /// By index of the operation.
    pub probes: BTreeMap<usize, ProbeResult>,
    /// The error of a lost archive object.
    pub loss: Option<StorageError>,
}

/// Returns the ID at `probe_index`, from 1 on. Stored data depends on this, so it can never change.
///
/// The hash is cryptographic, so that no caller can choose keys whose sequences overlap.
fn derive_probe_id(Settlement { parent, key, .. }: &Settlement, probe_index: u64) -> PaymentId {
    let input = [parent.0, key.0, probe_index.into()].map(u128::to_le_bytes);
    let hash = blake3::hash(input.as_flattened());
    let prefix = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    parent.derive_member_id(u64::from_le_bytes(*prefix))
}

impl ParentSearch<'_> {
    /// Follows the sequence of each of `operations` whose hit in `stored` is another pair's record.
    pub fn resolve_collisions(
        &self,
        operations: &OperationTable,
        stored: &[(u32, StoredOperation)],
    ) -> Result<CollisionSearchResult, StorageError> {
        let get_body = |index: usize| operations.get_body(&operations.get_rows()[index]);
        let get_settlement = |index| get_body(index).get_settlement().expect("it has collided");
        let collides = |index, record: &StoredOperation| {
            get_body(index).collides_with(BodyView::from(&record.operation.body))
        };
        let mut indices_by_pair = BTreeMap::<_, Vec<usize>>::new();
        for (index, record) in stored.iter().map(|(index, record)| (*index as usize, record)) {
            if collides(index, record) {
                let Settlement { parent, key, .. } = get_settlement(index);
                indices_by_pair.entry((parent, key)).or_default().push(index);
            }
        }
        let (mut groups, mut result) =
            (Vec::from_iter(indices_by_pair.into_values()), CollisionSearchResult::default());
        let (blocks, mut probe_indices) = (BlockNumber(1)..=*self.blocks.end(), 1..2);
        while !groups.is_empty() {
            if self.scope == LookupScope::Memory && probe_indices.start > MAX_MEMORY_PROBE_COUNT {
                let indices = groups.into_iter().flatten();
                result.probes.extend(indices.map(|index| (index, ProbeResult::Unresolved)));
                break;
            }
            let ids = Vec::from_iter(groups.iter().flat_map(|indices| {
                let settlement = get_settlement(indices[0]);
                probe_indices.clone().map(move |it| derive_probe_id(settlement, it))
            }));
            let (lookup, loss) =
                self.scope.find_operations(self.store, &ids[..], blocks.clone())?;
            result.loss = result.loss.or(loss);
            let find_end = |index, position: u32| {
                if lookup.unresolved_positions.binary_search(&position).is_ok() {
                    return Some(ProbeResult::Unresolved);
                }
                let Ok(hit_index) = lookup.stored.binary_search_by_key(&position, |hit| hit.0)
                else {
                    return Some(ProbeResult::Unused(ids[position as usize]));
                };
                let record = &lookup.stored[hit_index].1;
                (!collides(index, record)).then(|| ProbeResult::Stored(record.clone().into()))
            };
            let (probe_count, mut end) = ((ids.len() / groups.len()) as u32, 0);
            groups.retain(|indices| {
                end += probe_count;
                let probe = (end - probe_count..end).find_map(|it| find_end(indices[0], it));
                let Some(probe) = probe else { return true };
                result.probes.extend(indices.iter().map(|&index| (index, probe.clone())));
                false
            });
            let start = probe_indices.end;
            probe_indices = start..start + start.min(MAX_LOOKUP_PROBE_COUNT);
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mergeledger_protocol::client::OperationResult;
    use mergeledger_storage::{HistoryOptions, MemoryDisk, Store};
    use mergeledger_types::{
        DecidedBlock, Operation, Outcome, Refusal, RefusalReason, SettlementAction, ShardId,
    };

    use super::*;
    use crate::ingest::{BatchPart, IdCheckResult, ParentSource, check_ids};

    const STORED_REFUSAL: Refusal = Refusal { reason: RefusalReason::AccountFrozen, account: None };

    fn create_void(key: u128) -> Settlement {
        Settlement::new(PaymentId(7), PaymentId(key), SettlementAction::Void)
    }

    /// Returns the ID at `index` of the sequence of the key 0.
    fn derive_sequence_id(index: u64) -> PaymentId {
        if index == 0 {
            create_void(0).derive_id()
        } else {
            derive_probe_id(&create_void(0), index)
        }
    }

    /// Checks the key 0 twice against block 1, which has a record for each of `keys` along its sequence.
    fn check_sequence(keys: &[u128], protocol_6_block: u64, scope: LookupScope) -> IdCheckResult {
        let store = Store::new(Arc::new(MemoryDisk::new(0)), HistoryOptions::default());
        let (store, _) = store.open_shard(ShardId(0)).unwrap();
        let create_operation = |(index, &key)| Operation {
            id: derive_sequence_id(index),
            ..create_void(key).into_operation()
        };
        let operations = (0..).zip(keys).map(create_operation).collect();
        let mut decided = DecidedBlock::new(BlockNumber(1), 0, operations);
        decided.refusals.extend((0..keys.len() as u32).map(|index| (index, STORED_REFUSAL)));
        store.append_block(decided);
        let requests = OperationTable::from_iter([0, 0].map(|it| create_void(it).into_operation()));
        let source = ParentSource {
            legacy_end_block: BlockNumber(0),
            protocol_6_block: BlockNumber(protocol_6_block),
            find_open_holds: &|ids| ids.to_vec(),
            actors: Default::default(),
        };
        let parts = vec![BatchPart::from_operations(1, &requests)];
        check_ids(&store, &source, parts, BlockNumber(1), scope)
    }

    #[test]
    fn probe_ids_never_change() {
        assert_eq!(derive_sequence_id(1).to_string(), "47d31199-58a8-f5e7-715e-762f63f733eb");
    }

    #[test]
    fn new_settlement_gets_the_first_unused_id_of_its_sequence() {
        for length in [1, 2, 3, 4, 5, 3000] {
            let result = check_sequence(&Vec::from_iter(1..=length), 1, LookupScope::Disk);
            let id = derive_sequence_id(length as u64);
            assert_eq!(result.reassigned_ids[0].1, [(0, id), (1, id)]);
            let operations = result.new_parts[0].decode_operations();
            assert_eq!(
                operations.get_operation(1),
                Operation { id, ..create_void(0).into_operation() }
            );
        }
    }

    #[test]
    fn long_sequence_leaves_the_check_in_memory() {
        let result = check_sequence(&[1, 2, 3, 4], 1, LookupScope::Memory);
        assert!(result.new_parts.is_empty() && result.reassigned_ids.is_empty());
        assert_eq!(result.cold_parts[0].ids, [derive_sequence_id(0); 2]);
    }

    #[test]
    fn repeat_finds_its_record_behind_other_keys() {
        let outcome = Outcome::Refused { block: BlockNumber(1), refusal: STORED_REFUSAL };
        for protocol_6_block in [1, 2] {
            let result = check_sequence(&[1, 2, 0], protocol_6_block, LookupScope::Memory);
            assert!(result.new_parts.is_empty());
            assert_eq!(result.reassigned_ids[0].1[0], (0, derive_sequence_id(2)));
            assert_eq!(result.answers[0].1[0], (0, OperationResult::Replayed(outcome)));
        }
    }

    #[test]
    fn collision_with_a_record_of_0_5_0_stays_a_conflict() {
        let result = check_sequence(&[1], 2, LookupScope::Memory);
        let conflict = Refusal { reason: RefusalReason::IdConflict, account: None };
        assert!(result.new_parts.is_empty() && result.reassigned_ids.is_empty());
        assert_eq!(result.answers[0].1[0], (0, OperationResult::Refused(conflict)));
    }
}
