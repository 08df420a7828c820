//! Every route and command against every action and range, and the rules of settlements, namespaces,
//! expiry and actors.
//!
//! A new route or command fails here until it has a case. `authorization.rs` of the node has the same
//! for binary requests.

use std::collections::BTreeSet;

use mergeledger_client::{Client, ClientError, ClientOptions, Consistency, Profile, Rejection};
use mergeledger_types::{
    AccountId, Action, Actions, ActorId, AssetId, Body, Denial, Leg, Namespace, Operation,
    PaymentId, Role,
};
use serde_json::{Value, json};

use crate::backup::{create_backup, get_archive_path, restore_cluster};
use crate::harness::{TestCluster, wait_until};
use crate::http_client::{HttpClient, HttpReply};

const SMALL_CLUSTER: &str = "--nodes 1 --shards 4 --block-interval 20ms";

/// A reference that only the payment between the accounts 3 and 4 has.
const SECRET: &str = "987654321987";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Range {
    Debit,
    Credit,
    Read,
}

pub fn start_cluster(options: &str) -> (TestCluster, HttpClient) {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} {options}"));
    cluster.import_accounts([1, 2, 3, 4].map(|id| (id, 1_000_000)));
    let http = HttpClient::new(&cluster, 0);
    (cluster, http)
}

pub fn create_token(cluster: &TestCluster, name: &str, options: &str) -> HttpClient {
    let created = cluster.run_json(&format!("token create --name {name} {options}"));
    HttpClient::new(cluster, 0).with_token(created["token"].as_str().unwrap())
}

pub fn create_transfer(from: u64, to: u64) -> Value {
    json!({"type": "transfer", "from": from, "to": to, "amount": 10, "asset": 1})
}

pub fn create_hold(from: u64, to: Option<u64>) -> Value {
    let mut hold =
        json!({"type": "hold", "from": from, "amount": 10, "asset": 1, "expires_in_seconds": 900});
    to.into_iter().for_each(|to| hold["to"] = to.into());
    hold
}

/// Returns the ledger-wide ID.
pub fn commit_payment(http: &HttpClient, key: &str, body: Value) -> String {
    http.send_request("POST /v1/payments", Some(key), body).expect_status(201);
    let payment = http.get_path(&format!("/v1/payments/{key}")).expect_status(200);
    payment.get("uuid").unwrap_or(&payment["id"]).as_str().unwrap().to_owned()
}

/// Returns the options of a credential without one action, or without one range, and what it lacks.
fn list_credentials() -> Vec<(String, Option<Action>, Option<Range>)> {
    let remove_action = |excluded: Action| {
        let actions = Action::ALL.into_iter().filter(|&action| action != excluded);
        actions.fold(Actions::default(), Actions::add_action)
    };
    let actions =
        Action::ALL.map(|it| (format!("--actions {}", remove_action(it)), Some(it), None));
    let ranges = [(Range::Debit, "debit"), (Range::Credit, "credit"), (Range::Read, "read")];
    let ranges = ranges.map(|(range, name)| {
        let actions = remove_action(Action::Admin);
        let options = format!("--actions {actions} --{name}-accounts 99 --namespace {name}");
        (options, Some(Action::Admin), Some(range))
    });
    actions.into_iter().chain(ranges).collect()
}

/// A route, in which `PARENT` stands for `parent`, with its body and what it needs.
struct HttpCase {
    route: &'static str,
    parent: Option<Value>,
    body: Value,
    actions: &'static [Action],
    ranges: &'static [Range],
}

