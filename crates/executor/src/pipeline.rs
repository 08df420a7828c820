//! A block's first demands, computed and sent while earlier blocks are unfinished.
//!
//! They depend on those blocks only through the IDs that each admitted, which no round changes. So
//! they are the same whenever a replica computes them. What does depend on outcomes comes later: the
//! demands of deferred payments are messages of their own, holds and settlements have a
//! [round](crate::settlements) of their own, and a repeat gets its result when its
//! block is staged.

use std::sync::Arc;

use mergeledger_types::{BlockNumber, OperationTable, PaymentId};

use crate::execution::StagedBlock;
use crate::id_set::IdSet;
use crate::options::LedgerOptions;
use crate::{BlockInput, Outbox};

/// Starts blocks without access to the ledger.
#[derive(Clone, Copy)]
pub struct BlockStarter(pub(crate) LedgerOptions);

/// A block that has its first demands, and waits for its predecessor to finish.
pub struct StartedBlock {
    pub(crate) block: BlockNumber,
    pub(crate) staged_block: StagedBlock,
    pub(crate) unresolved_indices: Vec<u32>,
    first_ids: Arc<IdSet>,
}

impl BlockStarter {
    /// Returns the block, and the messages of step 0 without the demands of deferred payments.
    ///
    /// For some finished block F, `input.stored` must cover history through F, and `earlier_ids`
    /// must be the IDs that F left deferred and the first IDs of each block between F and this one.
    pub fn start_block(
        self,
        input: BlockInput,
        earlier_ids: &[Arc<IdSet>],
    ) -> (StartedBlock, Outbox) {
        let block = input.block;
        let mut deduplication =
            crate::deduplication::deduplicate_operations(&input, earlier_ids, self.0.seed);
        let (staged_block, outbox) = StagedBlock::new(input, &mut deduplication, self.0);
        let (unresolved_indices, first_ids) =
            (deduplication.unresolved_indices, Arc::new(deduplication.first_ids));
        (StartedBlock { block, staged_block, unresolved_indices, first_ids }, outbox)
    }
}

impl StartedBlock {
    /// Returns the IDs that this block is the first to admit, those of winning cancels included.
    pub fn get_first_ids(&self) -> &Arc<IdSet> {
        &self.first_ids
    }

    pub fn get_operations(&self) -> &OperationTable {
        self.staged_block.get_operations()
    }

    /// Returns whether this shard's own operations give the block a settlement round. The shard can then
    /// send its messages of step 1 before it has received any of step 0.
    pub fn requests_settlement_round(&self) -> bool {
        self.staged_block.is_marked
    }

    /// Returns the ID of each operation that repeats one of `earlier_ids`.
    pub fn list_unresolved_ids(&self) -> Vec<PaymentId> {
        let rows = self.staged_block.get_operations().get_rows();
        self.unresolved_indices.iter().map(|&index| rows[index as usize].id).collect()
    }
}
