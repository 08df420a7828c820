//! The blocking work of the ID check: validates new batches, sorts operations into new, stored and
//! unresolved ones, and finds the parents of the new settlements. A shard's parts share one table
//! and each search.
//!
//! An ID counts as new only if a lookup that succeeded has ruled it out in every block.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use mergeledger_executor::RepeatFilter;
use mergeledger_protocol::batch::decode_batches;
use mergeledger_protocol::client::{OperationResult, Rejection};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::{Lookup, MemoryLookup, ShardStore, StorageError};
use mergeledger_types::{Actors, BlockNumber, OperationTable, PaymentId};

use super::archive_queue::count_task_ids;
use super::batch_part::{BatchPart, Exceptions, decode_parts};
use super::id_collisions::ProbeResult;
use super::legacy_read::{LegacyRead, LegacySource};
use super::parent_search::{ParentSearch, ParentSource};
use crate::outgoing::ReplyAddress;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// The limit on the distinct lookup IDs of a cold part, which is the unit in which callers share the
/// disk.
pub(super) const COLD_PART_ID_COUNT: usize = 64;

/// Few encoded operations are shorter, which spares the table most reallocations.
const OPERATION_BYTES: usize = 18;

/// Where a check may look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LookupScope {
    Memory,
    Disk,
    Archive,
}

impl LookupScope {
    /// The unresolved IDs need a wider scope, or else the lost archive object whose error is returned.
    pub fn find_operations<'a>(
        self,
        store: &ShardStore,
        ids: impl Into<Lookup<'a>>,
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
    /// Omits the batches that this check has validated.
    pub id_count: usize,
    pub(super) new_parts: Vec<BatchPart>,
    /// Their IDs need a lookup with a wider scope, or a lost archive object.
    pub(super) cold_parts: Vec<BatchPart>,
    /// Each with a result for every index. Those that are in another part are `Deferred`.
    pub(super) answers: Vec<(BatchPart, Exceptions)>,
    /// The settlements whose ID was occupied, by client index. These precede their results.
    pub(super) reassigned_ids: Vec<(ReplyAddress, Vec<(u32, PaymentId)>)>,
    pub(super) failed_parts: Vec<BatchPart>,
    /// The batches that failed validation.
    pub(super) rejections: Vec<(ReplyAddress, Rejection)>,
    /// The new settlements of transfers from before release 0.5.0.
    pub legacy_reads: Vec<LegacyRead>,
    pub error: Option<StorageError>,
}

/// Extends the check of `parts` through `block`, which `store` must have.
pub(crate) fn check_ids(
    store: &ShardStore,
    parent_source: &ParentSource,
    mut parts: Vec<BatchPart>,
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
        reassigned_ids: Vec::new(),
        failed_parts: Vec::new(),
        rejections: Vec::new(),
        legacy_reads: Vec::new(),
        error: None,
    };
    while let Some(first) = parts.first() {
        let checked_block = first.checked_block;
        let other_parts =
            Vec::from_iter(parts.extract_if(.., |it| it.checked_block != checked_block));
        let blocks = checked_block.unwrap_or_default() + 1..=block;
        let search = ParentSearch { store, source: parent_source, blocks, scope };
        let operations = result.validate_parts(&mut parts, &parent_source.actors);
        result.check_parts(&search, std::mem::replace(&mut parts, other_parts), operations);
    }
    result
}

impl IdCheckResult {
    /// Keeps the `parts` whose IDs can be checked now, and returns their operations.
    fn validate_parts(&mut self, parts: &mut Vec<BatchPart>, actors: &Actors) -> OperationTable {
        let mut operations = OperationTable::default();
        operations.reserve_rows(parts.iter().map(|it| it.bytes.len() / OPERATION_BYTES).sum());
        let is_removed = |part: &mut BatchPart| {
            let Some(submission) = part.submission.take() else {
                decode_batches(&part.bytes, &mut operations).expect("the batch is validated");
                return false;
            };
            let rejection = submission.validate_part(part, &mut operations, actors).err();
            let is_removed = rejection.is_some();
            self.rejections.extend(rejection.map(|rejection| (part.address, rejection)));
            is_removed
        };
        if parts.extract_if(.., is_removed).count() == 0 { operations } else { decode_parts(parts) }
    }

