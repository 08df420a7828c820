//! Several namespaces use the same IDs and keys, in random order and through every interface. Each answer
//! must be that of a model which knows only its own namespace. All callers may read and settle everything,
//! so no account range masks a confusion. The conformance suite has the same for the other libraries.

use std::collections::BTreeMap;

use mergeledger_client::{Client, Consistency};
use mergeledger_schema::OperationId;
use mergeledger_schema::request::Envelope;
use mergeledger_schema::response::{PaymentResponse, ResultResponse};
use mergeledger_types::PaymentId;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::http_client::HttpClient;
use crate::scopes::{connect_client, create_token, start_cluster};

const NAMESPACES: [&str; 3] = ["global", "shop", "bank"];
const STEP_COUNT: usize = 900;
/// The steps use a new pair of IDs this often, so that some namespace always lacks an ID of another.
const STEPS_PER_ID_PAIR: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Interface {
    SingleRoute,
    BatchRoute,
    Command,
    Import,
    RustClient,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Submit,
    Settle,
    Cancel,
    LookUp,
    ListSettlements,
}

/// What a namespace has stored under one ID.
struct ModelOperation {
    /// `None` if a cancel came first.
    request: Option<Value>,
    remainder: u64,
    /// The request of each committed key.
    settlements: BTreeMap<String, Value>,
}

struct Caller {
    name: &'static str,
    http: HttpClient,
    client: Client,
    model: BTreeMap<String, ModelOperation>,
}

fn derive_id(text: &str) -> PaymentId {
    OperationId::derive_payment_id(text).unwrap()
}

fn get_amount(value: &Value) -> u64 {
    value["amount"].as_u64().unwrap()
}

/// Returns the reason of a refusal or of an error, or else `committed`.
fn summarize_result(result: &Value) -> String {
    let fields = ["reason", "code", "status"].map(|name| result[name].as_str());
    fields.into_iter().flatten().next().unwrap_or("payment_not_found").to_owned()
}

fn summarize_payment(payment: &Value) -> String {
    match payment["amount"].as_str().or(payment["legs"][0]["amount"].as_str()) {
        Some(amount) => format!("{amount} by {}", payment["actor"].as_str().unwrap()),
        None => summarize_result(payment).replace("unknown", "payment_not_found"),
    }
}

fn summarize_list(list: &Value) -> String {
    match list["legs"][0]["remainder"].as_str() {
        Some(remainder) => {
            format!("{remainder} after {}", list["settlements"].as_array().unwrap().len())
        }
        None => "no list".to_owned(),
    }
}

/// Renders each field of a flat request with `format_field`.
fn format_fields(request: &Value, format_field: impl Fn(&str, &str) -> String) -> Vec<String> {
    let fields = request.as_object().unwrap().iter();
    fields.map(|(name, value)| format_field(name, value.to_string().trim_matches('"'))).collect()
}

impl Caller {
    /// Repeats an earlier request, or generates one whose amount no other request has.
    fn generate_request(&self, action: Action, id: &str, step: u64, random: &mut StdRng) -> Value {
        let stored = self.model.get(id);
        let is_hold = stored.and_then(|it| it.request.as_ref()).map(|it| it["type"] == "hold");
        let (repeat, request) = match action {
            Action::Submit => {
                let mut request = json!({"type": "transfer", "id": id, "from": 1, "to": 2, "amount": 10_000 + step, "asset": 1});
                if random.random() {
                    (request["type"], request["expires_in_seconds"]) = ("hold".into(), 9000.into());
                }
                (stored.and_then(|it| it.request.as_ref()), request)
            }
            Action::Settle => {
                // A key can also equal its parent's ID.
                let key = *["key-1", "key-2", id].choose(random).unwrap();
                let request = match is_hold.unwrap_or_else(|| random.random()) && random.random() {
                    true => {
                        json!({"type": "capture", "key": key, "hold_id": id, "amount": 1 + step})
                    }
                    false => {
                        json!({"type": "refund", "key": key, "payment_id": id, "amount": 1 + step})
                    }
                };
                (stored.and_then(|it| it.settlements.get(key)), request)
            }
            _ => (None, json!({"type": "cancel", "id": id})),
        };
        repeat.filter(|_| random.random()).cloned().unwrap_or(request)
    }

