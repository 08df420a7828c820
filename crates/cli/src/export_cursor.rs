//! The file in which `export payments` records the last block that it has printed completely.
//!
//! Line 1 is the block. Line 2 is the [`FeedScope`] as JSON, which version 0.1.0 did not write.
//! Line 3 is the offset in the output at which the block ends, which version 0.2.0 did not write.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use mergeledger_types::{BlockNumber, Lineage};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::durable_file::{get_stdout_length, read_stdout_at, replace_file, sync_stdout};

/// Determines a feed's rows. Under another scope, a cursor would skip rows that were never printed.
#[derive(Serialize, Deserialize)]
pub struct FeedScope {
    pub lineage: Lineage,
    /// Empty for all accounts.
    pub accounts: BTreeSet<u64>,
}

pub struct ExportCursor {
    path: PathBuf,
    scope: FeedScope,
    /// Where the output may have the next rows already, because a run ended before its cursor advanced.
    repeat_offset: Cell<Option<u64>>,
    /// A separate file, because each write replaces the cursor's inode.
    _lock: File,
}

impl ExportCursor {
    /// Fails if another process uses the cursor, because both would print the same blocks.
    pub fn acquire(path: PathBuf, scope: FeedScope) -> anyhow::Result<Self> {
        sync_stdout().context(
            "--cursor cannot know which rows a reader has saved; append to a file with >> FILE, or \
             let the reader record its last complete block and resume with --from-block",
        )?;
        let context = || format!("cannot lock the cursor {}", path.display());
        let lock = File::create(path.with_added_extension("lock")).with_context(context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another export is using the cursor {}", path.display())
            }
            result => result.with_context(context)?,
        }
        Ok(Self { path, scope, repeat_offset: Cell::new(None), _lock: lock })
    }

    /// Returns `None` if the file does not exist. Fails if resuming would leave a gap in the feed.
    pub fn read_block(&self, from_block: BlockNumber) -> anyhow::Result<Option<BlockNumber>> {
        let context = || format!("cannot resume from the cursor {}", self.path.display());
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => self
                .parse_block(&text.with_context(context)?, from_block)
                .map(Some)
                .with_context(context),
        }
    }

    fn parse_block(&self, text: &str, from_block: BlockNumber) -> anyhow::Result<BlockNumber> {
        let mut lines = text.trim().lines();
        let block: BlockNumber =
            lines.next().unwrap_or_default().parse().context("line 1 is not a block number")?;
        let Some(line) = lines.next() else { return Ok(block) };
        let FeedScope { lineage, accounts } =
            serde_json::from_str(line).context("line 2 is not a lineage and a filter")?;
        ensure!(
            lineage == self.scope.lineage,
            "it belongs to lineage {lineage}, but the cluster has lineage {}",
            self.scope.lineage
        );
        ensure!(
            accounts == self.scope.accounts,
            "its --account filter is {accounts:?}, but this export's is {:?}; use one cursor per filter",
            self.scope.accounts
        );
        ensure!(
            from_block.saturating_sub(1) <= block,
            "it is at block {block}, so --from-block {from_block} would skip blocks"
        );
        if let Some(line) = lines.next() {
            let offset: u64 = line.parse().context("line 3 is not an offset")?;
            self.repeat_offset.set((offset < get_stdout_length()?).then_some(offset));
        }
        Ok(block)
    }

    /// Returns the suffix of the feed's next `rows` that the output lacks. The content is compared,
    /// because the output may have been rotated or edited.
    pub fn skip_printed_rows<'a>(&self, rows: &'a [u8]) -> io::Result<&'a [u8]> {
        let Some(offset) = self.repeat_offset.take() else { return Ok(rows) };
        let byte_count = get_stdout_length()?.saturating_sub(offset).min(rows.len() as u64);
        let mut printed = vec![0; byte_count as usize];
        match block_in_place(|| read_stdout_at(&mut printed, offset)) {
            // The removal of a partial row has printed a warning.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(rows),
            result => result?,
        }
        let Some(suffix) = rows.strip_prefix(printed.as_slice()) else { return Ok(rows) };
        self.repeat_offset.set(suffix.is_empty().then_some(offset + byte_count));
        Ok(suffix)
    }

    /// The rows are durable before the cursor is, so a kill or a power loss loses none.
    pub fn write_block(&self, block: BlockNumber) -> anyhow::Result<()> {
        block_in_place(|| {
            sync_stdout().context("cannot sync the output")?;
            let scope = serde_json::to_string(&self.scope)?;
            let offset = self.repeat_offset.get().map_or_else(get_stdout_length, Ok)?;
            replace_file(&self.path, &format!("{block}\n{scope}\n{offset}\n"))
                .with_context(|| format!("cannot write the cursor {}", self.path.display()))
        })
    }
}
