//! Converts between the generator's types and the ledger's.

use std::str;

use mergeledger_national as traffic;
use mergeledger_schema::OperationId;
use mergeledger_types::{
    AccountId, AccountOpening, Body, Expiry, Hold, Leg, LegPortion, Limits, LimitsPatch, Operation,
    Outcome, PaymentId, PeriodLimits, PeriodLimitsPatch, Settlement, SettlementAction, Sweep,
};
use uuid::Uuid;

use crate::accounts::ASSET;

/// Returns the ID that the HTTP API derives from the key's text.
pub fn convert_key(key: traffic::Key) -> PaymentId {
    match key {
        traffic::Key::Uuid(uuid) => PaymentId(uuid.as_u128()),
        _ => key.visit_text(OperationId::derive_payment_id).expect("a key has a valid length"),
    }
}

fn convert_leg(traffic::Leg { from, to, amount }: traffic::Leg) -> Leg {
    Leg { from: AccountId(from.0), to: AccountId(to.0), amount, asset: ASSET }
}

pub fn convert_account(setup: traffic::AccountSetup) -> AccountOpening {
    let periods = setup.limits.map_or_else(PeriodLimits::default, |limits| PeriodLimits {
        debit_cap_per_day: Some(limits.debit_amount),
        debit_count_per_day: Some(limits.debit_count),
        utc_offset_seconds: setup.utc_offset_seconds as i32,
        ..PeriodLimits::default()
    });
    AccountOpening {
        id: AccountId(setup.id.0),
        asset: ASSET,
        balance: setup.opening_balance as i64,
        limits: Limits { periods, ..Limits::default() },
        reference: 0,
    }
}

pub fn convert_write(write: &traffic::Write) -> Operation {
    let id = convert_key(write.key);
    let create_settlement =
        |parent, action| Settlement::new(convert_key(parent), id, action).into_operation();
    let body = match write.body {
        traffic::Body::Transfer { ref legs, code, reference, ref memo } => Body::Transfer {
            legs: legs.iter().copied().map(convert_leg).collect(),
            code,
            reference: reference.into(),
            memo: memo
                .as_ref()
                .map_or("", |it| str::from_utf8(it).expect("a memo is ASCII"))
                .into(),
        },
        traffic::Body::Hold { leg, expires_in } => {
            let Leg { from, to, amount, asset } = convert_leg(leg);
            let expiry = Expiry::AfterSeconds(expires_in.as_secs() as u32);
            Body::Hold(Hold { to: Some(to), ..Hold::new(from, amount, asset, expiry) })
        }
        traffic::Body::Capture { hold, amount, fee } => {
            let action = SettlementAction::Capture {
                portion: LegPortion { leg_index: None, amount },
                to: None,
                release_remainder: true,
                extra_legs: [convert_leg(fee)].into(),
            };
            return create_settlement(hold, action);
        }
        traffic::Body::Void { hold } => return create_settlement(hold, SettlementAction::Void),
        traffic::Body::Refund { payment, ref legs } => {
            let portions = (0..).zip(legs).map(|(leg_index, leg)| LegPortion {
                leg_index: Some(leg_index),
                amount: Some(leg.amount),
            });
            return create_settlement(payment, SettlementAction::Refund(portions.collect()));
        }
        traffic::Body::Sweep { from, to, keep } => {
            Body::Sweep(Sweep { keep, ..Sweep::new(AccountId(from.0), AccountId(to.0), ASSET) })
        }
        traffic::Body::CreateAccount { account, limits, utc_offset_seconds } => {
            let AccountOpening { id, asset, limits, reference, .. } =
                convert_account(traffic::AccountSetup {
                    id: account,
                    opening_balance: 0,
                    limits: Some(limits),
                    utc_offset_seconds,
                });
            Body::CreateAccount { account: id, asset, limits, reference }
        }
        traffic::Body::ChangeLimits { account, limits } => {
            let periods = PeriodLimitsPatch {
                debit_cap_per_day: Some(Some(limits.debit_amount)),
                debit_count_per_day: Some(Some(limits.debit_count)),
                ..PeriodLimitsPatch::default()
            };
            let patch = LimitsPatch { periods, ..LimitsPatch::default() };
            Body::UpdateAccount { account: AccountId(account.0), patch }
        }
    };
    Operation { id, body }
}

/// `id` is that of the operation of `write`.
pub fn convert_outcome(
    write: &traffic::Write,
    id: PaymentId,
    outcome: Outcome,
) -> traffic::Outcome {
    let result = match outcome {
        Outcome::Committed { amount, .. } => Ok(write.derive_legs(amount.unwrap_or(0))),
        Outcome::Refused { .. } => Err(traffic::Refusal::Unspecified),
    };
    let id = traffic::Key::Uuid(Uuid::from_u128(id.0));
    traffic::Outcome { id, block: outcome.get_block().0, result }
}