fn list_http_cases(new_account: u64) -> Vec<HttpCase> {
    use {Action::*, Range::Credit, Range::Debit};
    let create_case =
        |route, parent, body, actions, ranges| HttpCase { route, parent, body, actions, ranges };
    let (transfer, hold) = (Some(create_transfer(1, 2)), Some(create_hold(1, None)));
    let account = |offset: u64| new_account + offset;
    let payments: [(Value, &[Action], &[Range]); 5] = [
        (create_transfer(1, 2), &[Transfer], &[Debit, Credit]),
        (create_hold(1, Some(2)), &[Hold], &[Debit, Credit]),
        (json!({"type": "mint", "to": 1, "amount": 1, "asset": 1}), &[Mint], &[Credit]),
        (json!({"type": "burn", "from": 1, "amount": 1, "asset": 1}), &[Burn], &[Debit]),
        (
            json!({"type": "sweep", "from": 1, "to": 2, "asset": 1, "max_amount": 1}),
            &[Sweep],
            &[Debit, Credit],
        ),
    ];
    let mut cases = Vec::new();
    for (mut body, actions, ranges) in payments {
        cases.push(create_case("POST /v1/payments", None, body.clone(), actions, ranges));
        body["id"] = format!("batch-{new_account}-{}", cases.len()).into();
        cases.push(create_case(
            "POST /v1/operations",
            None,
            json!({"operations": [body]}),
            actions,
            ranges,
        ));
    }
    let fee = json!({"to": 2, "extra_legs": [{"from": 2, "to": 1, "amount": 1, "asset": 1}]});
    let with_ceiling = json!({"id": account(1), "asset": 1, "ceiling": 5});
    let with_overdraft = json!({"id": account(2), "asset": 1, "floor": -5});
    cases.extend([
        create_case("POST /v1/payments/unused/cancel", None, json!({}), &[Cancel], &[]),
        create_case(
            "POST /v1/payments/PARENT/refunds",
            transfer.clone(),
            json!({}),
            &[Refund],
            &[Debit],
        ),
        create_case(
            "POST /v1/payments/PARENT/captures",
            hold.clone(),
            json!({"to": 2}),
            &[Capture],
            &[Debit, Credit],
        ),
        create_case(
            "POST /v1/payments/PARENT/captures",
            hold.clone(),
            fee,
            &[Capture, Transfer],
            &[Debit, Credit],
        ),
        create_case("POST /v1/payments/PARENT/voids", hold, json!({}), &[Void], &[Debit]),
        create_case(
            "POST /v1/accounts",
            None,
            json!({"id": account(0), "asset": 1}),
            &[CreateAccount],
            &[Debit],
        ),
        create_case("POST /v1/accounts", None, with_ceiling, &[CreateAccount, SetLimits], &[Debit]),
        create_case(
            "POST /v1/accounts",
            None,
            with_overdraft,
            &[CreateAccount, SetLimits, Mint],
            &[Debit],
        ),
        create_case(
            "PATCH /v1/accounts/1",
            None,
            json!({"debits_frozen": false}),
            &[UpdateAccount],
            &[Debit],
        ),
        create_case(
            "PATCH /v1/accounts/1",
            None,
            json!({"floor": -1}),
            &[UpdateAccount, Mint],
            &[Debit],
        ),
        create_case("GET /v1/assets", None, json!({}), &[Read], &[]),
    ]);
    // Each reveals `SECRET`, the accounts' balance or a token's name, if the range permits it.
    let reads = [
        ("GET /v1/accounts/3", json!({})),
        ("GET /v1/accounts?ids=3", json!({})),
        ("POST /v1/accounts/lookup", json!({"ids": [3]})),
        ("POST /v1/balances/lookup", json!({"ids": [3]})),
        ("GET /v1/accounts/3/entries", json!({})),
        ("GET /v1/accounts/3/balance", json!({})),
        ("GET /v1/payments?reference=987654321987", json!({})),
        ("GET /v1/payments/LEDGER0190163d-8694-739b-aea5-966c26f8ad91", json!({})),
        (
            "POST /v1/payments/lookup",
            json!({"ids": ["LEDGER0190163d-8694-739b-aea5-966c26f8ad91"]}),
        ),
        ("GET /v1/payments/LEDGER0190163d-8694-739b-aea5-966c26f8ad91/settlements", json!({})),
        ("GET /v1/feed", json!({})),
        ("GET /v1/audit-log", json!({})),
    ];
    cases
        .extend(reads.map(|(route, body)| create_case(route, None, body, &[Read], &[Range::Read])));
    cases
}

fn commit_secret_payment(http: &HttpClient) {
    let body = json!({"from": 3, "to": 4, "amount": 4321, "asset": 1, "reference": SECRET});
    commit_payment(http, "0190163d-8694-739b-aea5-966c26f8ad91", body);
}

