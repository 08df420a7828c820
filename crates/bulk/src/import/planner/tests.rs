//! The planner against a serial ledger.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_types::{
    Expiry, Hold, Leg, Limits, Operation, ParentState, PaymentId, PaymentSettlements, PeriodLimits,
    PeriodUsage, Role, Settlement,
};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const ASSET: AssetId = AssetId(1);
const ACCOUNT_COUNT: u64 = 4;

/// Applies one payment at a time.
#[derive(Clone)]
struct SerialLedger {
    accounts: Vec<Account>,
    is_netted: bool,
    /// By account and side, since the start of the block.
    gross_amounts: HashMap<(usize, usize), i64>,
}

impl SerialLedger {
    fn apply_payment(&mut self, legs: &[Leg], starts_block: bool) -> Option<Refusal> {
        if starts_block {
            self.gross_amounts.clear();
        }
        let (mut next, mut failures) = (self.clone(), Vec::new());
        for (index, Account { id, balance, held, limits, period_usage, .. }) in
            next.accounts.iter_mut().enumerate()
        {
            let sum_legs = |get_account: fn(&Leg) -> AccountId| -> i64 {
                legs.iter().filter(|leg| get_account(leg) == *id).map(|leg| leg.amount as i64).sum()
            };
            let (debit, credit) = (sum_legs(|leg| leg.from), sum_legs(|leg| leg.to));
            let net = *balance - debit + credit;
            let extremes =
                if self.is_netted { [net; 2] } else { [*balance - debit, *balance + credit] };
            let exceeds_margin =
                [extremes[0] - (*held as i64) < limits.floor, extremes[1] > limits.ceiling];
            for (side, amount, cap, is_frozen) in [
                (DEBIT, debit, limits.debit_cap_per_block, limits.debits_frozen),
                (CREDIT, credit, limits.credit_cap_per_block, limits.credits_frozen),
            ] {
                let total = next.gross_amounts.entry((index, side)).or_default();
                let (period_caps, mut used_amounts) =
                    (limits.periods.get_caps(), period_usage.get_amounts());
                let mut excess = 0;
                for index in
                    [side, side + 2].into_iter().filter(|&index| period_caps[index].is_some())
                {
                    used_amounts[index] += amount as u64;
                    excess =
                        excess.max(used_amounts[index] as i64 - period_caps[index].unwrap() as i64);
                }
                let (count_limit, mut counts) =
                    (limits.periods.get_count_limits()[side], period_usage.get_counts());
                counts[side] += u32::from(amount > 0 && count_limit.is_some());
                *period_usage = PeriodUsage::new(0, used_amounts).with_counts(counts);
                *total += amount;
                let is_period_lower = cap.is_none_or(|cap| excess >= *total - cap as i64);
                let checks = [
                    (is_frozen, RefusalReason::AccountFrozen),
                    (exceeds_margin[side], REASONS[side][0]),
                    (excess > 0 && is_period_lower, RefusalReason::PeriodCapExceeded),
                    (cap.is_some_and(|cap| *total > cap as i64), REASONS[side][1]),
                    (
                        count_limit.is_some_and(|limit| counts[side] > limit),
                        RefusalReason::PeriodCountExceeded,
                    ),
                ];
                if let Some((_, reason)) = checks.into_iter().find(|check| amount > 0 && check.0) {
                    let is_payee_limit = side == CREDIT && !is_frozen;
                    failures.push((side, is_payee_limit, *id, reason));
                }
            }
            *balance = net;
        }
        if let Some((.., id, reason)) = failures.into_iter().min() {
            return Some(Refusal { reason, account: Some(id) });
        }
        *self = next;
        None
    }
}

/// One run of the import.
struct Run {
    planner: Planner,
    checked_row_count: usize,
    /// The indices of the rows, by window and stage.
    stages: BTreeMap<(usize, u32), Vec<usize>>,
    submitted_indices: Vec<usize>,
}

/// A ledger that decides the rows in flight in any order and any block, also those of killed runs.
struct Simulation {
    ledger: SerialLedger,
    scope: Scope,
    block: BlockNumber,
    window_size: usize,
    /// Each row's legs, and its outcome in file order.
    rows: Vec<(Vec<Leg>, Option<Refusal>)>,
    stored: Vec<Option<StoredOperation>>,
    in_flight_indices: BTreeSet<usize>,
}

