//! Keeps the directories of a ledger that 0.4.0 has locked for `backup replay` usable by that release.

use std::{sync::Arc, time::Duration};

use mergeledger_node::NodeError;
use mergeledger_protocol::client::{Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::{config::NodeRecord, decode, encode, status::NodeStatus};
use mergeledger_sequencer::Sequencer;
use mergeledger_storage::{Disk, StorageError};
use mergeledger_transport::{Connection, Endpoint, Purpose};
use mergeledger_types::NodeId;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::listener::{accept_stream, bind_listener};
use crate::{NodeFile, ServerError};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// As in 0.4.0. A node that was added after the restore has the origin in its node file instead.
const RESTORE_FILE_NAME: &str = "restore";

/// A majority of the voters stores the lock, and each of them fails before it listens. So a node of a
/// restored ledger changes no file until a majority of the voters accepts this release's protocol.
/// Because its list of voters may be outdated, a node that follows a leader also ends the wait.
pub(crate) async fn check_replay_lock(
    file: &NodeFile,
    disk: Arc<dyn Disk>,
    endpoint: &Endpoint,
) -> Result<(), ServerError> {
    let nodes = Sequencer::check_replay_lock(disk.clone(), file.id).map_err(NodeError::from)?;
    let Some(nodes) = nodes.filter(|nodes| nodes.iter().any(|node| node.1)) else { return Ok(()) };
    let restore_files = disk.list_files(RESTORE_FILE_NAME).map_err(StorageError::from);
    if restore_files.map_err(NodeError::from)?.is_empty() && file.genesis.origin.is_none() {
        return Ok(());
    }
    let listener = bind_listener(file.listen_address)?;
    tracing::info!("waiting for a majority of upgraded voters before changing the data directory");
    tokio::select! {
        () = wait_for_voters(file.id, nodes, endpoint) => Ok(()),
        () = accept_handshakes(listener, endpoint.clone()) => unreachable!("it never returns"),
    }
}

/// Each of `nodes` is paired with whether it is a voter.
async fn wait_for_voters(own_id: NodeId, nodes: Vec<(NodeRecord, bool)>, endpoint: &Endpoint) {
    let quorum_size = nodes.iter().filter(|(_, is_voter)| *is_voter).count() / 2 + 1;
    // Each attempt returns the number of voters that it stands for.
    let mut attempts = JoinSet::new();
    for (node, is_voter) in nodes {
        let endpoint = endpoint.clone();
        if is_voter && node.id == own_id {
            attempts.spawn(async { 1 });
            continue;
        } else if is_voter {
            let (endpoint, address) = (endpoint.clone(), node.address.clone());
            attempts.spawn(async move {
                connect_with_retries(&endpoint, &address).await;
                1
            });
        }
        attempts.spawn(async move {
            wait_for_leader(&endpoint, &node.address).await;
            quorum_size
        });
    }
    let mut voter_count = 0;
    while voter_count < quorum_size
        && let Some(result) = attempts.join_next().await
    {
        voter_count += result.expect("an attempt does not panic");
    }
}

/// Shows the other nodes that this one stores no lock, and serves nothing.
async fn accept_handshakes(listener: TcpListener, endpoint: Endpoint) {
    loop {
        let ((stream, _), endpoint) = (accept_stream(&listener).await, endpoint.clone());
        tokio::spawn(async move { endpoint.accept(stream).await.map(drop) });
    }
}

async fn connect_with_retries(endpoint: &Endpoint, address: &str) -> Connection {
    loop {
        match endpoint.connect(address, Purpose::Client).await {
            Ok(connection) => return connection,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// Returns once the node at `address` follows a leader.
async fn wait_for_leader(endpoint: &Endpoint, address: &str) {
    loop {
        let connection = connect_with_retries(endpoint, address).await;
        if let Ok(Some(status)) = timeout(STATUS_TIMEOUT, read_status(connection)).await
            && status.sequencer.leader.is_some()
        {
            return;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub(crate) async fn read_status(mut connection: Connection) -> Option<Box<NodeStatus>> {
    let frame = RequestFrame { requests: vec![(0, Request::GetStatus)], ..RequestFrame::default() };
    connection.writer.write_frame(&encode(&frame)).await.ok()?;
    let frame: ResponseFrame = decode(&connection.reader.read_frame().await.ok()??).ok()?;
    let (_, Response::Status(status)) = frame.responses.into_iter().next()? else { return None };
    Some(status)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS};
    use mergeledger_transport::CertificateAuthority;
    use mergeledger_types::{ClusterId, Principal};

    use super::*;

    /// Nodes 1 to 3 are voters. Node 1 has missed the lock, and node 4 has an empty directory.
    #[tokio::test]
    async fn wait_ends_only_with_a_majority_of_the_voters() {
        let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
        let create_endpoint = |id| {
            let credentials = authority.issue_credentials(&Principal::Node(NodeId(id))).unwrap();
            Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap()
        };
        let (mut nodes, mut listeners) = (Vec::new(), Vec::new());
        for id in 1..=5 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let record = NodeRecord { id: NodeId(id), row: 0, address, accepts_replicas: true };
            nodes.push((record, id <= 3));
            listeners.push(Some(listener));
        }
        let mut start_node = |id: u32| {
            let listener = listeners[id as usize - 1].take().unwrap();
            tokio::spawn(accept_handshakes(listener, create_endpoint(id)));
        };
        let endpoints = [1, 5].map(create_endpoint);
        let mut voter_wait = pin!(wait_for_voters(NodeId(1), nodes.clone(), &endpoints[0]));
        let mut other_wait = pin!(wait_for_voters(NodeId(5), nodes, &endpoints[1]));

        [1, 4, 5].into_iter().for_each(&mut start_node);
        tokio::select! {
            () = &mut voter_wait => panic!("node 1 proceeds with 1 of 3 voters"),
            () = &mut other_wait => panic!("node 5 proceeds with 1 of 3 voters"),
            () = sleep(4 * RETRY_INTERVAL) => {}
        }
        start_node(2);
        let waits = async { tokio::join!(voter_wait, other_wait) };
        timeout(Duration::from_secs(60), waits).await.expect("2 of 3 voters end the wait");
    }
}
