//! `mergeledger node`, and re-replication.

use std::fs::{self, File};
use std::net::TcpListener;

use mergeledger_client::{AdminCommand, ClientError};
use mergeledger_types::NodeId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    BackgroundProcess, RecordedLoad, TestCluster, get_stderr, parse_output, wait_until,
};
use crate::http_client::HttpClient;

fn add_node(cluster: &TestCluster) -> Value {
    add_node_with_options(cluster, "")
}

/// Adds a node on free ports, and returns the output of `node add`.
fn add_node_with_options(cluster: &TestCluster, options: &str) -> Value {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [port, http_port] = listeners.each_ref().map(|socket| socket.local_addr().unwrap().port());
    cluster.run_json(&format!(
        "node add --host 127.0.0.1 --port {port} --http-port {http_port} --worker-count 1 {options}"
    ))
}

fn start_node(cluster: &TestCluster, id: u32) -> BackgroundProcess {
    let log = File::create(cluster.get_directory().join(format!("node-{id}.log"))).unwrap();
    BackgroundProcess::spawn(cluster.create_command(&format!("start node-{id}.toml")).stderr(log))
}

/// Returns the ID and the serving replica count of each reachable node.
fn get_replica_counts(cluster: &TestCluster) -> Vec<(u32, u32)> {
    let statuses = cluster.get_node_statuses();
    statuses.iter().map(|status| (status.node.0, status.serving_replica_count)).collect()
}

/// Counts the reachable nodes whose `waiting_for` contains `expected`.
fn count_waiting_nodes(cluster: &TestCluster, expected: &str) -> usize {
    let statuses = cluster.get_node_statuses();
    let reasons = statuses.iter().filter_map(|status| status.sequencer.waiting_for.as_ref());
    reasons.filter(|reason| reason.contains(expected)).count()
}

#[test]
fn node_is_added_and_another_removed_under_load() {
    let cluster = TestCluster::start("--shards 12");
    let load = RecordedLoad::start(&cluster, "peak", 12);
    let added = add_node(&cluster);
    assert_eq!((&added["id"], &added["row"]), (&4.into(), &0.into()));
    let new_node = start_node(&cluster, 4);

    wait_until("replicas are balanced", || {
        get_replica_counts(&cluster) == [(1, 6), (2, 12), (3, 12), (4, 6)]
    });
    cluster.run_json("node wait");
    cluster.run_json("node remove 1");
    wait_until("node 4 serves its row", || {
        get_replica_counts(&cluster) == [(2, 12), (3, 12), (4, 12)]
    });
    load.assert_promises_hold();

    let error = get_stderr(&cluster.run_command("node remove 1"));
    assert!(error.contains("has no node 1"), "{error}");
    new_node.send_signal(Signal::TERM);
    assert!(new_node.wait_for_output().status.success());
}

#[test]
fn replaced_founders_with_empty_data_directories_start_no_second_ledger() {
    let cluster = TestCluster::start("--shards 12");
    cluster.run_json("account create 7 --asset 1");
    let mint_arguments = "mint --to 7 --amount 500 --asset 1 --id funding";
    let expected_block = cluster.run_json(mint_arguments)["block"].take();
    let _replacements = [(1, 4), (2, 5)].map(|(founder, replacement)| {
        add_node_with_options(&cluster, &format!("--row {}", founder - 1));
        let process = start_node(&cluster, replacement);
        cluster.run_json(&format!("node remove {founder}"));
        process
    });
    cluster.run_json("local stop --directory .");
    let mut founders = [1, 2, 3].map(|id| {
        fs::remove_dir_all(cluster.get_data_directory(NodeId(id))).unwrap();
        start_node(&cluster, id)
    });

    // The profile's seed addresses are those of the three founders.
    wait_until("node 3 has rejoined", || {
        get_replica_counts(&cluster) == [(3, 12), (4, 12), (5, 12)]
    });
    assert_eq!(cluster.run_json(mint_arguments)["block"], expected_block);
    let report = cluster.audit_reachable_nodes("--from-block 1");
    assert_eq!(report["assets"][0]["balance_sum"], "500");
    assert_eq!([&report["ids"]["operation_count"], &report["ids"]["duplicate_count"]], [2, 0]);
    for (id, founder) in [1, 2].into_iter().zip(&mut founders) {
        wait_until("the removed founder exits", || !founder.is_running());
        assert!(cluster.read_file(&format!("node-{id}.log")).contains("has been removed"));
    }
}

#[test]
fn node_wait_waits_for_an_added_node_to_start() {
    let cluster = TestCluster::start("--shards 12");
    add_node(&cluster);
    let log_path = cluster.get_directory().join("wait.log");
    let mut command = cluster.create_command("--json --timeout 2m node wait");
    let process = BackgroundProcess::spawn(command.stderr(File::create(&log_path).unwrap()));
    wait_until("`node wait` names node 4", || {
        fs::read_to_string(&log_path).unwrap().contains("unreachable node(s) 4;")
    });

    let _new_node = start_node(&cluster, 4);
    assert_eq!(parse_output(process.wait_for_output())["pending_move_count"], 0);
    wait_until("replicas are balanced", || {
        get_replica_counts(&cluster) == [(1, 6), (2, 12), (3, 12), (4, 6)]
    });
}

