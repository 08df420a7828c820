//! Each role is refused each action outside it, over HTTP and with a certificate.

use mergeledger_types::{Action, Actions};
use serde_json::{Value, json};

use crate::harness::{TestCluster, get_stderr};
use crate::http_client::HttpClient;

/// In ascending order.
pub const ROLES: [&str; 4] = ["read", "pay", "mint", "admin"];

fn get_rank(role: &str) -> usize {
    ROLES.iter().position(|known| *known == role).unwrap()
}

/// Returns the lowest role, the route and the body of each action. Every ID is new for each `rank`.
fn list_http_actions(rank: usize) -> Vec<(&'static str, String, Value)> {
    let [first, second, third, fourth] = [1, 2, 3, 4].map(|offset| 100 * (rank + 1) + offset);
    let transfer = json!({"type": "transfer", "from": 1, "to": 2, "amount": 1, "asset": 1});
    let mint = json!({"type": "mint", "to": 1, "amount": 1, "asset": 1});
    let burn = json!({"type": "burn", "from": 1, "amount": 1, "asset": 1});
    let single_actions = [
        ("read", "GET /v1/accounts/1", json!({})),
        ("read", "GET /v1/accounts?ids=1,2", json!({})),
        ("read", "GET /v1/assets", json!({})),
        ("read", "GET /v1/payments/known", json!({})),
        ("pay", "POST /v1/payments", transfer.clone()),
        ("pay", "POST /v1/payments/known/cancel", json!({})),
        ("pay", "POST /v1/accounts", json!({"id": first, "asset": 1})),
        ("mint", "POST /v1/payments", mint.clone()),
        ("mint", "POST /v1/payments", burn.clone()),
        ("admin", "POST /v1/accounts", json!({"id": second, "asset": 1, "floor": -1})),
        ("admin", "PATCH /v1/accounts/2", json!({"debits_frozen": true})),
    ];
    let batch_operations = [
        ("pay", transfer),
        ("pay", json!({"type": "cancel"})),
        ("pay", json!({"type": "create_account", "account": third, "asset": 1})),
        ("mint", mint),
        ("mint", burn),
        ("admin", json!({"type": "create_account", "account": fourth, "asset": 1, "floor": -1})),
        ("admin", json!({"type": "update_account", "account": 2, "floor": -1})),
    ];
    let batch_actions =
        batch_operations.into_iter().enumerate().map(|(index, (role, mut operation))| {
            operation["id"] = format!("batch-{rank}-{index}").into();
            (role, "POST /v1/operations", json!({"operations": [operation]}))
        });
    let actions = single_actions.into_iter().chain(batch_actions);
    actions.map(|(role, route, body)| (role, route.to_owned(), body)).collect()
}

pub fn assert_token_has_role(http: &HttpClient, role: &str) {
    let rank = get_rank(role);
    for (index, (required_role, route, body)) in list_http_actions(rank).into_iter().enumerate() {
        let reply = http.send_request(&route, Some(&format!("single-{rank}-{index}")), &body);
        if rank < get_rank(required_role) {
            reply.assert_problem(403, "forbidden");
        } else {
            assert!(matches!(reply.status, 200 | 201), "{role}: {route} {body}: {reply:?}");
        }
    }
}

/// Uses the profile `name`. The role `admin` revokes the token `admin`, and freezes account 2.
pub fn assert_certificate_has_role(cluster: &TestCluster, name: &str, role: &str) {
    let rank = get_rank(role);
    cluster.write_file("mint.csv", "id,kind,to,amount,asset\nimported,mint,1,1,1\n");
    for (required_role, arguments) in [
        ("read", "account get 1"),
        ("read", "payment get known"),
        ("read", "export balances"),
        ("read", "export payments"),
        ("pay", "pay --from 1 --to 2 --amount 1"),
        ("pay", "payment cancel unused"),
        ("pay", &format!("account create 1{rank} --asset 1")),
        ("mint", "mint --to 1 --amount 1"),
        ("mint", "burn --from 1 --amount 1"),
        ("mint", "import payments mint.csv --expected-total 1"),
        ("admin", "account create 20 --asset 1 --floor -1"),
        ("admin", "account update 2 --floor -1"),
        ("admin", "account freeze 2"),
        ("admin", "asset create --id 2 --code EUR --scale 2"),
        ("admin", "token create --name other --role admin"),
        ("admin", "token revoke admin"),
        ("admin", "certificate revoke test-other --unlisted"),
    ] {
        let is_allowed = rank >= get_rank(required_role);
        let arguments = format!("--profile {name}.toml {arguments}");
        let text = cluster.run_text(&arguments, if is_allowed { 0 } else { 1 });
        assert!(is_allowed || text.contains("role"), "{arguments} printed {text}");
    }
}

fn start_funded_cluster() -> TestCluster {
    let cluster = TestCluster::start("--block-interval 50ms");
    cluster.import_accounts([(1, 1000), (2, 0)]);
    cluster.run_json("pay --from 1 --to 2 --amount 1 --id known");
    cluster
}

