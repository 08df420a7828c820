//! Reads the output of `export payments`, and rows or pages of `/v1/feed`, back as operations.
//!
//! Any defect is an error of the whole file, because a misread row would use up its ID.

use std::io::{BufRead, BufReader};
use std::{fs::File, path::Path};

use mergeledger_schema::request::parse_account_patch;
use mergeledger_schema::{
    Decimal, OperationId, OperationType, format_timestamp, parse_timestamp, quote_text,
};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, Leg, Limits, LimitsPatch, Lineage, Operation,
    Outcome, PaymentId, Refusal, RefusalReason, StoredOperation, SupplyChange,
};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::BulkError;
use crate::rows::{Columns, RowReader, decode_text};

/// Only a filtered export has `omitted_leg_count`, and early releases lack `timestamp`.
const CSV_COLUMNS: &[&str] = &[
    "id",
    "kind",
    "from",
    "to",
    "amount",
    "asset",
    "status",
    "block",
    "reason",
    "account",
    "code",
    "reference",
    "omitted_leg_count",
    "timestamp",
];
const TIMESTAMP_COLUMN: usize = CSV_COLUMNS.len() - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedOutcome {
    pub stored: StoredOperation,
    /// If present, the body of `stored` may not be the operation's.
    pub omission: Option<Omission>,
    /// The time of its block. `None` if the row has none, or a consumer has changed its format.
    pub timestamp_micros: Option<u64>,
    /// Of the restored ledger that decided it. CSV rows and those of release 0.3.0 have none.
    pub lineage: Option<Lineage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Omission {
    #[error("its row has no limits, which a CSV export omits")]
    Limits,
    #[error("its row lacks legs, which an export with --account omits")]
    Legs,
    #[error("its repeated CSV rows may be equal legs, or the rows that a resumed export repeats")]
    LegCount,
    #[error(
        "it ends a CSV file, so an interrupted export may have omitted legs; pass the last complete block as --to-block"
    )]
    FinalLegs,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedRow {
    id: String,
    uuid: Option<String>,
    #[serde(rename = "type", alias = "kind")]
    operation_type: OperationType,
    status: SavedStatus,
    block: Decimal<u64>,
    reason: Option<RefusalReason>,
    account: Option<Decimal<u64>>,
    legs: Option<Vec<SavedLeg>>,
    from: Option<Decimal<u64>>,
    to: Option<Decimal<u64>>,
    amount: Option<Decimal<u64>>,
    asset: Option<Decimal<u32>>,
    limits: Option<Value>,
    code: Option<Decimal<u16>>,
    reference: Option<Decimal<u128>>,
    omitted_leg_count: Option<Decimal<u16>>,
    lineage: Option<Lineage>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SavedStatus {
    Committed,
    Refused,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedLeg {
    from: Option<Decimal<u64>>,
    to: Option<Decimal<u64>>,
    amount: Option<Decimal<u64>>,
    asset: Option<Decimal<u32>>,
}

/// Returns the operations in the order of the file, which may repeat some.
pub fn read_saved_outcomes(
    path: &Path,
    ignored_columns: &[String],
) -> Result<Vec<SavedOutcome>, BulkError> {
    let mut input = BufReader::new(decode_text(File::open(path)?));
    let mut line_count = 0;
    while let Some(&byte) = input.fill_buf()?.first().filter(|byte| byte.is_ascii_whitespace()) {
        line_count += usize::from(byte == b'\n');
        input.consume(1);
    }
    let is_json = matches!(input.fill_buf()?.first(), Some(b'{' | b'['));
    // Errors count the skipped lines too.
    let input = std::io::Read::chain(std::io::Cursor::new(vec![b'\n'; line_count]), input);
    if is_json {
        read_json(BufReader::new(input), ignored_columns)
    } else {
        read_csv(input, ignored_columns.to_vec())
    }
}

fn read_json(
    input: impl BufRead,
    ignored_names: &[String],
) -> Result<Vec<SavedOutcome>, BulkError> {
    let mut outcomes = Vec::new();
    for value in serde_json::Deserializer::from_reader(input).into_iter::<Value>() {
        let mut value = value.map_err(|error| BulkError::Input(error.into()))?;
        let rows = match value.get_mut("operations").map(Value::take).unwrap_or(value) {
            Value::Array(rows) => rows,
            row => vec![row],
        };
        for mut row in rows {
            let mut timestamp = None;
            if let Value::Object(fields) = &mut row {
                fields.retain(|name, _| !ignored_names.contains(name));
                timestamp = fields.remove("timestamp");
            }
            let number = outcomes.len() + 1;
            outcomes.push(
                parse_row(row, timestamp.as_ref().and_then(Value::as_str))
                    .map_err(|message| BulkError::MalformedRow { number, message })?,
            );
        }
    }
    Ok(outcomes)
}

fn read_csv(
    input: impl BufRead + Send + 'static,
    ignored_names: Vec<String>,
) -> Result<Vec<SavedOutcome>, BulkError> {
    let is_timestamp_checked = !ignored_names.iter().any(|name| name == "timestamp");
    let columns = Columns {
        names: CSV_COLUMNS,
        required_names: &CSV_COLUMNS[..CSV_COLUMNS.len() - 2],
        required_integer_name: None,
        ignored_names,
        asset_codes: Vec::new(),
    };
    let (mut reader, mut outcomes) = (RowReader::new(input, columns)?, Vec::<SavedOutcome>::new());
    while let Some(row) = reader.read_row()? {
        let create_error = |message| BulkError::Malformed { line: row.line, message };
        row.error.as_ref().map_or(Ok(()), |error| Err(create_error(error.to_string())))?;
        let timestamp = row.get_text(TIMESTAMP_COLUMN).filter(|_| is_timestamp_checked);
        // A resumed export repeats a partial row, which would then count as two legs.
        if let Some(text) = timestamp.filter(|text| !text.ends_with('Z')) {
            let text = quote_text(text);
            return Err(create_error(format!(
                "timestamp {text} does not end in Z; delete the row if it is partial"
            )));
        }
        let fields = (CSV_COLUMNS[..TIMESTAMP_COLUMN].iter().enumerate())
            .filter_map(|(column, &name)| Some((name.to_owned(), row.get_text(column)?.into())));
        let outcome = parse_row(Map::from_iter(fields).into(), timestamp).map_err(create_error)?;
        if !outcomes.last_mut().is_some_and(|previous| previous.try_append_leg(&outcome.stored)) {
            outcomes.push(outcome);
        }
        let body = &outcomes.last().expect("a row was added").stored.operation.body;
        body.validate().map_err(|error| create_error(error.to_string()))?;
    }
    if let Some(last) = outcomes.last_mut()
        && matches!(last.stored.operation.body, Body::Transfer { .. })
    {
        last.omission.get_or_insert(Omission::FinalLegs);
    }
    Ok(outcomes)
}

impl SavedOutcome {
    /// Returns whether `next` is a further leg of this transfer.
    fn try_append_leg(&mut self, next: &StoredOperation) -> bool {
        let StoredOperation { operation: Operation { id, body }, outcome } = &mut self.stored;
        if let Body::Transfer { legs, code, reference } = body
            && let Body::Transfer { legs: next_legs, code: next_code, reference: next_reference } =
                &next.operation.body
            && (*id, *outcome, &*code, &*reference)
                == (next.operation.id, next.outcome, next_code, next_reference)
        {
            legs.extend_from_slice(next_legs);
            let (first_half, second_half) = legs.split_at(legs.len() / 2);
            self.omission =
                self.omission.or((first_half == second_half).then_some(Omission::LegCount));
            return true;
        }
        false
    }
}

fn parse_row(row: Value, timestamp: Option<&str>) -> Result<SavedOutcome, String> {
    let row: SavedRow = serde_path_to_error::deserialize(row).map_err(|error| error.to_string())?;
    let id = parse_uuid(row.uuid.as_ref().unwrap_or(&row.id))?;
    let body = row.create_body(id)?;
    body.validate().map_err(|error| error.to_string())?;
    let account = row.account.map(|id| AccountId(id.0));
    let refusal = match (row.status, row.reason) {
        (SavedStatus::Committed, None) if body != Body::Cancel => None,
        (SavedStatus::Refused, Some(reason)) => Some(Refusal { reason, account }),
        (SavedStatus::Refused, None) => {
            return Err("status is refused, but reason is missing".into());
        }
        _ => return Err("status is committed, but the row is a cancel or has a reason".into()),
    };
    let has_limits =
        matches!(body, Body::UpdateAccount { .. }) || body.get_created_account().is_some();
    let omission = match row.omitted_leg_count {
        Some(Decimal(1..)) => Some(Omission::Legs),
        _ => (has_limits && row.limits.is_none()).then_some(Omission::Limits),
    };
    let operation = Operation { id, body };
    let outcome = Outcome::new(BlockNumber(row.block.0), refusal);
    let timestamp_micros = timestamp.and_then(|text| {
        parse_timestamp(text).ok().filter(|&micros| format_timestamp(micros) == text)
    });
    let stored = StoredOperation { operation, outcome };
    Ok(SavedOutcome { stored, omission, timestamp_micros, lineage: row.lineage })
}

/// Any other text would map to a new ID, so a caller's retry would pay again.
fn parse_uuid(text: &str) -> Result<PaymentId, String> {
    let id = OperationId::derive_payment_id(text).ok();
    id.filter(|id| id.to_string().eq_ignore_ascii_case(text)).ok_or_else(|| {
        format!("id {} is not a UUID, as the feed and exports have", quote_text(text))
    })
}

fn require_field<T>(name: &str, value: Option<Decimal<T>>) -> Result<T, String> {
    value.map(|value| value.0).ok_or_else(|| format!("{name} is missing"))
}

impl SavedLeg {
    fn create_leg(&self) -> Result<Leg, String> {
        Ok(Leg {
            from: AccountId(require_field("from", self.from)?),
            to: AccountId(require_field("to", self.to)?),
            amount: require_field("amount", self.amount)?,
            asset: AssetId(require_field("asset", self.asset)?),
        })
    }
}

impl SavedRow {
    fn create_body(&self, id: PaymentId) -> Result<Body, String> {
        let Self { from, to, amount, asset, .. } = *self;
        let (code, reference) =
            (self.code.unwrap_or_default().0, self.reference.unwrap_or_default().0);
        let create_change = |name, account| -> Result<_, String> {
            let (account, amount) =
                (require_field(name, account)?, require_field("amount", amount)?);
            let asset = AssetId(require_field("asset", asset)?);
            Ok(SupplyChange { account: AccountId(account), amount, asset, code, reference })
        };
        // A plain mint or burn has `account` only as the cause of its refusal.
        let is_opening = self.account.is_some()
            && matches!(
                self.reason,
                None | Some(RefusalReason::AccountExists | RefusalReason::AssetNotFound)
            );
        let get_amount = || require_field("amount", amount).map(i128::from);
        Ok(match self.operation_type {
            OperationType::Transfer => {
                let single_leg = [SavedLeg { from, to, amount, asset }];
                let legs =
                    self.legs.as_deref().unwrap_or(&single_leg).iter().map(SavedLeg::create_leg);
                Body::Transfer { legs: legs.collect::<Result<_, _>>()?, code, reference }
            }
            OperationType::Mint if is_opening => {
                Body::OpenAccount(self.create_account(get_amount()?)?)
            }
            OperationType::Burn if is_opening => {
                Body::OpenAccount(self.create_account(-get_amount()?)?)
            }
            OperationType::Mint => Body::Mint(create_change("to", to)?),
            OperationType::Burn => Body::Burn(create_change("from", from)?),
            OperationType::CreateAccount if id.is_reserved_for_import() => {
                Body::OpenAccount(self.create_account(0)?)
            }
            OperationType::CreateAccount => {
                let Account { id: account, asset, limits, .. } = self.create_account(0)?;
                Body::CreateAccount { account, asset, limits, reference }
            }
            OperationType::UpdateAccount => {
                let (account, patch) = self.parse_patch()?;
                Body::UpdateAccount { account, patch }
            }
            OperationType::Cancel => Body::Cancel,
        })
    }

    fn create_account(&self, balance: i128) -> Result<Account, String> {
        let (id, patch) = self.parse_patch()?;
        let balance = i64::try_from(balance).map_err(|_| format!("{balance} is not a balance"))?;
        Ok(Account {
            id,
            asset: AssetId(require_field("asset", self.asset)?),
            balance,
            // A row without limits must still give a valid body.
            limits: Limits { floor: balance.min(0), ..Limits::default() }.apply_patch(&patch),
            reference: self.reference.unwrap_or_default().0,
        })
    }

    fn parse_patch(&self) -> Result<(AccountId, LimitsPatch), String> {
        let account = AccountId(require_field("account", self.account)?);
        let json = self.limits.as_ref().map_or("{}".to_owned(), Value::to_string);
        match parse_account_patch(&json, account).map_err(|error| format!("limits: {error}"))? {
            Body::UpdateAccount { patch, .. } => Ok((account, patch)),
            body => unreachable!("{body:?} is not an update"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_that_a_message_completes_is_an_error() {
        let read_row = |timestamp: &str, ignored_names: &[String]| {
            let (header, id) = (CSV_COLUMNS.join(","), PaymentId(1 << 100));
            let text = format!("{header}\n{id},transfer,7,9,30,1,committed,19,,,,,,{timestamp}\n");
            read_csv(std::io::Cursor::new(text), ignored_names.to_vec())
        };
        read_row("2027-01-08T23:30:45.801129Z", &[]).unwrap();
        read_row("08.01.2027 23:30", &["timestamp".to_owned()]).unwrap();
        let error = read_row("2027-01-08T23:30:error: disk full", &[]).unwrap_err();
        assert!(error.to_string().starts_with("line 2: timestamp"), "{error}");
    }
}
