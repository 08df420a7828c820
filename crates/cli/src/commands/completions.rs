//! `mergeledger completions`.

use std::io::{self, Write};

use clap::CommandFactory;

use crate::CommandLine;
use crate::exit::{CommandResult, ExitStatus};

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run_command(arguments: &Arguments) -> CommandResult {
    // `generate` panics on a write error, so it must not write to a pipe directly.
    let mut script = Vec::new();
    let mut command = CommandLine::command();
    clap_complete::generate(arguments.shell, &mut command, "mergeledger", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitStatus::Success)
}