    fn apply_to_model(&mut self, action: Action, id: &str, request: &Value) -> String {
        let compare_repeat =
            |first: &Value| if first == request { "committed" } else { "id_conflict" };
        if matches!(action, Action::Submit | Action::Cancel) {
            let request = (action == Action::Submit).then(|| request.clone());
            let (remainder, settlements) =
                (request.as_ref().map_or(0, get_amount), BTreeMap::new());
            self.model.entry(id.to_owned()).or_insert(ModelOperation {
                request,
                remainder,
                settlements,
            });
        }
        let stored = match (action, self.model.get_mut(id)) {
            (Action::ListSettlements, None) => return "no list".to_owned(),
            (_, None) => return "payment_not_found".to_owned(),
            (_, Some(stored)) => stored,
        };
        match (action, &stored.request) {
            (Action::Settle, None) => "payment_not_settleable".to_owned(),
            (Action::ListSettlements, None) => "no list".to_owned(),
            (_, None) => "cancelled".to_owned(),
            (Action::Submit, Some(first)) => compare_repeat(first).to_owned(),
            (Action::Cancel, _) => "committed".to_owned(),
            (Action::LookUp, Some(first)) => format!("{} by {}", get_amount(first), self.name),
            (Action::ListSettlements, _) => {
                format!("{} after {}", stored.remainder, stored.settlements.len())
            }
            (Action::Settle, _) => {
                let first = stored
                    .settlements
                    .entry(request["key"].as_str().unwrap().to_owned())
                    .or_insert_with(|| {
                        stored.remainder -= get_amount(request);
                        request.clone()
                    });
                compare_repeat(first).to_owned()
            }
        }
    }

    fn call_single_route(&self, action: Action, id: &str, request: &Value) -> String {
        let path = format!("/v1/payments/{id}");
        let (route, body) = match action {
            Action::LookUp => return summarize_payment(&self.http.get_path(&path).body),
            Action::ListSettlements => {
                return summarize_list(&self.http.get_path(&format!("{path}/settlements")).body);
            }
            Action::Submit => ("POST /v1/payments".to_owned(), request.clone()),
            Action::Cancel => (format!("POST {path}/cancel"), json!({})),
            Action::Settle => (
                format!("POST {path}/{}s", request["type"].as_str().unwrap()),
                json!({"amount": request["amount"]}),
            ),
        };
        summarize_result(&self.http.send_request(&route, request["key"].as_str(), body).body)
    }

    fn call_batch_route(&self, action: Action, id: &str, request: &Value) -> String {
        if action != Action::LookUp {
            return summarize_result(
                &self.http.submit_operations(std::slice::from_ref(request))[0],
            );
        }
        let reply = self.http.send_request("POST /v1/payments/lookup", None, json!({"ids": [id]}));
        summarize_payment(&reply.expect_status(200)["payments"][0])
    }

