//! Generates the history of one of two ledgers. Whatever the scope may read comes from a generator that
//! both share, and everything else from the ledger's own.

use mergeledger_types::{Namespace, PaymentId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// The scope may also debit the first two.
pub const READABLE_ACCOUNTS: [u64; 3] = [10, 11, 12];
/// The scope may read and debit it. It never has funds.
pub const EMPTY_ACCOUNT: u64 = 13;
/// They refuse no payment of the workload.
pub const HIDDEN_ACCOUNTS: [u64; 4] = [1, 2, 21, 22];
/// Each is missing, frozen, at its ceiling or ordinary.
pub const VARYING_ACCOUNTS: [u64; 6] = [3, 4, 5, 23, 24, 25];
pub const REFERENCE: u64 = 9;
/// Settlement `N` of a parent has the key `PaymentId(N)`.
pub const MAX_KEY_NUMBER: u128 = 3;
const PARENT_COUNT: u128 = 80;

/// A leg of a parent. `to` is `None` for a hold that binds no payee.
#[derive(Clone, Copy)]
struct ParentLeg {
    from: u64,
    to: Option<u64>,
    visibility: Visibility,
}

#[derive(Clone, Copy, PartialEq)]
enum Visibility {
    Visible,
    /// The leg is hidden, but a visible capture may name its accounts.
    HiddenAmount,
    Hidden,
}

pub struct Workload {
    shared_random: StdRng,
    own_random: StdRng,
    /// The operations of one batch are independent. Batch `N + 1` has the settlements with key `N`.
    pub batches: Vec<Vec<Value>>,
    /// Also those that this ledger lacks.
    pub parent_ids: Vec<PaymentId>,
    /// The parents that both ledgers have, with the same status. A cancel shows no more than that.
    pub cancellable_ids: Vec<PaymentId>,
}

fn is_readable(account: u64) -> bool {
    READABLE_ACCOUNTS.contains(&account)
}

fn choose_account(random: &mut StdRng, candidates: &[u64], excluded: &[u64]) -> u64 {
    let candidates = Vec::from_iter(candidates.iter().filter(|it| !excluded.contains(it)));
    **candidates.choose(random).unwrap()
}

impl Workload {
    pub fn generate(seed: u64, ledger_index: u64, namespace: &Namespace) -> Self {
        let mut workload = Self {
            shared_random: StdRng::seed_from_u64(seed),
            own_random: StdRng::seed_from_u64(seed << 8 | (ledger_index + 1)),
            batches: vec![Vec::new(); MAX_KEY_NUMBER as usize + 2],
            parent_ids: Vec::new(),
            cancellable_ids: Vec::new(),
        };
        workload.add_accounts();
        for number in 1..=PARENT_COUNT {
            let id = namespace.derive_ledger_id(PaymentId(number << 80));
            workload.parent_ids.push(id);
            match workload.shared_random.random_range(0..10) {
                0..4 => workload.add_transfer(id),
                4..7 => workload.add_hold(id),
                7 => workload.add_refusal(id),
                _ => workload.add_hidden_operation(id),
            }
        }
        workload
    }

    /// Returns the opening balances.
    pub fn list_funded_accounts(&mut self) -> Vec<(u64, i64)> {
        let readable = READABLE_ACCOUNTS.map(|id| (id, 1 << 30));
        let hidden = HIDDEN_ACCOUNTS.map(|id| (id, self.own_random.random_range(1 << 30..1 << 31)));
        [&readable[..], &hidden, &[(EMPTY_ACCOUNT, 0)]].concat()
    }

    fn add_accounts(&mut self) {
        for account in VARYING_ACCOUNTS {
            let id = format!("account-{account}");
            let mut creation =
                json!({"type": "create_account", "id": id, "account": account, "asset": 1});
            match self.own_random.random_range(0..4) {
                0 => continue,
                1 => creation["credits_frozen"] = true.into(),
                2 => creation["ceiling"] = 0.into(),
                _ => {}
            }
            self.batches[0].push(creation);
        }
    }

    fn select_random(&mut self, is_visible: bool) -> &mut StdRng {
        if is_visible { &mut self.shared_random } else { &mut self.own_random }
    }

    fn create_parent_leg(&mut self) -> ParentLeg {
        use Visibility::*;
        let visibility =
            *[Visible, Visible, HiddenAmount, Hidden].choose(&mut self.shared_random).unwrap();
        let random = self.select_random(visibility != Hidden);
        let first_accounts =
            if visibility == Visible { &READABLE_ACCOUNTS[..] } else { &HIDDEN_ACCOUNTS };
        let first = choose_account(random, first_accounts, &[]);
        let second = choose_account(random, &[first_accounts, &HIDDEN_ACCOUNTS].concat(), &[first]);
        let (from, to) = if random.random() { (first, second) } else { (second, first) };
        ParentLeg { from, to: Some(to), visibility }
    }

    /// The amount exceeds the sum of the leg's partial settlements.
    fn encode_leg(&mut self, ParentLeg { from, to, visibility }: ParentLeg) -> Value {
        let amount = self.select_random(visibility == Visibility::Visible).random_range(1000..9000);
        let mut leg = json!({"from": from, "amount": amount, "asset": 1});
        to.into_iter().for_each(|to| leg["to"] = to.into());
        leg
    }

    fn add_parent(&mut self, id: PaymentId, mut operation: Value, is_visible: bool) {
        let random = self.select_random(is_visible);
        operation["id"] = id.to_string().into();
        operation["code"] = random.random::<u16>().into();
        operation["reference"] = (REFERENCE + random.random_range(0..3)).into();
        operation["memo"] = format!("memo {}", random.random::<u32>()).into();
        self.batches[1].push(operation);
    }

    fn add_transfer(&mut self, id: PaymentId) {
        let leg_count = self.shared_random.random_range(1..=4);
        let legs = Vec::from_iter((0..leg_count).map(|_| self.create_parent_leg()));
        let encoded_legs = Vec::from_iter(legs.iter().map(|&leg| self.encode_leg(leg)));
        let is_visible = legs.iter().any(|leg| leg.visibility == Visibility::Visible);
        self.add_parent(id, json!({"type": "transfer", "legs": encoded_legs}), is_visible);
        self.cancellable_ids.push(id);
        self.add_settlements(id, &legs, false);
    }

    fn add_hold(&mut self, id: PaymentId) {
        let mut leg = self.create_parent_leg();
        let is_visible = leg.visibility == Visibility::Visible;
        if !leg.to.is_some_and(is_readable) && self.shared_random.random() {
            leg.to = None;
        }
        let mut hold = self.encode_leg(leg);
        hold["type"] = "hold".into();
        hold["expires_in_seconds"] = self.select_random(is_visible).random_range(3000..9000).into();
        self.add_parent(id, hold, is_visible);
        self.cancellable_ids.push(id);
        self.add_settlements(id, &[leg], true);
    }

    /// The last leg lacks the funds. The first, if it is visible, shows the refusal only to its payer.
    fn add_refusal(&mut self, id: PaymentId) {
        let first_leg = self.create_parent_leg();
        let from = choose_account(
            &mut self.own_random,
            &HIDDEN_ACCOUNTS,
            &[first_leg.from, first_leg.to.unwrap()],
        );
        let to = choose_account(&mut self.own_random, &VARYING_ACCOUNTS, &[]);
        let amount = self.own_random.random_range(1_u64 << 40..1 << 41);
        let legs = [
            self.encode_leg(first_leg),
            json!({"from": from, "to": to, "amount": amount, "asset": 1}),
        ];
        self.add_parent(id, json!({"type": "transfer", "legs": legs}), is_readable(first_leg.from));
        self.cancellable_ids.push(id);
    }

    /// Its type differs between the ledgers, and possibly its status and existence too.
    fn add_hidden_operation(&mut self, id: PaymentId) {
        let is_cancellable = self.shared_random.random();
        let is_refused = self.select_random(is_cancellable).random();
        let random = &mut self.own_random;
        let from = choose_account(random, &HIDDEN_ACCOUNTS, &[]);
        let (to, amount) =
            (choose_account(random, &HIDDEN_ACCOUNTS, &[from]), random.random_range(1..9000));
        let mut operation = match random.random_range(0..5) {
            0 => json!({"type": "mint", "to": to, "amount": amount}),
            1 => json!({"type": "burn", "from": from, "amount": amount}),
            2 => json!({"type": "sweep", "from": from, "to": to, "max_amount": amount}),
            3 => {
                json!({"type": "hold", "from": from, "amount": amount, "expires_in_seconds": 9000})
            }
            _ => json!({"type": "transfer", "from": from, "to": to, "amount": amount}),
        };
        operation["asset"] = if is_refused { 2 } else { 1 }.into();
        if is_cancellable || random.random() {
            self.add_parent(id, operation, false);
        }
        self.cancellable_ids.extend(is_cancellable.then_some(id));
    }

    fn add_settlements(&mut self, parent: PaymentId, legs: &[ParentLeg], is_hold: bool) {
        for key_number in 1..=MAX_KEY_NUMBER {
            let index = self.shared_random.random_range(0..legs.len());
            let is_last = key_number == MAX_KEY_NUMBER;
            let (mut settlement, is_shared) = match self.shared_random.random_range(0..3) {
                0 => continue,
                1 => self.create_capture(index, legs[index], is_hold, is_last),
                _ => self.create_refund(&legs[..=index], is_hold, is_last),
            };
            settlement["key"] = PaymentId(key_number).to_string().into();
            let parent_field =
                if settlement["type"] == "refund" { "payment_id" } else { "hold_id" };
            settlement[parent_field] = parent.to_string().into();
            // An inherited value would be visible.
            (settlement["code"], settlement["reference"]) = (1.into(), REFERENCE.into());
            // In the scope's own namespace, a used key gives its permitted settlement a conflict.
            let can_conflict = Namespace::default().contains(parent)
                && legs.iter().any(|leg| leg.visibility == Visibility::Visible);
            if is_shared || can_conflict || self.own_random.random() {
                self.batches[key_number as usize + 1].push(settlement);
            }
        }
    }

    /// Also returns whether both ledgers need it.
    fn create_refund(&mut self, legs: &[ParentLeg], is_hold: bool, is_last: bool) -> (Value, bool) {
        let is_visible = |leg: &ParentLeg| leg.visibility == Visibility::Visible;
        if is_hold && is_last {
            return (json!({"type": "void"}), is_visible(&legs[0]));
        }
        let create_portion = |(index, leg)| match is_last && !is_visible(leg) {
            true => json!({"leg": index}),
            false => {
                json!({"leg": index, "amount": self.select_random(is_visible(leg)).random_range(1..200)})
            }
        };
        let portions = Vec::from_iter(legs.iter().enumerate().map(create_portion));
        (json!({"type": "refund", "legs": portions}), legs.iter().any(is_visible))
    }

    /// Also returns whether both ledgers need it.
    fn create_capture(
        &mut self,
        index: usize,
        leg: ParentLeg,
        is_hold: bool,
        is_last: bool,
    ) -> (Value, bool) {
        let bound_payee = leg.to.filter(|_| is_hold);
        let source = if is_hold { leg.from } else { leg.to.unwrap() };
        let pays_reader = bound_payee.is_none()
            && leg.visibility != Visibility::Hidden
            && self.shared_random.random();
        let candidates = if pays_reader { &READABLE_ACCOUNTS[..] } else { &HIDDEN_ACCOUNTS };
        let random = self.select_random(pays_reader || is_readable(source));
        let to =
            bound_payee.unwrap_or_else(|| choose_account(random, candidates, &[source, leg.from]));
        // The remainder of a visible leg shows the amount of a hidden capture.
        let is_amount_visible = pays_reader || leg.visibility == Visibility::Visible;
        let amount = self.select_random(is_amount_visible).random_range(1..200);
        let extra_leg_count = self.shared_random.random_range(0..3);
        let extra_legs = Vec::from_iter((0..extra_leg_count).map(|_| self.create_parent_leg()));
        let encoded_legs = Vec::from_iter(extra_legs.iter().map(|&leg| self.encode_leg(leg)));
        let releases_remainder = is_last && self.shared_random.random();
        let capture = json!({"type": "capture", "leg": index, "to": to, "amount": amount,
                             "extra_legs": encoded_legs, "release_remainder": releases_remainder});
        (
            capture,
            is_amount_visible || extra_legs.iter().any(|leg| leg.visibility == Visibility::Visible),
        )
    }
}