#[test]
fn node_wait_fails_for_a_replaced_node_until_it_is_removed() {
    let cluster = TestCluster::start("--nodes 6 --shards 12 --rereplication-timeout 3s");
    cluster.kill_node(NodeId(1));
    wait_until("status reports that node 1 is replaced", || {
        let health = cluster.get_health();
        health["pending_move_count"] == 0 && health["unreachable_destinations"] == json!([1])
    });
    let output = cluster.run_command("--timeout 5s node wait");
    assert_eq!(output.status.code(), Some(1));
    let expected = "no replica could move for 5s: replicas cannot move to unreachable node(s) 1;";
    assert!(get_stderr(&output).contains(expected), "{output:?}");

    cluster.run_json("node remove 1");
    cluster.run_json("node wait");
}

#[test]
fn recovery_without_quorum_waits_until_node_is_declared_lost() {
    let cluster = TestCluster::start("--shards 12");
    cluster.run_json("account create 7 --asset 1");
    cluster.run_json("mint --to 7 --amount 500");
    cluster.run_json("local stop --directory .");
    fs::remove_dir_all(cluster.get_data_directory(NodeId(3))).unwrap();
    let _nodes = [1, 2].map(|id| start_node(&cluster, id));
    wait_until("status names the missing node", || {
        let health = cluster.get_health();
        health["state"] == "unavailable" && health["waiting_for"].to_string().contains('3')
    });
    let output = cluster.run_command("--timeout 5s node wait");
    assert!(get_stderr(&output).contains("for 5s: the cluster is unavailable"), "{output:?}");
    cluster.run_json("node declare-lost 3");
    wait_until("the ledger serves", || cluster.get_health()["state"] == "degraded");
    assert_eq!(cluster.audit_reachable_nodes("")["assets"][0]["balance_sum"], "500");
}

#[test]
fn loss_declaration_survives_the_restart_of_the_node_that_accepted_it() {
    let cluster = TestCluster::start("--nodes 5 --rows 5 --shards 3");
    cluster.run_json("local stop --directory .");
    let wait_for_reason = |expected: &str| {
        wait_until(expected, || count_waiting_nodes(&cluster, expected) == 3);
    };
    let [first_node, second_node, _third_node] = [1, 2, 3].map(|id| start_node(&cluster, id));
    wait_for_reason("an answer from nodes 4, 5:");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        // Node 1 is in row 0, so it gets the first attempt.
        let client = cluster.connect_client_to_row(Some(0)).await;
        client.administer(AdminCommand::DeclareNodeLost(NodeId(4))).await.unwrap();
    });
    drop((first_node, second_node));
    let _restarted_nodes = [1, 2].map(|id| start_node(&cluster, id));
    wait_for_reason("an answer from node 5:");
    cluster.run_json("node declare-lost 5");
    wait_until("the ledger serves", || cluster.get_health()["state"] == "degraded");
}

/// Until it has a quorum, node 1 knows only its node file, which lacks the asset and the token.
#[test]
fn commands_do_not_answer_from_the_configuration_of_a_starting_node() {
    let cluster = TestCluster::start("--shards 12");
    cluster.run_json("token create --name shop --role pay");
    cluster.write_file("accounts.csv", "id,asset\n7,XTS\n");
    cluster.run_json("local stop --directory .");
    let _node = start_node(&cluster, 1);
    wait_until("node 1 answers", || cluster.get_node_statuses().len() == 1);
    for arguments in [
        "token list",
        "token revoke shop",
        "asset list",
        "account create 7 --asset XTS",
        "import accounts accounts.csv",
    ] {
        let text = cluster.run_text(&format!("--timeout 1s {arguments}"), 1);
        assert!(text.contains(&ClientError::Timeout.to_string()), "{arguments} printed {text}");
    }
}

/// Nodes 1 and 2 share shards, and three of five voters remain.
#[test]
fn token_is_revoked_while_a_lost_shard_halts_the_ledger_and_its_waiting_payment_is_dropped() {
    let cluster = TestCluster::start("--nodes 6 --shards 12");
    cluster.run_json("account create 1 --asset 1");
    let token = cluster.run_json("token create --name shop --role mint")["token"].take();
    let http = HttpClient::new(&cluster, 5).with_token(token.as_str().unwrap());
    [1, 2].into_iter().for_each(|id| cluster.kill_node(NodeId(id)));
    wait_until("the cuts have stopped for so long that no node serves", || {
        get_replica_counts(&cluster) == [(3, 0), (4, 0), (5, 0), (6, 0)]
    });
    let mint = json!({"id": "late", "type": "mint", "to": 1, "amount": 5, "asset": 1});
    std::thread::scope(|scope| {
        let payment = scope.spawn(|| http.send_request("POST /v1/payments", None, mint));
        http.get_path("/v1/assets").expect_status(200);
        cluster.run_json("token revoke shop");
        http.get_path("/v1/assets").assert_problem(401, "invalid_token");
        cluster.restart_nodes();
        let reply = payment.join().unwrap();
        assert!([401, 503].contains(&reply.status), "{reply:?}");
    });
    assert_eq!(HttpClient::new(&cluster, 5).get_balance(1), 0);
}