    /// A command that finds no payment prints no JSON.
    fn run_command(&self, cluster: &TestCluster, arguments: &str) -> Value {
        let output =
            cluster.run_command(&format!("--profile {}.toml --json {arguments}", self.name));
        assert_ne!(output.status.code(), Some(101), "{arguments}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    fn call_command(
        &self,
        cluster: &TestCluster,
        action: Action,
        id: &str,
        request: &Value,
    ) -> String {
        let format_option = |name: &str, value: &str| match name {
            "type" | "hold_id" | "payment_id" => String::new(),
            _ => format!("--{} {value}", name.replace('_', "-")),
        };
        let (kind, options) =
            (request["type"].as_str().unwrap(), format_fields(request, format_option).join(" "));
        let run_command = |arguments: String| self.run_command(cluster, &arguments);
        match action {
            Action::LookUp => summarize_payment(&run_command(format!("payment get {id}"))),
            Action::ListSettlements => {
                summarize_list(&run_command(format!("payment settlements {id}")))
            }
            Action::Submit => summarize_result(&run_command(format!(
                "{} {options}",
                kind.replace("transfer", "pay")
            ))),
            Action::Cancel => summarize_result(&run_command(format!("payment cancel {id}"))),
            Action::Settle => {
                summarize_result(&run_command(format!("payment {kind} {id} {options}")))
            }
        }
    }

    /// Returns whether the row is committed. The check of an import has its own words for the reasons.
    fn import_row(&self, cluster: &TestCluster, step: u64, request: &Value) -> bool {
        let mut row = json!({"asset": 1});
        for (name, value) in request.as_object().unwrap() {
            let column = match name.as_str() {
                "type" => "kind",
                "key" => "id",
                "hold_id" | "payment_id" => "settled_payment_id",
                name => name,
            };
            row[column] = value.clone();
        }
        cluster.write_file(&format!("{step}.jsonl"), format!("{row}\n"));
        let arguments =
            format!("import payments {step}.jsonl --expected-total {}", get_amount(request));
        let output = cluster.run_command(&format!("--profile {}.toml {arguments}", self.name));
        assert!(matches!(output.status.code(), Some(0 | 1 | 3)), "{output:?}");
        output.status.success()
    }

    async fn call_rust_client(&self, action: Action, id: &str, request: &Value) -> String {
        let (client, ids) = (&self.client, [derive_id(id)]);
        match action {
            Action::LookUp => {
                let stored =
                    client.find_payments(&ids, Consistency::Current).await.unwrap().remove(0);
                let actors = client.find_actors(stored.as_ref().map(|it| it.actor)).await.unwrap();
                summarize_payment(&json!(
                    stored.map(|it| PaymentResponse::new(None, &it).with_actor(&actors))
                ))
            }
            Action::ListSettlements => {
                let list =
                    client.read_settlements(&ids, Consistency::Current).await.unwrap().remove(0);
                let state = client.read_states(&ids, Consistency::Current).await.unwrap().remove(0);
                assert_eq!(list.as_ref().and_then(|it| it.state.as_ref()), state.as_ref());
                let format_list = |(state, list): (
                    mergeledger_types::ParentState,
                    mergeledger_types::PaymentSettlements,
                )| {
                    format!("{} after {}", state.legs[0].remainder, list.settlements.len())
                };
                state.zip(list).map_or("no list".to_owned(), format_list)
            }
            _ => {
                let operation =
                    Envelope::parse_json(&request.to_string()).unwrap().parse_operation();
                summarize_result(&json!(ResultResponse::new(
                    None,
                    &client.submit(operation.unwrap()).await
                )))
            }
        }
    }
}

fn list_interfaces(action: Action) -> &'static [Interface] {
    use Interface::*;
    match action {
        Action::Submit | Action::Settle => &[SingleRoute, BatchRoute, Command, Import, RustClient],
        Action::Cancel | Action::LookUp => &[SingleRoute, BatchRoute, Command, RustClient],
        Action::ListSettlements => &[SingleRoute, Command, RustClient],
    }
}

/// Each row's ledger-wide ID must also name that row in every namespace.
fn assert_feed_matches_models(admin: &HttpClient, callers: &[Caller]) {
    let feed = admin.get_path("/v1/feed?limit=10000").expect_status(200);
    let rows = feed["operations"].as_array().unwrap().iter();
    let rows = Vec::from_iter(rows.filter(|row| NAMESPACES.iter().any(|it| row["actor"] == *it)));
    let (mut actual, mut expected) =
        (Vec::from_iter(rows.iter().map(|it| summarize_payment(it))), Vec::new());
    for Caller { name, http, model, .. } in callers {
        let prefix = if *name == "global" { "" } else { "ledger:" };
        let ids = Vec::from_iter(
            rows.iter().map(|row| format!("{prefix}{}", row["id"].as_str().unwrap())),
        );
        let reply = http.send_request("POST /v1/payments/lookup", None, json!({"ids": ids})).body;
        assert_eq!(
            Vec::from_iter(reply["payments"].as_array().unwrap().iter().map(summarize_payment)),
            actual
        );
        for stored in model.values() {
            let requests = stored.request.iter().chain(stored.settlements.values());
            expected.extend(requests.map(|request| format!("{} by {name}", get_amount(request))));
            expected.extend(stored.request.is_none().then(|| "cancelled".to_owned()));
        }
    }
    actual.sort_unstable();
    expected.sort_unstable();
    assert_eq!(actual, expected);
}

