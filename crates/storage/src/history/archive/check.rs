//! Verifies and repairs one link of the chain: for the scrub, after a failed read, and before a move.

use mergeledger_types::BlockNumber;

use super::chain::{ChainCursor, ChainLink, ChainReader, RecordedChain};
use super::loss::find_undeclared_block;
use super::name::RepairListing;
use super::object::ReadDepth;
use crate::history::ShardStore;
use crate::history::files::BlockRange;
use crate::{ArchiveFailure, HistoryObjectId, StorageError};

/// A block, and the start of its link if that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainPosition {
    pub block: BlockNumber,
    cursor: Option<ChainCursor>,
}

impl From<BlockNumber> for ChainPosition {
    fn from(block: BlockNumber) -> Self {
        Self { block, cursor: None }
    }
}

impl From<ChainCursor> for ChainPosition {
    fn from(cursor: ChainCursor) -> Self {
        Self { block: cursor.block + 1, cursor: Some(cursor) }
    }
}

#[derive(Debug)]
pub enum LinkState {
    Intact,
    Repaired,
    /// Neither the archive nor this replica has the blocks.
    Lost(StorageError),
    DeclaredLost,
}

#[derive(Debug)]
pub struct LinkCheck {
    pub state: LinkState,
    pub verified_bytes: u64,
    pub next_cursor: ChainCursor,
}

impl ShardStore {
    /// Fails unless the archive is the ledger's current one. An intact object in a copy must not
    /// release the blocks that could repair the original.
    pub fn check_archive_markers(&self, chain: RecordedChain) -> Result<(), StorageError> {
        ChainReader::new(self, chain)?.check_markers()
    }

    /// Verifies the whole link at `position`, whose block must be in a recorded object.
    pub fn check_archive_link(
        &self,
        chain: RecordedChain,
        ChainPosition { block, cursor }: ChainPosition,
    ) -> Result<LinkCheck, StorageError> {
        let reader = ChainReader::new(self, chain)?;
        let cursor = cursor.map_or_else(|| reader.find_cursor(block), Ok)?;
        let link = reader.read_link_of_block(cursor, block, ReadDepth::Content)?;
        let next_cursor = link.get_next_cursor();
        let (state, verified_bytes) = match link {
            ChainLink::Object { header, was_repaired, .. } => (
                if was_repaired { LinkState::Repaired } else { LinkState::Intact },
                header.blocks.iter().map(|block| block.header.get_body_bytes()).sum(),
            ),
            ChainLink::Gap { id, last_block, cause } => {
                let listing = RepairListing::read(reader.archive, id)?;
                let range = BlockRange { first: id.first_block, last: last_block };
                self.write_id_lists(reader.archive, &listing, range)?;
                let describe_loss = |first_block| {
                    let failure = ArchiveFailure::Lost { last_block, cause: describe_cause(cause) };
                    let name = HistoryObjectId { first_block, ..id }.to_name();
                    LinkState::Lost(name.create_error(failure))
                };
                let block = find_undeclared_block(&listing, range);
                (block.map_or(LinkState::DeclaredLost, describe_loss), 0)
            }
        };
        Ok(LinkCheck { state, verified_bytes, next_cursor })
    }

    /// Returns the blocks at which reads met a missing or corrupt object since the last call.
    pub fn take_unreadable_blocks(&self) -> impl Iterator<Item = BlockNumber> + use<> {
        std::mem::take(&mut *self.get_files().unreadable_blocks.lock()).into_iter()
    }
}

fn describe_cause(error: StorageError) -> String {
    match error {
        StorageError::Archive { failure, .. } => failure.to_string(),
        error => error.to_string(),
    }
}
