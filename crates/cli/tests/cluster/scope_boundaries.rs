//! Scopes against callers that send their own binary requests, or that wait for a paused node.

use std::io::Read;
use std::time::{Duration, Instant};

use mergeledger_protocol::batch::{encode_batches, replace_batch_actor};
use mergeledger_protocol::client::{
    Answer, OperationResult, Query, REVOCATION_LEASE, Rejection, Request, Response,
};
use mergeledger_types::{
    AccountId, ActorId, AssetId, BlockNumber, Body, Expiry, Hold, Leg, Namespace, NodeId,
    Operation, ParentState, PaymentId, RefusalReason, Settlement, SettlementAction,
    SettlementRange, ShardId,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::http_client::HttpClient;
use crate::raw_connection::{RawConnection, create_query};
use crate::scopes::{commit_payment, create_hold, create_token};

/// Every raw request names the only shard.
fn start_cluster(options: &str, accounts: &[u64]) -> (TestCluster, HttpClient) {
    let cluster = TestCluster::start(&format!("--shards 1 --block-interval 20ms {options}"));
    cluster.import_accounts(accounts.iter().map(|&id| (id, 1_000_000_000)));
    let admin = HttpClient::new(&cluster, 0);
    (cluster, admin)
}

/// Creates a certificate and a token with the name and the namespace `name`.
fn create_credentials(cluster: &TestCluster, name: &str, options: &str) -> HttpClient {
    let options = format!("--role pay --namespace {name} {options}");
    cluster.run_json(&format!("certificate issue --name {name} {options}"));
    create_token(cluster, name, &options)
}

fn derive_ledger_id(namespace: &str, id: u128) -> PaymentId {
    namespace.parse::<Namespace>().unwrap().derive_ledger_id(PaymentId(id))
}

/// The batch has a column of actors also if `actor` is [`ActorId::NONE`].
fn create_submission(operation: Operation, actor: ActorId) -> Request {
    let mut bytes = Vec::new();
    encode_batches(&[operation].into_iter().collect(), &mut bytes);
    Request::Submit { shard: ShardId(0), batch: replace_batch_actor(&bytes, actor).unwrap().into() }
}

/// The certificate and the token `shop` can read the legs 1 and 2 of the returned payment.
fn start_with_split_payment() -> (TestCluster, HttpClient, PaymentId) {
    let (cluster, _) = start_cluster("--nodes 1", &[1, 2, 3, 10, 20]);
    let token = create_credentials(&cluster, "shop", "--debit-accounts 10 --read-accounts 10");
    create_credentials(&cluster, "other", "");
    let id = derive_ledger_id("other", 7);
    cluster.run_json(&format!(
        "--profile other.toml pay --id {id} --from 1 --to 20 --amount 100 --leg 2:10:9000 --leg 3:10:50"
    ));
    (cluster, token, id)
}

/// scopes-4.
#[test]
fn lookups_and_the_feed_have_the_ledger_index_of_each_visible_leg() {
    let (cluster, token, id) = start_with_split_payment();
    cluster.run_json("hold --id h --from 1 --to 20 --amount 900 --expires-in-seconds 900");
    cluster.run_json("payment capture h --key c --extra-leg 20:10:5");
    let feed = token.get_path("/v1/feed").expect_status(200);
    let [.., row, capture] = &feed["operations"].as_array().unwrap()[..] else { panic!("{feed}") };
    assert_eq!(json!([capture["legs"][0]["leg"], capture["amount"]]), json!([1, null]));
    let lookup = token.get_path(&format!("/v1/payments/{id}")).expect_status(200);
    let output = cluster.run_json(&format!("--profile shop.toml payment get {id}"));
    for payment in [row, &lookup, &output] {
        assert_eq!([&payment["legs"][0]["leg"], &payment["legs"][1]["leg"]], [1, 2], "{payment}");
    }
}

/// scopes-4.
#[test]
fn export_has_the_ledger_index_of_each_printed_leg() {
    let (cluster, ..) = start_with_split_payment();
    for (command, expected) in [
        ("--profile shop.toml export payments", &["1", "2"][..]),
        ("--profile shop.toml export payments --account 3", &["2"]),
        ("export payments --account 10", &["1", "2"]),
    ] {
        let row = cluster.run_json_lines(command, 0).pop().unwrap();
        let indices = row["legs"].as_array().unwrap().iter().map(|leg| leg["leg"].to_string());
        assert_eq!(Vec::from_iter(indices), expected, "{command}");
        let text = cluster.run_text(command, 0);
        let lines = text.lines().filter(|it| it.starts_with("id,") || it.contains(",transfer,"));
        let column = Vec::from_iter(lines.map(|line| line.rsplit(',').next().unwrap()));
        assert_eq!(column, [&["leg"], expected].concat(), "{command}");
    }
}

/// scopes-4.
#[test]
fn listed_settlement_has_the_ledger_index_of_each_visible_leg() {
    let (cluster, ..) = start_with_split_payment();
    let hold = derive_ledger_id("other", 8);
    cluster.run_json(&format!(
        "hold --id {hold} --from 1 --to 10 --amount 900 --expires-in-seconds 900"
    ));
    cluster
        .run_json(&format!("payment capture {hold} --key c --extra-leg 2:3:5 --extra-leg 10:20:7"));
    let list = cluster.run_json(&format!("--profile shop.toml payment settlements {hold}"));
    let legs = &list["settlements"][0]["legs"];
    assert_eq!([&legs[0]["leg"], &legs[1]["leg"]], [0, 2], "{list}");
}

/// scopes-4.
#[test]
fn settlements_command_prints_the_ledger_index_of_each_visible_leg() {
    let (cluster, _, id) = start_with_split_payment();
    let text = cluster.run_text(&format!("--profile shop.toml payment settlements ledger:{id}"), 0);
    let rows = text.lines().skip(1).map(|line| Vec::from_iter(line.split_whitespace().take(2)));
    assert_eq!(Vec::from_iter(rows.filter(|row| !row.is_empty())), [["1", "2"], ["2", "3"]]);
}

/// tenants-3. The reader has one leg of each operation, and all other values have nine digits.
#[tokio::test]
async fn reader_of_one_leg_gets_no_account_or_amount_of_another() {
    let [payer, payee] = [700_000_001, 700_000_002];
    let (cluster, admin) = start_cluster("--nodes 1 --indexer", &[3, 4, payer, payee]);
    let token = create_credentials(&cluster, "reader", "--debit-accounts 4 --read-accounts 4");
    let create_leg =
        |from, to, amount| json!({"from": from, "to": to, "amount": amount, "asset": 1});
    let mut hold = create_hold(payer, Some(payee));
    (hold["amount"], hold["reference"]) = (700_000_003.into(), 9.into());
    let legs = [create_leg(payer, payee, 200_000_004), create_leg(3, 4, 5)];
    let mut ids = vec![
        commit_payment(&admin, "hold", hold),
        commit_payment(&admin, "split", json!({"legs": legs, "reference": 9})),
    ];
    let create_capture = |key, extra_leg| {
        json!({"type": "capture", "key": key, "hold_id": "hold", "to": payee, "amount": 100_000_005,
               "extra_legs": [extra_leg]})
    };
    let portions = json!([{"leg": 0, "amount": 100_000_006}, {"leg": 1, "amount": 2}]);
    for (settlement, status) in [
        (create_capture("paid", create_leg(3, 4, 7)), "committed"),
        (create_capture("refused", create_leg(4, 3, 2_000_000_000)), "refused"),
        (
            json!({"type": "refund", "key": "r", "payment_id": "split", "legs": portions}),
            "committed",
        ),
    ] {
        assert_eq!(admin.submit_operations(&[settlement])[0]["status"], status);
    }
    let feed = token.get_path("/v1/feed").expect_status(200);
    let rows = feed["operations"].as_array().unwrap();
    ids.extend(rows.iter().map(|row| row["id"].as_str().unwrap().to_owned()));
    assert_eq!(rows.iter().filter(|row| row["settlement_type"].is_string()).count(), 3);

    let mut texts = vec![feed.to_string()];
    let paths = ids.iter().flat_map(|id| {
        [format!("payments/ledger:{id}"), format!("payments/ledger:{id}/settlements")]
    });
    for path in paths.chain(["payments?reference=9", "accounts/4/entries"].map(String::from)) {
        texts.push(token.get_path(&format!("/v1/{path}")).body.to_string());
    }
    for command in ["export payments", "--json export payments", "account statement 4"] {
        texts.push(cluster.run_text(&format!("--profile reader.toml {command}"), 0));
    }
    let ids = Vec::from_iter(ids.iter().map(|id| id.parse::<PaymentId>().unwrap()));
    let mut connection = RawConnection::open(&cluster, "reader", 0).await;
    let (first_block, accounts) = (BlockNumber(1), vec![]);
    for query in [
        Query::FindPayments(ids.clone()),
        // The query's scope must not widen the certificate's.
        Query::ReadSettlements(
            ids,
            SettlementRange { cursor: None, limit: 100 },
            Some(Box::new(mergeledger_types::Role::Admin.into())),
        ),
        Query::ReadAccounts([payer, payee].map(AccountId).into()),
        Query::ScanAccounts { cursor: 0 },
        Query::ExportPayments { first_block, accounts, operation_limit: 1000 },
    ] {
        let request = create_query(BlockNumber(feed["block"].as_u64().unwrap()), query);
        texts.push(match connection.run_request(request).await {
            Response::Answer { answer: Answer::ExportedBlocks { blocks, .. }, .. } => {
                format!("{:?}", Vec::from_iter(blocks.iter().map(|it| it.decode().unwrap())))
            }
            Response::Answer { answer, .. } => format!("{answer:?}"),
            response => panic!("{response:?}"),
        });
    }
    for text in texts {
        let mut words = text.split(|it: char| !it.is_ascii_alphanumeric());
        let is_hidden = |word: &&str| word.len() == 9 && word.parse::<u64>().is_ok();
        assert_eq!(words.find(is_hidden), None, "{text}");
    }
}

#[tokio::test]
async fn raw_settlement_cannot_drop_its_actor_or_state_its_parent() {
    let (cluster, admin) = start_cluster("--nodes 1", &[1, 2, 3]);
    create_credentials(&cluster, "shop", "--debit-accounts 3 --read-accounts 1-3");
    let hold: PaymentId = commit_payment(&admin, "hold", create_hold(1, None)).parse().unwrap();
    let (key, action) = (derive_ledger_id("shop", 1), SettlementAction::create_capture);
    let capture = Settlement::new(hold, key, action(AccountId(3), None));
    let mut connection = RawConnection::open(&cluster, "shop", 0).await;
    let mut submit_settlement = async |settlement: Settlement| {
        connection.run_request(create_submission(settlement.into_operation(), ActorId::NONE)).await
    };

    let response = submit_settlement(capture.clone()).await;
    let Response::Executed { exceptions, .. } = &response else { panic!("{response:?}") };
    let [(0, OperationResult::Refused(refusal))] = exceptions[..] else { panic!("{response:?}") };
    assert_eq!(refusal.reason, RefusalReason::AccountNotPermitted);

    let own_hold = Hold::new(AccountId(3), 10, AssetId(1), Expiry::AfterSeconds(900));
    let parent_state = Some(ParentState::from_hold(&own_hold, 0));
    for settlement in [
        Settlement { parent_state, ..capture.clone() },
        Settlement { action: SettlementAction::Expire, ..capture.clone() },
    ] {
        let response = submit_settlement(settlement).await;
        assert!(matches!(response, Response::Rejected(Rejection::Invalid(_))), "{response:?}");
    }
    let response = submit_settlement(Settlement { key: PaymentId(1), ..capture }).await;
    assert!(matches!(response, Response::Rejected(Rejection::Forbidden(_))), "{response:?}");
    assert_eq!(admin.get_path("/v1/accounts/1").body["held"], "10");
}

fn create_requests(name: &str, id: u128, actor: ActorId) -> [Request; 2] {
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 1, asset: AssetId(1) };
    let operation = Operation { id: derive_ledger_id(name, id), body: Body::from(leg) };
    let query = create_query(BlockNumber(0), Query::ReadAccounts(vec![AccountId(1)]));
    [create_submission(operation, actor), query]
}