#[tokio::test]
async fn no_answer_describes_the_operation_of_another_namespace() {
    let (cluster, admin) = start_cluster("");
    let mint = json!({"type": "mint", "id": "funding", "to": 1, "amount": 1 << 30, "asset": 1});
    assert_eq!(admin.submit_operations(&[mint])[0]["status"], "committed");
    let mut callers = Vec::new();
    for name in NAMESPACES {
        let options = format!("--role pay --actions update_account --namespace {name}");
        cluster.run_json(&format!("certificate issue --name {name} {options}"));
        let (http, client) =
            (create_token(&cluster, name, &options), connect_client(&cluster, name).await);
        callers.push(Caller { name, http, client, model: BTreeMap::new() });
    }
    let mut random = StdRng::seed_from_u64(1);
    // The steps of each kind whose ID only another namespace had.
    let mut collision_counts = BTreeMap::<_, usize>::new();
    for step in 0..STEP_COUNT as u64 {
        use Action::*;
        let pair_number = step / STEPS_PER_ID_PAIR as u64;
        let ids =
            [format!("order-{pair_number}"), format!("01a3185c-5000-7c80-a5d3-{pair_number:012}")];
        let id = ids.choose(&mut random).unwrap();
        let actions = [
            Submit,
            Submit,
            Submit,
            Settle,
            Settle,
            Settle,
            Cancel,
            LookUp,
            LookUp,
            ListSettlements,
            ListSettlements,
        ];
        let action = *actions.choose(&mut random).unwrap();
        let interface = *list_interfaces(action).choose(&mut random).unwrap();
        let is_used = callers.iter().any(|caller| caller.model.contains_key(id));
        let caller = &mut callers[random.random_range(0..NAMESPACES.len())];
        *collision_counts.entry((action, interface)).or_default() +=
            usize::from(is_used && !caller.model.contains_key(id));

        let request = caller.generate_request(action, id, step, &mut random);
        let expected = caller.apply_to_model(action, id, &request);
        let context =
            format!("step {step}: {action:?} by {} through {interface:?}: {request}", caller.name);
        let actual = match interface {
            Interface::SingleRoute => caller.call_single_route(action, id, &request),
            Interface::BatchRoute => caller.call_batch_route(action, id, &request),
            Interface::Command => caller.call_command(&cluster, action, id, &request),
            Interface::RustClient => caller.call_rust_client(action, id, &request).await,
            Interface::Import => {
                assert_eq!(
                    caller.import_row(&cluster, step, &request),
                    expected == "committed",
                    "{context}"
                );
                continue;
            }
        };
        assert_eq!(actual, expected, "{context}");
    }
    assert!(collision_counts.values().all(|&count| count > 0), "{collision_counts:?}");
    assert_feed_matches_models(&admin, &callers);
    for (account, Caller { http, .. }) in (100..).zip(&callers) {
        let body = json!({"id": account, "asset": 1});
        http.send_request("POST /v1/accounts", Some("signup"), body).expect_status(201);
        let route = format!("PATCH /v1/accounts/{account}");
        http.send_request(&route, Some("limit"), json!({"ceiling": 5})).expect_status(200);
        assert_eq!(http.get_path("/v1/payments/limit").body["account"], account.to_string());
    }
}