    /// `operations` are those of `parts`.
    fn check_parts(
        &mut self,
        search: &ParentSearch,
        parts: Vec<BatchPart>,
        operations: OperationTable,
    ) {
        let ids = Vec::from_iter(operations.get_rows().iter().map(|row| row.id));
        match find_ids(search.store, &ids, search.blocks.clone(), self.scope) {
            Ok((lookup, loss)) => {
                self.error = self.error.take().or(loss);
                self.resolve_parts(search, parts, operations, &lookup)
            }
            // A corrupt page fails only the IDs that need it.
            Err(StorageError::Corrupt { .. }) if parts.len() > 1 => {
                self.check_separately(search, parts)
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                self.error.get_or_insert(error);
                parts.into_iter().for_each(|it| self.fail_unreadable_ids(search, it, &operations));
            }
            Err(error) => {
                self.error.get_or_insert(error);
                self.failed_parts.extend(parts);
            }
        }
    }

    fn check_separately(&mut self, search: &ParentSearch, parts: Vec<BatchPart>) {
        for part in parts {
            let operations = part.decode_operations();
            self.check_parts(search, vec![part], operations);
        }
    }

    /// Checks the other IDs again. The number of lookups does not grow with the number of failed IDs,
    /// because other callers' parts wait behind this one.
    fn fail_unreadable_ids(
        &mut self,
        search: &ParentSearch,
        part: BatchPart,
        operations: &OperationTable,
    ) {
        let failed_indices = search
            .store
            .find_unreadable_positions(&part.ids, search.blocks.clone())
            .unwrap_or_default();
        if failed_indices.is_empty() || failed_indices.len() == part.ids.len() {
            return self.failed_parts.push(part);
        }
        let mut other_indices = Vec::from_iter(0..part.ids.len() as u32);
        other_indices.retain(|index| failed_indices.binary_search(index).is_err());
        // The rejection replaces an unsent first response, so stored results wait for no commit.
        let other_part = part.select_operations(operations, 0, &other_indices);
        self.failed_parts.push(part.select_operations(operations, 0, &failed_indices));
        self.check_separately(search, vec![other_part]);
    }

    /// Answers the stored IDs, and searches for the parents of the new settlements.
    fn resolve_parts(
        &mut self,
        search: &ParentSearch,
        parts: Vec<BatchPart>,
        mut operations: OperationTable,
        lookup: &MemoryLookup,
    ) {
        if lookup.stored.is_empty()
            && lookup.unresolved_positions.is_empty()
            && operations.iter_settlements().next().is_none()
        {
            return parts.into_iter().for_each(|part| self.add_new_part(part));
        }
        let mut results = vec![None; operations.len()];
        let parents = (self.answer_repeats(search, &mut operations, lookup, &mut results))
            .and_then(|()| search.attach_parent_states(&mut operations, &mut results));
        let parents = match parents {
            Ok(parents) => parents,
            Err(_) if parts.len() > 1 => return self.check_separately(search, parts),
            Err(error) => {
                self.error.get_or_insert(error);
                return self.failed_parts.extend(parts);
            }
        };
        self.error = self.error.take().or(parents.loss);
        let (mut start, mut changed_indices) = (0, &parents.changed_indices[..]);
        let mut legacy_indices = &parents.legacy_indices[..];
        legacy_indices.iter().for_each(|&index| results[index] = Some(OperationResult::Deferred));
        for mut part in parts {
            let end = start + part.ids.len();
            if !lookup.stored.is_empty() {
                let ids = part.replace_ids(&operations, start);
                self.reassigned_ids.extend((!ids.is_empty()).then_some((part.address, ids)));
            }
            let changed_count = changed_indices.partition_point(|&index| index < end);
            let legacy_count = legacy_indices.partition_point(|&index| index < end);
            if results[start..end].iter().any(Option::is_some) {
                let indices =
                    legacy_indices.split_off(..legacy_count).expect("the count is in range");
                let indices = Vec::from_iter(indices.iter().map(|index| (index - start) as u32));
                self.split_part(search, part, (&operations, start), &results[start..end], &indices);
            } else {
                if changed_count > 0 {
                    part.replace_operations(&operations, start);
                }
                self.add_new_part(part);
            }
            (start, changed_indices) = (end, &changed_indices[changed_count..]);
        }
    }

