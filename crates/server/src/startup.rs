//! Opens the node, and creates its threads, listeners and signal handlers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{io, path::Path, sync::Arc};

use mergeledger_archive::{Archive, ArchiveError, ArchiveUrl};
use mergeledger_client::Profile;
use mergeledger_node::{HashSeed, Node, NodeLimits, NodeOptions};
use mergeledger_protocol::MAX_FRAME_BYTES;
use mergeledger_storage::FileDisk;
use mergeledger_transport::{Endpoint, create_https_acceptor};
use mergeledger_types::MonotonicTime;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::backup::{create_restorer, spawn_uploader};
use crate::certificate_metric::create_certificate_registry;
use crate::connection_table::ConnectionTable;
use crate::driver::Driver;
use crate::http::{HttpApi, HttpRoutes, serve_http};
use crate::input::{Input, InputSender, create_input_queue};
use crate::legacy_reader::LegacyReader;
use crate::listener::{accept_connections, bind_listener};
use crate::machine_id::{check_added_node, read_machine_id};
use crate::memory_limit::{RESERVED_ACCOUNT_TABLE_BYTES, choose_index_memory_bytes};
use crate::monitoring::Monitor;
use crate::peers::{MAX_BULK_CONNECTION_COUNT, PeerLinks};
use crate::process::{count_available_cores, lower_thread_priority, raise_open_file_limit};
use crate::upgrade::check_replay_lock;
use crate::versions::get_supported_versions;
use crate::workers::WorkerPool;
use crate::{NodeFile, ServerError};

/// With fewer cores, sockets share the event loop's thread, which saves a context switch per frame.
const MIN_NETWORK_POOL_CORE_COUNT: usize = 3;

/// Runs a node on the calling thread until SIGTERM, SIGINT or a fatal error. The HTTP listener
/// serves `api` beside the monitoring routes. With `profile`, the node reads from other shards.
pub fn run_node(file: &NodeFile, api: HttpApi, profile: Profile) -> Result<(), ServerError> {
    raise_open_file_limit();
    let core_count = file.worker_count.unwrap_or_else(count_available_cores).get();
    tracing::info!(node = %file.id, data_directory = %file.data_directory.display(), core_count, "starting");
    let endpoint = Endpoint::new(&file.credentials, get_supported_versions().0, MAX_FRAME_BYTES)?;
    let disk = open_data_directory(&file.data_directory).map(Arc::new).map_err(|source| {
        ServerError::DataDirectory { path: file.data_directory.clone(), source }
    })?;
    let (inputs, receiver) = create_input_queue();

    // HTTP has its own threads, so that parsing a large body never delays the event loop.
    let http_runtime = create_thread_pool("http", core_count)?;
    let table = ConnectionTable::from_open_file_limit();
    start_http(file, &http_runtime, api, inputs.clone(), table.clone())?;
    http_runtime.block_on(check_replay_lock(file, disk.clone(), &endpoint))?;
    let machine_id = read_machine_id(file);
    http_runtime.block_on(check_added_node(file, machine_id.as_deref(), &*disk, &endpoint))?;
    let clock_origin = Instant::now();
    let archive = file.archive.as_ref().map(open_archive).transpose()?;
    let options = create_node_options(file, archive.clone());
    let mut node = Node::open(options, disk, MonotonicTime::default())?;
    node.set_machine_id(machine_id);
    node.set_restorer(create_restorer(core_count));
    archive.map(|archive| spawn_uploader(archive, inputs.clone())).transpose()?;

    let event_runtime = Builder::new_current_thread().enable_all().build()?;
    let network_pool = (core_count >= MIN_NETWORK_POOL_CORE_COUNT)
        .then(|| create_thread_pool("network", core_count.div_ceil(2)))
        .transpose()?;
    let network = network_pool.as_ref().unwrap_or(&event_runtime).handle();
    {
        // Binding only now makes clients fail over at once while the log is being scanned.
        let _context = network.enter();
        let listener = bind_listener(file.listen_address)?;
        let address = listener.local_addr()?;
        tokio::spawn(accept_connections(listener, endpoint.clone(), inputs.clone(), table));
        forward_signals(&inputs)?;
        tracing::info!(%address, http_address = %file.http_address, "listening");
    }

    let workers = WorkerPool::start(core_count, &inputs)?;
    let bulk_connection_count = (core_count / 2).min(MAX_BULK_CONNECTION_COUNT);
    let legacy_reader = LegacyReader::new(profile, inputs.clone(), http_runtime.handle().clone());
    let peers = PeerLinks::new(file.id, endpoint, inputs, network.clone(), bulk_connection_count);
    // As a task, the loop runs after the readers that the same wake-up made ready.
    let event_loop =
        Driver::new(node, clock_origin, peers, workers, legacy_reader).run_event_loop(receiver);
    let result = event_runtime.block_on(event_runtime.spawn(event_loop));
    // Dropping a runtime would wait for its blocking tasks, such as a DNS lookup.
    let runtimes = [event_runtime, http_runtime].into_iter().chain(network_pool);
    runtimes.for_each(Runtime::shutdown_background);
    result.expect("the event loop does not panic")?;
    tracing::info!("stopped");
    Ok(())
}

