//! `mergeledger check`.

use std::path::PathBuf;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// Histories that `bench` recorded; together they must cover every change to the ledger
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub fn run_command(options: &GlobalOptions, arguments: &Arguments) -> CommandResult {
    let report = mergeledger_checker::check_files(&arguments.files)?;
    print_result(options, &report, &report)?;
    if report.is_ok() && !report.incomplete_files.is_empty() {
        return Ok(ExitStatus::Unknown);
    }
    Ok(ExitStatus::from_success(report.is_ok()))
}
