//! Reads a CSV or JSON Lines file as rows of text fields, in bounded memory.
//!
//! This is the only code that knows encodings, delimiters and headers. It accepts what has one
//! reading, such as a byte-order mark, semicolons, title rows and blank rows, and it never drops
//! data silently: an unknown column, a surplus field or a field that may have shifted is an error.

mod csv;
mod json;
mod payment_id;

use std::io::{BufRead, BufReader, Cursor, Read};
use std::ops::Range;

use encoding_rs_io::DecodeReaderBytesBuilder;
use mergeledger_schema::{FieldError, Integer, parse_integer, quote_text};

pub(crate) use self::payment_id::parse_payment_id;
use crate::BulkError;

/// Bounds one row, and the text before the header.
const MAX_ROW_BYTES: usize = 64 << 10;

const MAX_COLUMN_COUNT: usize = 18;

/// The columns of one kind of file.
#[derive(Clone)]
pub(crate) struct Columns {
    /// The first is `id`.
    pub names: &'static [&'static str],
    pub required_names: &'static [&'static str],
    /// The one of `required_names` whose values are integers. `None` if a required column can be
    /// empty, so that any line with an integer may be a row.
    pub required_integer_name: Option<&'static str>,
    /// The values of the column `kind` with which `required_integer_name` may be empty. Such a row
    /// may have no digit at all.
    pub kinds_without_integer: &'static [&'static str],
    pub ignored_names: Vec<String>,
    /// The valid values of the column `asset` that are not numbers.
    pub asset_codes: Vec<String>,
}

impl Columns {
    fn is_asset_code(&self, column: usize, text: &str) -> bool {
        self.names[column] == "asset" && self.has_asset_code(text)
    }

    fn has_asset_code(&self, text: &str) -> bool {
        self.asset_codes.iter().any(|code| code.eq_ignore_ascii_case(text.trim()))
    }

    fn is_kind_without_integer(&self, text: &str) -> bool {
        self.kinds_without_integer.iter().any(|kind| kind.eq_ignore_ascii_case(text.trim()))
    }

    /// Returns `None` for an ignored column.
    fn find_index(&self, name: &str) -> Result<Option<usize>, String> {
        let is_ignored = |ignored: &String| is_same_name(ignored, name);
        if self.ignored_names.iter().any(is_ignored) {
            return Ok(None);
        }
        let find_name = |name| self.names.iter().position(|known| is_same_name(known, name));
        if let Some(index) = find_name(name) {
            return Ok(Some(index));
        }
        const READ_ONLY_ACCOUNT_COLUMNS: [&str; 8] = [
            "block",
            "debited_this_day",
            "credited_this_day",
            "debited_this_month",
            "credited_this_month",
            "debit_count_this_day",
            "credit_count_this_day",
            "available",
        ];
        // The output of `export balances` is an accounts file.
        match find_name("opening_balance") {
            Some(index) if is_same_name(name, "balance") => Ok(Some(index)),
            Some(_)
                if READ_ONLY_ACCOUNT_COLUMNS.iter().any(|column| is_same_name(name, column)) =>
            {
                Ok(None)
            }
            _ => {
                let (name, known_names) = (quote_text(name), self.names.join(", "));
                Err(format!(
                    "unknown column {name}; rename it to one of {known_names} or, to discard its \
                     values, pass --ignore-column {name}"
                ))
            }
        }
    }
}

/// `Opening Balance`, `opening-balance` and `openingBalance` all name `opening_balance`.
fn is_same_name(left: &str, right: &str) -> bool {
    fn normalize_name(name: &str) -> impl Iterator<Item = u8> {
        // The header of a concatenated file keeps its byte-order mark, and so the quotes after it.
        let name = name.strip_prefix('\u{feff}').map_or(name, |name| name.trim_matches('"')).trim();
        let bytes = name.bytes().filter(|byte| !b" _-\r\n".contains(byte));
        bytes.map(|byte| byte.to_ascii_lowercase())
    }
    normalize_name(left).eq(normalize_name(right))
}

/// One row, reused from read to read.
pub(crate) struct InputRow {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The first defect of the row's structure. The fields may be incomplete or shifted then.
    pub error: Option<FieldError>,
    /// If the file ends within this row, the columns whose values a longer file could change.
    pub unterminated_columns: Vec<usize>,
    names: &'static [&'static str],
    text: String,
    ranges: [Range<usize>; MAX_COLUMN_COUNT],
}

impl InputRow {
    /// Returns `None` for an empty field, and for a column that the file lacks.
    pub fn get_text(&self, column: usize) -> Option<&str> {
        Some(&self.text[self.ranges[column].clone()]).filter(|text| !text.is_empty())
    }

