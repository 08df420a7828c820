//! Rows of a payments file.

use std::collections::BTreeMap;

use mergeledger_client::{Asset, Client, SubmitResult};
use mergeledger_schema::request::parse_expiry;
use mergeledger_schema::{
    FieldError, OperationId, find_asset, parse_account_id, parse_amount, quote_text,
};
use mergeledger_types::{
    AccountId, AssetId, Body, BodyView, Denial, Hold, Leg, LegPortion, Namespace, Operation,
    PaymentId, Refusal, RefusalReason, Scope, Settlement, SettlementAction, StoredOperation,
    SupplyChange, Sweep,
};
use smallvec::smallvec;

use super::accounts::parse_boolean;
use super::key_lookup::{SettlementPair, has_hidden_ids};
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
const EXPIRES_IN_SECONDS: usize = 11;
const EXPIRES_AT: usize = 12;
const SETTLED_PAYMENT_ID: usize = 13;
const LEG: usize = 14;
const RELEASE_REMAINDER: usize = 15;

#[derive(Clone, Copy)]
enum Kind {
    Transfer,
    Mint,
    Burn,
    Sweep,
    Hold,
    Capture,
    Void,
    Refund,
}

/// Each kind with its name, and the columns that it takes besides [`COMMON_COLUMNS`].
const KINDS: [(Kind, &str, &[usize]); 8] = [
    (Kind::Transfer, "transfer", &[FROM, TO, AMOUNT]),
    (Kind::Mint, "mint", &[TO, AMOUNT]),
    (Kind::Burn, "burn", &[FROM, AMOUNT]),
    (Kind::Sweep, "sweep", &[FROM, TO, KEEP, MAX_AMOUNT]),
    (Kind::Hold, "hold", &[FROM, TO, AMOUNT, EXPIRES_IN_SECONDS, EXPIRES_AT]),
    (Kind::Capture, "capture", &[TO, AMOUNT, SETTLED_PAYMENT_ID, LEG, RELEASE_REMAINDER]),
    (Kind::Void, "void", &[SETTLED_PAYMENT_ID]),
    (Kind::Refund, "refund", &[AMOUNT, SETTLED_PAYMENT_ID, LEG]),
];
const COMMON_COLUMNS: [usize; 5] = [KIND, ASSET, CODE, REFERENCE, MEMO];

/// Rejects a value in a column that the kind does not take.
fn parse_kind(row: &InputRow) -> Result<Kind, FieldError> {
    let text = row.get_text(KIND).unwrap_or("transfer");
    let Some(&(kind, _, columns)) = KINDS.iter().find(|kind| text.eq_ignore_ascii_case(kind.1))
    else {
        let names = KINDS.map(|kind| kind.1).join(", ");
        return Err(
            row.create_error(KIND, format!("expected one of {names}, got {}", quote_text(text)))
        );
    };
    let is_unexpected = |column: &usize| {
        row.get_text(*column).is_some()
            && !columns.contains(column)
            && !COMMON_COLUMNS.contains(column)
    };
    match (KIND..PaymentRecord::COLUMNS.len()).find(is_unexpected) {
        Some(column) => Err(row.create_error(column, "must be empty for this kind")),
        None => Ok(kind),
    }
}

/// The row's `id` is the settlement's key.
fn parse_settlement(key: PaymentId, row: &InputRow, kind: Kind) -> Result<Settlement, FieldError> {
    let parent = row.parse_required(SETTLED_PAYMENT_ID, OperationId::derive_payment_id)?;
    let (leg_index, amount) = (row.parse_integer(LEG)?, row.parse_optional(AMOUNT, parse_amount)?);
    let portion = LegPortion { leg_index, amount };
    let action = match kind {
        Kind::Capture => SettlementAction::Capture {
            portion,
            to: row.parse_optional(TO, parse_account_id)?,
            release_remainder: row
                .parse_optional(RELEASE_REMAINDER, parse_boolean)?
                .unwrap_or(false),
            extra_legs: Default::default(),
        },
        Kind::Void => SettlementAction::Void,
        _ if leg_index.is_none() => SettlementAction::create_refund(amount),
        _ => SettlementAction::Refund(vec![portion]),
    };
    Ok(Settlement {
        code: row.parse_integer(CODE)?,
        reference: row.parse_integer(REFERENCE)?,
        memo: row.get_text(MEMO).unwrap_or_default().into(),
        ..Settlement::new(parent, key, action)
    })
}