fn has_secret(text: &str) -> bool {
    [SECRET, "995679", "9956.79", "\"4321\"", "create_token"].iter().any(|it| text.contains(it))
}

/// Returns the method and the path of each OpenAPI operation that needs a token.
pub fn list_routes(http: &HttpClient) -> BTreeSet<String> {
    let document = http.get_path("/openapi.json").expect_status(200);
    let operations = document["paths"].as_object().unwrap().iter().flat_map(|(path, item)| {
        item.as_object().unwrap().keys().map(move |it| format!("{} {path}", it.to_uppercase()))
    });
    BTreeSet::from_iter(operations.filter(|it| it.contains("/v1/")))
}

/// Returns the OpenAPI operation that serves `route`.
pub fn find_operation(operations: &BTreeSet<String>, route: &str) -> String {
    let segments = Vec::from_iter(route.split('?').next().unwrap().split('/'));
    let is_match = |operation: &&String| {
        operation.split('/').count() == segments.len()
            && operation
                .split('/')
                .zip(&segments)
                .all(|(left, right)| left == *right || left == "{id}")
    };
    operations.iter().find(is_match).unwrap_or_else(|| panic!("no route is {route}")).clone()
}

#[test]
fn every_route_needs_exactly_its_actions_and_ranges() {
    let (cluster, admin) = start_cluster("--indexer");
    let operations = list_routes(&admin);
    let covered = list_http_cases(0).into_iter().map(|it| find_operation(&operations, it.route));
    assert_eq!(BTreeSet::from_iter(covered), operations, "each route needs a case");

    commit_secret_payment(&admin);
    let check_credential =
        |number: u64, (options, action, range): (String, Option<Action>, Option<Range>)| {
            let http = create_token(&cluster, &format!("token-{number}"), &options);
            for (index, case) in list_http_cases(1000 + 10 * number).into_iter().enumerate() {
                let key = format!("{number}-{index}");
                let parent =
                    case.parent.map(|it| commit_payment(&admin, &format!("parent-{key}"), it));
                let prefix = if range.is_some() { "ledger:" } else { "" };
                let route = case
                    .route
                    .replace("PARENT", &format!("{prefix}{}", parent.unwrap_or_default()));
                let route = route.replace("LEDGER", prefix);
                let body: Value = case.body.to_string().replace("LEDGER", prefix).parse().unwrap();
                let reply = http.send_request(&route, Some(&key), &body);
                let description = format!("{options}: {route} {}: {reply:?}", case.body);
                let lacks_range = case.ranges.iter().any(|&required| Some(required) == range);
                let actual = (reply.status, reply.body["code"].as_str().unwrap_or_default());
                if case.actions.iter().any(|&required| Some(required) == action) {
                    assert_eq!(actual, (403, "forbidden"), "{description}");
                } else if case.ranges == [Range::Read] {
                    assert!(reply.status < 500, "{description}");
                    assert_eq!(has_secret(&reply.body.to_string()), !lacks_range, "{description}");
                } else if lacks_range {
                    assert_eq!(actual, (403, "account_not_permitted"), "{description}");
                } else {
                    let result = reply.body.pointer("/results/0").unwrap_or(&reply.body);
                    assert!(reply.status < 300 && result["status"] != "invalid", "{description}");
                }
            }
        };
    std::thread::scope(|scope| {
        for (number, credential) in (0..).zip(list_credentials()) {
            let check_credential = &check_credential;
            scope.spawn(move || check_credential(number, credential));
        }
    });
    cluster.assert_audit_passes();
}

/// They take no client profile, or have their cases in `access.rs`.
const COMMANDS_WITHOUT_CASES: [&str; 14] = [
    "authority",
    "demo",
    "local",
    "init",
    "start",
    "bootstrap",
    "gateway",
    "indexer",
    "bench",
    "check",
    "archive",
    "backup",
    "completions",
    "help",
];

