//! Administrative commands whose node falls silent after it has confirmed their change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use mergeledger_client::Profile;
use mergeledger_protocol::client::{Response, ResponseFrame};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{Connection, Credentials, Endpoint, Purpose};
use tokio::net::TcpListener;
use tokio::task::block_in_place;

use crate::harness::{TestCluster, get_stderr};

/// Writes the profile `proxy.toml`, for a proxy of the only node.
async fn start_proxy(cluster: &TestCluster) {
    let [admin, node] = ["admin.toml", "node-1.toml"].map(|name| {
        let credentials = Credentials::load(&cluster.get_directory().join(name)).unwrap();
        Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap()
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut profile = Profile::load(cluster.get_directory().join("admin.toml")).unwrap();
    let node_address = std::mem::replace(&mut profile.seed_addresses[0], address.clone());
    profile.save(cluster.get_directory().join("proxy.toml")).unwrap();
    let is_silent = Arc::new(AtomicBool::new(false));
    tokio::spawn(async move {
        loop {
            let Ok(caller) = node.accept(listener.accept().await.unwrap().0).await else {
                continue;
            };
            let upstream = admin.connect(&node_address, Purpose::Client).await.unwrap();
            tokio::spawn(forward_frames(caller, upstream, address.clone(), Arc::clone(&is_silent)));
        }
    });
}

/// Drops every frame of the node after the one that confirms a command.
async fn forward_frames(
    mut caller: Connection,
    mut upstream: Connection,
    proxy_address: String,
    is_silent: Arc<AtomicBool>,
) {
    let forward_requests = async {
        while let Ok(Some(bytes)) = caller.reader.read_frame().await {
            _ = upstream.writer.write_frame(&bytes).await;
        }
    };
    let forward_responses = async {
        while let Ok(Some(bytes)) = upstream.reader.read_frame().await {
            let mut frame: ResponseFrame = decode(&bytes).unwrap();
            for (_, response) in &mut frame.responses {
                if let Response::Config(config) = response {
                    config.nodes[0].address.clone_from(&proxy_address);
                }
            }
            let is_last = frame.responses.iter().any(|(_, it)| *it == Response::Administered);
            if !is_silent.fetch_or(is_last, Ordering::SeqCst) {
                _ = caller.writer.write_frame(&encode(&frame)).await;
            }
        }
    };
    tokio::select! { () = forward_requests => {}, () = forward_responses => {} }
}

/// onset-1
#[tokio::test(flavor = "multi_thread")]
async fn applied_change_whose_result_is_not_read_exits_with_4() {
    let commands = [
        "cluster set --min-block-interval 50ms",
        "row set-regions north",
        "node add --host 127.0.0.1 --port 1 --http-port 2",
    ];
    let run_case = |arguments: &'static str| async move {
        let cluster = block_in_place(|| TestCluster::start("--nodes 1 --shards 1"));
        start_proxy(&cluster).await;
        let mut command = cluster.create_command(&format!("--timeout 10s {arguments}"));
        let output = block_in_place(|| command.env("MERGELEDGER_PROFILE", "proxy.toml").output());
        let output = output.unwrap();
        assert_eq!(output.status.code(), Some(4), "{arguments}: {output:?}");
        assert!(get_stderr(&output).contains("has taken effect"), "{arguments}: {output:?}");
        block_in_place(|| cluster.run_json(arguments));
    };
    for task in commands.map(|arguments| tokio::spawn(run_case(arguments))) {
        task.await.unwrap();
    }
}
