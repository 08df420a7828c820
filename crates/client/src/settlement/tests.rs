//! Settlements against an in-memory ledger with stale reads, lost replies and late submissions.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use futures_util::FutureExt;
use mergeledger_types::{AccountId, AssetId, BlockNumber, Body, Leg, Outcome, Refusal};
use proptest::{collection, option, prelude::*};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::task::yield_now;

use super::encoding::derive_settlement_id;
use super::*;

const PAYMENT: PaymentId = PaymentId(1);
const HOLDS: u64 = 100;

struct FakeLedger {
    operations: RefCell<BTreeMap<PaymentId, StoredOperation>>,
    /// Submissions whose caller got `Unknown`, and that execute later.
    late_operations: RefCell<Vec<Operation>>,
    random: RefCell<StdRng>,
    fault_probability: f64,
    /// The calls of `find_operations`.
    barrier_count: Cell<usize>,
}

impl FakeLedger {
    /// Commits `PAYMENT` with `legs`, each of which is `(from, to, amount)`.
    fn new(legs: &[(u64, u64, u64)]) -> Self {
        let (operations, late_operations, barrier_count) = Default::default();
        let random = RefCell::new(StdRng::seed_from_u64(0));
        let ledger =
            Self { operations, late_operations, random, fault_probability: 0.0, barrier_count };
        ledger.store_operation(PAYMENT, create_transfer(legs), None);
        ledger
    }

    fn draw_fault(&self) -> bool {
        self.random.borrow_mut().random_bool(self.fault_probability)
    }

    fn store_operation(&self, id: PaymentId, body: Body, reason: Option<RefusalReason>) -> Outcome {
        let mut operations = self.operations.borrow_mut();
        let block = BlockNumber(operations.len() as u64);
        let create_outcome = |reason: Option<_>| {
            Outcome::new(block, reason.map(|reason| Refusal { reason, account: None }))
        };
        let operation = Operation { id, body: body.clone() };
        let stored =
            operations.entry(id).or_insert(StoredOperation::new(operation, create_outcome(reason)));
        match [body, Body::Cancel].contains(&stored.operation.body) {
            true => stored.outcome,
            false => create_outcome(Some(RefusalReason::IdConflict)),
        }
    }

    fn execute_operation(&self, Operation { id, body }: Operation) -> Outcome {
        if self.draw_fault() && self.draw_fault() {
            self.store_operation(id, Body::Cancel, Some(RefusalReason::Cancelled));
        }
        self.store_operation(id, body, self.draw_fault().then_some(RefusalReason::AccountFrozen))
    }

    async fn refund_amount(
        &self,
        key: u128,
        amount: Option<u64>,
    ) -> Result<Settlement, SettlementError> {
        settle_payment(self, PAYMENT, PaymentId(key), &SettlementRequest::create_refund(amount), "")
            .await
    }
}

impl Ledger for FakeLedger {
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        self.barrier_count.update(|count| count + 1);
        let mut operations = Vec::new();
        for id in ids {
            if self.draw_fault() {
                yield_now().await;
                self.late_operations.borrow_mut().pop().map(|late| self.execute_operation(late));
            }
            let is_stale = *id != PAYMENT && self.draw_fault();
            operations.push(self.operations.borrow().get(id).filter(|_| !is_stale).cloned());
        }
        Ok(operations)
    }

    async fn find_operation_at(
        &self,
        id: PaymentId,
        block: BlockNumber,
    ) -> Result<Option<StoredOperation>, ClientError> {
        Ok(self.operations.borrow().get(&id).filter(|it| it.outcome.get_block() <= block).cloned())
    }

    async fn submit_operation(&self, operation: Operation) -> BatchResult {
        yield_now().await;
        let result = if self.draw_fault() {
            self.late_operations.borrow_mut().push(operation);
            SubmitResult::Unknown
        } else {
            SubmitResult::Decided { outcome: self.execute_operation(operation), is_replay: false }
        };
        BatchResult { results: vec![result], unknown_cause: None }
    }
}

fn create_transfer(legs: &[(u64, u64, u64)]) -> Body {
    let create_leg = |&(from, to, amount)| Leg {
        from: AccountId(from),
        to: AccountId(to),
        amount,
        asset: AssetId(1),
    };
    Body::create_transfer(legs.iter().map(create_leg))
}