fn list_command_cases(number: u64) -> Vec<(String, &'static [Action], &'static [Range])> {
    use {Action::*, Range::Credit, Range::Debit};
    let cases: &[(&str, &[Action], &[Range])] = &[
        ("status", &[], &[]),
        ("asset list", &[], &[]),
        ("node list", &[], &[]),
        ("row list", &[], &[]),
        ("cluster set --min-block-interval 20ms", &[Admin], &[]),
        ("pay --from 1 --to 2 --amount 1 --asset 1", &[Transfer], &[Debit, Credit]),
        ("mint --to 1 --amount 1 --asset 1", &[Mint], &[Credit]),
        ("burn --from 1 --amount 1 --asset 1", &[Burn], &[Debit]),
        ("sweep --from 1 --to 2 --max-amount 1 --asset 1", &[Sweep], &[Debit, Credit]),
        (
            "hold --from 1 --to 2 --amount 1 --expires-in-seconds 500 --asset 1",
            &[Hold],
            &[Debit, Credit],
        ),
        ("payment cancel unused", &[Cancel], &[]),
        ("account create 7NUMBER --asset 1", &[CreateAccount], &[Debit]),
        ("account update 1 --debit-cap-per-block 99999", &[UpdateAccount], &[Debit]),
        ("import payments NUMBER.csv --expected-total 1", &[Transfer, Read], &[Debit, Credit]),
        ("asset create --id 7NUMBER --code ANUMBER --scale 2", &[Admin], &[]),
        ("token create --name new-NUMBER --role read", &[Admin], &[]),
        ("certificate issue --name new-NUMBER --role read", &[Admin], &[]),
        ("account get 3", &[Read], &[Range::Read]),
        ("account statement 3", &[Read], &[Range::Read]),
        ("payment get LEDGER0190163d-8694-739b-aea5-966c26f8ad91 --json", &[Read], &[Range::Read]),
        ("export balances", &[Read], &[Range::Read]),
        ("export payments", &[Read], &[Range::Read]),
        ("audit-log", &[Read], &[Range::Read]),
        ("audit --json", &[Read], &[Range::Read]),
        ("trace", &[Read], &[Range::Read]),
    ];
    let format_case = |&(text, actions, ranges): &(&str, _, _)| {
        (text.replace("NUMBER", &number.to_string()), actions, ranges)
    };
    cases.iter().map(format_case).collect()
}

#[test]
fn every_command_needs_exactly_its_actions_and_ranges() {
    let (cluster, admin) = start_cluster("--indexer");
    let help = cluster.run_text("--help", 0);
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let get_name = |line: &str| line.split_whitespace().next().unwrap().to_owned();
    let lines = lines.take_while(|line| !line.is_empty()).filter(|line| !line.starts_with("   "));
    let cases = list_command_cases(0).into_iter().map(|case| get_name(&case.0));
    assert_eq!(
        BTreeSet::from_iter(cases.chain(COMMANDS_WITHOUT_CASES.map(String::from))),
        BTreeSet::from_iter(lines.map(get_name)),
        "each command needs a case"
    );

    commit_secret_payment(&admin);
    let check_credential =
        |number: u64, (options, action, range): (String, Option<Action>, Option<Range>)| {
            cluster.run_json(&format!("certificate issue --name scoped-{number} {options}"));
            let rows = format!("id,from,to,amount,asset\nimported-{number},1,2,1,1\n");
            cluster.write_file(&format!("{number}.csv"), rows);
            for (arguments, actions, ranges) in list_command_cases(number) {
                let arguments =
                    arguments.replace("LEDGER", if range.is_some() { "ledger:" } else { "" });
                let output =
                    cluster.run_command(&format!("--profile scoped-{number}.toml {arguments}"));
                let description = format!("{options}: {arguments}: {output:?}");
                let lacks_range = ranges.iter().any(|&required| Some(required) == range);
                let is_permitted = !lacks_range && actions.iter().all(|&it| Some(it) != action);
                let is_filtered = lacks_range && arguments.starts_with("export");
                assert_eq!(output.status.success(), is_permitted || is_filtered, "{description}");
                assert!(is_permitted || !has_secret(&format!("{output:?}")), "{description}");
            }
        };
    cluster
        .run_json("certificate issue --name owner --role read --read-accounts 3 --namespace owner");
    cluster.run_text("--profile owner.toml account statement 3", 0);
    std::thread::scope(|scope| {
        for thread_index in 0..4 {
            let credentials = (0..).zip(list_credentials()).skip(thread_index).step_by(4);
            let check_credential = &check_credential;
            scope.spawn(move || credentials.for_each(|(number, it)| check_credential(number, it)));
        }
    });
}