/// Returns the amount that the row of `settlement` states, or 0.
fn get_stated_amount(settlement: &Settlement) -> u64 {
    match &settlement.action {
        SettlementAction::Capture { portion, .. } => portion.amount.unwrap_or(0),
        SettlementAction::Refund(portions) => portions.iter().filter_map(|it| it.amount).sum(),
        SettlementAction::Void | SettlementAction::Expire => 0,
    }
}

/// An operation of one of the [`KINDS`], and the asset of its first row.
pub(super) struct PaymentRecord(Operation, AssetId);

impl PaymentRecord {
    pub fn get_settlement(&self) -> Option<&Settlement> {
        BodyView::from(&self.0.body).get_settlement()
    }

    pub fn get_pair(&self) -> Option<SettlementPair> {
        self.get_settlement().map(|it| (it.parent, it.key))
    }

    pub fn get_asset(&self) -> AssetId {
        self.1
    }

    /// Returns whether the ledger determines the amount: a sweep, or a capture or refund of the remainder.
    pub fn has_implicit_amount(&self) -> bool {
        match &self.0.body {
            Body::Settlement(settlement) => {
                settlement.action != SettlementAction::Void && get_stated_amount(settlement) == 0
            }
            body => matches!(body, Body::Sweep(_)),
        }
    }

    /// Returns the ledger-wide ID and the pair that the operation would have if the row's `id` were `key`.
    pub fn derive_id_with_key(
        &self,
        key: PaymentId,
        namespace: &Namespace,
    ) -> (PaymentId, Option<SettlementPair>) {
        let key = namespace.derive_ledger_id(key);
        self.get_settlement()
            .map_or((key, None), |it| (it.parent.derive_settlement_id(key), Some((it.parent, key))))
    }

    /// Returns whether this row would repeat what `stored` has moved or held. Ignores what a spreadsheet
    /// can change together with the `id`: `code`, `reference`, `memo`, the expiry and the order of legs.
    pub fn has_same_movement(&self, stored: &StoredOperation, scope: &Scope) -> bool {
        match (&self.0.body, &stored.operation.body) {
            // `scope` can hide stored legs, and adjacent payments merge if their IDs round to one number.
            (Body::Transfer { legs, .. }, Body::Transfer { legs: stored_legs, .. }) => {
                stored_legs.iter().all(|leg| legs.contains(leg))
            }
            (Body::Mint(own), Body::Mint(other)) | (Body::Burn(own), Body::Burn(other)) => {
                (own.account, own.amount, own.asset) == (other.account, other.amount, other.asset)
            }
            (Body::Sweep(own), Body::Sweep(other)) => {
                (own.from, own.to, own.asset, own.keep, own.max_amount)
                    == (other.from, other.to, other.asset, other.keep, other.max_amount)
            }
            (Body::Hold(own), Body::Hold(other)) => {
                (own.from, own.to, own.amount, own.asset)
                    == (other.from, other.to, other.amount, other.asset)
            }
            (Body::Settlement(own), Body::Settlement(other)) => {
                let (code, reference, memo) = (other.code, other.reference, other.memo.clone());
                let settlement = Settlement { code, reference, memo, ..*own.clone() };
                Self(settlement.into_operation(), self.1).has_same_content(stored, scope)
            }
            _ => false,
        }
    }