fn list_legs(stored: &StoredOperation) -> Vec<(u64, u64, u64)> {
    let Body::Transfer { legs, .. } = &stored.operation.body else { return Vec::new() };
    legs.iter().map(|leg| (leg.from.0, leg.to.0, leg.amount)).collect()
}

fn create_capture(
    leg_index: Option<u16>,
    amount: Option<u64>,
    to: u64,
    release_remainder: bool,
) -> SettlementRequest {
    let portion = LegPortion { leg_index, amount };
    SettlementRequest::Capture { portion, to: AccountId(to), release_remainder }
}

/// Leg `i` has the payer `i` and is captured to `10 + i`, so a credit identifies its leg without `code`.
fn generate_request() -> impl Strategy<Value = SettlementRequest> {
    let generate_amount = || option::weighted(0.8, 1..70u64);
    let create_portion = |(index, amount)| LegPortion { leg_index: Some(index), amount };
    prop_oneof![
        1 => Just(SettlementRequest::RefundRemainder),
        5 => collection::btree_map(0..3u16, generate_amount(), 1..=3).prop_map(move |amounts| {
            SettlementRequest::Refund(amounts.into_iter().rev().map(create_portion).collect())
        }),
        5 => (0..3u16, generate_amount(), any::<bool>()).prop_map(|(index, amount, release)| {
            create_capture(Some(index), amount, 10 + u64::from(index), release)
        }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn concurrent_calls_exceed_no_leg_and_apply_each_key_once(
        calls in collection::vec((0..8u128, generate_request()), 1..12),
        seed: u64,
    ) {
        let mut ledger = FakeLedger::new(&[(0, HOLDS, 100), (1, HOLDS, 100), (2, HOLDS, 100)]);
        (ledger.random, ledger.fault_probability) = (StdRng::seed_from_u64(seed).into(), 0.2);
        let results = run_concurrently(&ledger, &calls);
        for operation in ledger.late_operations.take() {
            ledger.execute_operation(operation);
        }
        ledger.fault_probability = 0.0;
        check_results(&ledger, &calls, results);
    }
}

type Call = (u128, SettlementRequest);
type CallResult<'a> = (&'a Call, Result<Settlement, SettlementError>);

/// Runs each of `calls` twice, in a random interleaving.
fn run_concurrently<'a>(ledger: &FakeLedger, calls: &'a [Call]) -> Vec<CallResult<'a>> {
    let start_call = |call: &'a Call| {
        Box::pin(async move {
            (call, settle_payment(ledger, PAYMENT, PaymentId(call.0), &call.1, "").await)
        })
    };
    let mut futures: Vec<_> = calls.iter().chain(calls).map(start_call).collect();
    let mut results = Vec::new();
    while !futures.is_empty() {
        let index = ledger.random.borrow_mut().random_range(0..futures.len());
        if let Poll::Ready(result) =
            futures[index].poll_unpin(&mut Context::from_waker(Waker::noop()))
        {
            results.push(result);
            drop(futures.swap_remove(index));
        }
    }
    results
}

fn check_results<'a>(ledger: &FakeLedger, calls: &'a [Call], results: Vec<CallResult<'a>>) {
    let final_results = run_concurrently(ledger, calls);
    let mut key_outcomes = BTreeMap::new();
    for ((key, request), result) in results.iter().chain(&final_results) {
        if let Ok(Settlement { stored, .. }) = result {
            assert_eq!(*key_outcomes.entry(key).or_insert((request, stored)), (request, stored));
        }
    }
    for ((key, request), result) in &results {
        if !matches!(result, Ok(_) | Err(SettlementError::Unknown(_))) {
            let commit =
                key_outcomes.get(key).filter(|entry| entry.1.outcome.get_refusal().is_none());
            assert_ne!(commit.map(|entry| entry.0), Some(request), "{result:?}");
        }
    }
    for ((key, request), result) in run_concurrently(ledger, calls) {
        let expected = match key_outcomes.get(key) {
            Some(&(first_request, stored)) if first_request == request => Ok(stored.clone()),
            Some(_) => Err("id_conflict"),
            None => Err("exceeds_payment"),
        };
        assert_eq!(
            result.map(|settlement| settlement.stored).map_err(|error| error.get_code()),
            expected
        );
    }
    let operations = ledger.operations.borrow();
    let transfers = operations.values().filter(|stored| stored.operation.body != Body::Cancel);
    assert_eq!(transfers.count(), 1 + key_outcomes.len());
    let mut totals = [0; 3];
    for (_, stored) in
        key_outcomes.values().filter(|(_, stored)| stored.outcome.get_refusal().is_none())
    {
        list_legs(stored).iter().for_each(|&(_, to, amount)| totals[to as usize % 10] += amount);
    }
    let (state, _) = SettlementState::read(ledger, PAYMENT).now_or_never().unwrap().unwrap();
    for (leg, total) in state.legs.iter().zip(totals) {
        assert_eq!(total + leg.remainder, 100);
    }
}