/// A killed process can release its ports before its lock, so a restart waits for that.
fn open_data_directory(path: &Path) -> io::Result<FileDisk> {
    const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match FileDisk::open(path) {
            Err(error)
                if error.kind() == io::ErrorKind::ResourceBusy && Instant::now() < deadline =>
            {
                std::thread::sleep(LOCK_TIMEOUT / 100)
            }
            result => return result,
        }
    }
}

/// The archive's I/O threads inherit the low priority, so that their transfers yield to blocks.
fn open_archive(url: &ArchiveUrl) -> Result<Archive, ArchiveError> {
    let open_with_low_priority = || {
        lower_thread_priority(10);
        Archive::open(url)
    };
    std::thread::scope(|scope| scope.spawn(open_with_low_priority).join())
        .expect("opening does not panic")
}

fn create_node_options(file: &NodeFile, archive: Option<Archive>) -> NodeOptions {
    let worker_count = file.worker_count.unwrap_or_else(count_available_cores);
    let mut limits = NodeLimits::default();
    limits.set_worker_count(worker_count);
    limits.sequencer.max_rules_version = get_supported_versions().1;
    limits.history.recent_block_count = file.genesis.count_id_window_intervals();
    let configured_bytes = file.history_cache_mib.map(|mib| u64::from(mib.get()) << 20);
    if let Some(byte_count) = configured_bytes.or_else(|| choose_index_memory_bytes(1)) {
        tracing::info!(history_cache_mib = byte_count >> 20, "sized the history index's memory");
        limits.history.index_memory_bytes = byte_count;
    }
    if configured_bytes.is_none() {
        limits.reserved_account_table_bytes = RESERVED_ACCOUNT_TABLE_BYTES;
    }
    if let Some(history_mib) = file.local_history_mib {
        limits.limit_local_history(u64::from(history_mib.get()) << 20, &file.genesis);
    }

    if let Some(age) = file.max_verification_age {
        limits.scrub.max_verification_age = age.into();
    }
    if let Some(timeout) = file.rereplication_timeout {
        limits.sequencer.rereplication_timeout = timeout.into();
    }
    NodeOptions {
        node: file.id,
        boot_nonce: rand::random(),
        hash_seed: HashSeed(rand::random()),
        genesis: file.genesis.clone(),
        limits,
        archive: archive.map(|archive| Arc::new(archive) as _),
    }
}

/// The pool's blocking threads, which convert large HTTP batches, yield to the execution of blocks.
fn create_thread_pool(name: &str, thread_count: usize) -> io::Result<Runtime> {
    let started_count = AtomicUsize::new(0);
    let set_priority = move || {
        // `build` starts the workers, so every later thread is a blocking one.
        if started_count.fetch_add(1, Ordering::Relaxed) >= thread_count {
            lower_thread_priority(10);
        }
    };
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(thread_count)
        .on_thread_start(set_priority)
        .enable_all()
        .build()
}

fn start_http(
    file: &NodeFile,
    runtime: &Runtime,
    api: HttpApi,
    inputs: InputSender,
    table: ConnectionTable,
) -> Result<(), ServerError> {
    let _context = runtime.enter();
    let row = file.genesis.find_node(file.id).map_or(0, |record| record.row);
    let certificate_registry = Arc::new(create_certificate_registry(&file.credentials)?);
    let monitor =
        Monitor { inputs, row, certificate_registry, api_registry: Arc::new(api.registry) };
    let routes = HttpRoutes {
        monitoring: monitor.create_router(),
        api: api.router,
        is_stopping: Arc::default(),
    };
    let tls = file.is_https_enabled().then(|| create_https_acceptor(&file.credentials));
    let listener = bind_listener(file.http_address)?;
    let threads = vec![(runtime.handle().clone(), Arc::new(routes))];
    tokio::spawn(serve_http(listener, tls.transpose()?, table, threads, std::future::pending()));
    Ok(())
}

/// Log rotation and attempted reloads send SIGHUP, and systemd does not restart a
/// process that it has ended. The handler lasts until the process exits.
pub fn ignore_hangup_signal() -> io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}

fn forward_signals(inputs: &InputSender) -> io::Result<()> {
    ignore_hangup_signal()?;
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, inputs) = (signal(kind)?, inputs.clone());
        tokio::spawn(async move {
            signals.recv().await;
            inputs.send_input(Input::Shutdown);
        });
    }
    Ok(())
}
