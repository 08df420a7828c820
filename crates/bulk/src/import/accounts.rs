//! Rows of an accounts file.
//!
//! A row is one atomic operation, so an account never exists without its balance or a limit. Its ID
//! derives from the account ID alone, so no rerun or edit of the file can mint twice. Refusals are
//! final too, so the check rejects every row that the ledger would refuse for its own content.
//!
//! Version 0.1.0 applied a row as up to four [`Step`]s, the first under the same ID. Those steps
//! replay or complete the rows whose ID conflicts.

use mergeledger_client::{Asset, Client, Consistency, SubmitResult};
use mergeledger_schema::{FieldError, find_asset, parse_account_id, quote_text};
use mergeledger_types::{
    AccountId, AccountOpening, AssetId, Body, Denial, Limits, LimitsPatch, MAX_AMOUNT, Operation,
    Outcome, PaymentId, PeriodLimits, Refusal, RefusalReason, Scope, StoredOperation, SupplyChange,
};

use super::planner::{Planner, Prediction};
use super::{InputFile, Record, Stage, Totals};
use crate::rows::InputRow;

const ASSET: usize = 1;
const OPENING_BALANCE: usize = 2;
const FLOOR: usize = 3;
const CEILING: usize = 4;
const DEBIT_CAP: usize = 5;
const CREDIT_CAP: usize = 6;
const DEBITS_FROZEN: usize = 7;
const CREDITS_FROZEN: usize = 8;
const REFERENCE: usize = 9;
const DEBIT_CAP_PER_DAY: usize = 10;
const CREDIT_CAP_PER_DAY: usize = 11;
const DEBIT_CAP_PER_MONTH: usize = 12;
const CREDIT_CAP_PER_MONTH: usize = 13;
const UTC_OFFSET: usize = 14;
const DEBIT_COUNT_PER_DAY: usize = 15;
const CREDIT_COUNT_PER_DAY: usize = 16;
const HELD: usize = 17;

pub(super) struct AccountRecord {
    account: AccountId,
    asset: AssetId,
    opening_balance: i64,
    limits: Limits,
    reference: u128,
}

/// The values are part of stored IDs, so they can never change.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Create = 1,
    Open = 2,
    Restrict = 3,
    /// Only for the balance -2^63, which exceeds the largest burn by 1.
    OpenRemainder = 4,
}

fn derive_operation_id(account: AccountId, step: Step) -> PaymentId {
    PaymentId::from_import_step(account, step as u8)
}

impl AccountRecord {
    fn create_opening(&self) -> Operation {
        let Self { account: id, asset, opening_balance: balance, limits, reference } = *self;
        let body = Body::OpenAccount(AccountOpening { id, asset, balance, limits, reference });
        Operation { id: derive_operation_id(id, Step::Create), body }
    }

    /// Returns the limits without those that would refuse the creation or the opening balance.
    fn get_opening_limits(&self) -> Limits {
        let (floor, ceiling) = (self.limits.floor.min(0), self.limits.ceiling.max(0));
        let mut limits = Limits { floor, ceiling, ..self.limits };
        let (cap, is_frozen) = match self.opening_balance {
            0 => return limits,
            1.. => (&mut limits.credit_cap_per_block, &mut limits.credits_frozen),
            ..0 => (&mut limits.debit_cap_per_block, &mut limits.debits_frozen),
        };
        cap.take_if(|cap| *cap < self.opening_balance.unsigned_abs());
        *is_frozen = false;
        limits
    }

    fn create_operation(&self, step: Step) -> Option<Operation> {
        let Self { account, asset, opening_balance, limits, reference } = *self;
        let amount = opening_balance.unsigned_abs().min(MAX_AMOUNT);
        let change = SupplyChange::new(account, amount, asset);
        let body = match step {
            Step::Create => {
                Body::CreateAccount { account, asset, limits: self.get_opening_limits(), reference }
            }
            Step::Open if opening_balance > 0 => Body::Mint(change),
            Step::Open if opening_balance < 0 => Body::Burn(change),
            Step::OpenRemainder if opening_balance == i64::MIN => {
                Body::Burn(SupplyChange { amount: 1, ..change })
            }
            Step::Restrict if limits != self.get_opening_limits() => {
                // This step must equal the one that version 0.1.0 stored, which names no period limit.
                let patch = LimitsPatch { periods: Default::default(), ..limits.into() };
                Body::UpdateAccount { account, patch }
            }
            Step::Open | Step::OpenRemainder | Step::Restrict => return None,
        };
        Some(Operation { id: derive_operation_id(account, step), body })
    }
}