impl Simulation {
    fn start_run(&self) -> Run {
        // Some projections are then in memory, and others in the file.
        let planner = Planner {
            projections: SpillMap::new(3),
            period_projections: SpillMap::new(2),
            uncertainties: SpillMap::new(2),
            ..Planner::new(self.ledger.is_netted, self.scope.clone())
        };
        let stages = BTreeMap::new();
        Run { planner, checked_row_count: 0, stages, submitted_indices: Vec::new() }
    }

    /// Checks the next window at the current block, or submits the next stage if it is due.
    fn advance_run(&mut self, run: &mut Run) {
        let start = run.checked_row_count;
        if start < self.rows.len() {
            run.checked_row_count = self.rows.len().min(start + self.window_size);
            let window = start..run.checked_row_count;
            let legs = Vec::from_iter(self.rows[window.clone()].iter().flat_map(|row| &row.0));
            let is_named = |id| legs.iter().any(|leg| leg.from == id || leg.to == id);
            let accounts = self
                .ledger
                .accounts
                .iter()
                .copied()
                .filter(|it| is_named(it.id) && self.scope.can_read_account(it.id));
            let stored = self.stored[window.clone()].iter().flatten();
            run.planner.start_window(self.block, accounts, stored).unwrap();
            for index in window.filter(|&index| self.stored[index].is_none()) {
                let prediction = run.planner.plan_payment(&create_body(&self.rows[index].0));
                if self.scope.can_read_all() || !prediction.is_uncertain {
                    assert_eq!(prediction.refusal, self.rows[index].1, "prediction of row {index}");
                }
                run.stages.entry((start, prediction.stage)).or_default().push(index);
            }
        } else if run.submitted_indices.iter().all(|&index| self.stored[index].is_some()) {
            run.submitted_indices = run.stages.pop_first().unwrap_or_default().1;
            let is_new = |index: &&usize| self.stored[**index].is_none();
            self.in_flight_indices.extend(run.submitted_indices.iter().filter(is_new));
        }
    }

    fn execute_block(&mut self, rng: &mut StdRng) {
        self.block = self.block + 1;
        let mut indices = Vec::from_iter(self.in_flight_indices.iter().copied());
        indices.shuffle(rng);
        indices.truncate(rng.random_range(0..=2 * indices.len()));
        for (position, index) in indices.into_iter().enumerate() {
            let ((legs, expected), block) = (&self.rows[index], self.block);
            let refusal = self.ledger.apply_payment(legs, position == 0);
            assert_eq!(refusal, *expected, "outcome of row {index}");
            let outcome = refusal
                .map_or(Outcome::new(block, None), |refusal| Outcome::Refused { block, refusal });
            let operation = Operation { id: PaymentId(index as u128), body: create_body(legs) };
            self.stored[index] = Some(StoredOperation::new(operation, outcome));
            self.in_flight_indices.remove(&index);
        }
    }
}

fn create_body(legs: &[Leg]) -> Body {
    Body::create_transfer(legs.iter().copied())
}

fn create_planner(is_netted: bool, accounts: impl IntoIterator<Item = Account>) -> Planner {
    let mut planner = Planner::new(is_netted, Role::Admin.into());
    planner.start_window(BlockNumber(0), accounts.into_iter(), std::iter::empty()).unwrap();
    planner
}

fn create_leg(from: u64, to: u64, amount: u64) -> Leg {
    Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
}

fn create_account(id: u64, balance: i64, limits: Limits) -> Account {
    Account {
        id: AccountId(id),
        asset: ASSET,
        balance,
        limits,
        reference: 0,
        held: 0,
        period_usage: Default::default(),
    }
}

fn generate_account(id: u64) -> impl Strategy<Value = Account> {
    let cap = || prop::option::weighted(0.3, 0..30u64);
    let freeze = || prop::bool::weighted(0.05);
    let ceiling = prop_oneof![20..40i64, Just(i64::MAX)];
    let period_caps = [(); 4].map(|()| prop::option::weighted(0.15, 0..120u64));
    let periods = (period_caps, [(); 2].map(|()| prop::option::weighted(0.2, 0..15u32)))
        .prop_map(|(caps, counts)| PeriodLimits::new(caps, 0).with_count_limits(counts));
    let funds = (0..=20i64, prop_oneof![Just(0), 0..10u64]);
    (funds, -10..=0i64, ceiling, [cap(), cap()], [freeze(), freeze()], periods).prop_map(
        move |((balance, held), floor, ceiling, caps, [debits_frozen, credits_frozen], periods)| {
            let [debit_cap_per_block, credit_cap_per_block] = caps;
            let limits = Limits {
                floor,
                ceiling,
                debit_cap_per_block,
                credit_cap_per_block,
                debits_frozen,
                credits_frozen,
                periods,
            };
            Account {
                held: held.min(balance.abs_diff(floor)),
                ..create_account(id, balance, limits)
            }
        },
    )
}

