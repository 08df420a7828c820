//! Two ledgers differ only in what a scope cannot read. Every route, command and binary request must give
//! that scope equal answers on both.

mod transcript;
mod workload;

use std::collections::BTreeSet;
use std::thread;

use mergeledger_protocol::client::{Answer, Query, Request, Response};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::extensible;
use mergeledger_schema::request::Envelope;
use mergeledger_types::{
    AccountId, BlockNumber, Namespace, PaymentId, Role, Settlement, SettlementAction,
    SettlementRange,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use self::transcript::Transcript;
use self::workload::{
    EMPTY_ACCOUNT, HIDDEN_ACCOUNTS, MAX_KEY_NUMBER, READABLE_ACCOUNTS, REFERENCE, VARYING_ACCOUNTS,
    Workload,
};
use crate::harness::{TestCluster, get_stderr};
use crate::http_client::HttpClient;
use crate::raw_connection::{RawConnection, create_query};
use crate::scopes::{connect_client, create_token, find_operation, list_routes};

const SCOPE_OPTIONS: &str = "--role pay --actions update_account,sweep --debit-accounts 10,11,13 \
                             --read-accounts 10-13";
const SETTLEMENT_ROUND_COUNT: usize = 32;
/// Single routes and commands get this many of the IDs.
const SAMPLE_SIZE: usize = 24;

/// The token and the certificate `scope` on one ledger. Its requests depend on no answer.
struct ScopedCaller {
    cluster: TestCluster,
    http: HttpClient,
    namespace: Namespace,
    workload: Workload,
    random: StdRng,
    transcript: Transcript,
    routes: BTreeSet<String>,
}

fn list_accounts() -> Vec<u64> {
    [&READABLE_ACCOUNTS[..], &[EMPTY_ACCOUNT], &HIDDEN_ACCOUNTS, &VARYING_ACCOUNTS].concat()
}

impl ScopedCaller {
    fn start_ledger(seed: u64, ledger_index: u64, [namespace, other_namespace]: [&str; 2]) -> Self {
        let cluster = TestCluster::start("--nodes 1 --shards 1 --block-interval 10ms --indexer");
        let mut workload =
            Workload::generate(seed, ledger_index, &other_namespace.parse().unwrap());
        cluster.import_accounts(workload.list_funded_accounts());
        let options = format!("{SCOPE_OPTIONS} --namespace {namespace}");
        cluster.run_json(&format!("certificate issue --name scope {options}"));
        let http = create_token(&cluster, "scope", &options);
        let hidden_account = HIDDEN_ACCOUNTS[ledger_index as usize];
        create_token(
            &cluster,
            "other",
            &format!("--role pay --namespace other --debit-accounts {hidden_account}"),
        );
        for batch in &workload.batches {
            for result in HttpClient::new(&cluster, 0).submit_operations(batch) {
                assert!(
                    result["status"] == "committed" || result["account"].is_string(),
                    "{result}"
                );
            }
        }
        let (namespace, random) = (namespace.parse().unwrap(), StdRng::seed_from_u64(seed));
        let (transcript, routes) = Default::default();
        Self { cluster, http, namespace, workload, random, transcript, routes }
    }

    /// Returns the IDs of the parents, and of all settlements that they may have.
    fn list_ids(&self) -> Vec<PaymentId> {
        let list_family = |&parent: &PaymentId| {
            let settlements = (1..=MAX_KEY_NUMBER)
                .map(move |key| Settlement::new(parent, PaymentId(key), SettlementAction::Void));
            settlements.map(|it| it.into_operation().id).chain([parent])
        };
        self.workload.parent_ids.iter().flat_map(list_family).collect()
    }

    fn sample_ids(&mut self) -> Vec<PaymentId> {
        self.list_ids().choose_multiple(&mut self.random, SAMPLE_SIZE).copied().collect()
    }

    fn send_request(&mut self, route: &str, key: Option<&str>, body: Value) {
        let mut reply = self.http.send_request(route, key, &body);
        assert!(reply.status < 500, "{route}: {reply:?}");
        self.routes.insert(route.to_owned());
        // One row per element keeps the message of a difference short.
        for field in ["results", "payments"] {
            let rows = reply.body.get_mut(field).and_then(Value::as_array_mut).map(std::mem::take);
            for (index, row) in rows.into_iter().flatten().enumerate() {
                self.transcript.add_json(format!("{route} {}", body["operations"][index]), row);
            }
        }
        reply.body["http_status"] = reply.status.into();
        self.transcript.add_json(format!("{route} {key:?} {body}"), reply.body);
    }

    /// Joins the pages, which can be empty because of hidden operations.
    fn read_pages(&mut self, route: &str, field: &str) {
        let (mut rows, mut cursor) = (Vec::new(), String::new());
        self.routes.insert(route.to_owned());
        loop {
            let reply = self.http.send_request(&format!("{route}{cursor}"), None, "");
            let page = reply.body[field].as_array().cloned().unwrap_or_default();
            let is_feed_end = field == "operations" && page.is_empty();
            rows.extend(page);
            match reply.body["next_cursor"].as_str() {
                Some(next_cursor) if !is_feed_end => cursor = format!("&cursor={next_cursor}"),
                _ => {
                    return self
                        .transcript
                        .add_json(route, json!({"status": reply.status, "rows": rows}));
                }
            }
        }
    }

    fn run_command(&mut self, arguments: &str) {
        let output = self.cluster.run_command(&format!("--profile scope.toml --json {arguments}"));
        let mut rows: Vec<Value> = serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .map(Result::unwrap)
            .collect();
        let error = (!output.status.success()).then(|| get_stderr(&output));
        assert_ne!(output.status.code(), Some(101), "{arguments}: {error:?}");
        if let Some(entries) = rows.first_mut().and_then(|it| it.get_mut("entries")) {
            let entries = serde_json::from_value::<Vec<Value>>(entries.take()).unwrap();
            rows.extend(entries);
        }
        self.transcript.add_json(
            arguments,
            json!({"code": output.status.code(), "error": error, "rows": rows}),
        );
    }

    fn read_through_routes(&mut self) {
        let (ids, accounts) = (self.list_ids(), list_accounts());
        for id in &ids {
            self.send_request(&format!("GET /v1/payments/{id}/settlements"), None, json!({}));
        }
        for id in self.sample_ids() {
            self.send_request(&format!("GET /v1/payments/{id}"), None, json!({}));
            self.read_pages(&format!("GET /v1/payments/{id}/settlements?limit=1"), "settlements");
        }
        let ids = Vec::from_iter(ids.iter().map(PaymentId::to_string));
        self.send_request("POST /v1/payments/lookup", None, json!({"ids": ids}));
        for route in ["POST /v1/accounts/lookup", "POST /v1/balances/lookup"] {
            self.send_request(route, None, json!({"ids": accounts}));
        }
        for account in accounts {
            self.read_pages(&format!("GET /v1/accounts/{account}/entries?limit=40"), "entries");
            for path in
                [format!("/{account}"), format!("/{account}/balance"), format!("?ids={account}")]
            {
                self.send_request(&format!("GET /v1/accounts{path}"), None, json!({}));
            }
        }
        for reference in REFERENCE..REFERENCE + 3 {
            self.read_pages(
                &format!("GET /v1/payments?reference={reference}&limit=40"),
                "payments",
            );
        }
        self.read_pages("GET /v1/feed?limit=40", "operations");
        self.send_request("GET /v1/assets", None, json!({}));
        self.send_request("GET /v1/audit-log", None, json!({}));
    }

    fn read_through_commands(&mut self) {
        for id in self.sample_ids() {
            self.run_command(&format!("payment get {id}"));
            self.run_command(&format!("payment settlements {id}"));
        }
        for account in [READABLE_ACCOUNTS[0], HIDDEN_ACCOUNTS[0], VARYING_ACCOUNTS[0]] {
            for command in ["account get", "account statement", "export payments --account"] {
                self.run_command(&format!("{command} {account}"));
            }
        }
        let search = format!("payment find --reference {REFERENCE}");
        for command in ["export payments", "export balances", "audit", "audit-log", &search] {
            self.run_command(command);
        }
    }

    /// A payee is never the payer of a visible leg, nor an account that could refuse it.
    fn generate_settlement(&mut self, parent: PaymentId) -> Value {
        let random = &mut self.random;
        let (leg, amount) = (random.random_range(0..4), *[5, 1 << 20].choose(random).unwrap());
        let to = *HIDDEN_ACCOUNTS.choose(random).unwrap();
        let mut settlement = match random.random_range(0..8) {
            0 => json!({"type": "void"}),
            1 => json!({"type": "refund"}),
            2 => json!({"type": "refund", "amount": amount}),
            3 | 4 => json!({"type": "refund", "legs": [{"leg": leg, "amount": amount}]}),
            5 => json!({"type": "capture", "amount": amount}),
            _ => json!({"type": "capture", "leg": leg, "to": to, "amount": amount}),
        };
        let parent_field = if settlement["type"] == "refund" { "payment_id" } else { "hold_id" };
        settlement[parent_field] = parent.to_string().into();
        settlement["key"] =
            PaymentId(random.random_range(1..=2 * MAX_KEY_NUMBER)).to_string().into();
        // An inherited value would be visible.
        (settlement["code"], settlement["reference"]) = (1.into(), REFERENCE.into());
        settlement
    }

    fn list_unfunded_payments(&self, round: usize) -> Vec<Value> {
        let mut payments = Vec::new();
        for to in [&HIDDEN_ACCOUNTS[..], &VARYING_ACCOUNTS].concat() {
            for mut payment in [
                json!({"type": "transfer", "amount": 1}),
                json!({"type": "transfer", "amount": (i64::MAX - (3 << 29)).to_string()}),
                json!({"type": "hold", "amount": 1, "expires_in_seconds": 900}),
            ] {
                (payment["from"], payment["to"]) = (EMPTY_ACCOUNT.into(), to.into());
                payment["asset"] = 1.into();
                payment["id"] = format!("unfunded-{round}-{}", payments.len()).into();
                payments.push(payment);
            }
        }
        payments
    }

    fn write_through_single_routes(&mut self) {
        for parent in self.sample_ids() {
            let mut settlement = self.generate_settlement(parent);
            let fields = settlement.as_object_mut().unwrap();
            let [kind, key] = ["type", "key"].map(|name| fields.remove(name).unwrap());
            fields.retain(|name, _| !name.ends_with("_id"));
            let route = format!("POST /v1/payments/{parent}/{}s", kind.as_str().unwrap());
            self.send_request(&route, key.as_str(), settlement);
            self.run_command(&format!(
                "payment refund {parent} --key command --leg 0:7 --code 1 --reference {REFERENCE}"
            ));
        }
        for (kind, id) in
            ["voids", "captures", "refunds"].into_iter().zip(self.workload.parent_ids.clone())
        {
            let body = json!({"code": 1, "reference": REFERENCE});
            self.send_request(&format!("POST /v1/payments/{id}/{kind}"), Some("whole"), body);
        }
        for id in self.workload.cancellable_ids.clone() {
            self.send_request(&format!("POST /v1/payments/{id}/cancel"), None, json!({}));
        }
        for payment in self.list_unfunded_payments(usize::MAX) {
            self.send_request("POST /v1/payments", None, payment);
        }
        for account in VARYING_ACCOUNTS {
            self.send_request(
                "POST /v1/accounts",
                Some("creation"),
                json!({"id": account, "asset": 1}),
            );
            self.send_request(
                &format!("PATCH /v1/accounts/{account}"),
                Some("update"),
                json!({"ceiling": 0}),
            );
        }
    }

    /// The batches alternate between the token and the certificate.
    async fn write_batches(&mut self) {
        let client = connect_client(&self.cluster, "scope").await;
        for round in 0..SETTLEMENT_ROUND_COUNT {
            // A batch is unordered, so none of its operations may depend on another.
            let parents =
                self.list_ids().into_iter().filter(|id| id.is_settlement() == (round % 8 >= 6));
            let mut batch = Vec::from_iter(parents.map(|id| self.generate_settlement(id)));
            if round < 2 {
                batch.extend(self.list_unfunded_payments(round));
                let cancellable_ids =
                    self.workload.cancellable_ids.iter().filter(|&&id| self.namespace.contains(id));
                batch.extend(
                    cancellable_ids.map(|id| json!({"type": "cancel", "id": id.to_string()})),
                );
            }
            if round % 2 == 0 {
                self.send_request("POST /v1/operations", None, json!({"operations": batch}));
                continue;
            }
            let parse_operation = |it: &Value| {
                Envelope::parse_json(&it.to_string()).unwrap().parse_operation().unwrap()
            };
            let results = client.submit_batch(batch.iter().map(parse_operation).collect()).await;
            for (operation, result) in batch.iter().zip(results.iter_results()) {
                self.transcript.add_text(format!("Submit {operation}"), &format!("{result:?}"));
            }
        }
    }

    async fn send_binary_requests(&mut self) {
        let mut connection = RawConnection::open(&self.cluster, "scope", 0).await;
        let Response::CurrentBlock(block) = connection.run_request(Request::GetCurrentBlock).await
        else {
            panic!("expected a block");
        };
        let (ids, first_block) = (self.list_ids(), BlockNumber(1));
        let accounts = Vec::from_iter(list_accounts().into_iter().map(AccountId));
        let create_export =
            |accounts| Query::ExportPayments { first_block, accounts, operation_limit: u32::MAX };
        let mut queries = vec![
            Query::ReadAccounts(accounts.clone()),
            Query::ScanAccounts { cursor: 0 },
            Query::PinBlock,
            Query::GetBlockTime(block + 1_000_000),
            Query::Summarize,
            Query::HashHistory { first_block },
            create_export(Vec::new()),
        ];
        queries.extend(accounts.into_iter().map(|account| create_export(vec![account])));
        let mut requests = vec![
            Request::Ping,
            Request::GetCurrentBlock,
            Request::GetConfig,
            Request::GetStatus,
            Request::GetTrace(first_block),
            Request::GetAuditLog { first_index: 0, min_version: 0 },
            Request::PermitFounding,
            Request::Administer(AdminCommand::Seal),
            Request::AdministerAt { command: AdminCommand::Seal, base_version: 0 },
        ];
        for id in ids {
            // The query's scope must not widen the certificate's.
            let (range, scope) =
                (SettlementRange { cursor: None, limit: 100 }, Box::new(Role::Admin.into()));
            queries.push(Query::ReadSettlements(vec![id], range, Some(scope)));
            queries.extend([Query::FindPayments(vec![id]), Query::FindPaymentsWithHolds(vec![id])]);
            requests.push(Request::ReadLegacySettlements { payments: vec![id], block });
        }
        assert_eq!(list_missing_variants(&queries), [""; 0]);
        requests.extend(queries.into_iter().map(|query| create_query(block, query)));
        // `write_batches` sends the first. The second needs the action `admin`, like `Administer`.
        assert_eq!(list_missing_variants(&requests), ["Submit", "Restore"]);
        for request in requests {
            let text = format!("{request:?}");
            self.transcript.add_json(
                text,
                json!({"rows": describe_response(connection.run_request(request).await)}),
            );
        }
    }
}

/// The error for an unknown variant lists all variants, each in backticks.
fn list_missing_variants<T: std::fmt::Debug + serde::de::DeserializeOwned>(
    values: &[T],
) -> Vec<String> {
    let get_name =
        |value| format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    let names: BTreeSet<String> = values.iter().map(get_name).collect();
    let error = extensible::decode::<T>(&extensible::encode(&"?")).unwrap_err().to_string();
    error.split('`').skip(3).step_by(2).map(String::from).filter(|it| !names.contains(it)).collect()
}

/// Returns rows whose order does not matter. It omits the cluster's health and topology.
fn describe_response(response: Response) -> Vec<String> {
    match response {
        Response::Answer { answer: Answer::ExportedBlocks { blocks, .. }, .. } => {
            let describe_block = |block: mergeledger_types::DecidedBlock| {
                (0..block.operations.len())
                    .map(move |index| format!("{:?}", block.get_stored_operation(index)))
            };
            blocks.iter().flat_map(|block| describe_block(block.decode().unwrap())).collect()
        }
        Response::Answer { answer: Answer::AccountPage { accounts, .. }, .. } => {
            accounts.iter().map(|account| format!("{account:?}")).collect()
        }
        Response::Status(status) => {
            vec![format!("{:?} {:?}", status.hottest_accounts, status.counters)]
        }
        Response::Config(config) => {
            let scopes = Vec::from_iter(config.audit_log.actors.0.iter().map(|actor| &actor.scope));
            vec![format!("{:?} {:?} {scopes:?}", config.tokens, config.audit_log.events)]
        }
        response => vec![format!("{response:?}")],
    }
}

#[tokio::main(flavor = "current_thread")]
async fn record_transcript(seed: u64, ledger_index: u64, namespaces: [&str; 2]) -> Transcript {
    let mut caller = ScopedCaller::start_ledger(seed, ledger_index, namespaces);
    caller.write_through_single_routes();
    caller.write_batches().await;
    caller.read_through_routes();
    caller.read_through_commands();
    caller.send_binary_requests().await;
    let routes = list_routes(&caller.http);
    let covered_routes = caller.routes.iter().map(|route| find_operation(&routes, route));
    assert_eq!(BTreeSet::from_iter(covered_routes), routes, "each route needs a request");
    caller.transcript
}

/// `namespaces` are those of the scope and of the workload's IDs.
fn assert_equal_answers(seed: u64, namespaces: [&'static str; 2]) {
    let threads =
        [0, 1].map(|index| thread::spawn(move || record_transcript(seed, index, namespaces)));
    let [left, right] = threads.map(|thread| thread.join().unwrap());
    let differences =
        Vec::from_iter(left.0.iter().zip(&right.0).filter(|(left, right)| left.1 != right.1));
    for ((request, left), (_, right)) in differences.iter().take(1000) {
        let start =
            left.bytes().zip(right.bytes()).take_while(|(left, right)| left == right).count();
        let [left, right] = [left, right].map(|answer| &answer[start.saturating_sub(200)..]);
        eprintln!("{request:.300}\n  {left:.400}\n  {right:.400}");
    }
    assert_eq!(
        (differences.len(), left.0.len()),
        (0, right.0.len()),
        "seed {seed}: answers differ"
    );
    for text in [
        "\"leg\":2",
        "payment_not_found",
        "account_not_permitted",
        "exceeds_payment",
        "\"committed\"",
    ] {
        assert!(left.count_answers(text) >= 10, "seed {seed}: too few answers have {text}");
    }
}

#[test]
fn scope_with_a_namespace_gets_equal_answers_from_both_ledgers() {
    assert_equal_answers(1, ["shop", "other"]);
}

/// This scope can also repeat and cancel the workload's IDs and keys.
#[test]
fn scope_in_the_global_namespace_gets_equal_answers_from_both_ledgers() {
    assert_equal_answers(2, ["global", "global"]);
}
