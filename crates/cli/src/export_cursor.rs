//! The file in which `export payments` records the last block that it has printed completely.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, bail};
use mergeledger_types::BlockNumber;
use tokio::task::block_in_place;

use crate::durable_file::{replace_file, sync_stdout};

pub struct ExportCursor {
    path: PathBuf,
    /// A separate file, because each write replaces the cursor's inode.
    _lock: File,
}

impl ExportCursor {
    /// Fails if another process uses the cursor, because both would print the same blocks.
    pub fn acquire(path: PathBuf) -> anyhow::Result<Self> {
        let context = || format!("cannot lock the cursor {}", path.display());
        let lock = File::create(path.with_added_extension("lock")).with_context(context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another export is using the cursor {}", path.display())
            }
            result => result.with_context(context)?,
        }
        Ok(Self { path, _lock: lock })
    }

    /// Returns `None` if the file does not exist.
    pub fn read_block(&self) -> anyhow::Result<Option<BlockNumber>> {
        let context =
            || format!("cannot read a block number from the cursor {}", self.path.display());
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok(Some(text.with_context(context)?.trim().parse().with_context(context)?)),
        }
    }

    /// The rows are durable before the cursor is, so a kill or a power loss repeats rows but loses
    /// none.
    pub fn write_block(&self, block: BlockNumber) -> anyhow::Result<()> {
        block_in_place(|| {
            sync_stdout().context("cannot sync the output")?;
            replace_file(&self.path, &format!("{block}\n"))
                .with_context(|| format!("cannot write the cursor {}", self.path.display()))
        })
    }
}