    /// Sets the result of each operation that is stored, or that needs a wider scope. Changes the ID of
    /// a settlement that collides with a record.
    fn answer_repeats(
        &mut self,
        search: &ParentSearch,
        operations: &mut OperationTable,
        lookup: &MemoryLookup,
        results: &mut [Option<OperationResult>],
    ) -> Result<(), StorageError> {
        let collisions = search.resolve_collisions(operations, &lookup.stored)?;
        self.error = self.error.take().or(collisions.loss);
        let filter =
            RepeatFilter { actors: &search.source.actors, rules_version: RulesVersion::LATEST };
        for (index, hit) in lookup.stored.iter().map(|(index, hit)| (*index as usize, hit)) {
            let record = match collisions.probes.get(&index) {
                None => hit,
                Some(ProbeResult::Stored(record)) => record,
                // Release 0.5.0 may have answered `id_conflict`, and the caller then used another key.
                Some(ProbeResult::Unused(_))
                    if hit.outcome.get_block() < search.source.protocol_6_block =>
                {
                    hit
                }
                Some(ProbeResult::Unused(id)) => {
                    operations.set_id(index, *id);
                    continue;
                }
                Some(ProbeResult::Unresolved) => {
                    results[index] = Some(OperationResult::Deferred);
                    continue;
                }
            };
            operations.set_id(index, record.operation.id);
            let body = operations.get_body(&operations.get_rows()[index]);
            results[index] = Some(filter.compute_result(body, operations.get_actor(index), record));
        }
        for &index in &lookup.unresolved_positions {
            results[index as usize] = Some(OperationResult::Deferred);
        }
        Ok(())
    }

    fn add_new_part(&mut self, mut part: BatchPart) {
        part.checked_block = Some(self.block);
        self.new_parts.push(part);
    }

    /// An operation without a result is new, and one that is `Deferred` needs a wider scope, unless it
    /// is in the ascending `legacy_indices`.
    fn split_part(
        &mut self,
        search: &ParentSearch,
        mut part: BatchPart,
        (operations, first_index): (&OperationTable, usize),
        results: &[Option<OperationResult>],
        legacy_indices: &[u32],
    ) {
        let has_answer = results.iter().flatten().any(|&it| it != OperationResult::Deferred);
        let is_cold = |&index: &u32| {
            results[index as usize] == Some(OperationResult::Deferred)
                && legacy_indices.binary_search(&index).is_err()
        };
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
        let mut cold_parts = Vec::from_iter(
            cold_groups.iter().map(|it| part.select_operations(operations, first_index, it)),
        );
        let mut legacy_part = (!legacy_indices.is_empty())
            .then(|| part.select_operations(operations, first_index, legacy_indices));

        // Stored results share the batch's first response, which saves a frame.
        let mut needs_answer = has_answer;
        if !new_indices.is_empty() {
            let mut new_part = part.select_operations(operations, first_index, &new_indices);
            needs_answer &= !part.transfer_first_response(&mut new_part, &list_results(results));
            self.add_new_part(new_part);
        } else if !has_answer {
            let (successor, indices) = match &mut legacy_part {
                Some(legacy_part) => (legacy_part, legacy_indices),
                None => (&mut cold_parts[0], &cold_groups[0][..]),
            };
            let mut other_results = list_results(results);
            other_results.retain(|(index, _)| indices.binary_search(index).is_err());
            part.transfer_first_response(successor, &other_results);
        }
        self.cold_parts.extend(cold_parts);
        if let Some(mut part) = legacy_part {
            part.checked_block = Some(self.block);
            let (block, end_block) = (self.block, search.source.legacy_end_block);
            self.legacy_reads.push(LegacyRead {
                block,
                end_block,
                source: LegacySource::Batch(part),
            });
        }
        if needs_answer {
            let results = results.iter().map(|result| result.unwrap_or(OperationResult::Deferred));
            self.answers.push((part, (0..).zip(results).collect()));
        }
    }
}

/// Splits the ascending `indices` of `ids` into those of cold parts. A family has one page per
/// block, which can be large, so its IDs share one part.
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
    ids: &[PaymentId],
    blocks: RangeInclusive<BlockNumber>,
    scope: LookupScope,
) -> Result<(MemoryLookup, Option<StorageError>), StorageError> {
    #[cfg(feature = "planted-bugs")]
    if is_planted(PlantedBug::DuplicateCheckSkipsHistory)
        || is_planted(PlantedBug::AppendDoesNotExtendCheck) && blocks.start().0 > 1
    {
        return Ok(Default::default());
    }
    let lookup = scope.find_operations(store, ids, blocks);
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

    use mergeledger_storage::{HistoryOptions, MemoryDisk, Store};
    use mergeledger_types::{Body, DecidedBlock, Operation, OperationTable, ShardId};

    use super::*;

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
        let part = BatchPart::from_operations(1, &create_operations(0..20));
        let source = ParentSource {
            legacy_end_block: BlockNumber(0),
            protocol_6_block: BlockNumber(0),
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
