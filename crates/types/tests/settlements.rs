//! The rules of settlements, and what their records state.

use mergeledger_types::RefusalReason::*;
use mergeledger_types::*;

const ASSET: AssetId = AssetId(1);
const PARENT: PaymentId = PaymentId(1);
const PLACED_AT_MICROS: u64 = 5_000_000;
const EXPIRY_MICROS: u64 = PLACED_AT_MICROS + 60_000_000;

fn create_leg(from: u64, to: u64, amount: u64) -> Leg {
    Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
}

fn create_portion(leg_index: u16, amount: Option<u64>) -> LegPortion {
    LegPortion { leg_index: Some(leg_index), amount }
}

fn create_hold_state(to: Option<u64>) -> ParentState {
    let hold = Hold::new(AccountId(7), 100, ASSET, Expiry::AfterSeconds(60));
    let hold = Hold { to: to.map(AccountId), code: 3, reference: 4, ..hold };
    ParentState::from_hold(&hold, PLACED_AT_MICROS)
}

fn create_transfer_record(legs: &[Leg]) -> StoredOperation {
    let operation = Operation { id: PARENT, body: Body::create_transfer(legs.iter().copied()) };
    StoredOperation::new(operation, Outcome::new(BlockNumber(1), None))
}

fn get_initial_state(record: &StoredOperation) -> ParentState {
    ParentState::from_record(record).unwrap().unwrap()
}

/// Captures 60 for account 8, which pays a fee of 2 to account 9, and releases the rest.
fn create_final_capture() -> SettlementAction {
    SettlementAction::Capture {
        portion: LegPortion { leg_index: None, amount: Some(60) },
        to: Some(AccountId(8)),
        release_remainder: true,
        extra_legs: [create_leg(8, 9, 2)].into(),
    }
}

fn commit_settlement_at(
    state: &mut ParentState,
    action: SettlementAction,
    now_micros: u64,
) -> Result<StoredOperation, RefusalReason> {
    let request = Settlement::new(PARENT, PaymentId(state.settlement_count.into()), action);
    let legs = state.plan_settlement(&request, now_micros)?;
    let settlement = Settlement { parent_state: Some(state.clone()), ..request };
    state.apply_legs(&settlement.action, &legs);
    let Operation { id, body } = settlement.into_operation();
    let (body, actual_legs) = (BodyView::from(&body), Some(&legs[..]));
    let record = RecordView { id, body, refusal: None, actual_legs, actor: ActorId::NONE };
    Ok(record.to_stored_operation(BlockNumber(2)))
}

fn commit_settlement(
    state: &mut ParentState,
    action: SettlementAction,
) -> Result<Vec<Leg>, RefusalReason> {
    Ok(commit_settlement_at(state, action, PLACED_AT_MICROS)?.actual_legs.unwrap().into())
}

#[test]
fn capture_record_states_its_postings_and_held_amounts() {
    let mut state = create_hold_state(None);
    let record =
        commit_settlement_at(&mut state, create_final_capture(), EXPIRY_MICROS - 1).unwrap();
    let record = record.to_view();
    let postings =
        record.iter_postings().map(|it| (it.account.0, it.amount, it.counts_for_periods));
    let expected = [(7, -60, false), (8, 60, true), (8, -2, true), (9, 2, true)];
    assert_eq!(Vec::from_iter(postings), expected);
    let change = record.get_held_change().unwrap();
    assert_eq!((change.account.0, change.placed, change.captured, change.released), (7, 0, 60, 40));
    assert_eq!(change.placed_at_micros, PLACED_AT_MICROS);
    assert_eq!(record.body.get_caller_data(), CallerData { code: 3, reference: 4, memo: "" });
    assert_eq!((state.legs[0].remainder, state.hold.unwrap().status), (0, HoldStatus::Captured));
}

#[test]
fn refund_of_a_capture_pays_the_payers_and_omits_the_release() {
    let record = commit_settlement_at(&mut create_hold_state(None), create_final_capture(), 0);
    let mut state = get_initial_state(&record.unwrap());
    let refund =
        commit_settlement_at(&mut state, SettlementAction::create_refund(None), 0).unwrap();
    assert_eq!(refund.actual_legs.as_deref().unwrap(), [create_leg(8, 7, 60), create_leg(9, 8, 2)]);
    assert!(refund.to_view().iter_postings().all(|posting| !posting.counts_for_periods));
    assert_eq!(refund.to_view().get_held_change(), None);
    for state in [&mut state, &mut get_initial_state(&refund)] {
        assert_eq!(
            commit_settlement(state, SettlementAction::create_refund(None)),
            Err(ExceedsPayment)
        );
    }
}