/// The requests wait in the sockets of a node that was paused while the credentials were valid.
async fn assert_paused_node_rejects_ended_credentials(pauses_leader: bool) {
    const LIFETIME: Duration = Duration::from_secs(12);
    const NAMES: [&str; 2] = ["expiring", "revoked"];
    let (cluster, _) = start_cluster("", &[1, 2]);
    let node = NodeId((cluster.find_leader().0 - u32::from(pauses_leader)) % 3 + 1);
    let node_index = node.0 as usize - 1;
    let (gateway, admin) =
        (HttpClient::new(&cluster, node_index), HttpClient::new(&cluster, (node_index + 1) % 3));
    let ranges = "--debit-accounts 1 --read-accounts 1";
    let revoked = create_credentials(&cluster, "revoked", ranges);
    let expiring =
        create_credentials(&cluster, "expiring", &format!("{ranges} --expires-in {LIFETIME:?}"));
    let expiry_time = Instant::now() + LIFETIME;
    let tokens = [expiring, revoked].map(|it| gateway.with_token(&it.token));
    let config = cluster.connect_client().await.get_current_config().await.unwrap();
    let mut connections = Vec::new();
    for (name, token) in NAMES.into_iter().zip(&tokens) {
        token.get_path("/v1/accounts/1").expect_status(200);
        let mut connection = RawConnection::open(&cluster, name, node_index).await;
        let [_, query] = create_requests(name, 0, ActorId::NONE);
        assert!(matches!(connection.run_request(query).await, Response::Answer { .. }));
        connections.push((connection, create_requests(name, 1, ActorId::NONE).to_vec()));
        // A separate gateway that has missed the end of the token.
        let mut actors = config.audit_log.actors.iter_actors();
        let (actor, _) = actors.rfind(|(_, actor)| actor.get_name() == name).unwrap();
        let [submission, _] = create_requests(name, 2, actor);
        connections
            .push((RawConnection::open(&cluster, "admin", node_index).await, vec![submission]));
    }

    cluster.signal_node(node, Signal::STOP);
    cluster.run_json("token revoke revoked");
    cluster.run_json("certificate revoke revoked");
    tokio::time::sleep_until(expiry_time.max(Instant::now() + REVOCATION_LEASE).into()).await;
    for (connection, requests) in &mut connections {
        connection.send_requests(requests.clone()).await;
    }
    let body = r#"{"id": "late", "from": 1, "to": 2, "amount": 1, "asset": 1}"#;
    let routes = [("POST /v1/payments", body), ("GET /v1/accounts/1", ""), ("GET /v1/feed", "")];
    let streams = Vec::from_iter(tokens.iter().flat_map(|http| {
        routes.map(|(route, body)| {
            let (token, length) = (&http.token, body.len());
            http.send_bytes(&format!(
                "{route} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}"
            ))
        })
    }));
    cluster.signal_node(node, Signal::CONT);

    for (connection, requests) in &mut connections {
        for response in connection.read_responses(requests.len()).await {
            let is_rejected =
                matches!(response, Response::Rejected(Rejection::Revoked | Rejection::Unavailable));
            assert!(is_rejected, "{response:?}");
        }
    }
    for mut stream in streams {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(matches!(response.split(' ').nth(1), Some("401" | "503")), "{response}");
    }
    cluster.assert_audit_passes();
    let feed = admin.get_path("/v1/feed").expect_status(200);
    let is_transfer = |row: &&Value| row["type"] == "transfer";
    assert_eq!(feed["operations"].as_array().unwrap().iter().find(is_transfer), None);
}

#[tokio::test]
async fn paused_leader_rejects_expired_and_revoked_credentials() {
    assert_paused_node_rejects_ended_credentials(true).await;
}

#[tokio::test]
async fn paused_follower_rejects_expired_and_revoked_credentials() {
    assert_paused_node_rejects_ended_credentials(false).await;
}
