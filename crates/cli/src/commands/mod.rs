//! The list of commands. Each module has an `Arguments` type and a `run_command` function.

mod completions;

use crate::exit::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn get_default_log_filter(&self) -> &'static str {
        "warn"
    }

    pub fn execute(self, options: &GlobalOptions) -> CommandResult {
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(self.dispatch(options));
        // Dropping the runtime would wait for blocking tasks, such as a DNS lookup.
        runtime.shutdown_background();
        result
    }

    async fn dispatch(self, _options: &GlobalOptions) -> CommandResult {
        match self {
            Self::Completions(arguments) => completions::run_command(&arguments),
        }
    }
}