pub fn create_owner(cluster: &TestCluster, name: &str, account: u64) -> HttpClient {
    let ranges = format!("--debit-accounts {account} --read-accounts {account}");
    create_token(cluster, name, &format!("--role pay {ranges} --namespace {name}"))
}

fn settle_payment(http: &HttpClient, parent: &str, route: &str, body: Value) -> HttpReply {
    http.send_request(&format!("POST /v1/payments/{parent}/{route}"), Some(route), body)
}

#[test]
fn parent_of_a_settlement_does_not_depend_on_what_exists() {
    let (cluster, admin) = start_cluster("");
    let (shop, bank) = (create_owner(&cluster, "shop", 2), create_owner(&cluster, "bank", 3));
    let global_id =
        commit_payment(&admin, "0190163d-8694-739b-aea5-966c26f8ad91", create_transfer(1, 2));
    commit_payment(&admin, "order-1", create_transfer(1, 2));
    for id in [&global_id, "order-1"] {
        settle_payment(&shop, id, "refunds", json!({})).assert_problem(404, "payment_not_found");
        shop.get_path(&format!("/v1/payments/{id}/settlements"))
            .assert_problem(404, "payment_not_found");
    }
    let bank_id = commit_payment(&bank, "order-2", create_transfer(3, 2));
    for (id, parent) in [(&global_id, &format!("ledger:{global_id}")), (&bank_id, &bank_id)] {
        let first =
            settle_payment(&shop, parent, "refunds", json!({"amount": 1})).expect_status(201);
        let reuse = shop.send_request("POST /v1/payments", Some(id), create_transfer(2, 4));
        reuse.expect_status(if *id == bank_id { 403 } else { 201 });
        let repeat =
            settle_payment(&shop, parent, "refunds", json!({"amount": 1})).expect_status(200);
        assert_eq!(repeat["settlement_id"], first["settlement_id"]);
    }
    let refund = json!({"type": "refund", "key": "refunds", "payment_id": bank_id, "amount": 1});
    assert_eq!(shop.submit_operations(&[refund])[0]["replayed"], true);
}

/// scopes-12 and libraries-1
#[test]
fn lookups_and_cancels_do_not_confuse_own_and_ledger_wide_ids() {
    let (cluster, admin) = start_cluster("");
    let shop = create_owner(&cluster, "shop", 2);
    cluster.run_json("certificate issue --name shop --role pay --namespace shop");
    let id =
        commit_payment(&admin, "0190163d-8694-739b-aea5-966c26f8ad91", create_hold(1, Some(2)));
    let ledger_id = format!("ledger:{id}");
    shop.get_path(&format!("/v1/payments/{id}")).assert_problem(404, "payment_not_found");
    cluster.run_text(&format!("--profile shop.toml payment get {id}"), 4);

    shop.send_request(&format!("POST /v1/payments/{ledger_id}/cancel"), None, json!({}))
        .assert_problem(403, "forbidden");
    shop.send_request("POST /v1/payments", Some(&ledger_id), create_transfer(2, 4))
        .assert_problem(403, "forbidden");
    cluster.run_text(&format!("--profile shop.toml payment cancel {ledger_id}"), 1);
    // senders-2
    admin
        .send_request(&format!("POST /v1/payments/{ledger_id}/cancel"), None, json!({}))
        .assert_problem(403, "forbidden");
    cluster.run_text(&format!("payment cancel {ledger_id}"), 1);

    let mut own_hold = create_hold(2, None);
    own_hold["amount"] = 7.into();
    commit_payment(&shop, &id, own_hold);
    for (id, amount) in [(&id, "7"), (&ledger_id, "10")] {
        let from_route = shop.get_path(&format!("/v1/payments/{id}")).expect_status(200);
        for hold in [from_route, cluster.run_json(&format!("--profile shop.toml payment get {id}"))]
        {
            assert_eq!([&hold["amount"], &hold["remainder"]], [amount; 2], "{hold}");
        }
    }
}

