//! The public text and JSON forms of operations, results and accounts.
//!
//! The HTTP gateway, the command line and the file formats share these definitions, so a value has
//! one spelling and one error message everywhere. Nothing here does I/O.

mod asset;
mod id;
mod integer;
mod operation_type;
pub mod request;
pub mod response;
mod text;
mod time;

pub use asset::{find_asset, format_major_units};
pub use id::{MAX_ID_BYTES, OperationId, parse_account_id};
pub use integer::{Decimal, Integer, parse_amount, parse_integer, parse_reference};
pub use operation_type::OperationType;
pub use text::{escape_controls, escape_formula, quote_text, unescape_formula};
pub use time::{format_timestamp, parse_timestamp};

/// Why one value was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {message}")]
pub struct FieldError {
    /// The column name or the JSON path, such as `legs[0].amount`.
    pub field: String,
    pub message: String,
}

impl FieldError {
    pub fn new(field: impl Into<String>, message: impl Into<String>) -> Self {
        Self { field: field.into(), message: message.into() }
    }
}

impl From<mergeledger_types::InvalidOperation> for FieldError {
    fn from(error: mergeledger_types::InvalidOperation) -> Self {
        Self::new(error.get_field_name(), error.to_string())
    }
}
