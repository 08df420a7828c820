//! Turns a block's stream entries into the executor's input. Blocks on the log and on history.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_executor::BlockInput;
use mergeledger_protocol::batch::{decode_batches_with, decode_stored_batches};
use mergeledger_protocol::cut::{Cut, StreamRange};
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::{LogReader, Lookup, LookupTarget, ShardStore};
use mergeledger_types::{Actors, AssetId, BlockNumber, OperationTable, ShardId, StoredOperation};

use super::ShardError;
use crate::completed_block::BlockLayout;
use crate::context::ExecutionFault;
use crate::log::EntrySource;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::inject_checked_block;

/// The input of a block that is to be executed.
pub(crate) struct CutSource {
    pub shard: ShardId,
    pub cut: Arc<Cut>,
    pub entries: Vec<EntrySource>,
    pub assets: Arc<[AssetId]>,
    pub actors: Actors,
    pub rules_version: RulesVersion,
    pub cap_window: Option<u64>,
    pub id_window: u64,
    pub max_open_hold_count: u32,
    pub fault: Option<ExecutionFault>,
}

pub(super) struct LoadedBlock {
    pub input: BlockInput,
    pub layout: BlockLayout,
    /// The lowest checked block of the entries that are not skipped.
    pub checked_block: BlockNumber,
}

pub(super) struct DecodedEntries {
    pub operations: OperationTable,
    pub layout: BlockLayout,
    /// Whether an entry has no operations.
    has_expiry_trigger: bool,
    /// Of each entry.
    checked_blocks: Vec<Option<BlockNumber>>,
}

/// Indices of a block's operations, by the first block that their writer has not searched.
type UncheckedIndices = BTreeMap<BlockNumber, Vec<u32>>;

impl CutSource {
    /// Decodes the block, and extends the check of its IDs through `last_stored_block`. After a
    /// restart, history can be ahead of the ledger.
    pub(super) fn load_block(
        self,
        log_reader: &LogReader,
        store: &ShardStore,
        last_stored_block: BlockNumber,
    ) -> Result<LoadedBlock, ShardError> {
        let Self {
            shard,
            cut,
            entries,
            assets,
            actors,
            rules_version,
            cap_window,
            id_window,
            max_open_hold_count,
            fault,
        } = self;
        let (block, timestamp_micros) = (cut.block, cut.timestamp_micros);
        let decoded = decode_entries(log_reader, cut.get_shard_ranges(shard).to_vec(), entries)?;
        let oldest_block = block.saturating_sub(id_window);
        let (unchecked, mut skipped_indices) =
            decoded.classify_indices(oldest_block, last_stored_block);
        let checked_blocks = decoded.checked_blocks.iter().flatten().copied();
        let checked_block = checked_blocks.filter(|&it| it >= oldest_block).min().unwrap_or(block);
        let DecodedEntries { mut operations, layout, has_expiry_trigger, .. } = decoded;
        if let Some(alter_operations) = fault {
            alter_operations(&mut operations);
        }
        let target = match rules_version < RulesVersion::WALLET {
            true => LookupTarget::ReleasedRecord,
            false => LookupTarget::Record,
        };
        let mut stored =
            find_stored_operations(store, &operations, unchecked, target, last_stored_block)?;
        if rules_version >= RulesVersion::PROTOCOL_6 {
            skipped_indices.extend(list_ended_actor_indices(&operations, &actors, &cut));
            skipped_indices.sort();
            skipped_indices.dedup();
            // A repeat is skipped too, because `last_stored_block` differs among replicas.
            stored.retain(|(index, _)| skipped_indices.binary_search(index).is_err());
        }
        let input = BlockInput {
            actors,
            block,
            rules_version,
            timestamp_micros,
            cap_window,
            assets,
            operations,
            stored,
            skipped_indices,
            has_expiry_trigger,
            max_open_hold_count,
        };
        Ok(LoadedBlock { input, layout, checked_block })
    }
}

