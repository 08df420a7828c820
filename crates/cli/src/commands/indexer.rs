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
    /// Index only this part of the feed, from 0 to --partition-count minus 1
    #[arg(long, value_name = "INDEX", requires = "partition_count")]
    partition: Option<u16>,
    /// The number of parts, each of which needs an indexer with its own store
    #[arg(long, value_name = "COUNT", requires = "partition")]
    partition_count: Option<u16>,
    /// Run no indexer, but remove the one at this address from the cluster's list [default: all]
    #[arg(long, value_name = "HOST:PORT")]
    unregister: Option<Option<String>>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    if let Some(address) = arguments.unregister {
        return unregister_indexers(options, address).await;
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
        partition_index: arguments.partition.unwrap_or(0),
        partition_count: arguments.partition_count.unwrap_or(1),
    };
    tokio::select! {
        result = run_indexer(settings) => result?,
        () = stop_signal => {}
    }
    Ok(ExitStatus::Success)
}

async fn unregister_indexers(options: &GlobalOptions, address: Option<String>) -> CommandResult {
    let client = options.connect_client().await?;
    let command = match address {
        Some(address) => {
            let is_listed = client.get_current_config().await?.indexers.contains_address(&address);
            ensure!(
                is_listed,
                "no indexer has the address {address}; `mergeledger status` lists them"
            );
            AdminCommand::RemoveIndexer { address }
        }
        None => AdminCommand::SetIndexer { address: None },
    };
    run_admin_command(&client, command).await?;
    let indexers = &client.get_cached_config().indexers;
    let address = indexers.iter().next().map(|record| &record.address);
    let text = match indexers.iter().len() {
        0 => "the cluster has no indexer".to_owned(),
        count => format!("the cluster has {count} indexers"),
    };
    print_result(options, &serde_json::json!({"indexer": address, "indexers": indexers}), text)?;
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
