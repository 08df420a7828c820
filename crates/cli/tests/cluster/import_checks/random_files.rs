//! Random files with every kind of row get the outcomes of serial submission, and the check predicts them.
//!
//! Each seed has two equal sets of accounts and parents. The import runs on the first set, and a client
//! with the same profile submits one row at a time on the second.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_client::{Client, Consistency, SubmitResult};
use mergeledger_schema::OperationId;
use mergeledger_types::{
    AccountId, AccountOpening, AssetId, Body, Expiry, Hold, Leg, LegPortion, Limits, LimitsPatch,
    Operation, PaymentId, PeriodLimits, RefusalReason, Settlement, SettlementAction, Sweep,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::harness::TestCluster;
use crate::scopes::connect_client;

const HEADER: &str = "id,kind,from,to,amount,asset,keep,max_amount,expires_in_seconds,\
                      settled_payment_id,leg,release_remainder";
const ASSET: AssetId = AssetId(1);
const ROW_COUNT: usize = 30;
const PARENT_COUNT: usize = 10;
/// An account's ID is its group times this, plus the number of its set.
const GROUP_SIZE: u64 = 1_000_000;
/// Groups 1 to 4 have [`ASSET`].
const OTHER_ASSET_GROUP: u64 = 5;
const MISSING_GROUP: u64 = 6;

/// Each name with the last group that it may debit, and the further options of its certificate.
const PROFILES: [(&str, u64, &str); 5] = [
    ("unscoped", 6, "--namespace global"),
    ("writer", 2, "--namespace writer --credit-accounts 1-3999999,5000000-6999999"),
    ("shop", 3, "--namespace shop --read-accounts 1-3999999,5000000-5999999"),
    ("reader", 2, "--namespace global --read-accounts 1-2999999"),
    ("processor", 4, "--namespace processor --read-accounts 1-2999999,6000000-6999999"),
];

/// The accounts and IDs of one side of a comparison. Both sides draw the same random numbers.
struct Generator {
    rng: StdRng,
    set_number: u64,
    last_debit_group: u64,
    /// Ledger-wide.
    parents: Vec<PaymentId>,
}

struct Row {
    lines: String,
    operation: Operation,
    amount: u64,
    /// The ledger would not notice the mistake, so the serial client omits the row.
    has_invalid_payee: bool,
}

impl Generator {
    fn get_account(&self, group: u64) -> AccountId {
        AccountId(group * GROUP_SIZE + self.set_number)
    }

    fn create_id(&self, name: &str) -> (String, PaymentId) {
        let text = format!("{name}-{}", self.set_number);
        let id = OperationId::derive_payment_id(&text).unwrap();
        (text, id)
    }

    fn generate_leg(&mut self, last_debit_group: u64, mistake_ratio: f64) -> Leg {
        let mut from = self.rng.random_range(1..=last_debit_group.min(4));
        let mut to = (from + self.rng.random_range(0..3)) % 4 + 1;
        if self.rng.random_bool(mistake_ratio) {
            let group = self.rng.random_range(OTHER_ASSET_GROUP..=MISSING_GROUP);
            *(if self.rng.random_bool(0.2) { &mut from } else { &mut to }) = group;
        }
        let (from, to) = (self.get_account(from), self.get_account(to));
        Leg { from, to, amount: self.rng.random_range(1..25), asset: ASSET }
    }

    fn generate_legs(&mut self, last_debit_group: u64, mistake_ratio: f64) -> Vec<Leg> {
        let leg_count = *[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap();
        let mut legs = Vec::from_iter(
            (0..leg_count).map(|_| self.generate_leg(last_debit_group, mistake_ratio)),
        );
        let mut pairs = BTreeSet::new();
        legs.retain(|leg| pairs.insert((leg.from, leg.to)));
        legs
    }

    fn generate_hold(&mut self, leg: Leg) -> Hold {
        let to = self.rng.random_bool(0.7).then_some(leg.to);
        Hold { to, ..Hold::new(leg.from, leg.amount, ASSET, Expiry::AfterSeconds(3600)) }
    }

    /// No outcome depends on the day, unless it ends within 11 hours.
    fn generate_limits(&mut self, utc_offset_seconds: i32) -> Limits {
        let rng = &mut self.rng;
        let caps =
            [0.4, 0.15, 0.2, 0.1].map(|it| rng.random_bool(it).then(|| rng.random_range(30..120)));
        let counts = [(); 2].map(|()| rng.random_bool(0.1).then(|| rng.random_range(3..10)));
        Limits {
            floor: -rng.random_range(0..10),
            ceiling: if rng.random_bool(0.3) { rng.random_range(80..130) } else { i64::MAX },
            debit_cap_per_block: rng.random_bool(0.15).then(|| rng.random_range(15..40)),
            credit_cap_per_block: rng.random_bool(0.15).then(|| rng.random_range(15..40)),
            periods: PeriodLimits::new(caps, utc_offset_seconds).with_count_limits(counts),
            ..Limits::default()
        }
    }

    /// A later limit does not count the earlier holds, and a lower one can be below its usage.
    fn generate_update(&mut self, account: AccountId) -> Body {
        let mut patch = LimitsPatch::default();
        match self.rng.random_range(0..6) {
            0 => patch.debits_frozen = Some(true),
            1 => patch.credits_frozen = Some(true),
            2 => patch.periods.debit_cap_per_month = Some(Some(self.rng.random_range(10..60))),
            _ => patch.periods.debit_cap_per_day = Some(Some(self.rng.random_range(10..60))),
        }
        Body::UpdateAccount { account, patch }
    }

    async fn prepare_ledger(&mut self, admin: &Client, client: &Client, utc_offset_seconds: i32) {
        for group in 1..=OTHER_ASSET_GROUP {
            let opening = AccountOpening {
                id: self.get_account(group),
                asset: AssetId(1 + u32::from(group == OTHER_ASSET_GROUP)),
                balance: self.rng.random_range(20..80),
                limits: self.generate_limits(utc_offset_seconds),
                reference: 0,
            };
            let id = self.create_id(&format!("account-{group}")).1;
            let result = admin.submit(Operation { id, body: Body::OpenAccount(opening) }).await;
            assert_eq!(result.get_outcome().map(|it| it.get_refusal()), Some(None), "{result:?}");
        }
        let namespace = &client.get_scope().namespace;
        for index in 0..PARENT_COUNT {
            let (id, legs) =
                (self.create_id(&format!("parent-{index}")).1, self.generate_legs(4, 0.0));
            let operation = match index {
                0..5 => Operation { id, body: Body::Hold(self.generate_hold(legs[0])) },
                5..9 => Operation { id, body: Body::create_transfer(legs) },
                _ => {
                    let portion = LegPortion { leg_index: None, amount: Some(5) };
                    let action = create_capture(portion, None, self.rng.random());
                    let key = namespace.derive_ledger_id(id);
                    Settlement::new(self.parents[0], key, action).into_operation()
                }
            };
            // The admin submits it under the ID that it has in the profile's namespace.
            let id = namespace.derive_ledger_id(operation.id);
            self.parents.push(id);
            assert!(admin.submit(Operation { id, ..operation }).await.get_outcome().is_some());
            if self.rng.random_bool(0.15) {
                let group = self.rng.random_range(1..=4);
                let body = self.generate_update(self.get_account(group));
                let id = self.create_id(&format!("update-{index}")).1;
                assert!(admin.submit(Operation { id, body }).await.get_outcome().is_some());
            }
        }
    }

    fn generate_row(&mut self, index: usize) -> Row {
        let (text, id) = self.create_id(&format!("row-{index}"));
        let legs = self.generate_legs(self.last_debit_group, 0.04);
        let leg @ Leg { from, to, mut amount, .. } = legs[0];
        let mut has_invalid_payee = false;
        let (lines, body) = match self.rng.random_range(0..20) {
            0 => (
                format!("{text},mint,,{to},{amount},XTS,,,,,,\n"),
                Body::create_mint(to, amount, ASSET),
            ),
            1 => (
                format!("{text},burn,{from},,{amount},XTS,,,,,,\n"),
                Body::create_burn(from, amount, ASSET),
            ),
            2 => {
                let (keep, max_amount) = (amount, self.rng.random_bool(0.5).then_some(amount));
                let (code, reference, memo) = Default::default();
                amount = 0;
                let sweep =
                    Sweep { from, to, asset: ASSET, keep, max_amount, code, reference, memo };
                let max_amount = format_option(max_amount);
                (
                    format!("{text},sweep,{from},{to},,XTS,{keep},{max_amount},,,,\n"),
                    Body::Sweep(sweep),
                )
            }
            3 | 4 => {
                let hold = self.generate_hold(leg);
                has_invalid_payee = hold.to.is_some_and(|to| to.0 / GROUP_SIZE > 4);
                let to = format_option(hold.to);
                (format!("{text},hold,{from},{to},{amount},XTS,,,3600,,,\n"), Body::Hold(hold))
            }
            5..12 => {
                amount = legs.iter().map(|leg| leg.amount).sum();
                let format_leg = |Leg { from, to, amount, .. }: &Leg| {
                    format!("{text},transfer,{from},{to},{amount},XTS,,,,,,\n")
                };
                (legs.iter().map(format_leg).collect(), Body::create_transfer(legs))
            }
            _ => return self.generate_settlement(&text, id, to),
        };
        Row { lines, operation: Operation { id, body }, amount, has_invalid_payee }
    }

    fn generate_settlement(&mut self, text: &str, key: PaymentId, payee: AccountId) -> Row {
        let (rng, index) = (&mut self.rng, self.parents.len());
        let index = rng.random_range(0..index);
        let (parent, is_hold) = (self.parents[index], index < 5);
        let mut portion = LegPortion {
            leg_index: (!is_hold && rng.random_bool(0.5)).then(|| rng.random_range(0..2)),
            amount: rng.random_bool(0.7).then(|| rng.random_range(1..10)),
        };
        let (mut to, mut release_remainder) = (None, None);
        let action = match rng.random_range(if is_hold { 0..20 } else { 4..20 }) {
            0..5 => {
                portion = LegPortion { leg_index: None, amount: None };
                SettlementAction::Void
            }
            5..13 => {
                to = rng.random_bool(if is_hold { 0.4 } else { 0.9 }).then_some(payee);
                release_remainder = Some(rng.random_bool(0.3));
                create_capture(portion, to, release_remainder == Some(true))
            }
            _ if portion.leg_index.is_none() => SettlementAction::create_refund(portion.amount),
            _ => SettlementAction::Refund(vec![portion]),
        };
        let lines = format!(
            "{text},{},,{},{},XTS,,,,{parent},{},{}\n",
            action.as_str(),
            format_option(to),
            format_option(portion.amount),
            format_option(portion.leg_index),
            format_option(release_remainder),
        );
        let operation = Settlement::new(parent, key, action).into_operation();
        Row { lines, operation, amount: portion.amount.unwrap_or(0), has_invalid_payee: false }
    }
}

fn create_capture(
    portion: LegPortion,
    to: Option<AccountId>,
    release_remainder: bool,
) -> SettlementAction {
    SettlementAction::Capture { portion, to, release_remainder, extra_legs: Default::default() }
}

fn format_option(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Status {
    Committed,
    Refused(&'static str),
    Invalid,
    /// An invalid row that stops the import even with `--skip-invalid`.
    Forbidden,
}

/// Returns the status that the manual gives the row, if the ledger decides as for serial submission.
async fn submit_row(client: &Client, row: &Row) -> Status {
    let scope = client.get_scope();
    if let Body::Hold(hold) = &row.operation.body
        && row.has_invalid_payee
        && hold.to.is_some_and(|to| scope.can_read_account(to))
        && scope.check_caller_operation(&row.operation).is_ok()
    {
        return Status::Invalid;
    }
    // Every other kind debits an account that the profile of `global` can read.
    if let Body::Mint(change) = &row.operation.body
        && scope.namespace.is_global()
        && !scope.can_read_account(change.account)
    {
        return Status::Forbidden;
    }
    let refusal = match client.submit(row.operation.clone()).await {
        SubmitResult::Decided { outcome, .. } => outcome.get_refusal(),
        SubmitResult::Forbidden(_) => return Status::Forbidden,
        result => panic!("{}: {result:?}", row.lines),
    };
    let Some(refusal) = refusal else { return Status::Committed };
    match refusal.reason {
        RefusalReason::AccountNotPermitted => Status::Forbidden,
        _ if has_readable_mistake(client, row) => Status::Invalid,
        reason if reason.is_invalid_request() => Status::Invalid,
        RefusalReason::PaymentNotSettleable => Status::Invalid,
        reason => Status::Refused(reason.as_str()),
    }
}

fn has_readable_mistake(client: &Client, row: &Row) -> bool {
    let accounts = row.lines.lines().flat_map(|line| line.split(',').skip(2).take(2));
    accounts
        .filter_map(|text| text.parse().ok())
        .any(|id: u64| id / GROUP_SIZE > 4 && client.get_scope().can_read_account(AccountId(id)))
}

/// Returns each row's status, `None` if it is skipped, and whether the check calls it uncertain.
fn import_rows(
    cluster: &TestCluster,
    (seed, profile): (u64, &str),
    rows: &[(Row, Status)],
    options: &str,
) -> Vec<(Option<Status>, bool)> {
    let lines = String::from_iter(rows.iter().map(|(row, _)| row.lines.as_str()));
    cluster.write_file(&format!("{seed}.csv"), format!("{HEADER}\n{lines}"));
    let valid_rows = rows.iter().filter(|it| !matches!(it.1, Status::Invalid | Status::Forbidden));
    let total: u64 = valid_rows.map(|(row, _)| row.amount).sum();
    let output = cluster.run_command(&format!(
        "--profile {profile}.toml import payments {seed}.csv --results {seed}.jsonl \
         --skip-invalid --allow-refusals {}",
        options.replace("TOTAL", &total.to_string())
    ));
    assert!(
        output.stdout.starts_with(b"line") || output.stdout.first().is_some_and(u8::is_ascii_digit),
        "seed {seed}: {output:?}"
    );
    let text = cluster.read_file(&format!("{seed}.jsonl"));
    let mut results =
        Vec::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    results.dedup_by_key(|result| result["id"].clone());
    assert_eq!(results.len(), rows.len(), "seed {seed}");
    let convert_result = |result: &Value| {
        let message = result["message"].as_str().unwrap_or_default();
        let status = match result["status"].as_str().unwrap() {
            "committed" | "valid" => Some(Status::Committed),
            "refused" => {
                Some(Status::Refused(result["reason"].as_str().unwrap().to_owned().leak()))
            }
            "invalid" if message.contains("outside the credential's ranges") => {
                Some(Status::Forbidden)
            }
            "invalid" => Some(Status::Invalid),
            _ => None,
        };
        (status, message.contains("depends on an account"))
    };
    results.iter().map(convert_result).collect()
}

/// Returns the statuses that occurred.
fn check_seed(
    cluster: &TestCluster,
    runtime: &Runtime,
    clients: &[Client],
    seed: u64,
) -> Vec<Status> {
    let profile_index = seed as usize % PROFILES.len();
    let (profile, last_debit_group, _) = PROFILES[profile_index];
    let (admin, client) = (&clients[PROFILES.len()], &clients[profile_index]);
    let utc_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let utc_offset_seconds = 43_200 - (utc_seconds % 86_400) as i32;
    let prepare_set = async |set_number| {
        let rng = StdRng::seed_from_u64(seed);
        let mut generator = Generator { rng, set_number, last_debit_group, parents: Vec::new() };
        generator.prepare_ledger(admin, client, utc_offset_seconds).await;
        let rows = Vec::from_iter((0..ROW_COUNT).map(|index| generator.generate_row(index)));
        (Vec::from_iter((1..=4).map(|group| generator.get_account(group))), rows)
    };
    let ((accounts, file_rows), (serial_accounts, serial_rows)) =
        runtime.block_on(async { tokio::join!(prepare_set(2 * seed), prepare_set(2 * seed + 1)) });
    let statuses = serial_rows.iter().map(|row| runtime.block_on(submit_row(client, row)));
    let mut rows = Vec::from_iter(file_rows.into_iter().zip(statuses));

    let check_results = |rows: &[(Row, Status)], options| {
        let results = import_rows(cluster, (seed, profile), rows, options);
        let can_differ = |is_uncertain| is_uncertain && !client.get_scope().can_read_all();
        let is_equal = |(row, result): (&(Row, Status), &(_, bool))| {
            Some(row.1) == result.0 || can_differ(result.1)
        };
        let format_row =
            |pair @ ((row, expected), actual): (&(Row, Status), &(Option<Status>, bool))| {
                let mark = if is_equal(pair) { "" } else { "DIFFERS: " };
                format!(
                    "{mark}{} expected {expected:?}, got {actual:?}\n",
                    row.lines.replace('\n', " ")
                )
            };
        let pairs = rows.iter().zip(&results);
        let report = String::from_iter(pairs.clone().map(format_row));
        assert!(pairs.clone().all(is_equal), "seed {seed}, {profile}, {options}:\n{report}");
    };
    check_results(&rows, "--dry-run");
    let statuses = Vec::from_iter(rows.iter().map(|row| row.1));
    if statuses.contains(&Status::Forbidden) {
        let results = import_rows(cluster, (seed, profile), &rows, "--expected-total TOTAL");
        let is_applied = |it: &(_, _)| matches!(it.0, Some(Status::Committed | Status::Refused(_)));
        assert!(!results.iter().any(is_applied), "seed {seed}: {results:?}");
        rows.retain(|row| row.1 != Status::Forbidden);
    }
    check_results(&rows, "--expected-total TOTAL");
    // The check of a rerun has the stored outcomes.
    check_results(&rows, "--dry-run");

    let read_funds = |ids| {
        let answer = runtime.block_on(admin.read_accounts(ids, Consistency::Current)).unwrap();
        let accounts = answer.accounts.into_iter().flatten();
        Vec::from_iter(accounts.map(|it| (it.balance, it.held, it.period_usage.get_amounts())))
    };
    assert_eq!(read_funds(&accounts), read_funds(&serial_accounts), "seed {seed}");
    statuses
}

/// `MERGELEDGER_IMPORT_SEEDS=100..2000` selects other seeds.
#[test]
fn random_files_get_the_outcomes_of_serial_submission() {
    let range = std::env::var("MERGELEDGER_IMPORT_SEEDS").unwrap_or("0..60".to_owned());
    let (start, end) = range.split_once("..").expect("the seeds are a range such as 0..60");
    let (next_seed, end) = (AtomicU64::new(start.parse().unwrap()), end.parse::<u64>().unwrap());
    let cluster = TestCluster::start("--nodes 1 --shards 3 --block-interval 20ms");
    cluster.run_json("asset create --id 2 --code EUR --scale 2");
    let runtime = Runtime::new().unwrap();
    let mut clients = Vec::new();
    for (name, last_debit_group, options) in PROFILES {
        let debit_accounts = match last_debit_group {
            MISSING_GROUP => "all".to_owned(),
            group => format!("1-{}", (group + 1) * GROUP_SIZE - 1),
        };
        cluster.run_json(&format!(
            "certificate issue --name {name} --role mint --actions sweep \
             --debit-accounts {debit_accounts} {options}"
        ));
        clients.push(runtime.block_on(connect_client(&cluster, name)));
    }
    clients.push(runtime.block_on(cluster.connect_client()));

    let check_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let seeds = seeds.take_while(|&seed| seed < end);
        Vec::from_iter(seeds.flat_map(|seed| check_seed(&cluster, &runtime, &clients, seed)))
    };
    let statuses = std::thread::scope(|scope| {
        let threads = [(); 12].map(|()| scope.spawn(check_seeds));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    let reasons =
        ["insufficient_funds", "ceiling_exceeded", "period_cap_exceeded", "exceeds_payment"];
    let expected = [Status::Committed, Status::Invalid, Status::Forbidden];
    for status in expected.into_iter().chain(reasons.map(Status::Refused)) {
        assert!(statuses.contains(&status), "no row of the seeds {range} is {status:?}");
    }
}
