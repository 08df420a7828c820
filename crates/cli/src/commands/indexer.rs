//! `mergeledger indexer`.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use mergeledger_indexer::store::{ClickHouseStore, SqliteStore, Store};
use mergeledger_indexer::{IndexerSettings, run_indexer};
use mergeledger_protocol::config::AdminCommand;

use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::stop_signal::listen_for_stop_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The SQLite file of the index; created if it does not exist
    #[arg(long, value_name = "FILE", default_value = "index.sqlite")]
    sqlite: PathBuf,
    /// Use a ClickHouse server instead: http[s]://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL", conflicts_with = "sqlite")]
    #[arg(env = "MERGELEDGER_CLICKHOUSE_URL", hide_env_values = true)]
    clickhouse: Option<String>,
    /// The ClickHouse database of the index; created if it does not exist
    #[arg(long, value_name = "NAME", default_value = "mergeledger", requires = "clickhouse")]
    database: String,
    /// Serves gateways and clients, over mutual TLS
    #[arg(long, default_value = "127.0.0.1:7403", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address at which gateways and clients reach the indexer [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Run no indexer, but record that the cluster no longer has one
    #[arg(long)]
    unregister: bool,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    if arguments.unregister {
        let command = AdminCommand::SetIndexer { address: None };
        run_admin_command(&options.connect_client().await?, command).await?;
        print_result(options, &serde_json::json!({"indexer": null}), "the cluster has no indexer")?;
        return Ok(ExitStatus::Success);
    }
    mergeledger_server::ignore_hangup_signal()?;
    let stop_signal = listen_for_stop_signal()?;
    let profile = options.load_profile()?;
    ensure!(
        profile.credentials.can_serve_https()?,
        "an indexer needs a certificate for its host; use the profile from \
         `mergeledger certificate issue --name indexer --role admin --host HOST`"
    );
    let settings = IndexerSettings {
        profile,
        client_options: options.create_client_options(),
        store: open_store(&arguments)?,
        listen_address: arguments.listen,
        advertised_address: arguments.advertise.unwrap_or(arguments.listen.to_string()),
    };
    tokio::select! {
        result = run_indexer(settings) => result?,
        () = stop_signal => {}
    }
    Ok(ExitStatus::Success)
}

fn open_store(arguments: &Arguments) -> anyhow::Result<Arc<dyn Store>> {
    if let Some(url) = &arguments.clickhouse {
        return Ok(Arc::new(ClickHouseStore::open(url, &arguments.database)?));
    }
    let path = &arguments.sqlite;
    let store = SqliteStore::open(path).with_context(|| format!("cannot open {}", path.display()));
    Ok(Arc::new(store?))
}
