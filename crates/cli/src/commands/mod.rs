//! The list of commands. Each module has an `Arguments` type and a `run_command` function.

mod account;
mod archive;
mod asset;
mod audit;
mod audit_log;
mod authority;
mod backup;
mod bench;
mod bootstrap;
mod certificate;
mod check;
mod cluster;
mod completions;
mod demo;
mod export;
mod gateway;
mod import;
mod indexer;
mod init;
mod local;
mod node;
mod pay;
mod payment;
mod row;
mod settlement;
mod start;
mod statement;
mod status;
mod token;
mod trace;

use crate::exit::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run and verify two workloads on a temporary 3-node cluster, pausing one node midway
    Demo(demo::Arguments),
    /// Run a cluster of node processes on this machine
    #[command(subcommand)]
    Local(local::Arguments),
    /// Create the certificates, node files and profiles of a new cluster
    Init(init::Arguments),
    /// Run one node
    Start(start::Arguments),
    /// Serve the HTTP API from a separate, stateless process
    Gateway(gateway::Arguments),
    /// Index the ledger for statements, past balances and searches by reference
    Indexer(indexer::Arguments),
    /// Found the ledger of a new cluster, once, after all its nodes have started
    Bootstrap(bootstrap::Arguments),
    /// Handle lost archive objects
    #[command(subcommand)]
    Archive(archive::Arguments),
    /// Create and list backups
    #[command(subcommand)]
    Backup(backup::Arguments),
    /// Show the cluster's health; fails if the cluster is unavailable
    Status(status::Arguments),
    /// Show where recent blocks spent their time, and which nodes they waited for
    Trace(trace::Arguments),
    /// Show and change the settings of a running cluster
    #[command(subcommand)]
    Cluster(cluster::Arguments),
    /// List, add and remove nodes
    #[command(subcommand)]
    Node(node::Arguments),
    /// List the rows, and name their regions
    #[command(subcommand)]
    Row(row::Arguments),
    /// Register and list assets
    #[command(subcommand)]
    Asset(asset::Arguments),
    /// Create, show, limit and freeze accounts
    #[command(subcommand)]
    Account(account::Arguments),
    /// Transfer money between accounts
    Pay(pay::PayArguments),
    /// Create money in an account
    Mint(pay::MintArguments),
    /// Destroy money in an account
    Burn(pay::BurnArguments),
    /// Move an account's balance to another, as far as their limits allow
    Sweep(pay::SweepArguments),
    /// Reserve funds of an account until they are captured, voided or expire
    Hold(pay::HoldArguments),
    /// Look up, cancel, capture, void or refund a payment by its ID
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
    /// Issue, list, renew and revoke certificates
    #[command(subcommand)]
    Certificate(certificate::Arguments),
    /// Rotate the certificate authority, without a restart
    #[command(subcommand)]
    Authority(authority::Arguments),
    /// Check at one block that limits hold, supply is conserved and replicas agree
    Audit(audit::Arguments),
    /// List who changed credentials, assets and membership, and when
    AuditLog,
    /// Create accounts if needed, then run and verify a workload
    Bench(mergeledger_bench::BenchArguments),
    /// Check recorded client histories against the ledger's promises
    Check(check::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn is_server(&self) -> bool {
        matches!(self, Self::Start(_) | Self::Gateway(_) | Self::Indexer(_))
    }

    pub fn execute_command(self, options: &GlobalOptions) -> CommandResult {
        // A node creates its own runtimes, sized by its worker count.
        if let Self::Start(arguments) = self {
            return start::run_command(arguments);
        }
        mergeledger_server::raise_open_file_limit();
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(self.dispatch_command(options));
        // Dropping the runtime would wait for blocking tasks, such as a DNS lookup.
        runtime.shutdown_background();
        result
    }

    async fn dispatch_command(self, options: &GlobalOptions) -> CommandResult {
        match self {
            Self::Demo(arguments) => demo::run_command(options, arguments).await,
            Self::Local(arguments) => local::run_command(options, arguments).await,
            Self::Init(arguments) => init::run_command(options, arguments),
            Self::Start(_) => unreachable!("`execute` runs a node outside the runtime"),
            Self::Gateway(arguments) => gateway::run_command(options, arguments).await,
            Self::Indexer(arguments) => indexer::run_command(options, arguments).await,
            Self::Bootstrap(arguments) => bootstrap::run_command(options, arguments).await,
            Self::Archive(arguments) => archive::run_command(options, arguments).await,
            Self::Backup(arguments) => backup::run_command(options, arguments).await,
            Self::Status(arguments) => status::run_command(options, arguments).await,
            Self::Trace(arguments) => trace::run_command(options, arguments).await,
            Self::Cluster(arguments) => cluster::run_command(options, arguments).await,
            Self::Node(arguments) => node::run_command(options, arguments).await,
            Self::Row(arguments) => row::run_command(options, arguments).await,
            Self::Asset(arguments) => asset::run_command(options, arguments).await,
            Self::Account(arguments) => account::run_command(options, arguments).await,
            Self::Pay(arguments) => pay::run_pay(options, arguments).await,
            Self::Mint(arguments) => pay::run_mint(options, arguments).await,
            Self::Burn(arguments) => pay::run_burn(options, arguments).await,
            Self::Sweep(arguments) => pay::run_sweep(options, arguments).await,
            Self::Hold(arguments) => pay::run_hold(options, arguments).await,
            Self::Payment(arguments) => payment::run_command(options, arguments).await,
            Self::Import(arguments) => import::run_command(options, arguments).await,
            Self::Export(arguments) => export::run_command(options, arguments).await,
            Self::Token(arguments) => token::run_command(options, arguments).await,
            Self::Certificate(arguments) => certificate::run_command(options, arguments).await,
            Self::Authority(arguments) => authority::run_command(options, arguments).await,
            Self::AuditLog => audit_log::run_command(options).await,
            Self::Audit(arguments) => audit::run_command(options, arguments).await,
            Self::Bench(arguments) => bench::run_command(options, &arguments).await,
            Self::Check(arguments) => check::run_command(options, &arguments),
            Self::Completions(arguments) => completions::run_command(&arguments),
        }
    }
}