#[tokio::test]
async fn refund_of_a_capture_pays_the_payer_of_the_hold() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 50), (2, HOLDS, 2000)]);
    let settle_request = async |payment, request| {
        let result = settle_payment(&ledger, payment, PaymentId(7), &request, "").await;
        result.map(|settlement| (settlement.stored.operation.id, list_legs(&settlement.stored)))
    };
    let (first, legs) =
        settle_request(PAYMENT, create_capture(Some(1), Some(1800), 8, true)).await.unwrap();
    assert_eq!(legs, [(HOLDS, 8, 1800), (HOLDS, 2, 200)]);
    let (second, legs) =
        settle_request(first, create_capture(None, Some(700), 9, false)).await.unwrap();
    assert_eq!(legs, [(8, 9, 700)]);
    let (refund, legs) = settle_request(second, SettlementRequest::RefundRemainder).await.unwrap();
    assert_eq!(legs, [(9, 2, 700)]);
    let result = settle_request(refund, SettlementRequest::RefundRemainder).await;
    assert_eq!(result, Err(SettlementError::NoRemainder));
    let result =
        settle_payment(&ledger, first, PaymentId(8), &SettlementRequest::RefundRemainder, "").await;
    assert_eq!(list_legs(&result.unwrap().stored), [(8, 2, 1100)]);
}

#[tokio::test]
async fn limit_excludes_refusals_and_the_settlement_of_the_remainder() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 5000)]);
    for index in 0..MAX_SETTLEMENT_COUNT as u32 {
        let (id, body) = (derive_settlement_id(PAYMENT, index), create_transfer(&[(HOLDS, 1, 1)]));
        ledger.store_operation(id, body, Some(RefusalReason::AccountFrozen));
    }
    for key in 1..=MAX_SETTLEMENT_COUNT as u128 {
        ledger.refund_amount(key, Some(1)).await.unwrap();
    }
    assert_eq!(ledger.refund_amount(0, Some(1)).await, Err(SettlementError::TooManySettlements));
    assert!(ledger.refund_amount(1, Some(1)).await.unwrap().is_replay);
    assert_eq!(list_legs(&ledger.refund_amount(0, None).await.unwrap().stored), [(HOLDS, 1, 4000)]);
}

#[tokio::test]
async fn replayed_row_counts_after_a_gap_and_without_its_reference() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 100)]);
    ledger.store_operation(
        derive_settlement_id(PAYMENT, 3),
        create_transfer(&[(HOLDS, 1, 60)]),
        None,
    );
    assert_eq!(list_legs(&ledger.refund_amount(0, None).await.unwrap().stored), [(HOLDS, 1, 40)]);
}

#[tokio::test]
async fn key_rejects_another_amount_with_the_same_request_hash() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 100_000)]);
    let [first, second] = [24_074, 27_599].map(|amount| {
        Fingerprint::new(PaymentId(0), &SettlementRequest::create_refund(Some(amount)))
    });
    assert!(first == second);
    ledger.refund_amount(0, Some(24_074)).await.unwrap();
    assert_eq!(ledger.refund_amount(0, Some(27_599)).await, Err(SettlementError::KeyConflict));
}

#[tokio::test]
async fn repeat_may_list_its_legs_in_another_order() {
    for leg_count in [2, 7, 8, 16] {
        let ledger = FakeLedger::new(&vec![(1, HOLDS, 100); leg_count]);
        let create_portion = |index| LegPortion {
            leg_index: Some(index),
            amount: (index > 0).then_some(index.into()),
        };
        let mut portions = Vec::from_iter((0..leg_count as u16).rev().map(create_portion));
        for is_repeat in [false, true, true] {
            let request = SettlementRequest::Refund(portions.clone());
            let settlement = settle_payment(&ledger, PAYMENT, PaymentId(7), &request, "").await;
            assert_eq!(settlement.map(|settlement| settlement.is_replay), Ok(is_repeat));
            portions.rotate_left(1);
        }
    }
}

