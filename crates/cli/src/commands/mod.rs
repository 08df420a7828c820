//! The list of commands. Each module has an `Arguments` type and a `run_command` function.

mod account;
mod completions;
mod export;
mod import;
mod pay;
mod payment;
mod token;

use crate::exit::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create, show, limit and freeze accounts
    #[command(subcommand)]
    Account(account::Arguments),
    /// Transfer money between accounts
    Pay(pay::PayArguments),
    /// Create money in an account
    Mint(pay::MintArguments),
    /// Destroy money in an account
    Burn(pay::BurnArguments),
    /// Look up or cancel a payment by its ID
    #[command(subcommand)]
    Payment(payment::Arguments),
    /// Apply a CSV or JSON Lines file of accounts or payments
    #[command(subcommand)]
    Import(import::Arguments),
    /// Print balances or payments as CSV or JSON Lines
    Export(export::Arguments),
    /// Manage the bearer tokens of the HTTP API
    #[command(subcommand)]
    Token(token::Arguments),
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

    async fn dispatch(self, options: &GlobalOptions) -> CommandResult {
        match self {
            Self::Account(arguments) => account::run_command(options, arguments).await,
            Self::Pay(arguments) => pay::run_pay(options, arguments).await,
            Self::Mint(arguments) => pay::run_mint(options, arguments).await,
            Self::Burn(arguments) => pay::run_burn(options, arguments).await,
            Self::Payment(arguments) => payment::run_command(options, arguments).await,
            Self::Import(arguments) => import::run_command(options, arguments).await,
            Self::Export(arguments) => export::run_command(options, arguments).await,
            Self::Token(arguments) => token::run_command(options, arguments).await,
            Self::Completions(arguments) => completions::run_command(&arguments),
        }
    }
}