#[test]
fn settlement_is_checked_against_its_actual_legs() {
    let (cluster, admin) = start_cluster("");
    let [payer, payee, stranger] =
        [("payer", 1), ("payee", 2), ("stranger", 3)].map(|it| create_owner(&cluster, it.0, it.1));

    let hold = format!("ledger:{}", commit_payment(&admin, "bound", create_hold(1, Some(2))));
    let release = json!({"amount": 1, "release_remainder": true});
    for (route, body) in [("voids", json!({})), ("refunds", json!({})), ("captures", release)] {
        settle_payment(&payer, &hold, route, body.clone())
            .assert_problem(403, "account_not_permitted");
        settle_payment(&stranger, &hold, route, body).assert_problem(404, "payment_not_found");
    }
    let capture =
        settle_payment(&payee, &hold, "captures", json!({"amount": 4})).expect_status(201);
    let repeat = settle_payment(&payee, &hold, "captures", json!({"amount": 4})).expect_status(200);
    assert_eq!(repeat["settlement_id"], capture["settlement_id"]);
    settle_payment(&payee, &hold, "voids", json!({})).expect_status(201);
    let capture_id = capture["settlement_id"].as_str().unwrap();
    settle_payment(&payer, capture_id, "refunds", json!({}))
        .assert_problem(403, "account_not_permitted");
    settle_payment(&payee, capture_id, "refunds", json!({})).expect_status(201);

    commit_payment(&payer, "own", create_hold(1, Some(2)));
    settle_payment(&payer, "own", "voids", json!({})).expect_status(201);
    let hold = commit_payment(&payer, "unbound", create_hold(1, None));
    settle_payment(&payee, &hold, "captures", json!({"to": 2}))
        .assert_problem(404, "payment_not_found");
    let mint =
        commit_payment(&admin, "mint", json!({"type": "mint", "to": 4, "amount": 1, "asset": 1}));
    settle_payment(&payee, &format!("ledger:{mint}"), "refunds", json!({}))
        .assert_problem(404, "payment_not_found");

    let legs = [3, 2].map(|to| json!({"from": 1, "to": to, "amount": to, "asset": 1}));
    let split = commit_payment(&payer, "split", json!({"legs": legs}));
    settle_payment(&payee, &split, "refunds", json!({}))
        .assert_problem(403, "account_not_permitted");
    for amount in [1, 9999] {
        settle_payment(&payee, &split, "refunds", json!({"legs": [{"leg": 0, "amount": amount}]}))
            .assert_problem(403, "account_not_permitted");
    }
    let legs = [(2, 1, 1), (4, 3, 9_000_000)]
        .map(|(from, to, amount)| json!({"from": from, "to": to, "amount": amount, "asset": 1}));
    let refused_id = "0190163d-8694-739b-aea5-966c26f8ad91";
    admin
        .send_request("POST /v1/payments", Some(refused_id), json!({"legs": legs}))
        .expect_status(422);
    let refused = payee.get_path(&format!("/v1/payments/ledger:{refused_id}")).expect_status(200);
    assert_eq!((&refused["status"], refused.get("account")), (&json!("refused"), None));
    let visible_leg = json!({"leg": 1, "from": "1", "to": "2", "amount": "2", "asset": 1});
    assert_eq!(payee.get_path(&format!("/v1/payments/{split}")).body["legs"], json!([visible_leg]));
    let legs = payee.get_path(&format!("/v1/payments/{split}/settlements")).body["legs"].take();
    assert_eq!((legs.as_array().unwrap().len(), &legs[0]["leg"]), (1, &json!(1)));
    settle_payment(&payee, &split, "refunds", json!({"legs": [{"leg": 1}]})).expect_status(201);
    assert_eq!([1, 2].map(|account| admin.get_balance(account)), [999_997, 1_000_000]);
}

