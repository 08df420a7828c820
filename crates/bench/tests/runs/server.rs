//! Serves a [`FaultyLedger`] as a one-node cluster, on a loopback port that the system picks.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use mergeledger_client::Profile;
use mergeledger_protocol::client::{RequestFrame, ResponseFrame};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{CertificateAuthority, Connection, Endpoint};
use mergeledger_types::{ClusterId, NodeId, Principal, Role, ShardCount};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::faulty_ledger::{Bug, FaultyLedger};

const BLOCK_INTERVAL: Duration = Duration::from_millis(40);

/// Returns an admin's profile. The server ends with the test's runtime.
pub async fn start_server(bug: Option<Bug>) -> Profile {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let node =
        NodeRecord { id: NodeId(1), row: 0, address: address.clone(), accepts_replicas: true };
    let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
    let credentials = authority.issue_credentials(&Principal::Node(node.id)).unwrap();
    let endpoint = Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap();
    let config = ClusterConfig::new(ClusterId(1), vec![node], 1, ShardCount(1), BLOCK_INTERVAL);
    let ledger = Arc::new(Mutex::new(FaultyLedger::new(config, bug)));
    tokio::spawn(run_blocks(ledger.clone()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if let Ok(connection) = endpoint.accept(stream).await {
                tokio::spawn(serve_connection(ledger.clone(), connection));
            }
        }
    });
    let admin = Principal::Client { name: "bench".into(), role: Role::Admin };
    Profile {
        lineage: None,
        region: None,
        seed_addresses: vec![address],
        credentials: authority.issue_credentials(&admin).unwrap(),
    }
}

async fn run_blocks(ledger: Arc<Mutex<FaultyLedger>>) {
    loop {
        tokio::time::sleep(BLOCK_INTERVAL).await;
        ledger.lock().unwrap().run_block();
    }
}

async fn serve_connection(
    ledger: Arc<Mutex<FaultyLedger>>,
    Connection { mut reader, mut writer, .. }: Connection,
) {
    let (sender, mut receiver) = mpsc::unbounded_channel::<ResponseFrame>();
    tokio::spawn(async move {
        while let Some(frame) = receiver.recv().await {
            _ = writer.write_frame(&encode(&frame)).await;
        }
    });
    while let Ok(Some(frame)) = reader.read_frame().await {
        for (id, request) in decode::<RequestFrame>(&frame).unwrap().requests {
            let sender = sender.clone();
            let reply = move |config: &ClusterConfig, response| {
                let (config_version, responses) = (config.version, vec![(id, response)]);
                _ = sender.send(ResponseFrame {
                    config_version,
                    submit_deadline_micros: 0,
                    lineage: None,
                    flush_slot_count: 4,
                    flush_period: 1,
                    credit: Some(1 << 40),
                    progress: Default::default(),
                    responses,
                });
            };
            ledger.lock().unwrap().handle_request(request, Box::new(reply));
        }
    }
}
