//! The connections to one indexer.

use std::sync::Mutex;
use std::time::Duration;

use mergeledger_protocol::index::{IndexRejection, IndexRequest, IndexResponse};
use mergeledger_protocol::{decode, encode};
use mergeledger_transport::Connection;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Client;

/// Further concurrent reads wait for a connection.
const MAX_CONNECTION_COUNT: usize = 128;
/// Further reads that wait for a block hold no connection, and poll the indexer.
const MAX_WAITING_CONNECTION_COUNT: usize = MAX_CONNECTION_COUNT / 2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type ExchangeError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct ConnectionPool {
    address: String,
    connection_permits: Semaphore,
    waiting_permits: Semaphore,
    idle_connections: Mutex<Vec<Connection>>,
}

impl ConnectionPool {
    pub fn new(address: String) -> Self {
        Self {
            address,
            connection_permits: Semaphore::new(MAX_CONNECTION_COUNT),
            waiting_permits: Semaphore::new(MAX_WAITING_CONNECTION_COUNT),
            idle_connections: Mutex::default(),
        }
    }

    /// `request.wait_time` counts from `start_time`.
    pub async fn wait_for_response(
        &self,
        client: &Client,
        request: IndexRequest,
        start_time: Instant,
    ) -> Result<IndexResponse, ExchangeError> {
        let get_remaining_time = || request.wait_time.saturating_sub(start_time.elapsed());
        loop {
            let permit = self.waiting_permits.try_acquire();
            let wait_time = if permit.is_ok() { get_remaining_time() } else { Duration::ZERO };
            let frame = encode(&IndexRequest { wait_time, ..request });
            match self.send_request(client, &frame).await? {
                Err(IndexRejection::Behind { .. } | IndexRejection::Store(_))
                    if permit.is_err() && !get_remaining_time().is_zero() =>
                {
                    sleep(POLL_INTERVAL.min(get_remaining_time())).await;
                }
                response => return Ok(response),
            }
        }
    }

    async fn send_request(
        &self,
        client: &Client,
        request: &[u8],
    ) -> Result<IndexResponse, ExchangeError> {
        let _permit = self.connection_permits.acquire().await?;
        loop {
            let idle_connection = self.idle_connections.lock().expect("no holder panics").pop();
            let (is_reused, mut connection) = match idle_connection {
                Some(connection) => (true, connection),
                None => (false, client.get_endpoint().connect_to_host(&self.address).await?),
            };
            if client.get_cached_config().is_certificate_revoked(&connection.principal) {
                return Err("its certificate is revoked".into());
            }
            match exchange_frames(&mut connection, request).await {
                Ok(response) => {
                    self.idle_connections.lock().expect("no holder panics").push(connection);
                    return Ok(response);
                }
                // The indexer closes idle connections.
                Err(_) if is_reused => {}
                Err(error) => return Err(error),
            }
        }
    }
}

async fn exchange_frames(
    connection: &mut Connection,
    request: &[u8],
) -> Result<IndexResponse, ExchangeError> {
    connection.writer.write_frame(request).await?;
    let frame = connection.reader.read_frame().await?.ok_or("it closed the connection")?;
    Ok(decode(&frame)?)
}