#[tokio::test]
async fn refund_of_many_legs_stores_the_hash_of_the_callers_order() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 100); 8]);
    let create_request = |amount| {
        let create_portion = |index| LegPortion { leg_index: Some(index), amount };
        SettlementRequest::Refund((0..8).rev().map(create_portion).collect())
    };
    let request = create_request(Some(5));
    let stored = settle_payment(&ledger, PAYMENT, PaymentId(7), &request, "").await.unwrap().stored;
    let Body::Transfer { reference, .. } = stored.operation.body else { unreachable!() };
    let expected = xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&request).unwrap()) as u32;
    assert_eq!((reference >> 32) as u32, expected);

    // The remainders are not what this key has refunded, also once they are 0.
    for key in [8, 9] {
        let result =
            settle_payment(&ledger, PAYMENT, PaymentId(7), &create_request(None), "").await;
        assert_eq!(result.err(), Some(SettlementError::KeyConflict));
        _ = settle_payment(&ledger, PAYMENT, PaymentId(key), &create_request(None), "").await;
    }
}

#[tokio::test]
async fn encoding_is_stable() {
    let ledger = FakeLedger::new(&[(1, HOLDS, 100), (2, HOLDS, 100)]);
    let requests = [
        SettlementRequest::Refund(vec![LegPortion { leg_index: Some(0), amount: Some(5) }]),
        create_capture(Some(1), Some(6), 9, false),
        SettlementRequest::RefundRemainder,
    ];
    let mut actual = Vec::new();
    for (key, request) in (0..).zip(&requests) {
        let stored =
            settle_payment(&ledger, PAYMENT, PaymentId(key), request, "").await.unwrap().stored;
        let Body::Transfer { code, reference, .. } = stored.operation.body else { unreachable!() };
        actual.push(format!("{} {code} {reference:032x}", stored.operation.id));
    }
    assert_eq!(
        actual,
        [
            "af034697-ed32-ee8b-d073-45ff07a6b0c4 1 d0a66a65c7528968f138908300000000",
            "dacf9995-0384-d815-0c68-881fb18268b7 2 26f2a1148cf52011b8e307a500000001",
            "a41e2def-f15f-06c7-7f2d-890fdfc8e632 3 cccf6ae5672fb05e074eecdb00000002"
        ]
    );
}

/// Returns the last of `depth` captures, each of which settles the previous one.
async fn create_capture_chain(ledger: &FakeLedger, depth: usize) -> PaymentId {
    let mut payment = PAYMENT;
    for to in (HOLDS + 1..).take(depth) {
        let capture = create_capture(None, None, to, false);
        let settlement = settle_payment(ledger, payment, PaymentId(1), &capture, "").await;
        payment = settlement.unwrap().stored.operation.id;
    }
    payment
}

#[tokio::test]
async fn capture_past_the_depth_limit_is_rejected_and_a_refund_can_use_its_key() {
    let ledger = FakeLedger::new(&[(7, HOLDS, 50)]);
    let (payment, key) = (create_capture_chain(&ledger, MAX_CAPTURE_DEPTH).await, PaymentId(1));
    let result =
        settle_payment(&ledger, payment, key, &create_capture(None, None, 8, false), "").await;
    assert_eq!(result, Err(SettlementError::CaptureTooDeep));
    let refund =
        settle_payment(&ledger, payment, key, &SettlementRequest::RefundRemainder, "").await;
    assert_eq!(list_legs(&refund.unwrap().stored), [(HOLDS + MAX_CAPTURE_DEPTH as u64, 7, 50)]);
}

#[tokio::test]
async fn only_an_ancestor_that_follows_its_capture_needs_a_barrier() {
    let ledger = FakeLedger::new(&[(7, HOLDS, 50)]);
    let payment = create_capture_chain(&ledger, 20).await;
    for (root_block, expected_count) in [(0, 2), (1000, 3)] {
        let outcome = Outcome::new(BlockNumber(root_block), None);
        ledger.operations.borrow_mut().get_mut(&PAYMENT).unwrap().outcome = outcome;
        ledger.barrier_count.set(0);
        let (state, depth) = SettlementState::read(&ledger, payment).await.unwrap();
        assert_eq!((state.legs[0].payer, depth), (AccountId(7), 20));
        assert_eq!(ledger.barrier_count.get(), expected_count);
    }
}