impl DecodedEntries {
    /// Returns the indices whose check ends before `last_stored_block`, and those that are skipped
    /// because it ends before `oldest_block`.
    pub(super) fn classify_indices(
        &self,
        oldest_block: BlockNumber,
        last_stored_block: BlockNumber,
    ) -> (UncheckedIndices, Vec<u32>) {
        let (mut unchecked, mut skipped_indices) = (UncheckedIndices::new(), Vec::new());
        let offsets = &self.layout.entry_offsets;
        for (entry_index, &checked_block) in self.checked_blocks.iter().enumerate() {
            let end = offsets.get(entry_index + 1).copied().unwrap_or(self.operations.len() as u32);
            let indices = offsets[entry_index]..end;
            #[cfg(feature = "planted-bugs")]
            let checked_block =
                checked_block.map(|block| inject_checked_block(block, oldest_block));
            match checked_block {
                Some(block) if block < oldest_block => skipped_indices.extend(indices),
                Some(block) if block >= last_stored_block => {}
                _ => unchecked
                    .entry(checked_block.unwrap_or_default() + 1)
                    .or_default()
                    .extend(indices),
            }
        }
        (unchecked, skipped_indices)
    }
}

/// Returns the ascending indices of the operations whose credential has ended at `cut`. Their writer
/// has checked it at their arrival, which a halt can put long before the cut.
fn list_ended_actor_indices(operations: &OperationTable, actors: &Actors, cut: &Cut) -> Vec<u32> {
    let has_ended =
        |id| actors.find_actor(id).is_some_and(|it| it.has_ended(cut.block, cut.timestamp_micros));
    let (mut indices, mut start) = (Vec::new(), 0);
    // A batch has one actor.
    for run in operations.get_actors().chunk_by(|left, right| left == right) {
        let end = start + run.len() as u32;
        if has_ended(run[0]) {
            indices.extend(start..end);
        }
        start = end;
    }
    indices
}

fn find_stored_operations(
    store: &ShardStore,
    operations: &OperationTable,
    unchecked: UncheckedIndices,
    target: LookupTarget,
    last_block: BlockNumber,
) -> Result<Vec<(u32, StoredOperation)>, ShardError> {
    let mut stored = Vec::new();
    for (first_block, indices) in unchecked {
        let ids = Vec::from_iter(indices.iter().map(|&it| operations.get_rows()[it as usize].id));
        let hits = store
            .find_operations_in_range(Lookup { ids: &ids, target }, first_block..=last_block)?;
        stored.extend(hits.into_iter().map(|(position, hit)| (indices[position as usize], hit)));
    }
    stored.sort_by_key(|hit| hit.0);
    Ok(stored)
}

pub(super) fn decode_entries(
    log_reader: &LogReader,
    ranges: Vec<StreamRange>,
    entries: Vec<EntrySource>,
) -> Result<DecodedEntries, ShardError> {
    let mut operations = OperationTable::default();
    let (total_bytes, mut entry_end) =
        (entries.iter().map(EntrySource::get_byte_count).sum(), 0usize);
    let (mut entry_offsets, mut checked_blocks) = (Vec::new(), Vec::new());
    let mut has_expiry_trigger = false;
    for entry in entries {
        entry_end += entry.get_byte_count();
        let entry = entry.load_entry(log_reader)?;
        let reserve_remainder = |operations: &mut OperationTable, unread_bytes| {
            operations.reserve_remainder(entry_end.saturating_sub(unread_bytes), total_bytes)
        };
        let payload = EntryPayload::decode(&entry.batches)?;
        entry_offsets.push(operations.len() as u32);
        checked_blocks.push(payload.checked_block);
        has_expiry_trigger |= payload.batches.is_empty();
        match payload.checked_block {
            Some(_) => decode_batches_with(payload.batches, &mut operations, reserve_remainder)?,
            None => decode_stored_batches(payload.batches, &mut operations)?,
        }
    }
    Ok(DecodedEntries {
        operations,
        layout: BlockLayout { ranges, entry_offsets },
        has_expiry_trigger,
        checked_blocks,
    })
}
