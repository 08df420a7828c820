//! Exit codes, which scripts rely on.

use std::{fmt, io, process::ExitCode, sync::Arc};

use anyhow::Context;
use mergeledger_backup::UnacceptedLoss;
use mergeledger_client::{AdminCommand, Client, ClientError, ClusterConfig};
use serde_json::json;

use crate::options::GlobalOptions;
use crate::output::{print_diagnostic, print_result};

pub const EXIT_CODE_HELP: &str =
    "Exit codes: 0 success, 1 error, 2 usage, 3 refused, 4 unknown outcome.";

/// How a command ended. An `Err` from a command means [`ExitStatus::Error`], unless its outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    Error = 1,
    Usage = 2,
    Refused = 3,
    Unknown = 4,
}

impl ExitStatus {
    pub fn from_success(is_success: bool) -> Self {
        if is_success { Self::Success } else { Self::Error }
    }
}

pub type CommandResult = anyhow::Result<ExitStatus>;

/// As the context of an error, it selects [`ExitStatus::Unknown`].
#[derive(Debug)]
enum UnknownOutcome {
    Unanswered,
    UnreadResult,
}

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unanswered => {
                "the command may still take effect; list the result before you repeat it"
            }
            Self::UnreadResult => {
                "the change has taken effect, but its result could not be read; repeat the command"
            }
        })
    }
}

/// A timeout gives [`ExitStatus::Unknown`], because a node may still hold the command.
pub async fn run_admin_command(client: &Client, command: AdminCommand) -> anyhow::Result<()> {
    client.administer(command).await.map_err(|error| match error {
        ClientError::Timeout => anyhow::Error::new(error).context(UnknownOutcome::Unanswered),
        _ => error.into(),
    })
}

/// Runs `command`, and returns a configuration with its change. If only that read fails, the error gives
/// [`ExitStatus::Unknown`], because [`ExitStatus::Error`] would state that nothing has changed.
pub async fn change_config(
    client: &Client,
    command: AdminCommand,
) -> anyhow::Result<Arc<ClusterConfig>> {
    run_admin_command(client, command).await?;
    client.get_current_config().await.context(UnknownOutcome::UnreadResult)
}

/// Prints an error with its causes to stderr, and returns the process's exit code.
pub fn report_result(options: &GlobalOptions, result: CommandResult) -> ExitCode {
    let status = result.unwrap_or_else(|error| {
        if !is_broken_pipe(&error) {
            print_diagnostic!("error: {error:#}");
        }
        if let Some(loss) = error.downcast_ref::<UnacceptedLoss>().filter(|_| options.json) {
            let value = json!({"error": format!("{error:#}"), "last_block": loss.last_block});
            _ = print_result(options, &value, "");
        }
        if error.is::<UnknownOutcome>() { ExitStatus::Unknown } else { ExitStatus::Error }
    });
    ExitCode::from(status as u8)
}

/// A reader such as `head` closed stdout, which needs no message.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
