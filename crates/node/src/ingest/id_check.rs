//! The blocking work of the ID check: sorts operations into new, stored and unresolved ones, and
//! finds the parents of the new settlements.
//!
//! An ID counts as new only if a lookup that succeeded has ruled it out in every block.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_executor::compute_repeat_result;
use mergeledger_protocol::client::OperationResult;
use mergeledger_storage::{MemoryLookup, ShardStore, StorageError};
use mergeledger_types::{BlockNumber, OperationTable, PaymentId, StoredOperation};

use super::archive_queue::count_task_ids;
use super::batch_part::{BatchPart, Exceptions};
use super::parent_search::{ParentSearch, ParentSource};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// The limit on the distinct lookup IDs of a cold part, which is the unit in which callers share the
/// disk.
pub(super) const COLD_PART_ID_COUNT: usize = 64;

/// Where a check may look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LookupScope {
    Memory,
    Disk,
    Archive,
}

impl LookupScope {
    /// The unresolved IDs need a wider scope, or else the lost archive object whose error is returned.
    pub fn find_operations(
        self,
        store: &ShardStore,
        ids: &[PaymentId],
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<(MemoryLookup, Option<StorageError>), StorageError> {
        match self {
            Self::Memory => Ok((store.find_operations_in_memory(ids, blocks), None)),
            Self::Disk => Ok((store.find_local_operations(ids, blocks)?, None)),
            Self::Archive => store.find_intact_operations(ids, blocks),
        }
    }
}

/// Has each operation of the check exactly once.
pub(crate) struct IdCheckResult {
    pub scope: LookupScope,
    /// History was searched through this block.
    pub block: BlockNumber,
    pub id_count: usize,
    pub(super) new_parts: Vec<BatchPart>,
    /// Their IDs need a lookup with a wider scope, or a lost archive object.
    pub(super) cold_parts: Vec<BatchPart>,
    /// Each with a result for every index. Those that are in another part are `Deferred`.
    pub(super) answers: Vec<(BatchPart, Exceptions)>,
    pub(super) failed_parts: Vec<BatchPart>,
    pub error: Option<StorageError>,
}

/// Extends the check of `parts` through `block`, which `store` must have.
pub(crate) fn check_ids(
    store: &ShardStore,
    parent_source: &ParentSource,
    parts: Vec<BatchPart>,
    block: BlockNumber,
    scope: LookupScope,
) -> IdCheckResult {
    let mut result = IdCheckResult {
        scope,
        block,
        id_count: parts.iter().map(|part| part.ids.len()).sum(),
        new_parts: Vec::with_capacity(parts.len()),
        cold_parts: Vec::new(),
        answers: Vec::new(),
        failed_parts: Vec::new(),
        error: None,
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for part in parts {
        groups.entry(part.checked_block.unwrap_or_default()).or_default().push(part);
    }
    for (checked_block, parts) in groups {
        let blocks = checked_block + 1..=block;
        result.check_parts(&ParentSearch { store, source: parent_source, blocks, scope }, parts);
    }
    result
}

impl IdCheckResult {
    fn check_parts(&mut self, search: &ParentSearch, parts: Vec<BatchPart>) {
        match find_ids(search.store, &parts, search.blocks.clone(), self.scope) {
            Ok((lookup, loss)) => {
                self.error = self.error.take().or(loss);
                self.distribute_lookup(search, parts, &lookup)
            }
            // A corrupt page fails only the IDs that need it.
            Err(StorageError::Corrupt { .. }) if parts.len() > 1 => {
                parts.into_iter().for_each(|it| self.check_parts(search, vec![it]));
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                self.error.get_or_insert(error);
                parts.into_iter().for_each(|it| self.fail_unreadable_ids(search, it));
            }
            Err(error) => {
                self.error.get_or_insert(error);
                self.failed_parts.extend(parts);
            }
        }
    }

    /// Checks the other IDs again. The number of lookups does not grow with the number of failed IDs,
    /// because other callers' parts wait behind this one.
    fn fail_unreadable_ids(&mut self, search: &ParentSearch, part: BatchPart) {
        let failed_indices = search
            .store
            .find_unreadable_positions(&part.ids, search.blocks.clone())
            .unwrap_or_default();
        if failed_indices.is_empty() || failed_indices.len() == part.ids.len() {
            return self.failed_parts.push(part);
        }
        let operations = part.decode_operations();
        let mut other_indices = Vec::from_iter(0..part.ids.len() as u32);
        other_indices.retain(|index| failed_indices.binary_search(index).is_err());
        // The rejection replaces an unsent first response, so stored results wait for no commit.
        let other_part = part.select_operations(&operations, &other_indices);
        self.failed_parts.push(part.select_operations(&operations, &failed_indices));
        self.check_parts(search, vec![other_part]);
    }

    fn distribute_lookup(
        &mut self,
        search: &ParentSearch,
        parts: Vec<BatchPart>,
        lookup: &MemoryLookup,
    ) {
        let (mut stored, mut unresolved) = (&lookup.stored[..], &lookup.unresolved_positions[..]);
        let mut offset = 0;
        for mut part in parts {
            let end = offset + part.ids.len() as u32;
            let (part_stored, part_unresolved);
            (part_stored, stored) = stored.split_at(stored.partition_point(|hit| hit.0 < end));
            (part_unresolved, unresolved) =
                unresolved.split_at(unresolved.partition_point(|&position| position < end));
            if part_stored.is_empty()
                && part_unresolved.is_empty()
                && !part.ids.iter().any(|id| id.is_settlement())
            {
                part.checked_block = Some(self.block);
                self.new_parts.push(part);
            } else {
                let stored =
                    part_stored.iter().map(|(position, record)| (position - offset, record));
                self.resolve_part(
                    search,
                    part,
                    stored,
                    part_unresolved.iter().map(|it| it - offset),
                );
            }
            offset = end;
        }
    }

    /// Answers the stored IDs, and searches for the parents of the new settlements.
    fn resolve_part<'a>(
        &mut self,
        search: &ParentSearch,
        mut part: BatchPart,
        stored: impl Iterator<Item = (u32, &'a StoredOperation)>,
        cold_indices: impl Iterator<Item = u32>,
    ) {
        let mut operations = part.decode_operations();
        let mut results = vec![None; operations.len()];
        for (index, record) in stored {
            let body = operations.get_body(&operations.get_rows()[index as usize]);
            results[index as usize] = Some(compute_repeat_result(body, record));
        }
        cold_indices.for_each(|index| results[index as usize] = Some(OperationResult::Deferred));
        let parents = match search.attach_parent_states(&mut operations, &mut results) {
            Ok(parents) => parents,
            Err(error) => {
                self.error.get_or_insert(error);
                return self.failed_parts.push(part);
            }
        };
        self.error = self.error.take().or(parents.loss);
        if results.iter().any(Option::is_some) {
            return self.split_part(part, &operations, &results);
        }
        if parents.has_changed_state {
            part.replace_operations(&operations);
        }
        part.checked_block = Some(self.block);
        self.new_parts.push(part);
    }

    /// An operation without a result is new, and one that is `Deferred` needs a wider scope.
    fn split_part(
        &mut self,
        mut part: BatchPart,
        operations: &OperationTable,
        results: &[Option<OperationResult>],
    ) {
        let has_answer = results.iter().flatten().any(|&it| it != OperationResult::Deferred);
        let is_cold = |&index: &u32| results[index as usize] == Some(OperationResult::Deferred);
        let cold_indices = Vec::from_iter((0..results.len() as u32).filter(is_cold));
        let new_indices = Vec::from_iter(
            (0..).zip(results).filter_map(|(index, result)| result.is_none().then_some(index)),
        );
        let list_results = |results: &[Option<_>]| -> Exceptions {
            (0..).zip(results).filter_map(|(index, result)| Some((index, (*result)?))).collect()
        };
        let cold_groups = match self.scope {
            LookupScope::Disk => group_for_archive(&part.ids, &cold_indices),
            _ => group_for_disk(&part.ids, &cold_indices),
        };
        let mut cold_parts =
            Vec::from_iter(cold_groups.iter().map(|it| part.select_operations(operations, it)));

        // Stored results share the batch's first response, which saves a frame.
        let mut needs_answer = has_answer;
        if !new_indices.is_empty() {
            let mut new_part = part.select_operations(operations, &new_indices);
            new_part.checked_block = Some(self.block);
            needs_answer &= !part.transfer_first_response(&mut new_part, &list_results(results));
            self.new_parts.push(new_part);
        } else if !has_answer {
            let mut other_results = list_results(results);
            other_results.retain(|(index, _)| cold_groups[0].binary_search(index).is_err());
            part.transfer_first_response(&mut cold_parts[0], &other_results);
        }
        self.cold_parts.extend(cold_parts);
        if needs_answer {
            let results = results.iter().map(|result| result.unwrap_or(OperationResult::Deferred));
            self.answers.push((part, (0..).zip(results).collect()));
        }
    }
}

/// Splits the ascending `indices` of `ids` into those of cold parts. The lookup of a settlement reads
/// the pages of its whole family, so the IDs of a family share one part.
fn group_for_disk(ids: &[PaymentId], indices: &[u32]) -> Vec<Vec<u32>> {
    let (mut groups, mut group_indices) = (Vec::<Vec<u32>>::new(), BTreeMap::new());
    for &index in indices {
        let last_group_index = group_indices.len() / COLD_PART_ID_COUNT;
        let lookup_id = ids[index as usize].to_lookup_id();
        let group_index = *group_indices.entry(lookup_id).or_insert(last_group_index);
        if group_index == groups.len() {
            groups.push(Vec::new());
        }
        groups[group_index].push(index);
    }
    groups
}

/// Splits the ascending `indices` of `ids` into those of archive tasks.
fn group_for_archive(ids: &[PaymentId], mut indices: &[u32]) -> Vec<Vec<u32>> {
    let mut groups = Vec::new();
    while !indices.is_empty() {
        let id_count = count_task_ids(indices.iter().map(|&index| ids[index as usize]));
        groups.push(indices[..id_count].to_vec());
        indices = &indices[id_count..];
    }
    groups
}

fn find_ids(
    store: &ShardStore,
    parts: &[BatchPart],
    blocks: RangeInclusive<BlockNumber>,
    scope: LookupScope,
) -> Result<(MemoryLookup, Option<StorageError>), StorageError> {
    #[cfg(feature = "planted-bugs")]
    if is_planted(PlantedBug::DuplicateCheckSkipsHistory)
        || is_planted(PlantedBug::AppendDoesNotExtendCheck) && blocks.start().0 > 1
    {
        return Ok(Default::default());
    }
    let ids = Vec::from_iter(parts.iter().map(|part| &part.ids[..])).concat();
    let lookup = scope.find_operations(store, &ids, blocks);
    #[cfg(feature = "planted-bugs")]
    if lookup.is_err() && is_planted(PlantedBug::FailedReadMeansNew) {
        return Ok(Default::default());
    }
    lookup
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use mergeledger_protocol::batch::encode_batches;
    use mergeledger_storage::{HistoryOptions, MemoryDisk, Store};
    use mergeledger_types::{
        Body, DecidedBlock, MonotonicTime, Operation, OperationTable, ShardId,
    };

    use super::*;
    use crate::outgoing::ReplyAddress;

    fn create_operations(ids: impl Iterator<Item = u128>) -> OperationTable {
        ids.map(|id| Operation { id: PaymentId(id << 90), body: Body::Cancel }).collect()
    }

    /// Checks the IDs 0 to 19 against a corrupt block 1 and an intact block 2, which has 0 to 4.
    fn check_ids_with_corruption(corrupt_ids: Range<u128>) -> IdCheckResult {
        let disk = MemoryDisk::new(0);
        let options = HistoryOptions { recent_file_bytes: 0, ..HistoryOptions::default() };
        let (store, _) =
            Store::new(Arc::new(disk.clone()), options).open_shard(ShardId(0)).unwrap();
        for (block, ids) in [(BlockNumber(1), corrupt_ids), (BlockNumber(2), 0..5)] {
            let operations = create_operations(ids);
            store.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
        }
        store.flush_blocks(BlockNumber(2)).unwrap();
        let name = disk.peek_file_names().into_iter().find(|name| name.ends_with(".segment"));
        disk.corrupt_byte(&name.unwrap(), 0);
        let (operations, mut bytes) = (create_operations(0..20), Vec::new());
        encode_batches(&operations, &mut bytes);
        let address = ReplyAddress { connection: 1, request: 1 };
        let part =
            BatchPart::from_batch(address, bytes.into(), &operations, 0, MonotonicTime::default());
        let source = ParentSource {
            legacy_end_block: BlockNumber(0),
            find_open_holds: &|_| Vec::new(),
            actors: Default::default(),
        };
        check_ids(&store, &source, vec![part], BlockNumber(2), LookupScope::Disk)
    }

    fn list_indices(parts: &[BatchPart]) -> Vec<u32> {
        let list_part = |part: &BatchPart| {
            Vec::from_iter((0..part.ids.len() as u32).map(|it| part.get_client_index(it)))
        };
        parts.iter().flat_map(list_part).collect()
    }

    #[test]
    fn ids_of_a_corrupt_block_fail_as_one_part() {
        let result = check_ids_with_corruption(5..15);
        assert_eq!(list_indices(&result.failed_parts), Vec::from_iter(5..15));
        assert_eq!(result.failed_parts.len(), 1, "each failed part takes a lookup");
        assert_eq!(list_indices(&result.new_parts), Vec::from_iter(15..20));
    }

    #[test]
    fn interleaved_ids_of_a_family_share_one_cold_part() {
        let create_id = |index: u32| match index % 2 {
            0 => PaymentId(7).derive_settlement_id(PaymentId(index.into())),
            _ => PaymentId(index.into()),
        };
        let indices = Vec::from_iter(0..200);
        let groups = group_for_disk(&Vec::from_iter((0..200).map(create_id)), &indices);
        // The family and 63 other IDs fill the first part.
        let (first_group, second_group) =
            indices.iter().partition(|&&index| index % 2 == 0 || index < 2 * 63);
        assert_eq!(groups, <[Vec<u32>; 2]>::from((first_group, second_group)));
    }

    #[test]
    fn id_of_a_corrupt_block_fails_alone() {
        let result = check_ids_with_corruption(5..6);
        assert_eq!(list_indices(&result.failed_parts), [5]);
        assert_eq!(list_indices(&result.new_parts), Vec::from_iter(6..20));
        let answers = result.answers.iter().flat_map(|(_, results)| results);
        assert_eq!(answers.filter(|(_, result)| *result != OperationResult::Deferred).count(), 5);
    }
}
