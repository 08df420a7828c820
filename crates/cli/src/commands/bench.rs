//! `mergeledger bench`.

use mergeledger_bench::{BenchArguments, BenchError, run_bench};

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{print_diagnostic, print_result};

pub async fn run_command(options: &GlobalOptions, arguments: &BenchArguments) -> CommandResult {
    let report =
        match run_bench(&options.load_profile()?, options.create_client_options(), arguments).await
        {
            Err(BenchError::Usage(message)) => {
                print_diagnostic!("error: {message}");
                return Ok(ExitStatus::Usage);
            }
            result => result?,
        };
    print_result(options, &report, &report)?;
    Ok(ExitStatus::from_success(report.violations == 0))
}