/// The disks of node 1, an emptied voter, and of node 6, which is no voter, lack the revocation.
#[test]
fn revoked_certificate_cannot_declare_a_node_lost_during_a_recovery() {
    let cluster = TestCluster::start("--nodes 6 --shards 12");
    cluster.run_json("certificate issue --name former --role admin");
    cluster.run_json("certificate revoke former");
    cluster.run_json("local stop --directory .");
    fs::remove_dir_all(cluster.get_data_directory(NodeId(1))).unwrap();

    // Two of five voters cannot know every revocation, so no certificate is accepted.
    let _minority = [1, 2, 6].map(|id| start_node(&cluster, id));
    wait_until("the minority answers", || cluster.get_node_statuses().len() == 3);
    for profile in ["former.toml", "admin.toml"] {
        let command = format!("--profile {profile} --timeout 2s node declare-lost 4");
        let output = cluster.run_command(&command);
        // The disks of some nodes have the revocation. A timeout is an unknown outcome.
        let is_revoked = profile == "former.toml" && get_stderr(&output).contains("revoked");
        assert_eq!(output.status.code(), Some(if is_revoked { 1 } else { 4 }), "{output:?}");
    }

    let _others = [3, 5].map(|id| start_node(&cluster, id));
    let is_waiting_for_node_4 = || count_waiting_nodes(&cluster, "an answer from node 4:") == 5;
    wait_until("every node waits for node 4", is_waiting_for_node_4);
    // Each run selects a node at random.
    for _ in 0..20 {
        let output = cluster.run_command("--profile former.toml node declare-lost 4");
        assert!(get_stderr(&output).contains("revoked"), "{output:?}");
    }
    wait_until("every node still waits for node 4", is_waiting_for_node_4);
    cluster.run_json("node declare-lost 4");
    wait_until("the ledger serves", || cluster.get_health()["state"] == "degraded");
}

#[test]
fn replicas_of_killed_node_are_restored_before_another_row_loses_a_node() {
    let cluster = TestCluster::start("--nodes 6 --shards 12 --rereplication-timeout 3s");
    RecordedLoad::start(&cluster, "peak", 3).assert_promises_hold();
    let totals = cluster.audit_reachable_nodes("")["assets"].take();

    // Nodes 1 and 2 share shards, which lose their majority unless node 4 takes over from node 1.
    cluster.kill_node(NodeId(1));
    wait_until("node 4 serves its row, and node 1 is no voter", || {
        get_replica_counts(&cluster) == [(2, 6), (3, 6), (4, 12), (5, 6), (6, 6)]
            && cluster.get_node_statuses().iter().all(|status| {
                let sequencer = &status.sequencer;
                !sequencer.voters.contains(&NodeId(1)) && sequencer.waiting_for.is_none()
            })
    });
    cluster.kill_node(NodeId(2));
    assert_eq!(cluster.audit_reachable_nodes("")["assets"], totals);
    cluster.run_json("account create 7 --asset 1");
    cluster.run_json("mint --to 7 --amount 500");
    wait_until("node 5 serves its row", || {
        get_replica_counts(&cluster) == [(3, 6), (4, 12), (5, 12), (6, 6)]
    });
    cluster.audit_reachable_nodes("");
}

#[test]
fn emptied_voter_that_knows_only_removed_nodes_recovers_with_the_others() {
    let cluster = TestCluster::start("--shards 12");
    cluster.run_json("account create 7 --asset 1");
    cluster.run_json("mint --to 7 --amount 500");
    let nodes = [4, 5, 6].map(|id| {
        assert_eq!(add_node(&cluster)["id"], id);
        start_node(&cluster, id)
    });
    // The node file of node 4 predates nodes 5 and 6, and the profile predates all three.
    cluster.run_json("certificate issue --name successor --role admin");
    let directory = cluster.get_directory();
    fs::rename(directory.join("successor.toml"), directory.join("admin.toml")).unwrap();
    for id in 1..=3 {
        cluster.run_json(&format!("node remove {id}"));
    }
    cluster.wait_until_healthy();

    drop(nodes);
    cluster.run_json("local stop --directory .");
    fs::remove_dir_all(directory.join("node-4/data")).unwrap();
    let _nodes = [4, 5, 6].map(|id| start_node(&cluster, id));
    cluster.assert_audit_passes();
    assert_eq!(cluster.audit_reachable_nodes("")["assets"][0]["balance_sum"], "500");
}
