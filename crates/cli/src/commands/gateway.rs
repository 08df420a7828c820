//! `mergeledger gateway`: the HTTP API as a separate, stateless process.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::ensure;
use mergeledger_gateway::{LazyGateway, limits::BODY_TIMEOUT};
use mergeledger_server::GatewayServer;
use mergeledger_transport::{Credentials, TlsAcceptor, create_https_acceptor, load_https_acceptor};
use mergeledger_types::Role;

use crate::deployment::MAX_BLOCK_INTERVAL;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::stop_signal::listen_for_stop_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// Any address other than loopback serves HTTPS only
    #[arg(long, default_value = "127.0.0.1:7402", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// PEM certificate chain for HTTPS [default: the profile's, from `certificate issue --host`]
    #[arg(long, requires = "tls_key", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of --tls-certificate
    #[arg(long, requires = "tls_certificate", value_name = "FILE")]
    tls_key: Option<PathBuf>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    mergeledger_server::ignore_hangup_signal()?;
    let stop_signal = listen_for_stop_signal()?;
    let profile = options.load_profile()?;
    let role = profile.credentials.get_principal()?.find_role();
    ensure!(
        role == Some(Role::Admin),
        "a gateway's profile needs the role admin, but has {}",
        role.map_or("a scope", Role::as_str)
    );
    let credentials = profile.credentials.clone();
    let tls = select_tls_acceptor(&arguments, &profile.credentials)?;
    let client_options = options.create_client_options();
    // The block interval is unknown until the gateway connects.
    let max_request_timeout = client_options.resolve_timeout(MAX_BLOCK_INTERVAL);
    let gateway = LazyGateway::new(profile, client_options);
    let (first_gateway, config_gateway) = (gateway.clone(), gateway.clone());
    let create_router = move |index| {
        let gateway =
            if index == 0 { first_gateway.clone() } else { first_gateway.create_sibling() };
        tokio::spawn(gateway.clone().wait_until_connected());
        gateway.create_router() as _
    };
    let server = GatewayServer {
        listen_address: arguments.listen,
        tls,
        create_router: Box::new(create_router),
        find_block_interval: Arc::new(move || config_gateway.find_min_block_interval()),
        registry: gateway.create_registry(),
        credentials,
        drain_timeout: BODY_TIMEOUT.saturating_add(max_request_timeout),
    };
    let check_readiness =
        || async move { gateway.check_readiness().await.map_err(|error| error.to_string()) };
    server.serve_requests(check_readiness, stop_signal).await?;
    Ok(ExitStatus::Success)
}

fn select_tls_acceptor(
    arguments: &Arguments,
    credentials: &Credentials,
) -> anyhow::Result<Option<TlsAcceptor>> {
    if let (Some(certificate), Some(key)) = (&arguments.tls_certificate, &arguments.tls_key) {
        return Ok(Some(load_https_acceptor(certificate, key)?));
    }
    if credentials.can_serve_https()? {
        return Ok(Some(create_https_acceptor(credentials)?));
    }
    ensure!(
        arguments.listen.ip().is_loopback(),
        "--listen {} is not a loopback address, so it needs HTTPS: pass --tls-certificate and \
         --tls-key, or use a profile from `mergeledger certificate issue --host NAME`",
        arguments.listen
    );
    Ok(None)
}
