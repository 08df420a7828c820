//! Rows of a payments file.

use std::collections::BTreeMap;

use mergeledger_client::{Asset, Client, SubmitResult};
use mergeledger_schema::{FieldError, find_asset, parse_account_id, parse_amount, quote_text};
use mergeledger_types::{
    AccountId, Body, BodyView, Leg, Operation, PaymentId, Role, StoredOperation, SupplyChange,
    Sweep,
};
use smallvec::smallvec;

use super::planner::{self, Planner, Prediction};
use super::{InputFile, Record, Stage, Totals};
use crate::rows::{InputRow, parse_payment_id};

const KIND: usize = 1;
const FROM: usize = 2;
const TO: usize = 3;
const AMOUNT: usize = 4;
const ASSET: usize = 5;
const CODE: usize = 6;
const REFERENCE: usize = 7;
const MEMO: usize = 8;
const KEEP: usize = 9;
const MAX_AMOUNT: usize = 10;

/// A transfer, a mint, a burn or a sweep.
pub(super) struct PaymentRecord(Operation);

impl Record for PaymentRecord {
    type Key = PaymentId;
    const COLUMNS: &[&str] = &[
        "id",
        "kind",
        "from",
        "to",
        "amount",
        "asset",
        "code",
        "reference",
        "memo",
        "keep",
        "max_amount",
    ];
    const REQUIRED_COLUMNS: &[&str] = &["id", "amount", "asset"];
    const REQUIRED_INTEGER_COLUMN: &str = "amount";
    const TOTAL_COLUMN: &str = "amount";
    const WINDOW_SIZE: usize = 1 << 18;
    /// A window may spend what any earlier one credits.
    const CONCURRENT_WINDOW_COUNT: usize = 1;

    fn parse_key(text: &str) -> Result<PaymentId, String> {
        parse_payment_id(text)
    }

    fn parse_row(id: PaymentId, row: &InputRow, assets: &[Asset]) -> Result<Self, FieldError> {
        let parse_account = |column| row.parse_required(column, parse_account_id);
        let kind = row.get_text(KIND).unwrap_or("transfer");
        let is_kind = |name| kind.eq_ignore_ascii_case(name);
        let require_empty = |column| match row.get_text(column) {
            Some(_) => Err(row.create_error(column, "must be empty for this kind")),
            None => Ok(()),
        };
        let amount = if is_kind("sweep") {
            require_empty(AMOUNT).map(|()| 0)?
        } else {
            require_empty(KEEP).and(require_empty(MAX_AMOUNT))?;
            row.parse_required(AMOUNT, parse_amount)?
        };
        let asset = row.parse_required(ASSET, |text| find_asset(assets, text))?.id;
        let code = row.parse_integer(CODE)?.unwrap_or(0);
        let reference = row.parse_integer(REFERENCE)?.unwrap_or(0);
        let memo = row.get_text(MEMO).unwrap_or_default().into();
        let parse_change = |column, unused_column, memo| -> Result<_, FieldError> {
            let account = require_empty(unused_column).and(parse_account(column))?;
            Ok(SupplyChange { account, amount, asset, code, reference, memo })
        };
        let body = if is_kind("transfer") {
            let leg = Leg { from: parse_account(FROM)?, to: parse_account(TO)?, amount, asset };
            Body::Transfer { legs: smallvec![leg], code, reference, memo }
        } else if is_kind("mint") {
            Body::Mint(parse_change(TO, FROM, memo)?)
        } else if is_kind("burn") {
            Body::Burn(parse_change(FROM, TO, memo)?)
        } else if is_kind("sweep") {
            let (from, to) = (parse_account(FROM)?, parse_account(TO)?);
            let (keep, max_amount) =
                (row.parse_integer(KEEP)?.unwrap_or(0), row.parse_integer(MAX_AMOUNT)?);
            Body::Sweep(Sweep { from, to, asset, keep, max_amount, code, reference, memo })
        } else {
            let message =
                format!("expected transfer, mint, burn or sweep, got {}", quote_text(kind));
            return Err(row.create_error(KIND, message));
        };
        body.validate()?;
        Ok(Self(Operation { id, body }))
    }

    fn append_row(&mut self, next: Self) -> Result<(), FieldError> {
        let (
            Body::Transfer { legs, code, reference, memo },
            Body::Transfer {
                legs: next_legs,
                code: next_code,
                reference: next_reference,
                memo: next_memo,
            },
        ) = (&mut self.0.body, next.0.body)
        else {
            return Err(FieldError::new(
                "id",
                "repeats the previous row, but only a transfer has several legs",
            ));
        };
        if ![(0, 0), (*code, *reference)].contains(&(next_code, next_reference)) {
            return Err(FieldError::new("code", "code or reference differs from the first leg's"));
        }
        if !next_memo.is_empty() && next_memo != *memo {
            return Err(FieldError::new("memo", "differs from the first leg's"));
        }
        let Leg { from, to, .. } = next_legs[0];
        if legs.iter().any(|leg| (leg.from, leg.to) == (from, to)) {
            let message = format!(
                "repeats this payment's leg from {from} to {to}, so it may be a duplicate or a \
                 correction; delete one row, or add up the amounts"
            );
            return Err(FieldError::new("row", message));
        }
        legs.extend(next_legs);
        Ok(self.0.body.validate()?)
    }

    fn can_have_several_rows(&self) -> bool {
        matches!(self.0.body, Body::Transfer { .. })
    }

    fn add_to_totals(&self, totals: &mut Totals) {
        match &self.0.body {
            Body::Transfer { legs, .. } => {
                for leg in legs {
                    totals.count_row(leg.asset).transferred.0 += u128::from(leg.amount);
                }
            }
            Body::Mint(change) => {
                totals.count_row(change.asset).minted.0 += u128::from(change.amount)
            }
            Body::Burn(change) => {
                totals.count_row(change.asset).burned.0 += u128::from(change.amount)
            }
            Body::Sweep(sweep) => _ = totals.count_row(sweep.asset),
            _ => unreachable!("a payments file has no other kind"),
        }
    }

    fn sum_amounts(&self) -> i128 {
        match &self.0.body {
            Body::Mint(change) | Body::Burn(change) => change.amount.into(),
            body => BodyView::from(body).get_legs().iter().map(|leg| i128::from(leg.amount)).sum(),
        }
    }

    fn iter_accounts(&self) -> impl Iterator<Item = AccountId> {
        planner::iter_accounts(&self.0.body)
    }

    fn get_operation_id(&self) -> PaymentId {
        self.0.id
    }

    fn get_payment_body(&self) -> Option<&Body> {
        Some(&self.0.body)
    }

    fn get_required_role(&self) -> Role {
        self.0.get_required_role()
    }

    fn predict_outcome(
        &self,
        stored: Option<StoredOperation>,
        planner: &mut Planner,
    ) -> Prediction {
        match stored {
            Some(stored) => Prediction::from_stored(stored.outcome, stored.operation == self.0),
            None => planner.plan_payment(&self.0.body),
        }
    }

    async fn apply_window(
        client: &Client,
        input: &InputFile<Self>,
        records: &[(&Self, u32)],
    ) -> Vec<Option<SubmitResult>> {
        let mut stages = BTreeMap::<u32, Stage>::new();
        for (index, (record, stage)) in records.iter().enumerate() {
            stages.entry(*stage).or_default().push_operation(index, record.0.clone());
        }
        let mut results = vec![None; records.len()];
        for stage in stages.into_values() {
            if input.is_stopped() || !stage.submit_stage(client, &mut results).await {
                break;
            }
        }
        results
    }
}