impl Record for AccountRecord {
    type Key = AccountId;
    const COLUMNS: &[&str] = &[
        "id",
        "asset",
        "opening_balance",
        "floor",
        "ceiling",
        "debit_cap_per_block",
        "credit_cap_per_block",
        "debits_frozen",
        "credits_frozen",
        "reference",
        "debit_cap_per_day",
        "credit_cap_per_day",
        "debit_cap_per_month",
        "credit_cap_per_month",
        "utc_offset_seconds",
        "debit_count_per_day",
        "credit_count_per_day",
        "held",
    ];
    const REQUIRED_COLUMNS: &[&str] = &["id", "asset"];
    const REQUIRED_INTEGER_COLUMN: &str = "id";
    const TOTAL_COLUMN: &str = "opening_balance";
    const WINDOW_SIZE: usize = 1 << 16;
    const CONCURRENT_WINDOW_COUNT: usize = 16;

    fn parse_key(text: &str) -> Result<AccountId, String> {
        parse_account_id(text)
    }

    fn parse_row(account: AccountId, row: &InputRow, assets: &[Asset]) -> Result<Self, FieldError> {
        let asset = row.parse_required(ASSET, |text| find_asset(assets, text))?.id;
        let opening_balance = row.parse_integer(OPENING_BALANCE)?.unwrap_or(0);
        if let Some(held @ 1..) = row.parse_integer::<u64>(HELD)? {
            let message = format!(
                "is {held}, but an import creates no holds, so these funds would become spendable; \
                 settle the holds before the export, move the ledger with `backup seal` and a \
                 restore, or pass --ignore-column held to release them"
            );
            return Err(row.create_error(HELD, message));
        }
        let defaults = Limits::default();
        let limits = Limits {
            floor: row.parse_integer(FLOOR)?.unwrap_or(defaults.floor),
            ceiling: row.parse_integer(CEILING)?.unwrap_or(defaults.ceiling),
            debit_cap_per_block: row.parse_integer(DEBIT_CAP)?,
            credit_cap_per_block: row.parse_integer(CREDIT_CAP)?,
            debits_frozen: row.parse_optional(DEBITS_FROZEN, parse_boolean)?.unwrap_or(false),
            credits_frozen: row.parse_optional(CREDITS_FROZEN, parse_boolean)?.unwrap_or(false),
            periods: PeriodLimits {
                debit_cap_per_day: row.parse_integer(DEBIT_CAP_PER_DAY)?,
                credit_cap_per_day: row.parse_integer(CREDIT_CAP_PER_DAY)?,
                debit_cap_per_month: row.parse_integer(DEBIT_CAP_PER_MONTH)?,
                credit_cap_per_month: row.parse_integer(CREDIT_CAP_PER_MONTH)?,
                debit_count_per_day: row.parse_integer(DEBIT_COUNT_PER_DAY)?,
                credit_count_per_day: row.parse_integer(CREDIT_COUNT_PER_DAY)?,
                utc_offset_seconds: row.parse_integer(UTC_OFFSET)?.unwrap_or(0),
            },
        };
        let reference = row.parse_integer(REFERENCE)?.unwrap_or(0);
        let record = Self { account, asset, opening_balance, limits, reference };
        record.create_opening().body.validate()?;
        Ok(record)
    }

    fn append_row(&mut self, _: Self) -> Result<(), FieldError> {
        Err(FieldError::new("id", format!("account {} repeats the previous row", self.account)))
    }

    fn can_have_several_rows(&self) -> bool {
        false
    }

    fn add_to_totals(&self, totals: &mut Totals) {
        let total = totals.count_row(self.asset);
        let sum = if self.opening_balance < 0 { &mut total.burned } else { &mut total.minted };
        sum.0 += u128::from(self.opening_balance.unsigned_abs());
    }

    fn sum_amounts(&self) -> i128 {
        self.opening_balance.into()
    }

    fn moves_money(&self) -> bool {
        self.opening_balance != 0
    }

    fn iter_accounts(&self) -> impl Iterator<Item = AccountId> {
        std::iter::once(self.account)
    }

    fn get_operation_id(&self) -> PaymentId {
        derive_operation_id(self.account, Step::Create)
    }

    fn check_permission(&self, scope: &Scope) -> Result<(), Denial> {
        scope.check_caller_operation(&self.create_opening())
    }

    fn predict_outcome(
        &self,
        stored: Option<&StoredOperation>,
        planner: &mut Planner,
    ) -> Prediction {
        if let Some(StoredOperation { operation, outcome, .. }) = stored {
            let has_same_content = *operation == self.create_opening()
                || Some(operation) == self.create_operation(Step::Create).as_ref();
            return Prediction::from_stored(*outcome, has_same_content);
        }
        let refusal = Refusal { reason: RefusalReason::AccountExists, account: Some(self.account) };
        let refusal = planner.contains_account(self.account).then_some(refusal);
        let is_uncertain = !planner.can_read_account(self.account);
        Prediction { refusal, is_uncertain, ..Prediction::default() }
    }