fn generate_row() -> impl Strategy<Value = Vec<Leg>> {
    let leg = (0..ACCOUNT_COUNT, 1..ACCOUNT_COUNT, 1..15u64).prop_map(|(from, offset, amount)| {
        create_leg(from, (from + offset) % ACCOUNT_COUNT, amount)
    });
    prop::collection::vec(leg, 1..=3)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4500))]

    #[test]
    fn any_order_within_stages_gives_the_outcomes_of_file_order(
        accounts in Vec::from_iter((0..ACCOUNT_COUNT).map(generate_account)),
        rows in prop::collection::vec(generate_row(), 1..60),
        (is_netted, seed) in any::<(bool, u64)>(),
        window_size in prop_oneof![1..8usize, 1..80usize],
        read_accounts in prop::sample::select(&["all", "all", "all", "all", "all", "all", "0-2", "1-3", "1-2"]),
    ) {
        // Every ledger with ranges nets the legs of a payment.
        let is_netted = is_netted || read_accounts != "all";
        let ledger = SerialLedger { accounts, is_netted, gross_amounts: HashMap::default() };
        let mut model = ledger.clone();
        let (stored, in_flight_indices) = (vec![None; rows.len()], BTreeSet::new());
        let rows = rows.into_iter().map(|legs| (legs.clone(), model.apply_payment(&legs, true)));
        let rows = rows.collect();
        let scope = Scope { read_accounts: read_accounts.parse().unwrap(), ..Role::Admin.into() };
        let block = BlockNumber(0);
        let mut simulation =
            Simulation { ledger, scope, block, window_size, rows, stored, in_flight_indices };
        // Three runs overlap. Each can be killed at any step, and then starts again at once.
        let mut runs = [(); 3].map(|()| simulation.start_run());
        let mut rng = StdRng::seed_from_u64(seed);
        while simulation.stored.contains(&None) {
            let run = &mut runs[rng.random_range(0..3)];
            match rng.random_range(0..20) {
                0 => *run = simulation.start_run(),
                1..6 => simulation.execute_block(&mut rng),
                _ => simulation.advance_run(run),
            }
        }
        prop_assert_eq!(simulation.ledger.accounts, model.accounts);
    }
}

#[test]
fn later_row_waits_if_it_would_change_the_limit_that_refuses_a_row() {
    let accounts = [10, 100, 0].into_iter().zip(0..);
    let mut planner = create_planner(
        true,
        accounts.map(|(balance, id)| create_account(id, balance, Limits::default())),
    );
    // The second payment fails on account 1 alone, unless the third has emptied account 0.
    let payments = [&[(1, 100)][..], &[(0, 10), (1, 100)], &[(0, 10)]];
    let stages = payments.map(|debits| {
        let legs = Vec::from_iter(debits.iter().map(|&(from, amount)| create_leg(from, 2, amount)));
        planner.plan_payment(&create_body(&legs)).stage
    });
    assert_eq!(stages, [0, 1, 2]);
}

#[test]
fn refusals_between_empty_accounts_share_a_stage() {
    let mut planner =
        create_planner(true, [0, 1].map(|id| create_account(id, 0, Limits::default())));
    for (from, to) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
        assert_eq!(planner.plan_payment(&create_leg(from, to, 5).into()).stage, 0);
    }
}

#[test]
fn only_dependent_rows_wait() {
    let balances = [100, 0, 0, 10];
    let mut planner = create_planner(
        false,
        (0..).zip(balances).map(|(id, balance)| create_account(id, balance, Limits::default())),
    );
    // Account 1 forwards each credit, and account 3 runs out.
    let transfers = [(0, 1), (1, 2), (0, 1), (1, 2), (0, 2), (3, 2), (3, 2), (3, 2), (3, 2)];
    let stages =
        transfers.map(|(from, to)| planner.plan_payment(&create_leg(from, to, 5).into()).stage);
    assert_eq!(stages, [0, 1, 0, 1, 0, 0, 0, 1, 1]);
}