    /// Returns whether `stored` has this row's request, except for the key of a settlement.
    /// `scope` can hide a part of the stored request, so the row's request passes the same filter.
    fn has_same_content(&self, stored: &StoredOperation, scope: &Scope) -> bool {
        let is_stored_request = |body: &Body| stored.to_view().body.is_same_request(body.into());
        if is_stored_request(&self.0.body) {
            return true;
        }
        let mut record = StoredOperation { hidden_leg_mask: 0, ..stored.clone() };
        match (&mut record.operation.body, &self.0.body) {
            (Body::Settlement(settlement), Body::Settlement(own)) => {
                let (key, parent_state) = (settlement.key, settlement.parent_state.take());
                **settlement = Settlement { key, parent_state, ..*own.clone() };
            }
            (body @ Body::Transfer { .. }, own @ Body::Transfer { .. }) => *body = own.clone(),
            _ => return false,
        }
        is_stored_request(&record.operation.body)
            || scope.filter_record(record).is_some_and(|it| is_stored_request(&it.operation.body))
    }

    /// Another parent or key can occupy the derived ID of a settlement.
    fn is_repeat_of(&self, stored: &StoredOperation, scope: &Scope) -> bool {
        !BodyView::from(&self.0.body).collides_with(stored.to_view().body)
            && self.has_same_content(stored, scope)
    }

    /// Returns whether `scope` would hide the row's commit, and so also one under another spelling of
    /// its `id`. The planner checks settlements, because their accounts depend on the parent.
    pub fn is_hidden_from(&self, scope: &Scope) -> bool {
        has_hidden_ids(scope)
            && self.get_settlement().is_none()
            && !self.iter_accounts().any(|id| scope.can_read_account(id))
    }

