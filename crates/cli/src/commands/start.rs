//! `mergeledger start`: one node, with the HTTP gateway beside it.

use std::net::{Ipv4Addr, Ipv6Addr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use mergeledger_client::{ClientOptions, Profile};
use mergeledger_gateway::LazyGateway;
use mergeledger_protocol::config::NodeRecord;
use mergeledger_server::{HttpApi, NodeFile, count_available_cores, find_memory_bytes, run_node};

use crate::allocator::start_heap_population;
use crate::exit::{CommandResult, ExitStatus};
use crate::logging::finish_logging;

#[derive(clap::Args)]
pub struct Arguments {
    /// File from `init` or `node add`
    node_file: PathBuf,
    /// Overrides the node file's data_directory
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Overrides the node file's worker_count
    #[arg(long, value_name = "COUNT")]
    worker_count: Option<NonZeroUsize>,
}

pub fn run_command(arguments: Arguments) -> CommandResult {
    let mut file = NodeFile::load(&arguments.node_file)?;
    file.data_directory = arguments.data_directory.unwrap_or(file.data_directory);
    file.worker_count = arguments.worker_count.or(file.worker_count);
    select_address_family(&mut file);
    abort_on_panic();
    let core_count = file.worker_count.unwrap_or_else(count_available_cores);
    // A node on a loopback address shares its machine with the rest of its cluster.
    if let Some(memory_bytes) =
        find_memory_bytes().filter(|_| !file.listen_address.ip().is_loopback())
        && let Err(error) = start_heap_population(memory_bytes as usize, core_count.get())
    {
        tracing::warn!(%error, "cannot reserve the heap in advance");
    }
    let preferred_row = file.genesis.find_node(file.id).map(|node| node.row);
    let options = ClientOptions { preferred_row, ..ClientOptions::default() };
    let gateway = LazyGateway::new(create_client_profile(&file), options);
    let api = HttpApi { router: gateway.create_router(), registry: gateway.create_registry() };
    run_node(&file, api, create_client_profile(&file))?;
    Ok(ExitStatus::Success)
}

/// `init` may run where the node's name does not resolve, so it writes `0.0.0.0` for every name.
/// That becomes `[::]`, which covers both families, unless the name has an IPv4 address.
fn select_address_family(file: &mut NodeFile) {
    let mut addresses = vec![&mut file.listen_address, &mut file.http_address];
    addresses.retain(|address| address.ip() == Ipv4Addr::UNSPECIFIED);
    let resolve_record = |record: &NodeRecord| {
        Vec::from_iter(record.address.to_socket_addrs().into_iter().flatten())
    };
    let Some(record) = file.genesis.find_node(file.id).filter(|_| !addresses.is_empty()) else {
        return;
    };
    let mut resolved = resolve_record(record);
    // `/etc/hosts` often maps a machine's own name to 127.0.1.1, so another node's name decides.
    if resolved.iter().any(|address| address.ip().is_loopback()) {
        let other = file.genesis.nodes.iter().find(|other| other.id != file.id);
        resolved = other.map(resolve_record).filter(|it| !it.is_empty()).unwrap_or(resolved);
    }
    if !resolved.iter().any(|address| address.is_ipv4()) {
        addresses.into_iter().for_each(|address| address.set_ip(Ipv6Addr::UNSPECIFIED.into()));
    }
}

/// A broken invariant on any thread must stop the node, also in a build that unwinds.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        finish_logging(|| std::process::abort());
        print_panic(information);
        std::process::abort();
    }));
}

/// The gateway is a client of its own node, with the node's certificate.
fn create_client_profile(file: &NodeFile) -> Profile {
    let own_address = match file.listen_address {
        address if !address.ip().is_unspecified() => address,
        address => (Ipv4Addr::LOCALHOST, address.port()).into(),
    };
    Profile {
        lineage: None,
        region: None,
        seed_addresses: vec![own_address.to_string()],
        credentials: file.credentials.clone(),
    }
}