#[test]
fn refund_of_a_captured_transfer_pays_the_first_payer() {
    let mut state = get_initial_state(&create_transfer_record(&[create_leg(7, 100, 50)]));
    for payee in [8, 9] {
        let action = SettlementAction::create_capture(AccountId(payee), Some(30));
        state = get_initial_state(&commit_settlement_at(&mut state, action, 0).unwrap());
    }
    let legs = commit_settlement(&mut state, SettlementAction::create_refund(Some(5)));
    assert_eq!(legs, Ok(vec![create_leg(9, 7, 5)]));
}

#[test]
fn each_leg_bounds_its_own_refunds() {
    let legs = [create_leg(7, 8, 50), create_leg(7, 8, 3)];
    let mut state = get_initial_state(&create_transfer_record(&legs));
    let cases = [
        (vec![LegPortion { leg_index: None, amount: Some(1) }], Err(InvalidLeg)),
        (vec![create_portion(2, None)], Err(InvalidLeg)),
        (vec![create_portion(0, Some(1)), create_portion(1, Some(4))], Err(ExceedsPayment)),
        (vec![create_portion(1, None), create_portion(0, Some(20))], Ok(vec![20, 3])),
        (vec![create_portion(1, None)], Err(ExceedsPayment)),
        (vec![], Ok(vec![30])),
        (vec![], Err(ExceedsPayment)),
    ];
    for (portions, expected) in cases {
        let legs = commit_settlement(&mut state, SettlementAction::Refund(portions.clone()));
        let amounts = legs.map(|legs| Vec::from_iter(legs.iter().map(|leg| leg.amount)));
        assert_eq!(amounts, expected, "{portions:?}");
    }
    assert_eq!(commit_settlement(&mut state, SettlementAction::Void), Err(PaymentNotSettleable));
}

#[test]
fn capture_needs_a_permitted_payee_and_an_unexpired_hold() {
    let cases = [
        (None, None, 0, Err(InvalidPayee)),
        (None, Some(7), 0, Err(InvalidPayee)),
        (Some(8), Some(9), 0, Err(InvalidPayee)),
        (Some(8), None, 0, Ok(8)),
        (Some(8), Some(8), EXPIRY_MICROS - 1, Ok(8)),
        (Some(8), Some(8), EXPIRY_MICROS, Err(HoldExpired)),
    ];
    for (bound_payee, payee, now_micros, expected) in cases {
        let (portion, release_remainder, extra_legs) = Default::default();
        let to = payee.map(AccountId);
        let action = SettlementAction::Capture { portion, to, release_remainder, extra_legs };
        let record = commit_settlement_at(&mut create_hold_state(bound_payee), action, now_micros);
        assert_eq!(record.map(|it| it.actual_legs.unwrap()[0].to.0), expected, "{payee:?}");
    }
}

#[test]
fn void_and_expiry_release_the_remainder_without_a_posting() {
    let cases = [
        (SettlementAction::Void, HoldStatus::Voided, ExceedsPayment),
        (SettlementAction::Expire, HoldStatus::Expired, HoldExpired),
    ];
    for (action, status, later_reason) in cases {
        let mut state = create_hold_state(None);
        commit_settlement(&mut state, SettlementAction::create_capture(AccountId(8), Some(1)))
            .unwrap();
        let record = commit_settlement_at(&mut state, action, EXPIRY_MICROS).unwrap();
        assert_eq!(record.to_view().iter_postings().count(), 0);
        assert_eq!(record.to_view().get_held_change().unwrap().released, 99);
        assert_eq!(state.hold.unwrap().status, status);
        assert_eq!(commit_settlement(&mut state, SettlementAction::Void), Err(later_reason));
    }
}

#[test]
fn only_the_whole_remainder_is_exempt_from_the_settlement_limit() {
    let mut state = get_initial_state(&create_transfer_record(&[create_leg(7, 8, 2000)]));
    let mut refund_amount =
        |amount| commit_settlement(&mut state, SettlementAction::create_refund(amount));
    (0..MAX_SETTLEMENT_COUNT).for_each(|_| _ = refund_amount(Some(1)).unwrap());
    assert_eq!(refund_amount(Some(999)), Err(TooManySettlements));
    assert_eq!(refund_amount(Some(1000)), Ok(vec![create_leg(8, 7, 1000)]));
}