    pub fn parse_optional<'a, T>(
        &'a self,
        column: usize,
        parse: impl FnOnce(&'a str) -> Result<T, String>,
    ) -> Result<Option<T>, FieldError> {
        let value = self.get_text(column).map(parse).transpose();
        value.map_err(|message| self.create_error(column, message))
    }

    pub fn parse_required<'a, T>(
        &'a self,
        column: usize,
        parse: impl FnOnce(&'a str) -> Result<T, String>,
    ) -> Result<T, FieldError> {
        self.parse_optional(column, parse)?.ok_or_else(|| self.create_error(column, "is empty"))
    }

    pub fn parse_integer<T: Integer>(&self, column: usize) -> Result<Option<T>, FieldError> {
        self.parse_optional(column, parse_integer)
    }

    pub fn create_error(&self, column: usize, message: impl Into<String>) -> FieldError {
        FieldError::new(self.names[column], message)
    }

    fn reset_fields(&mut self, line: u64) {
        (self.line, self.error, self.ranges) = (line, None, Default::default());
        self.text.clear();
    }

    fn set_field(&mut self, column: usize, text: &str) {
        self.ranges[column] = self.text.len()..self.text.len() + text.len();
        self.text.push_str(text);
    }

    fn set_error(&mut self, field: &str, message: impl Into<String>) {
        self.error.get_or_insert_with(|| FieldError::new(field, message));
    }
}

type Input = BufReader<Box<dyn Read + Send>>;

enum Decoder {
    Csv(Box<csv::CsvDecoder>),
    JsonLines(json::JsonDecoder),
}

pub(crate) struct RowReader {
    input: Input,
    decoder: Decoder,
    row: InputRow,
}

impl RowReader {
    /// Detects the format from the content.
    pub fn new(source: impl Read + Send + 'static, columns: Columns) -> Result<Self, BulkError> {
        let mut text = decode_text(source);
        let mut prefix = Vec::new();
        (&mut text).take(MAX_ROW_BYTES as u64).read_to_end(&mut prefix)?;
        let (line, error, names) = (0, None, columns.names);
        let (unterminated_columns, ranges) = Default::default();
        let row =
            InputRow { line, error, unterminated_columns, names, text: String::new(), ranges };
        let delimiter = match prefix.trim_ascii_start() {
            [b'{', ..] => None,
            _ => Some(
                csv::detect_delimiter(&prefix).ok_or_else(|| diagnose_prefix(&prefix, &columns))?,
            ),
        };
        // The added line break exposes a quote that is still open at the end of the file.
        let text: Box<dyn Read + Send> =
            Box::new(Cursor::new(prefix).chain(text).chain(&b"\n"[..]));
        let mut input = BufReader::with_capacity(1 << 18, text);
        let decoder = match delimiter {
            Some(delimiter) => {
                Decoder::Csv(csv::CsvDecoder::new(&mut input, delimiter, columns)?.into())
            }
            None => Decoder::JsonLines(json::JsonDecoder::new(columns)),
        };
        Ok(Self { input, decoder, row })
    }

    pub fn read_row(&mut self) -> Result<Option<&InputRow>, BulkError> {
        let has_row = match &mut self.decoder {
            Decoder::Csv(decoder) => decoder.decode_row(&mut self.input, &mut self.row)?,
            Decoder::JsonLines(decoder) => decoder.decode_row(&mut self.input, &mut self.row)?,
        };
        Ok(has_row.then_some(&self.row))
    }

    /// Returns the line of the header, or of the last row.
    pub fn get_line(&self) -> u64 {
        self.row.line.max(match &self.decoder {
            Decoder::Csv(decoder) => decoder.header_line,
            Decoder::JsonLines(_) => 1,
        })
    }
}

/// The encoding is UTF-8, or what a byte-order mark says.
pub(crate) fn decode_text(source: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}

/// Explains why a file has no header.
fn diagnose_prefix(prefix: &[u8], columns: &Columns) -> BulkError {
    let message = match prefix.trim_ascii_start() {
        [] => "the file is empty: it has no header and no rows".to_owned(),
        [b'[', ..] => {
            "the file is a JSON array; write one object per line (jq -c '.[]')".to_owned()
        }
        text if text.contains(&0) => "the file is not UTF-8 text; unpack an archive, or save a \
                                      spreadsheet as CSV UTF-8"
            .to_owned(),
        text if text.split(|&byte| byte == b'\n').any(|line| line.starts_with(b"{")) => {
            "text precedes the first JSON object; delete it".to_owned()
        }
        text => {
            let first_line = text.lines().next().and_then(Result::ok).unwrap_or_default();
            let (expected, actual) = (columns.required_names.join(","), quote_text(&first_line));
            format!("no header row: expected at least the columns {expected}, got {actual}")
        }
    };
    BulkError::Malformed { line: 1, message }
}

#[cfg(test)]
mod tests;
