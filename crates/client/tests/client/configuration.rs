//! How recent the client's configuration is, while some nodes have a stale one.

use std::ops::Range;

use futures_util::FutureExt;
use mergeledger_client::core::Reply;
use mergeledger_client::{AdminCommand, Client, ClientOptions, ClusterConfig, Consistency};
use mergeledger_protocol::flow::LagState;
use mergeledger_types::{AccountId, AssetId, BlockNumber, NodeId, Role};

use crate::fake_cluster::Fault;
use crate::fake_server::FakeServer;
use crate::harness::{FIRST_NODE, Harness, LinkFault};

/// Gives `FIRST_NODE` the `fault`, and keeps its configuration at the present version.
fn freeze_first_node(server: &FakeServer, fault: Fault) {
    let mut cluster = server.lock_cluster();
    let config = cluster.config.clone();
    cluster.stale_configs.insert(FIRST_NODE, config);
    cluster.faults.insert(FIRST_NODE, fault);
}

#[tokio::test]
async fn current_config_is_not_that_of_a_starting_node_even_while_no_block_is_cut() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    server.wait_for_blocks(2).await;
    server.lock_cluster().is_stalled = true;
    freeze_first_node(&server, Fault::Starting);
    // The later changes fall within the client's minimum interval between refreshes.
    for version in 1..=3 {
        server.lock_cluster().config.version = version;
        assert_eq!(client.get_current_config().await.unwrap().version, version);
    }
}

#[tokio::test]
async fn current_config_is_not_that_of_a_node_that_passes_the_barrier_without_the_cuts() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    freeze_first_node(&server, Fault::Isolated(BlockNumber(0)));
    server.lock_cluster().config.version = 1;
    server.wait_for_blocks(2).await;
    assert_eq!(client.get_current_config().await.unwrap().version, 1);
}

#[tokio::test]
async fn administration_updates_the_cached_config_despite_a_starting_node() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    freeze_first_node(&server, Fault::Starting);
    // The second change falls within the client's minimum interval between refreshes.
    for (id, code) in [(2, "XTS"), (3, "XXX")] {
        let command = AdminCommand::CreateAsset { id: AssetId(id), code: code.into(), scale: 2 };
        client.administer(command).await.unwrap();
        assert_eq!(client.get_cached_config().assets, server.lock_cluster().config.assets);
    }
}

#[tokio::test]
async fn audit_checks_replicas_that_moved_while_the_client_was_idle() {
    let server = FakeServer::start_with_node_count(4).await;
    let client = server.connect_client().await;
    {
        let mut cluster = server.lock_cluster();
        cluster.config.shards.iter_mut().for_each(|shard| shard.replicas[0] = NodeId(4));
        cluster.config.version += 1;
        cluster.faults.insert(NodeId(4), Fault::Diverged);
    }
    let report = client.audit().await.unwrap();
    assert_eq!((report.problems.len(), report.unreachable_nodes), (24, vec![]));
}

#[test]
fn idle_client_survives_the_removal_of_every_replica_that_it_addresses() {
    for removed_nodes in [[1, 2, 3], [4, 5, 6]].map(|nodes| nodes.map(NodeId)) {
        let mut harness = Harness::new(6);
        let config = &mut harness.cluster.config;
        config.nodes.retain(|record| !removed_nodes.contains(&record.id));
        for placement in &mut config.shards {
            placement.replicas = config.nodes.iter().map(|record| record.id).collect();
        }
        config.version += 1;
        harness.link_faults.extend(removed_nodes.map(|node| (node, LinkFault::Killed)));
        let reply = harness
            .run_call(|core, now| core.read_accounts(now, &[AccountId(1)], Consistency::Current));
        assert!(matches!(reply, Ok(Reply::Snapshot(_))), "without {removed_nodes:?}: {reply:?}");
    }
}

/// Nodes 4 to 6 replace nodes 1 to 3. Returns the configuration in the node file of node 4.
fn replace_original_nodes(server: &FakeServer) -> ClusterConfig {
    let mut cluster = server.lock_cluster();
    let node_file_config = select_nodes(&cluster.config, 0..4, 1);
    cluster.config = select_nodes(&cluster.config, 3..6, 9);
    (1..=3).for_each(|node| server.stop_node(NodeId(node)));
    node_file_config
}

