//! The `mergeledger` binary: argument parsing, logging, and dispatch to one module per command.

mod allocator;
mod archive_health;
mod assets;
mod commands;
mod deployment;
mod exit;
mod export_cursor;
mod export_output;
mod health;
mod indexer_health;
mod local_cluster;
mod logging;
mod node_certificates;
mod options;
mod output;
mod scope;
mod stop_signal;
mod submission;

use std::process::ExitCode;

use clap::Parser;
use mergeledger_protocol::{PROTOCOL_VERSIONS, rules::RulesVersion};
use mergeledger_storage::FORMAT_VERSION;
use rustix::{fs::Mode, process::umask};

use crate::commands::Command;
use crate::options::GlobalOptions;

/// A sharded, replicated payment ledger that scales under hot accounts.
///
/// Start with `mergeledger demo`, or `mergeledger local start --directory DIR`.
#[derive(Parser)]
#[command(name = "mergeledger", version, long_version = format_version(), after_help = exit::EXIT_CODE_HELP)]
struct CommandLine {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: Command,
}

fn format_version() -> String {
    format!(
        "{} (client protocol {}, peer protocol {}, rules {}, disk format {FORMAT_VERSION})",
        env!("CARGO_PKG_VERSION"),
        PROTOCOL_VERSIONS.client.end(),
        PROTOCOL_VERSIONS.peer.end(),
        RulesVersion::LATEST.0
    )
}

/// Archives, indexes and results hold payments. The group's access remains the operator's choice.
fn deny_other_users_access() {
    umask(umask(Mode::RWXO) | Mode::RWXO);
}

fn main() -> ExitCode {
    deny_other_users_access();
    let CommandLine { options, command } = CommandLine::parse();
    logging::initialize_logging(command.is_server(), options.json);
    let result = command.execute_command(&options);
    let exit_code = i32::from(result.is_err());
    logging::finish_logging(move || std::process::exit(exit_code));
    exit::report_result(&options, result)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::CommandLine::command().debug_assert();
    }
}
