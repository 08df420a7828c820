//! Limits hold, and no allowance is stranded, when the payments of one block meet on many machines.

use std::time::Duration;

use mergeledger_simulator::{Call, ClusterParameters};
use mergeledger_types::RefusalReason::{
    AccountFrozen, DebitCapExceeded, ExceedsPayment, InsufficientFunds,
};
use mergeledger_types::{Body, Expiry, Hold, LimitsPatch, PaymentId, Settlement, SettlementAction};

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{ACCOUNTS, ASSET, Ledger, OPENING_BALANCE, create_leg, get_reason};

#[test]
fn five_hundred_debits_over_sixteen_machines_spend_exactly_the_balance() {
    run_custom_scenario(
        |seed| ClusterParameters::new(16, 3, 24, seed),
        |ledger| {
            let debits = (0..500).map(|_| ledger.create_operation(create_leg(0, 1, 100))).collect();
            let reasons: Vec<_> = ledger.decide_operations(debits).iter().map(get_reason).collect();
            let count_reason =
                |expected| reasons.iter().filter(|&&reason| reason == expected).count();
            assert_eq!((count_reason(None), count_reason(Some(InsufficientFunds))), (300, 200));
            assert_eq!(ledger.read_balance(0), 0);
        },
    );
}

/// It omits `verify_run`, whose audit reads at most 511 settlements of one parent.
#[test]
fn captures_through_all_rows_take_exactly_the_hold_within_three_default_blocks() {
    for seed in 0..4 {
        let ledger = &mut Ledger::new(ClusterParameters::new(3, 3, 12, seed), seed);
        let hold = Hold::new(ACCOUNTS[0], 600, ASSET, Expiry::AfterSeconds(3600));
        let hold = ledger.create_operation(Body::Hold(hold));
        ledger.commit_operation(&hold);
        let action = SettlementAction::create_capture(ACCOUNTS[1], Some(1));
        let create_capture =
            |key| Settlement::new(hold.id, PaymentId(key), action.clone()).into_operation();
        let captures = Vec::from_iter((1..=1000).map(create_capture));
        let first_call = ledger.cluster.get_calls().len();
        for (row, part) in (0..).zip(captures.chunks(334)) {
            let client = ledger.add_client(row, Duration::from_secs(30));
            ledger.cluster.start_call(client, Call::Submit(part.to_vec()));
        }
        ledger.cluster.wait_for_all_calls();
        let calls = ledger.cluster.get_calls()[first_call..].iter();
        let results = calls.flat_map(|call| call.results.values());
        let outcomes = Vec::from_iter(results.map(|result| result.get_outcome().unwrap()));
        let count_reason =
            |expected| outcomes.iter().filter(|it| get_reason(it) == expected).count();
        assert_eq!((count_reason(None), count_reason(Some(ExceedsPayment))), (600, 400));
        let blocks = outcomes.iter().map(|outcome| outcome.get_block().0);
        let (first_block, last_block) = (blocks.clone().min().unwrap(), blocks.max().unwrap());
        assert!(last_block < first_block + 3, "seed {seed}: blocks {first_block} to {last_block}");
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 600);
    }
}

#[test]
fn payment_that_exceeds_a_cap_by_one_leaves_the_allowance_to_others() {
    run_scenario(6, |ledger| {
        let patch = LimitsPatch { debit_cap_per_block: Some(Some(100)), ..Default::default() };
        ledger.commit_bodies([Body::UpdateAccount { account: ACCOUNTS[0], patch }]);
        let payments = [101, 100].map(|amount| ledger.create_operation(create_leg(0, 1, amount)));
        let reasons: Vec<_> =
            ledger.decide_operations(payments.to_vec()).iter().map(get_reason).collect();
        assert_eq!(reasons, [Some(DebitCapExceeded), None]);
    });
}

#[test]
fn payment_that_fails_on_its_second_debit_causes_no_refusal_on_its_first() {
    run_scenario(6, |ledger| {
        let legs = vec![create_leg(0, 2, OPENING_BALANCE), create_leg(1, 2, OPENING_BALANCE + 1)];
        let failing = ledger.create_operation(Body::create_transfer(legs));
        let competing = ledger.create_operation(create_leg(0, 3, OPENING_BALANCE));
        let reasons: Vec<_> =
            ledger.decide_operations(vec![failing, competing]).iter().map(get_reason).collect();
        assert_eq!(reasons, [Some(InsufficientFunds), None]);
        assert_eq!(ledger.read_balance(2), OPENING_BALANCE);
    });
}

#[test]
fn refused_credit_does_not_fund_a_debit() {
    run_scenario(6, |ledger| {
        let legs = [create_leg(0, 1, OPENING_BALANCE + 1), create_leg(1, 2, OPENING_BALANCE + 1)];
        let payments = legs.map(|leg| ledger.create_operation(leg)).to_vec();
        let reasons: Vec<_> = ledger.decide_operations(payments).iter().map(get_reason).collect();
        assert_eq!(reasons, [Some(InsufficientFunds); 2]);
        assert_eq!(ledger.read_balance(1), OPENING_BALANCE);
    });
}

#[test]
fn freeze_under_load_stops_debits_from_its_own_block() {
    run_scenario(6, |ledger| {
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_millis(600));
        let patch = LimitsPatch { debits_frozen: Some(true), ..Default::default() };
        let freeze = ledger.create_operation(Body::UpdateAccount { account: ACCOUNTS[2], patch });
        let freeze_call = ledger.cluster.start_call(ledger.client, Call::Submit(vec![freeze]));
        ledger.run_load(Duration::from_millis(600));
        ledger.cluster.wait_for_all_calls();

        let calls = ledger.cluster.get_calls();
        let get_outcome = |call: usize| calls[call].results[&0].get_outcome().unwrap();
        let freeze_block = get_outcome(freeze_call).get_block();
        for outcome in
            (first_call..calls.len()).filter(|&call| call != freeze_call).map(get_outcome)
        {
            assert_eq!(
                get_reason(&outcome),
                (outcome.get_block() >= freeze_block).then_some(AccountFrozen)
            );
        }
    });
}