#[test]
fn refused_rows_that_would_commit_together_get_separate_stages() {
    for transfers in [[(0, 1), (1, 0)], [(1, 0), (0, 1)]] {
        let narrow = create_account(0, 10, Limits { ceiling: 20, ..Limits::default() });
        let mut planner = create_planner(true, [narrow, create_account(1, 100, Limits::default())]);
        let actual = transfers
            .map(|(from, to)| planner.plan_payment(&create_leg(from, to, 15).into()))
            .map(|prediction| (prediction.stage, prediction.refusal.is_some()));
        assert_eq!(actual, [(0, true), (1, true)]);
    }
}

#[test]
fn memory_does_not_grow_with_the_changed_accounts() {
    let mut planner =
        Planner { projections: SpillMap::new(49), ..Planner::new(true, Role::Admin.into()) };
    let mut plan_window = |id, amount| {
        let overdraft = Limits { floor: -100, ..Limits::default() };
        let accounts = [create_account(0, 0, Limits::default()), create_account(id, 0, overdraft)];
        planner.start_window(BlockNumber(0), accounts.into_iter(), std::iter::empty()).unwrap();
        let resident_count = planner.projections.count_resident_entries();
        assert!(resident_count < 50, "the planner keeps {resident_count} projections in memory");
        planner.plan_payment(&create_leg(id, 0, amount).into()).refusal.is_none()
    };
    for (amount, is_committed) in [(60, true), (41, false), (40, true), (1, false)] {
        for id in (1..=100).chain([u64::MAX]) {
            assert_eq!(plan_window(id, amount), is_committed, "{amount} from account {id}");
        }
    }
}

/// Account 1 pays accounts that the credential cannot read.
#[test]
fn payouts_to_unreadable_accounts_share_a_stage_while_the_funds_suffice() {
    let scope = Scope { read_accounts: "1".parse().unwrap(), ..Role::Admin.into() };
    let mut planner = Planner::new(true, scope);
    let accounts = [create_account(1, 40, Limits::default())];
    planner.start_window(BlockNumber(0), accounts.into_iter(), std::iter::empty()).unwrap();
    let stages =
        [2, 3, 4, 2, 5, 6].map(|to| planner.plan_payment(&create_leg(1, to, 10).into()).stage);
    assert_eq!(stages, [0, 0, 0, 1, 2, 3]);
}

/// readers-12.
#[test]
fn release_restores_a_daily_cap_for_later_stages_and_windows() {
    let hold = Hold::new(AccountId(1), 60, ASSET, Expiry::AfterSeconds(900));
    let state = Some(ParentState::from_hold(&hold, 5));
    let operation = Operation { id: PaymentId(1), body: Body::Hold(hold) };
    let payment = StoredOperation::new(operation, Outcome::new(BlockNumber(0), None));
    let (settlements, next_cursor, needs_legacy_state) = Default::default();
    let parent =
        PaymentSettlements { payment, state, settlements, next_cursor, needs_legacy_state };
    let periods = PeriodLimits::new([Some(100), None, None, None], 0);
    let payer = create_account(1, 1000, Limits { periods, ..Limits::default() });
    let payer = Account { held: 60, period_usage: PeriodUsage::new(0, [60, 0, 0, 0]), ..payer };
    let accounts = [payer, create_account(2, 0, Limits::default())];
    let plan_transfer = |planner: &mut Planner, amount| {
        let prediction = planner.plan_payment(&create_leg(1, 2, amount).into());
        (prediction.stage, prediction.refusal.is_none())
    };

    let mut planner = create_planner(true, accounts);
    planner.set_parents(BlockNumber(0), vec![parent]).unwrap();
    planner.plan_settlement(
        &Settlement::new(PaymentId(1), PaymentId(2), SettlementAction::Void),
        ASSET,
    );
    assert_eq!([40, 10].map(|it| plan_transfer(&mut planner, it)), [(0, true), (1, true)]);
    planner.start_window(BlockNumber(0), accounts.into_iter(), std::iter::empty()).unwrap();
    assert_eq!([50, 1].map(|it| plan_transfer(&mut planner, it)), [(0, true), (1, false)]);
}
