//! The file in which `export payments` records the last block that it has printed completely.
//!
//! Line 1 is the block. Line 2 is the [`FeedScope`] as JSON, which version 0.1.0 did not write.
//! Line 3 is the offset in the output at which the block ends, which version 0.2.0 did not write.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use mergeledger_bulk::export::{is_same_payment_row, parse_payment_row};
use mergeledger_transport::durable_file::replace_file;
use mergeledger_types::{BlockNumber, Lineage, Partition};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::export_output::ExportOutput;

/// Determines a feed's rows. Under another scope, a cursor would skip rows that were never printed.
#[derive(Serialize, Deserialize)]
pub struct FeedScope {
    pub lineage: Lineage,
    /// Empty for all accounts.
    pub accounts: BTreeSet<u64>,
    #[serde(default)]
    pub partition: Partition,
}

pub struct ExportCursor {
    path: PathBuf,
    /// What the first run prints before it creates the cursor, possibly with one more column.
    header: Vec<u8>,
    output: ExportOutput,
    /// Where the output may have the next rows already, because a run ended before its cursor advanced.
    repeat_range: RefCell<Range<u64>>,
    /// A separate file, because each write replaces the cursor's inode.
    _lock: File,
}

/// The content of a cursor.
pub struct FeedPosition {
    pub block: BlockNumber,
    offset: Option<u64>,
}

impl ExportCursor {
    /// Fails if another process uses the cursor, because both would print the same blocks.
    pub fn acquire(path: PathBuf, header: Vec<u8>) -> anyhow::Result<Self> {
        let output = ExportOutput::open().context(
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
        Ok(Self { path, header, output, repeat_range: RefCell::default(), _lock: lock })
    }

    /// Removes the partial row or header that a kill, a full disk or a power loss has left. This must
    /// precede every message, because stderr may be the same file.
    pub fn remove_partial_line(&self) -> anyhow::Result<()> {
        if !self.output.is_readable() {
            return Ok(());
        }
        let has_cursor = self.path.try_exists()?;
        let is_removable = |line: &[u8]| {
            let text = line.split(|&byte| byte == 0).next().unwrap_or_default();
            has_cursor || self.header.starts_with(text)
        };
        let is_complete = (self.output.remove_partial_line(is_removable))
            .context("cannot remove a partial row from the output")?;
        ensure!(is_complete, "the output ends in a partial line; remove it, or use another file");
        Ok(())
    }

    /// Removes a partial row if possible. Returns whether a line on stderr could still complete one.
    pub fn prepare_error_message(&self) -> bool {
        let may_have_partial_row =
            self.remove_partial_line().is_err() || !self.output.is_readable();
        may_have_partial_row && self.path.exists() && self.output.is_stderr().unwrap_or(false)
    }

    /// Returns `None` if the file does not exist. Fails if resuming would leave a gap in the feed.
    pub fn read_position(
        &self,
        scope: &FeedScope,
        from_block: BlockNumber,
    ) -> anyhow::Result<Option<FeedPosition>> {
        let context = || format!("cannot resume from the cursor {}", self.path.display());
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Self::parse_position(&text.with_context(context)?, scope, from_block)
                .map(Some)
                .with_context(context),
        }
    }

    fn parse_position(
        text: &str,
        scope: &FeedScope,
        from_block: BlockNumber,
    ) -> anyhow::Result<FeedPosition> {
        let mut lines = text.trim().lines();
        let block: BlockNumber =
            lines.next().unwrap_or_default().parse().context("line 1 is not a block number")?;
        let Some(line) = lines.next() else { return Ok(FeedPosition { block, offset: None }) };
        let FeedScope { lineage, accounts, partition } =
            serde_json::from_str(line).context("line 2 is not a lineage and a filter")?;
        ensure!(
            lineage == scope.lineage,
            "it belongs to lineage {lineage}, but the cluster has lineage {}",
            scope.lineage
        );
        ensure!(
            accounts == scope.accounts,
            "its --account filter is {accounts:?}, but this export's is {:?}; use one cursor per filter",
            scope.accounts
        );
        ensure!(
            partition == scope.partition,
            "it is of {partition}, but this export has {}; use one cursor per partition",
            scope.partition
        );
        ensure!(
            from_block.saturating_sub(1) <= block,
            "it is at block {block}, so --from-block {from_block} would skip blocks"
        );
        let offset = lines.next().map(str::parse).transpose().context("line 3 is not an offset")?;
        Ok(FeedPosition { block, offset })
    }

    /// Finds what an earlier run has printed after `position`, and writes it again.
    pub fn recover_output(&self, position: Option<&FeedPosition>) -> anyhow::Result<()> {
        let (length, offset) = (self.output.get_length()?, position.and_then(|it| it.offset));
        if !self.output.is_readable() {
            match offset {
                _ if length == 0 || offset == Some(length) => {}
                Some(offset) => bail!(
                    "the output has {length} bytes, but had {offset} at the cursor's block; allow \
                     this user to read it, so that no row repeats"
                ),
                None => tracing::warn!("cannot read the output to check it for repeated rows"),
            }
            return Ok(());
        }
        let is_unconfirmed = |line: &[u8]| match parse_payment_row(line) {
            Some((_, block)) => Some(position.is_some_and(|position| position.block < block)),
            None => is_same_payment_row(&self.header, line).then_some(position.is_none()),
        };
        let range = block_in_place(|| {
            let start =
                self.output.find_unconfirmed_start(offset.unwrap_or(length), is_unconfirmed)?;
            self.output.rewrite_lines(start)
        });
        self.repeat_range.replace(range.context("cannot rewrite the end of the output")?);
        Ok(())
    }

    /// Returns the suffix of the feed's next `rows` that the output lacks. The content is compared,
    /// because the output may have been rotated or edited.
    pub fn skip_printed_rows<'a>(&self, rows: &'a [u8]) -> io::Result<&'a [u8]> {
        let mut range = self.repeat_range.borrow_mut();
        if range.is_empty() {
            return Ok(rows);
        }
        block_in_place(|| self.output.skip_printed_rows(&mut range, rows))
    }

    /// The rows are durable before the cursor is, so a kill or a power loss loses none.
    pub fn write_block(&self, scope: &FeedScope, block: BlockNumber) -> anyhow::Result<()> {
        block_in_place(|| {
            self.output.sync_file().context("cannot sync the output")?;
            let (scope, range) = (serde_json::to_string(scope)?, self.repeat_range.borrow());
            let offset = if range.is_empty() { self.output.get_length()? } else { range.start };
            replace_file(&self.path, &format!("{block}\n{scope}\n{offset}\n"))
                .with_context(|| format!("cannot write the cursor {}", self.path.display()))
        })
    }
}
