//! Sockets: the first contact with a cluster, and the connection to one node.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mergeledger_protocol::client::{Rejection, Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::{DecodeError, decode, encode, encode_into};
use mergeledger_transport::{Connection, Endpoint, FrameReader, Purpose, TransportError};
use mergeledger_types::{NodeId, Principal};
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::core::is_config_routable;
use crate::{ClientError, NodeStatus, Profile};

/// Seeds are tried this far apart, so that usually only one is contacted.
const SEED_STAGGER: Duration = Duration::from_millis(50);
const SEED_COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);
const SEED_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// New bytes of a frame are reported once it has been arriving for this long, and at most this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Covers a restart, but reports a stopped cluster well before the timeout.
const MAX_SEED_FAILURE_COUNT: u32 = 10;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the node closed the connection")]
    Closed,
    #[error("the address belongs to {0:?}")]
    OtherNode(Principal),
}

pub struct SeedAnswer {
    pub config: ClusterConfig,
    pub status: Box<NodeStatus>,
}

/// Returns the answer of the first seed that serves. Any other may have only the configuration of
/// its node file, so the newest one within `SEED_COMPARISON_TIMEOUT` is then selected.
pub async fn query_seeds(
    endpoint: &Endpoint,
    profile: &Profile,
    duration: Duration,
) -> Result<SeedAnswer, ClientError> {
    let mut addresses: Vec<_> = profile.seed_addresses.iter().collect();
    addresses.shuffle(&mut rand::rng());
    let mismatch_count = &AtomicUsize::new(0);
    let fetch_after_delay = |(index, address)| async move {
        sleep(SEED_STAGGER * index).await;
        let answer = query_seed(endpoint, address).await?;
        match answer.status.sequencer.lineage.zip(profile.lineage) {
            Some((lineage, expected)) if lineage != expected => {
                let message =
                    format!("has the ledger of lineage {lineage}; the profile expects {expected}");
                // One such seed can be a node with a wrong data directory.
                if mismatch_count.fetch_add(1, Ordering::Relaxed) + 1 < profile.seed_addresses.len()
                {
                    return Err(ClientError::NoSeedReachable(format!("{address} {message}")));
                }
                Err(ClientError::Incompatible {
                    address: address.to_owned(),
                    message: format!("it {message}"),
                })
            }
            _ => Ok(answer),
        }
    };
    let addresses = addresses.into_iter().map(String::as_str);
    let mut attempts: FuturesUnordered<_> =
        (0u32..).zip(addresses).map(fetch_after_delay).collect();
    let find_config = async {
        let mut messages = Vec::new();
        while let Some(result) = attempts.next().await {
            match result {
                Err(ClientError::NoSeedReachable(message)) => messages.push(message),
                result => return result,
            }
        }
        let message = if messages.is_empty() {
            "seed_addresses is empty".to_owned()
        } else {
            messages.join("; ")
        };
        Err(ClientError::NoSeedReachable(message))
    };
    let mut best = timeout(duration, find_config).await.unwrap_or(Err(ClientError::Timeout))?;
    let compare_answers = async {
        while !best.status.is_serving
            && let Some(result) = attempts.next().await
        {
            if let Some(answer) =
                result.ok().filter(|answer| answer.config.version >= best.config.version)
            {
                best = answer;
            }
        }
    };
    _ = timeout(SEED_COMPARISON_TIMEOUT, compare_answers).await;
    Ok(best)
}

async fn query_seed(endpoint: &Endpoint, address: &str) -> Result<SeedAnswer, ClientError> {
    let mut failure_count = 0;
    loop {
        match request_config_and_status(endpoint, address).await {
            Ok([Response::Config(config), Response::Status(status)])
                if is_config_routable(&config) =>
            {
                return Ok(SeedAnswer { config: *config, status });
            }
            Ok([Response::Rejected(Rejection::Unavailable | Rejection::Overloaded), _]) => {}
            Ok([Response::Rejected(rejection), _]) => return Err(rejection.into()),
            Ok(_) => return Err(ClientError::UnexpectedResponse),
            Err(
                error @ ConnectionError::Transport(
                    TransportError::OtherCluster | TransportError::OtherVersion,
                ),
            ) => {
                return Err(ClientError::Incompatible {
                    address: address.to_owned(),
                    message: error.to_string(),
                });
            }
            Err(error) if failure_count == MAX_SEED_FAILURE_COUNT => {
                return Err(ClientError::NoSeedReachable(format!("{address}: {error}")));
            }
            Err(_) => failure_count += 1,
        }
        sleep(SEED_RETRY_INTERVAL).await;
    }
}

async fn request_config_and_status(
    endpoint: &Endpoint,
    address: &str,
) -> Result<[Response; 2], ConnectionError> {
    let mut connection = endpoint.connect(address, Purpose::Client).await?;
    let frame = RequestFrame {
        requests: vec![(0, Request::GetConfig), (1, Request::GetStatus)],
        backlog_cost: 0,
        lineage: None,
    };
    connection.writer.write_frame(&encode(&frame)).await?;
    let mut responses = Vec::new();
    while responses.len() < 2 {
        responses.extend(read_response_frame(&mut connection.reader).await?.responses);
    }
    responses.sort_by_key(|&(id, _)| id);
    Ok([responses.remove(0).1, responses.remove(0).1])
}

/// Exchanges frames with a node until the connection fails or `request_frames` closes.
pub async fn run_connection(
    endpoint: &Endpoint,
    node: NodeId,
    address: &str,
    mut request_frames: mpsc::UnboundedReceiver<RequestFrame>,
    mut handle_frame: impl FnMut(ResponseFrame),
    mut handle_partial_frame: impl FnMut(),
) -> Result<(), ConnectionError> {
    let Connection { principal, version, mut reader, mut writer, .. } =
        endpoint.connect(address, Purpose::Client).await?;
    if principal != Principal::Node(node) {
        return Err(ConnectionError::OtherNode(principal));
    }
    let write_frames = async {
        let mut buffer = Vec::new();
        while let Some(mut frame) = request_frames.recv().await {
            frame.convert_to_version(version);
            buffer.clear();
            encode_into(&frame, &mut buffer);
            writer.write_frame(&buffer).await?;
        }
        Ok(())
    };
    let read_frames = async {
        loop {
            let mut interval_start_time = None;
            // `read_frame` is cancel safe, so each poll can use a new future.
            let frame = poll_fn(|context| {
                let byte_count = reader.count_received_bytes();
                let poll = pin!(read_response_frame(&mut reader)).poll(context);
                if reader.count_received_bytes() > byte_count {
                    let now = Instant::now();
                    if now - *interval_start_time.get_or_insert(now) >= PROGRESS_INTERVAL {
                        interval_start_time = Some(now);
                        handle_partial_frame();
                    }
                }
                poll
            });
            handle_frame(frame.await?);
        }
    };
    tokio::select! {
        result = write_frames => result,
        result = read_frames => result,
    }
}

async fn read_response_frame(reader: &mut FrameReader) -> Result<ResponseFrame, ConnectionError> {
    Ok(decode(&reader.read_frame().await?.ok_or(ConnectionError::Closed)?)?)
}