    async fn apply_window(
        client: &Client,
        _: &InputFile<Self>,
        records: &[(&Self, u32)],
    ) -> Vec<Option<SubmitResult>> {
        let mut results = vec![None; records.len()];
        let mut stage = Stage::default();
        for (index, (record, _)) in records.iter().enumerate() {
            stage.push_operation(index, record.create_opening());
        }
        stage.submit_stage(client, &mut results).await;
        let has_conflict = |&index: &usize| {
            let outcome = results[index].as_ref().and_then(SubmitResult::get_outcome);
            let refusal = outcome.and_then(|outcome| outcome.get_refusal());
            refusal.is_some_and(|refusal| refusal.reason == RefusalReason::IdConflict)
        };
        let indices: Vec<_> = (0..records.len()).filter(has_conflict).collect();
        let conflicting: Vec<_> = indices.iter().map(|&index| records[index].0).collect();
        for (index, result) in indices.into_iter().zip(apply_steps(client, &conflicting).await) {
            results[index] = result;
        }
        results
    }
}

async fn apply_steps(client: &Client, records: &[&AccountRecord]) -> Vec<Option<SubmitResult>> {
    let mut results = vec![None; records.len()];
    for step in [Step::Create, Step::Open, Step::OpenRemainder, Step::Restrict] {
        let mut stage = Stage::default();
        for (index, record) in records.iter().enumerate() {
            let outcome = results[index].as_ref().and_then(SubmitResult::get_outcome);
            let is_ready =
                step == Step::Create || matches!(outcome, Some(Outcome::Committed { .. }));
            if is_ready && let Some(operation) = record.create_operation(step) {
                stage.push_operation(index, operation);
            }
        }
        stage.submit_stage(client, &mut results).await;
    }
    detect_removed_steps(client, records, &mut results).await;
    results
}

/// A row that was edited to need no opening balance, or no late limits, submits nothing that could
/// conflict with the earlier operation, so that conflict needs a lookup.
async fn detect_removed_steps(
    client: &Client,
    records: &[&AccountRecord],
    results: &mut [Option<SubmitResult>],
) {
    let find_omitted_step = |index: usize| {
        let Some(SubmitResult::Decided { outcome: Outcome::Committed { .. }, is_replay }) =
            results[index]
        else {
            return None;
        };
        let record = records[index];
        // A failover can hide a replay, so the check of an amount does not rely on `is_replay`.
        // The check of the limits does, which saves a first import one lookup per row.
        let step = match record.opening_balance {
            0 => Step::Open,
            _ if is_replay && record.create_operation(Step::Restrict).is_none() => Step::Restrict,
            _ => return None,
        };
        Some((index, derive_operation_id(record.account, step)))
    };
    let (indices, ids): (Vec<_>, Vec<_>) = (0..records.len()).filter_map(find_omitted_step).unzip();
    if indices.is_empty() {
        return;
    }
    let Ok(operations) = client.find_payments(&ids, Consistency::Session).await else {
        return indices.iter().for_each(|&index| results[index] = Some(SubmitResult::Unknown));
    };
    for (index, operation) in indices.into_iter().zip(operations) {
        if let Some(Outcome::Committed { block, .. }) = operation.map(|stored| stored.outcome) {
            let refusal = Refusal { reason: RefusalReason::IdConflict, account: None };
            let outcome = Outcome::Refused { block, refusal };
            results[index] = Some(SubmitResult::Decided { outcome, is_replay: false });
        }
    }
}

pub(super) fn parse_boolean(text: &str) -> Result<bool, String> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "yes" | "1" => Ok(true),
        "false" | "no" | "0" => Ok(false),
        _ => Err(format!("expected true or false, got {}", quote_text(text))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operation_ids_are_fixed() {
        let id = derive_operation_id(AccountId(0x0123_4567_89ab_cdef), Step::Open);
        assert_eq!(id.to_string(), "00000000-0000-8012-8345-6789abcdef02");
    }

    #[test]
    fn cap_below_the_opening_balance_is_set_after_the_mint() {
        let limits = Limits { credit_cap_per_block: Some(10), ..Limits::default() };
        let (account, asset) = (AccountId(7), AssetId(1));
        let create_record = |opening_balance| AccountRecord {
            account,
            asset,
            opening_balance,
            limits,
            reference: 0,
        };
        assert_eq!(create_record(10).create_operation(Step::Restrict), None);
        assert_eq!(create_record(11).get_opening_limits(), Limits::default());
        let update = create_record(11).create_operation(Step::Restrict).unwrap();
        let patch = LimitsPatch { periods: Default::default(), ..limits.into() };
        assert_eq!(update.body, Body::UpdateAccount { account, patch });
    }
}