    /// A settlement's request has no asset, so only its legs show that the row's `asset` is wrong.
    fn predict_stored_outcome(&self, stored: &StoredOperation, planner: &Planner) -> Prediction {
        let is_repeat = self.is_repeat_of(stored, planner.get_scope());
        let mut prediction = Prediction::from_stored(stored.outcome, is_repeat);
        if self.get_settlement().is_some() {
            let legs = stored.actual_legs.as_deref().unwrap_or_default();
            if is_repeat && !legs.is_empty() && legs.iter().all(|leg| leg.asset != self.1) {
                let refusal = Refusal { reason: RefusalReason::AssetMismatch, account: None };
                prediction = Prediction { refusal: Some(refusal), ..Prediction::default() };
            }
            prediction.is_release = legs.first().is_some_and(|leg| leg.is_release());
            prediction.settlement_block = Some(stored.outcome.get_block());
        }
        prediction
    }
}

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
        "expires_in_seconds",
        "expires_at",
        "settled_payment_id",
        "leg",
        "release_remainder",
    ];
    const REQUIRED_COLUMNS: &[&str] = &["id", "amount", "asset"];
    const REQUIRED_INTEGER_COLUMN: &str = "amount";
    const KINDS_WITHOUT_INTEGER: &[&str] = &["sweep", "capture", "void", "refund"];
    const HAS_TEXT_IDS: bool = true;
    const TOTAL_COLUMN: &str = "amount";
    const WINDOW_SIZE: usize = 1 << 18;
    /// A window may spend what any earlier one credits.
    const CONCURRENT_WINDOW_COUNT: usize = 1;

    fn parse_key(text: &str) -> Result<PaymentId, String> {
        parse_payment_id(text)
    }

    fn parse_row(id: PaymentId, row: &InputRow, assets: &[Asset]) -> Result<Self, FieldError> {
        let parse_account = |column| row.parse_required(column, parse_account_id);
        let (kind, parse_amount) = (parse_kind(row)?, || row.parse_required(AMOUNT, parse_amount));
        // The amount's error comes first, because a split number also shifts the later columns.
        if row.get_text(AMOUNT).is_some() {
            parse_amount()?;
        }
        let asset = row.parse_required(ASSET, |text| find_asset(assets, text))?.id;
        let code = row.parse_integer(CODE)?.unwrap_or(0);
        let reference = row.parse_integer(REFERENCE)?.unwrap_or(0);
        let memo = row.get_text(MEMO).unwrap_or_default().into();
        let parse_change = |column, memo| -> Result<_, FieldError> {
            let (amount, account) = (parse_amount()?, parse_account(column)?);
            Ok(SupplyChange { account, amount, asset, code, reference, memo })
        };
        let body = match kind {
            Kind::Transfer => {
                let (amount, from, to) =
                    (parse_amount()?, parse_account(FROM)?, parse_account(TO)?);
                let legs = smallvec![Leg { from, to, amount, asset }];
                Body::Transfer { legs, code, reference, memo }
            }
            Kind::Mint => Body::Mint(parse_change(TO, memo)?),
            Kind::Burn => Body::Burn(parse_change(FROM, memo)?),
            Kind::Sweep => {
                let (from, to) = (parse_account(FROM)?, parse_account(TO)?);
                let (keep, max_amount) =
                    (row.parse_integer(KEEP)?.unwrap_or(0), row.parse_integer(MAX_AMOUNT)?);
                Body::Sweep(Sweep { from, to, asset, keep, max_amount, code, reference, memo })
            }
            Kind::Hold => {
                let (amount, from) = (parse_amount()?, parse_account(FROM)?);
                let to = row.parse_optional(TO, parse_account_id)?;
                let seconds = row.parse_integer(EXPIRES_IN_SECONDS)?;
                let expiry = parse_expiry(seconds, row.get_text(EXPIRES_AT))?;
                Body::Hold(Hold { from, to, amount, asset, expiry, code, reference, memo })
            }
            Kind::Capture | Kind::Void | Kind::Refund => {
                Body::Settlement(Box::new(parse_settlement(id, row, kind)?))
            }
        };
        let operation = match body {
            Body::Settlement(settlement) => settlement.into_operation(),
            body => Operation { id, body },
        };
        operation.validate()?;
        Ok(Self(operation, asset))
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
            Body::Hold(hold) => totals.count_row(hold.asset).held.0 += u128::from(hold.amount),
            Body::Sweep(_) => _ = totals.count_row(self.1),
            Body::Settlement(settlement) => {
                totals.count_row(self.1).transferred.0 += u128::from(get_stated_amount(settlement))
            }
            _ => unreachable!("a payments file has no other kind"),
        }
    }

    fn sum_amounts(&self) -> i128 {
        match &self.0.body {
            Body::Mint(change) | Body::Burn(change) => change.amount.into(),
            Body::Hold(hold) => hold.amount.into(),
            Body::Settlement(settlement) => get_stated_amount(settlement).into(),
            body => BodyView::from(body).get_legs().iter().map(|leg| i128::from(leg.amount)).sum(),
        }
    }

    fn moves_money(&self) -> bool {
        true
    }

    fn map_to_namespace(&mut self, namespace: &Namespace) {
        if let Body::Settlement(settlement) = &mut self.0.body {
            settlement.parent = namespace.derive_ledger_id(settlement.parent);
            settlement.key = namespace.derive_ledger_id(settlement.key);
            self.0.id = settlement.derive_id();
        }
    }

    fn iter_accounts(&self) -> impl Iterator<Item = AccountId> {
        planner::iter_accounts(&self.0.body)
    }

    fn get_operation_id(&self) -> PaymentId {
        self.0.id
    }

    fn as_payment(&self) -> Option<&Self> {
        Some(self)
    }

    fn check_permission(&self, scope: &Scope) -> Result<(), Denial> {
        scope.check_caller_operation(&self.0)
    }

    fn predict_outcome(
        &self,
        stored: Option<&StoredOperation>,
        planner: &mut Planner,
    ) -> Prediction {
        match (stored, &self.0.body) {
            (Some(stored), _) => self.predict_stored_outcome(stored, planner),
            (None, Body::Settlement(settlement)) => {
                let mut prediction = planner.plan_settlement(settlement, self.1);
                // A plan can only store the accounts that a row names.
                if let Some(refusal) = &mut prediction.refusal {
                    refusal.account.take_if(|id| self.iter_accounts().all(|named| named != *id));
                }
                prediction
            }
            (None, body) => planner.plan_payment(body),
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
            if input.plan.has_capped_account && client.wait_for_next_cap_window().await.is_err() {
                input.record_timeout();
            }
            if input.is_stopped() || !stage.submit_stage(client, &mut results).await {
                break;
            }
        }
        results
    }
}