#[test]
fn newest_state_is_found_in_any_order_of_records() {
    let transfer = create_transfer_record(&[create_leg(7, 8, 50)]);
    let initial_state = get_initial_state(&transfer);
    let (mut state, mut records) = (initial_state.clone(), vec![transfer]);
    for amount in [1, 2, 3] {
        let action = SettlementAction::create_refund(Some(amount));
        records.push(commit_settlement_at(&mut state, action, 0).unwrap());
    }
    let request = Settlement::new(PARENT, PaymentId(9), SettlementAction::create_refund(None));
    let stale = Settlement { parent_state: Some(initial_state.clone()), ..request.clone() };
    let find_state = |records: &[StoredOperation], settlement| {
        FamilyRecords::new(records).find_parent_state(settlement)
    };
    assert_eq!(find_state(&[], &request), Err(PaymentNotFound));
    assert_eq!(find_state(&records[..1], &request), Ok(initial_state));
    for _ in 0..records.len() {
        records.rotate_left(1);
        assert_eq!(find_state(&records, &stale).unwrap().legs[0].remainder, 44);
    }
    state.legs[0].payer = AccountId(6);
    let corrected = Settlement { parent_state: Some(state.clone()), ..request.clone() };
    assert_eq!(find_state(&records, &corrected), Ok(state), "the writer's state wins a tie");
}

#[test]
fn legacy_state_never_raises_a_remainder() {
    let record = create_transfer_record(&[create_leg(7, 8, 50), create_leg(7, 9, 5)]);
    let mut state = get_initial_state(&record);
    let legacy_record = create_transfer_record(&[create_leg(6, 8, 20), create_leg(7, 9, 6)]);
    state.apply_legacy_state(&get_initial_state(&legacy_record));
    let legs = commit_settlement(&mut state, SettlementAction::create_refund(None));
    assert_eq!(legs, Ok(vec![create_leg(8, 6, 20), create_leg(9, 7, 5)]));
}

#[test]
fn repeat_ignores_the_order_of_portions_and_the_ledgers_fields() {
    let portions = [create_portion(0, Some(1)), create_portion(1, None)];
    let create_refund = |portions: &[LegPortion]| {
        Settlement::new(PARENT, PaymentId(2), SettlementAction::Refund(portions.into()))
    };
    let first = create_refund(&portions);
    let cases = [
        (create_refund(&[portions[1], portions[0]]), true),
        (Settlement { parent_state: Some(create_hold_state(None)), ..first.clone() }, true),
        (create_refund(&portions[..1]), false),
        (Settlement { code: Some(0), ..first.clone() }, false),
        (Settlement { memo: "other".into(), ..first.clone() }, false),
    ];
    let first = first.into_operation().body;
    for (repeat, expected) in cases {
        let repeat = repeat.into_operation().body;
        assert_eq!(
            BodyView::from(&first).is_same_request((&repeat).into()),
            expected,
            "{repeat:?}"
        );
    }
}

#[test]
fn caller_can_neither_take_a_settlements_id_nor_set_the_ledgers_fields() {
    let void = Settlement::new(PARENT, PaymentId(0), SettlementAction::Void);
    let with_action = |action| Settlement { action, ..void.clone() }.into_operation();
    let valid = void.clone().into_operation();
    assert_ne!(valid.id, PARENT.derive_expiry_id());
    let with_state = Settlement { parent_state: Some(create_hold_state(None)), ..void.clone() };
    let legacy = Some(Box::new(LegacyState { legs: vec![(AccountId(7), 1)] }));
    let with_legacy = Settlement { legacy, ..void.clone() };
    let long_hold = Hold::new(AccountId(7), 1, ASSET, Expiry::AfterSeconds(MAX_HOLD_SECONDS + 1));
    let cases = [
        (Operation { body: Body::Cancel, ..valid.clone() }, InvalidOperation::ReservedId),
        (Operation { id: PARENT, ..valid.clone() }, InvalidOperation::SettlementId),
        (with_legacy.into_operation(), InvalidOperation::Internal),
        (with_state.into_operation(), InvalidOperation::Internal),
        (with_action(SettlementAction::Expire), InvalidOperation::Internal),
        (with_action(SettlementAction::create_refund(Some(0))), InvalidOperation::Amount(0)),
        (
            with_action(SettlementAction::Refund(vec![create_portion(1, None); 2])),
            InvalidOperation::RepeatedLeg(1),
        ),
        (
            Operation { id: PARENT, body: Body::Hold(long_hold) },
            InvalidOperation::HoldDuration(MAX_HOLD_SECONDS + 1),
        ),
    ];
    assert_eq!(valid.validate(), Ok(()));
    for (operation, expected) in cases {
        assert_eq!(operation.validate(), Err(expected));
    }
}