#[test]
fn namespace_separates_ids_and_survives_a_rotation() {
    let (cluster, admin) = start_cluster("");
    let [shop, bank] = [("shop", 1), ("bank", 2)].map(|it| create_owner(&cluster, it.0, it.1));
    let cancel_id = |http: &HttpClient, id: &str| {
        http.send_request(&format!("POST /v1/payments/{id}/cancel"), None, "")
    };
    let id: PaymentId = "0190163d-8694-739b-aea5-966c26f8ad91".parse().unwrap();
    let ledger_id = "shop".parse::<Namespace>().unwrap().derive_ledger_id(id).to_string();
    assert_eq!(cancel_id(&bank, &id.to_string()).expect_status(200)["reason"], "cancelled");
    cancel_id(&bank, &ledger_id).assert_problem(403, "forbidden");
    let global = create_token(&cluster, "old", "--role pay --debit-accounts 2 --namespace global");
    cancel_id(&global, &ledger_id).assert_problem(403, "forbidden");
    assert_eq!(commit_payment(&shop, &id.to_string(), create_transfer(1, 3)), ledger_id);

    commit_payment(&admin, "order-1", create_transfer(3, 1));
    shop.get_path("/v1/payments/order-1").assert_problem(404, "payment_not_found");
    let ledger_id = commit_payment(&shop, "order-1", create_transfer(1, 3));
    bank.get_path(&format!("/v1/payments/{ledger_id}")).assert_problem(404, "payment_not_found");
    commit_payment(&bank, "order-1", create_transfer(2, 3));
    let refused = json!({"from": 2, "to": 1, "amount": 5_000_000, "asset": 1});
    bank.send_request("POST /v1/payments", Some("large"), refused)
        .assert_problem(422, "insufficient_funds");
    let feed = shop.get_path("/v1/feed").expect_status(200);
    let actors = feed["operations"].as_array().unwrap().iter().map(|row| row["actor"].as_str());
    assert_eq!(Vec::from_iter(actors), ["admin", "shop", "admin", "shop"].map(Some));

    let successor =
        create_token(&cluster, "shop-2", "--role pay --debit-accounts 1 --namespace shop");
    successor
        .send_request("POST /v1/payments", Some("order-1"), create_transfer(1, 3))
        .expect_status(200);
    assert_eq!(successor.get_path("/v1/payments/order-1").body["actor"], "shop");
    let text = cluster.run_text("token create --name a --role pay --debit-accounts 1", 1);
    assert!(text.contains("--namespace"), "{text}");
    let text = cluster.run_text("token create --name a --role admin --namespace a", 1);
    assert!(text.contains("the action admin"), "{text}");
}

pub async fn connect_client(cluster: &TestCluster, name: &str) -> Client {
    let profile = Profile::load(cluster.get_directory().join(format!("{name}.toml"))).unwrap();
    Client::connect(&profile, ClientOptions::default()).await.unwrap()
}

/// Returns the node's rejection of a transfer that `client` sends for `actor` without its own check.
async fn submit_unchecked(
    client: &Client,
    actor: ActorId,
    id: PaymentId,
    from: u64,
) -> Option<Rejection> {
    let leg = Leg { from: AccountId(from), to: AccountId(4), amount: 1, asset: AssetId(1) };
    let client = client.clone().with_token(actor, Role::Admin.into());
    let results =
        client.submit_batch([Operation { id, body: Body::from(leg) }].into_iter().collect()).await;
    match results.get_unknown_cause()? {
        ClientError::Rejected(rejection) => Some(rejection.clone()),
        error => panic!("{error}"),
    }
}