/// The first three nodes of `node_range` get all replicas.
fn select_nodes(config: &ClusterConfig, node_range: Range<usize>, version: u64) -> ClusterConfig {
    let mut config =
        ClusterConfig { version, nodes: config.nodes[node_range].to_vec(), ..config.clone() };
    let replicas = config.nodes[..3].iter().map(|record| record.id);
    config.shards.iter_mut().for_each(|shard| shard.replicas = replicas.clone().collect());
    config
}

async fn connect_to_node_4(server: &FakeServer) -> Client {
    let mut profile = server.create_profile(Role::Admin);
    profile.seed_addresses.truncate(1);
    Client::connect(&profile, ClientOptions::default()).await.unwrap()
}

#[tokio::test]
async fn request_for_any_node_reaches_a_node_that_no_known_placement_names() {
    let server = FakeServer::start_with_node_count(6).await;
    let node_file_config = replace_original_nodes(&server);
    server.lock_cluster().stale_configs.insert(NodeId(4), node_file_config);
    server.lock_cluster().faults.insert(NodeId(4), Fault::Starting);
    assert_eq!(connect_to_node_4(&server).await.get_config().await.unwrap().version, 1);
}

#[tokio::test]
async fn seeds_are_queried_again_if_no_known_replica_works() {
    let server = FakeServer::start_with_node_count(6).await;
    let node_file_config = replace_original_nodes(&server);
    server.lock_cluster().stale_configs.insert(NodeId(4), node_file_config.clone());
    server.lock_cluster().faults.insert(NodeId(4), Fault::Starting);
    let profile = server.create_profile(Role::Admin);
    let config = std::mem::replace(&mut server.lock_cluster().config, node_file_config);
    let client = Client::connect(&profile, ClientOptions::default()).await.unwrap();
    server.lock_cluster().config = config;
    assert_eq!(client.get_current_config().await.unwrap().version, 9);
}

/// Raises the cluster's configuration version to 9, and waits until `client` has it without a call.
async fn assert_config_propagates(server: &FakeServer, client: &Client) {
    server.lock_cluster().config.version = 9;
    for _ in 0..1000 {
        if client.get_cached_config().version == 9 {
            return;
        }
        server.wait_for_blocks(1).await;
    }
    panic!("the configuration has version {}, expected 9", client.get_cached_config().version);
}

#[tokio::test]
async fn idle_client_learns_of_added_nodes() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    assert_config_propagates(&server, &client).await;
}

#[tokio::test]
async fn idle_client_learns_of_added_nodes_while_it_probes_a_stopped_node() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    server.stop_node(FIRST_NODE);
    client.get_current_block().await.unwrap();
    // No response to a probe of that call may announce the new version.
    server.wait_for_blocks(10).await;
    assert_config_propagates(&server, &client).await;
}

#[tokio::test]
async fn idle_client_learns_of_added_nodes_while_a_lagging_node_answers_its_pings() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    freeze_first_node(&server, Fault::ExecutionStuck(BlockNumber(0), LagState::Lagging));
    assert_config_propagates(&server, &client).await;
}

#[tokio::test]
async fn confirmed_config_has_a_change_that_the_preferred_node_lacks() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    freeze_first_node(&server, Fault::LeaderUnreachable);
    server.lock_cluster().config.version += 1;
    server.stop_node(NodeId(2));
    for _ in 0..2 {
        let config = client.get_confirmed_config().await.unwrap();
        assert_eq!(config.version, server.lock_cluster().config.version);
        server.lock_cluster().config.version += 1;
    }
}

/// feeds-5. Two of three voters can agree on an old configuration, after one of them was replaced.
#[tokio::test]
async fn confirmed_config_is_not_that_of_an_outdated_majority() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    server.stop_node(NodeId(3));
    freeze_first_node(&server, Fault::LeaderUnreachable);
    {
        let mut cluster = server.lock_cluster();
        let config = cluster.config.clone();
        cluster.stale_configs.insert(NodeId(2), config);
        cluster.faults.insert(NodeId(2), Fault::LeaderUnreachable);
        cluster.config.version += 1;
    }
    let read = client.get_confirmed_config().shared();
    assert_pending(&server, read.clone()).await;
    server.lock_cluster().stale_configs.remove(&NodeId(2));
    server.lock_cluster().faults.remove(&NodeId(2));
    assert_eq!(read.await.unwrap().version, server.lock_cluster().config.version);
}

async fn assert_pending(server: &FakeServer, call: impl Future) {
    tokio::select! {
        _ = call => panic!("the call has returned without a barrier"),
        () = server.wait_for_blocks(20) => {}
    }
}