#[test]
fn token_works_within_its_role_until_revoked() {
    let cluster = start_funded_cluster();
    let gateways = [0, 1, 2].map(|node_index| HttpClient::new(&cluster, node_index));
    for (rank, role) in ROLES.into_iter().enumerate() {
        let created = cluster.run_json(&format!("token create --name test-{role} --role {role}"));
        let token = created["token"].as_str().unwrap();
        let http = gateways[rank % 3].with_token(token);
        assert_token_has_role(&http, role);
        cluster.run_json(&format!("token revoke test-{role}"));
        for gateway in &gateways {
            gateway
                .with_token(token)
                .get_path("/v1/accounts/1")
                .assert_problem(401, "invalid_token");
        }
        assert!(
            (1..=3).all(|node| !cluster.read_file(&format!("node-{node}.log")).contains(token))
        );
    }
    for (_, route, body) in list_http_actions(ROLES.len()) {
        gateways[0]
            .with_token("")
            .send_request(&route, None, body)
            .assert_problem(401, "missing_token");
    }
    // Three roles made two transfers each, and their mints and burns cancel out.
    assert_eq!((gateways[0].get_balance(1), gateways[0].get_balance(2)), (993, 7));
    cluster.run_text("token revoke misspelled", 1);
}

#[test]
fn certificate_works_only_within_its_role() {
    let cluster = start_funded_cluster();
    for role in ROLES {
        cluster.run_json(&format!("certificate issue --name test-{role} --role {role}"));
        assert_certificate_has_role(&cluster, &format!("test-{role}"), role);
    }
    cluster.run_json("certificate issue --name test-pay --role pay --output second.toml");
    let text =
        cluster.run_text("certificate issue --name test-pay --role admin --output third.toml", 1);
    assert!(text.contains("exists with another role"), "{text}");
}

#[test]
fn credentials_of_another_cluster_are_rejected() {
    let (cluster, other_cluster) =
        (TestCluster::start("--nodes 1"), TestCluster::start("--nodes 1"));
    let other_token = HttpClient::new(&other_cluster, 0).token;
    let reply = HttpClient::new(&cluster, 0).with_token(&other_token).get_path("/v1/assets");
    reply.assert_problem(401, "invalid_token");

    let mut profile: toml::Table = other_cluster.read_file("admin.toml").parse().unwrap();
    let own_profile: toml::Table = cluster.read_file("admin.toml").parse().unwrap();
    profile["seed_addresses"] = own_profile["seed_addresses"].clone();
    cluster.write_file("other.toml", profile.to_string());
    assert!(cluster.run_text("--profile other.toml token list", 1).contains("cluster"));
}

/// `scopes.rs` tries every action on one subcommand of each group.
#[test]
fn administrative_commands_need_the_action_admin() {
    let cluster =
        TestCluster::start("--shards 4 --block-interval 50ms --archive archive --indexer");
    let actions = Action::ALL.into_iter().filter(|&action| action != Action::Admin);
    let actions = actions.fold(Actions::default(), Actions::add_action);
    cluster.run_json(&format!("certificate issue --name other --actions {actions}"));
    let indexer = cluster.get_health()["indexer"]["indexers"][0]["address"].take();
    let events = cluster.run_json("audit-log");
    for arguments in [
        "backup create",
        "backup recreate",
        "backup seal",
        "archive declare-gone",
        "node add --host 127.0.0.1 --port 9000 --http-port 9001",
        "node remove 3",
        "node declare-lost 3",
        "row set-regions east west north",
        "token revoke admin",
        "certificate revoke pay",
        "authority add",
        &format!("indexer --unregister {}", indexer.as_str().unwrap()),
    ] {
        let output = cluster.run_command(&format!("--profile other.toml {arguments}"));
        assert_eq!(output.status.code(), Some(1), "{arguments}: {output:?}");
        assert!(get_stderr(&output).contains("admin"), "{arguments}: {output:?}");
    }
    assert_eq!(cluster.run_json("audit-log"), events);
    assert_eq!(cluster.get_health()["state"], "healthy");
    cluster.run_json("backup create");
}

#[test]
fn bench_stops_at_a_missing_action_or_range() {
    let cluster = TestCluster::start("--nodes 1 --shards 4 --block-interval 50ms");
    let bench = "bench --quiet --workload peak --accounts 1000 --rate 100 --duration 1s";
    let actions = "read,transfer,create_account,set_limits,mint";
    for (name, options) in [
        ("payer", "--role pay".to_owned()),
        ("debtor", format!("--actions {actions} --debit-accounts 1 --namespace a")),
    ] {
        cluster.run_json(&format!("certificate issue --name {name} {options}"));
        cluster.run_text(&format!("--profile {name}.toml {bench}"), 1);
        let is_commit =
            |row: &Value| row["status"] == "committed" && row["type"] != "create_account";
        assert!(!cluster.run_json_lines("export payments", 0).iter().any(is_commit), "{options}");
    }
    cluster.run_json(bench);
}