#[tokio::test]
async fn node_enforces_scopes_for_certificates_and_for_tokens() {
    let (cluster, _) = start_cluster("");
    let options = "--role pay --debit-accounts 1 --read-accounts 1 --namespace shop";
    cluster.run_json(&format!("certificate issue --name shop {options}"));
    cluster.run_json(&format!("token create --name shop {options}"));
    let (shop, gateway) = (connect_client(&cluster, "shop").await, cluster.connect_client().await);
    let (token, _) = gateway
        .get_current_config()
        .await
        .unwrap()
        .audit_log
        .actors
        .iter_actors()
        .next_back()
        .unwrap();
    let create_id = |id| shop.get_scope().namespace.derive_ledger_id(PaymentId(id));
    let forbid = |denial| Some(Rejection::Forbidden(denial));
    for (id, client, actor) in [(1, &shop, ActorId::NONE), (2, &gateway, token)] {
        let rejection = submit_unchecked(client, actor, create_id(id), 2).await;
        assert_eq!(rejection, forbid(Denial::Account(AccountId(2))));
        assert_eq!(
            submit_unchecked(client, actor, PaymentId(id), 1).await,
            forbid(Denial::Namespace)
        );
        assert_eq!(submit_unchecked(client, actor, create_id(id), 1).await, None);
    }
    let rejection = submit_unchecked(&shop, token, create_id(3), 1).await;
    assert_eq!(rejection, forbid(Denial::Action(Action::Admin)));
    cluster.run_json("token revoke shop");
    assert_eq!(submit_unchecked(&gateway, token, create_id(3), 1).await, Some(Rejection::Revoked));

    let answer = shop.read_accounts(&[1, 2].map(AccountId), Consistency::Current).await.unwrap();
    assert_eq!(Vec::from_iter(answer.accounts.iter().map(Option::is_some)), [true, false]);
    let config = shop.get_current_config().await.unwrap();
    assert!(config.tokens.is_empty() && config.certificates.is_empty());
}

#[test]
fn credential_stops_working_at_its_expiry() {
    let (cluster, _) = start_cluster("");
    let lasting = create_token(&cluster, "lasting", "--role pay --expires-in 1h");
    cluster.run_json("certificate issue --name lasting --role pay --expires-in 1h");
    let expiring = create_token(&cluster, "expiring", "--role pay --expires-in 1s");
    cluster.run_json("certificate issue --name expiring --role pay --expires-in 1s");
    std::thread::sleep(std::time::Duration::from_secs(1));
    expiring.get_path("/v1/accounts/1").assert_problem(401, "invalid_token");
    let text = cluster.run_text("--profile expiring.toml account get 1", 1);
    assert!(text.contains("expired"), "{text}");
    lasting.get_path("/v1/accounts/1").expect_status(200);
    cluster.run_json("--profile lasting.toml account get 1");
}

#[test]
fn actors_and_the_audit_log_survive_a_restore() {
    let (origin, _) = start_cluster("--archive archive");
    create_backup(&origin);
    // Only a tail has what follows the restore point.
    let shop = create_owner(&origin, "shop", 1);
    origin.run_json("asset create --id 2 --code EUR --scale 2");
    origin.run_json("--profile pay.toml pay --from 1 --to 2 --amount 1 --asset 1 --id direct");
    let ledger_id = commit_payment(&shop, "order-1", create_transfer(1, 2));
    origin.run_json("token revoke shop");
    let block = origin.run_json("pay --from 1 --to 2 --amount 1 --asset 1")["block"].as_u64();
    wait_until("the last payment is restorable", || {
        let status = origin.get_node_statuses().pop().and_then(|status| status.backup);
        status.map(|backup| backup.restorable_block.0) >= block
    });
    let events = origin.run_json("audit-log")["events"].take();
    let summarize_event =
        |event: &Value| json!([event["actor"], event["change"], event["subject"]]);
    let expected = json!([
        ["admin", "create_asset", "1"],
        ["admin", "create_token", "shop"],
        ["admin", "create_asset", "2"],
        ["admin", "revoke_token", "shop"],
    ]);
    assert_eq!(Value::from_iter(events.as_array().unwrap().iter().map(summarize_event)), expected);
    origin.run_json("local stop --directory .");

    let (cluster, _) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);
    assert_eq!(cluster.run_json("audit-log")["events"], events);
    assert_eq!(cluster.run_json("payment get direct")["actor"], "pay");
    let tokens = cluster.run_json("token list")["tokens"].take();
    assert_eq!((&tokens[1]["name"], &tokens[1]["revoked"]), (&json!("shop"), &json!(true)));
    let successor = create_token(&cluster, "shop-2", "--role pay --namespace shop");
    successor
        .send_request("POST /v1/payments", Some("order-1"), create_transfer(1, 2))
        .expect_status(200);
    let export = cluster.run_text("export payments", 0);
    assert!(
        export.lines().any(|line| line.starts_with(&ledger_id) && line.ends_with(",shop")),
        "{export}"
    );
}
