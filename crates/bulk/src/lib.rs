//! Import and export of accounts and payments, as CSV or JSON Lines.
//!
//! Both directions stream. An import keeps no state outside the ledger: every operation's ID comes
//! from the file, so running an import again resumes it and applies nothing twice.

mod encoder;
pub mod export;
pub mod import;
pub mod period_close;
mod rows;

use std::{io, path::PathBuf};

use mergeledger_client::{ClientError, index::IndexError};
use mergeledger_types::AssetId;

pub use encoder::Format;

#[derive(Debug, thiserror::Error)]
pub enum BulkError {
    #[error(transparent)]
    Input(#[from] io::Error),
    /// The file as a whole is unusable. An error in one row is a result, not a `BulkError`.
    #[error("line {line}: {message}")]
    Malformed { line: u64, message: String },
    #[error("JSON row {number}: {message}")]
    MalformedRow { number: usize, message: String },
    #[error("the input must be a regular file, because it is read once to check and once to apply")]
    NotRegularFile,
    #[error("the file changed during the import; run the command again once the file is complete")]
    InputChanged,
    #[error(
        "the amounts add up to {actual}, but the expected total is {expected}; nothing was applied"
    )]
    TotalMismatch { actual: i128, expected: i128 },
    #[error(
        "nothing was applied, because the total is unconfirmed and the file may be truncated; pass \
         --expected-total with the sum of the column {column} in minor units, as the file's source \
         states it, or run the command at a terminal"
    )]
    UnconfirmedTotal { column: &'static str },
    #[error("the total was not confirmed; nothing was applied")]
    Declined,
    #[error("cannot use a temporary file in $TMPDIR or /var/tmp: {0}")]
    TemporaryFile(#[from] rusqlite::Error),
    #[error("cannot write {}: {error}", path.display())]
    OutputFile { path: PathBuf, error: io::Error },
    #[error(
        "cannot read block {0}, although the cluster serves newer blocks; see `mergeledger status` \
         for the state of the archive, and start after any lost blocks"
    )]
    UnreadableBlock(mergeledger_types::BlockNumber),
    #[error(
        "asset {asset}: the column {column} sums to {sum}, but the supply was {supply}; discard the output, and run `mergeledger audit`"
    )]
    SupplyMismatch { asset: AssetId, column: &'static str, sum: i128, supply: i128 },
    /// It is reversed, or has not ended.
    #[error(transparent)]
    Period(#[from] IndexError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Returns a task's value, and passes its panic on.
async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
