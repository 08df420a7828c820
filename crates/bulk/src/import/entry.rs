//! The rows of one account or payment.

use mergeledger_client::Asset;
use mergeledger_schema::FieldError;
use mergeledger_schema::response::describe_settlement_refusal;
use mergeledger_types::{AssetId, Refusal, RefusalReason};
use smallvec::{SmallVec, smallvec};

use super::planner::Prediction;
use super::{PaymentRecord, Record, RowError, RowResult};
use crate::rows::InputRow;

const ID_COLUMN: usize = 0;

/// Consecutive rows with one ID. If any of them is invalid, all are.
pub(super) struct Entry<R: Record> {
    pub lines: SmallVec<[u64; 2]>,
    /// The file's spelling.
    pub id: String,
    pub record: Result<R, Box<RowError>>,
    pub key: Option<R::Key>,
    pub prediction: Prediction,
    /// What a row without an `amount` transfers: as predicted in the check, and as committed after it.
    pub moved_amounts: Box<[(AssetId, u64)]>,
}

impl<R: Record> Entry<R> {
    pub fn parse_row(row: &InputRow, assets: &[Asset]) -> Self {
        let key = row.parse_required(ID_COLUMN, R::parse_key);
        let record = match (&row.error, &key) {
            (Some(error), _) | (None, Err(error)) => Err(error.clone()),
            (None, Ok(key)) => R::parse_row(*key, row, assets),
        };
        Self {
            lines: smallvec![row.line],
            id: row.get_text(ID_COLUMN).unwrap_or_default().to_owned(),
            record: record.map_err(|error| RowError::new(row.line, error)),
            key: key.ok(),
            prediction: Prediction::default(),
            moved_amounts: Box::default(),
        }
    }

    pub fn get_payment(&self) -> Option<&PaymentRecord> {
        self.record.as_ref().ok()?.as_payment()
    }

    /// Rejects a row that names a wrong account or payment, so that its ID stays free for the corrected row.
    pub fn set_prediction(&mut self, prediction: Prediction) {
        self.prediction = prediction;
        let Prediction { refusal: Some(Refusal { reason, account }), is_stored: false, .. } =
            prediction
        else {
            return;
        };
        let create_error = |field| FieldError::new(field, describe_settlement_refusal(reason));
        let error = match (reason, account) {
            (RefusalReason::AccountNotFound, Some(account)) => {
                FieldError::new("account", format!("{account} does not exist"))
            }
            (RefusalReason::AssetMismatch, Some(account)) => {
                FieldError::new("asset", format!("account {account} has another asset"))
            }
            (RefusalReason::AssetMismatch, None) => {
                FieldError::new("asset", "differs from that of the settled payment or its payee")
            }
            (RefusalReason::InvalidExpiry, _) => {
                FieldError::new("expires_at", "must be within the next 30 days")
            }
            (RefusalReason::PaymentNotFound, _) => FieldError::new(
                "settled_payment_id",
                "has no outcome that the profile can read; import a payment or hold before the file that settles it",
            ),
            (RefusalReason::PaymentNotSettleable, _) => create_error("settled_payment_id"),
            (RefusalReason::AccountNotPermitted, _) => create_error("row"),
            (RefusalReason::InvalidLeg, _) => create_error("leg"),
            (RefusalReason::InvalidPayee, _) => create_error("to"),
            _ => return,
        };
        self.record = Err(RowError::new(self.lines[0], error));
    }

    pub fn get_predicted_result(&self) -> RowResult<'_> {
        match (&self.record, self.prediction.refusal) {
            (Err(error), _) => RowResult::Invalid(error),
            (Ok(_), Some(refusal)) => RowResult::PredictedRefusal(refusal),
            (Ok(_), None) => RowResult::Valid,
        }
    }

    /// Rejects a transfer that is adjacent to `line`, a row whose payment cannot be determined.
    pub fn reject_if_incomplete(&mut self, line: u64) {
        if self.record.as_ref().is_ok_and(R::can_have_several_rows) {
            let message = format!(
                "line {line} may be a leg of this payment, because it is malformed or has no valid id"
            );
            self.record = Err(RowError::new(self.lines[0], FieldError::new("id", message)));
        }
    }

    pub fn append_entry(&mut self, next: Self) {
        let line = next.lines[0];
        self.lines.push(line);
        let Ok(record) = &mut self.record else { return };
        let append_row = |next| record.append_row(next).map_err(|error| RowError::new(line, error));
        if let Err(error) = next.record.and_then(append_row) {
            self.record = Err(error);
        }
    }
}
