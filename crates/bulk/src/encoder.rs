//! Encodes output rows as CSV or JSON Lines.

use std::borrow::Cow;

use mergeledger_schema::escape_formula;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Csv,
    JsonLines,
}

impl Format {
    /// `columns` are the CSV column names, separated by commas.
    pub(crate) fn encode_header(self, columns: &str) -> Vec<u8> {
        match self {
            Self::Csv => format!("{columns}\n").into(),
            Self::JsonLines => Vec::new(),
        }
    }

    /// Keeps a caller's text from running as a formula when a spreadsheet opens the file.
    pub(crate) fn escape_formula(self, text: &str) -> Cow<'_, str> {
        if self == Self::Csv { escape_formula(text.into()) } else { text.into() }
    }
}

pub(crate) enum RowEncoder {
    Csv(Box<csv::Writer<Vec<u8>>>),
    JsonLines(Vec<u8>),
}

impl RowEncoder {
    pub fn new(format: Format) -> Self {
        match format {
            Format::Csv => Self::Csv(
                csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new()).into(),
            ),
            Format::JsonLines => Self::JsonLines(Vec::new()),
        }
    }

    /// # Panics
    ///
    /// In CSV, unless `row` is a flat struct with as many fields as the earlier rows.
    pub fn encode_row(&mut self, row: &impl Serialize) {
        match self {
            Self::Csv(writer) => writer.serialize(row).expect("rows are flat and of equal length"),
            Self::JsonLines(bytes) => {
                serde_json::to_writer(&mut *bytes, row).expect("rows have string keys");
                bytes.push(b'\n');
            }
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        match self {
            Self::Csv(writer) => writer.into_inner().expect("writing to a vector cannot fail"),
            Self::JsonLines(bytes) => bytes,
        }
    }
}
