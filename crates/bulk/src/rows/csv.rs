//! CSV rows, with exact line numbers.

use std::{cmp::Ordering, io::BufRead, sync::LazyLock};

use csv_core::ReadRecordResult;
use mergeledger_schema::quote_text;
use regex::Regex;

use super::{Columns, InputRow, MAX_ROW_BYTES, is_same_name};
use crate::BulkError;

const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_FIELD_COUNT: usize = 1 << 15;
/// A row without an amount has `id`, `kind`, `asset`, and its accounts or `settled_payment_id`.
const MIN_VALUE_COUNT_WITHOUT_INTEGER: usize = 4;

/// Returns the delimiter under which a header appears earliest.
pub(super) fn detect_delimiter(prefix: &[u8]) -> Option<u8> {
    let find_header_line = |delimiter| {
        let (mut records, mut input) = (RecordReader::new(delimiter), prefix);
        while records.read_record(&mut input).ok()? {
            if records.is_header() {
                return Some((records.record_line, delimiter));
            }
        }
        None
    };
    DELIMITERS.into_iter().filter_map(find_header_line).min().map(|(_, delimiter)| delimiter)
}

pub(super) struct CsvDecoder {
    pub header_line: u64,
    records: RecordReader,
    columns: Columns,
    /// By position in the file.
    targets: Vec<Target>,
    header_bytes: Vec<u8>,
    delimiter: u8,
    /// The delimiters that end the rows but not the header.
    trailing_delimiter_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Column(usize),
    Ignored,
    /// Spreadsheets add such columns. Their fields must be empty.
    Unnamed,
}

impl CsvDecoder {
    /// Reads up to and including the header.
    pub fn new(
        input: &mut impl BufRead,
        delimiter: u8,
        columns: Columns,
    ) -> Result<Self, BulkError> {
        let mut records = RecordReader::new(delimiter);
        let mut preceding_records = Vec::new();
        while records.read_record(input)? && !records.is_header() {
            let has_row_values = has_row_values(&records, delimiter, &columns);
            let readings = list_row_readings(&records, delimiter);
            let fields = Vec::from_iter(records.iter_fields().map(String::from));
            preceding_records.push((records.record_line, fields, readings, has_row_values));
        }
        let targets =
            map_header(&records, &columns).map_err(|message| records.create_error(message))?;
        // Sorting a sheet can move the header below rows, which must not pass for a title.
        for (line, fields, readings, has_row_values) in preceding_records {
            if has_row_values
                || may_be_row_without_integer(&fields, &targets, &columns)
                || readings.iter().any(|fields| may_be_data_row(fields, &targets, &columns))
            {
                let message = "this row is above the header; move or delete it".to_owned();
                return Err(BulkError::Malformed { line, message });
            }
        }
        let (header_line, header_bytes) = (records.record_line, records.get_bytes().to_vec());
        let mut decoder = Self {
            header_line,
            records,
            columns,
            targets,
            header_bytes,
            delimiter,
            trailing_delimiter_count: 0,
        };
        decoder.trailing_delimiter_count = decoder.count_trailing_delimiters(input.fill_buf()?);
        Ok(decoder)
    }

    /// An empty surplus field is either the file's convention, or an empty last field that a stray
    /// delimiter has shifted. A convention shows in most rows of `sample`, among them one that no
    /// split number explains.
    fn count_trailing_delimiters(&self, mut sample: &[u8]) -> usize {
        let mut records = RecordReader::new(self.delimiter);
        let (mut counts, mut is_confirmed) = (Vec::new(), self.delimiter != b',');
        while records.read_record(&mut sample).unwrap_or(false) {
            if self.is_data_record(&records) {
                let count = records.field_count.saturating_sub(self.targets.len());
                let count = count.min(records.count_trailing_empty_fields());
                is_confirmed |= count > 0 && !self.may_have_split_number(&records);
                counts.push(count);
            }
        }
        counts.sort_unstable();
        let median = counts.get(counts.len().saturating_sub(1) / 2);
        median.copied().filter(|_| is_confirmed).unwrap_or(0)
    }

    /// Returns whether two fields may be one number, such as `1,000` or `12,50`. Those before an
    /// asset code in its own column cannot have shifted.
    fn may_have_split_number(&self, records: &RecordReader) -> bool {
        static SPLIT_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r"^\s*[+-]?([1-9][0-9]{0,2},[0-9]{3}|[0-9]+,[0-9]{1,2})\s*$")
                .expect("the pattern is valid")
        });
        let fields: Vec<_> = records.iter_fields().zip(&self.targets).collect();
        let is_asset = |target| matches!(target, Target::Column(column) if self.columns.names[column] == "asset");
        let start = fields.iter().position(|(text, target)| self.is_asset_code(**target, text));
        fields[start.unwrap_or(0)..].windows(2).any(|pair| {
            !is_asset(*pair[0].1) && SPLIT_NUMBER.is_match(&format!("{},{}", pair[0].0, pair[1].0))
        })
    }

    fn is_asset_code(&self, target: Target, text: &str) -> bool {
        matches!(target, Target::Column(column) if self.columns.is_asset_code(column, text))
    }

    /// Every valid row is one, and no header.
    fn is_data_record(&self, records: &RecordReader) -> bool {
        records.has_integer() || self.has_kind_without_integer(records)
    }

    /// Searches all fields, because a split number shifts the later ones.
    fn has_kind_without_integer(&self, records: &RecordReader) -> bool {
        records.iter_fields().any(|text| self.columns.is_kind_without_integer(&text))
    }

    /// Returns whether the current record is invalid if its field in `target` is empty.
    fn needs_value(&self, target: &Target) -> bool {
        let Target::Column(column) = *target else { return false };
        let name = self.columns.names[column];
        self.columns.required_names.contains(&name)
            && !(self.columns.required_integer_name == Some(name)
                && self.has_kind_without_integer(&self.records))
    }

    /// Returns whether the record's empty surplus fields, which are fewer or more than in other rows,
    /// may include an empty last value that a split number has shifted.
    fn may_have_shifted_last_field(&self) -> bool {
        let is_named = |target: &Target| *target != Target::Unnamed;
        let last_position = self.targets.iter().rposition(is_named).expect("`id` is a column");
        self.records.field_count > last_position + 1
            && self.records.field_count != self.targets.len() + self.trailing_delimiter_count
            && !self.needs_value(&self.targets[last_position])
            && self.delimiter == b','
            && self.may_have_split_number(&self.records)
    }

    /// Returns the record's field count without the empty fields that trailing delimiters add.
    fn count_fields(&self) -> usize {
        let field_count = self.records.field_count;
        // If the last field needs a value, an empty surplus field cannot be that field, shifted.
        let trailing_count = match field_count.checked_sub(self.targets.len()) {
            Some(count @ 1..) if self.targets.last().is_some_and(|it| self.needs_value(it)) => {
                count
            }
            _ => self.trailing_delimiter_count,
        };
        field_count - trailing_count.min(self.records.count_trailing_empty_fields())
    }

    /// Skips blank rows, and the repeated headers of concatenated files.
    pub fn decode_row(
        &mut self,
        input: &mut impl BufRead,
        row: &mut InputRow,
    ) -> Result<bool, BulkError> {
        while self.records.read_record(input)? {
            let bytes = self.records.get_bytes();
            if !bytes.trim_ascii().is_empty()
                && bytes != self.header_bytes
                && !self.check_repeated_header()?
            {
                self.copy_fields(row);
                // `input` ends in a line break that the file lacks.
                if input.fill_buf()?.is_empty() && !self.records.raw_bytes.ends_with(b"\r\n") {
                    row.unterminated_columns = self.list_unterminated_columns();
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the columns that a longer file could change, if no line break ends the record.
    fn list_unterminated_columns(&self) -> Vec<usize> {
        let last_position = self.records.field_count - 1;
        let is_quoted = self.records.raw_bytes.ends_with(b"\"\n");
        let find_column = |(position, target): (usize, &Target)| {
            let Target::Column(column) = *target else { return None };
            // In free text, the last quote may be the first half of an escaped quote.
            let is_text = matches!(self.columns.names[column], "id" | "memo");
            (position > last_position || is_text || !is_quoted).then_some(column)
        };
        self.targets.iter().enumerate().skip(last_position).filter_map(find_column).collect()
    }

    /// Returns whether the record is a header. One with other columns is an error of the file,
    /// because every later row would be misread.
    fn check_repeated_header(&self) -> Result<bool, BulkError> {
        let is_required =
            |field: &str| self.columns.required_names.iter().any(|name| is_same_name(name, field));
        if self.is_data_record(&self.records)
            || !self.records.iter_fields().any(|field| is_required(&field))
        {
            return Ok(false);
        }
        if map_header(&self.records, &self.columns).is_ok_and(|targets| targets == self.targets) {
            return Ok(true);
        }
        Err(self.records.create_error(format!(
            "this header differs from the one on line {}; import each part as its own file",
            self.header_line
        )))
    }

    /// Returns whether the fields that a short record lacks can only be its last ones.
    ///
    /// A missing middle field moves the last value out of a later column. That is impossible if no
    /// later column has a name, or if the value is an asset code and no later column is free text.
    fn is_short_record_aligned(&self, field_count: usize) -> bool {
        let is_unnamed = |target: &Target| *target == Target::Unnamed;
        if self.targets[field_count..].iter().all(is_unnamed) {
            return true;
        }
        let values = self.records.iter_fields().enumerate();
        values.filter(|(_, text)| !text.trim().is_empty()).last().is_some_and(|(position, text)| {
            self.is_asset_code(self.targets[position], &text)
                && !self.targets[position..].contains(&Target::Ignored)
        })
    }

    fn copy_fields(&self, row: &mut InputRow) {
        row.reset_fields(self.records.record_line);
        let (actual_count, expected_count) = (self.count_fields(), self.targets.len());
        let advice = match actual_count.cmp(&expected_count) {
            Ordering::Greater => Some("remove thousands separators and stray delimiters"),
            Ordering::Less if !self.is_short_record_aligned(actual_count) => {
                Some("any of them may be missing, so write a delimiter for each empty field")
            }
            _ => None,
        };
        if let Some(advice) = advice {
            let counts = format!("has {actual_count} fields, but the header has {expected_count}");
            row.set_error("row", format!("{counts}; {advice}"));
        } else if self.may_have_shifted_last_field() {
            let message = "may have a split number, as in 1,000; remove thousands separators, and \
                           end each row in as many delimiters as the others";
            row.set_error("row", message);
        }
        for (position, (bytes, target)) in self.records.iter_bytes().zip(&self.targets).enumerate()
        {
            match (*target, str::from_utf8(bytes).map(str::trim)) {
                (Target::Ignored, _) | (_, Ok("")) => {}
                (Target::Column(column), Ok(text)) => row.set_field(column, text),
                (Target::Column(column), Err(_)) => {
                    row.set_error(row.names[column], "is not UTF-8; save the file as CSV UTF-8");
                }
                (Target::Unnamed, _) => {
                    let number = position + 1;
                    row.set_error("row", format!("column {number} has a value but no header"));
                }
            }
        }
    }
}

/// Returns whether `record` has too many numbers and asset codes for a title, in any order of columns.
/// It may be a row with a defect, or a row of another file, which has another delimiter or is one field.
fn has_row_values(record: &RecordReader, delimiter: u8, columns: &Columns) -> bool {
    let required_count = columns.required_names.len();
    let is_code = |text: &str| columns.has_asset_code(text);
    let count_typed =
        |values: &[String]| values.iter().filter(|it| is_number(it) || is_code(it)).count();
    let values = record.list_values();
    let typed_count = count_typed(&values);
    let has_kind_and_asset = |values: &[String]| {
        values.len() >= MIN_VALUE_COUNT_WITHOUT_INTEGER
            && count_typed(values) >= 1
            && values.iter().any(|it| columns.is_kind_without_integer(it))
    };
    if typed_count >= 2 && (typed_count >= required_count || values.len() > required_count)
        || has_kind_and_asset(&values)
    {
        return true;
    }
    // A title's prose or number can contain a delimiter, so these readings need more evidence.
    let is_row = |values: &[String]| {
        let (typed_count, has_code) = (count_typed(values), values.iter().any(|it| is_code(it)));
        typed_count >= 2
            && (typed_count >= required_count && 2 * typed_count > values.len()
                || has_code && values.len() >= required_count)
            || has_kind_and_asset(values)
    };
    DELIMITERS.into_iter().any(|other| {
        let has_quoted_row = matches!(&values[..], [field] if {
            let values = split_values(field.as_bytes(), other);
            is_row(&values) && values.iter().any(|it| is_code(it)) || has_kind_and_asset(&values)
        });
        has_quoted_row || other != delimiter && is_row(&split_values(&record.raw_bytes, other))
    })
}

/// Returns the fields of each reading of `record` that has enough numbers for a row: under the
/// file's delimiter, under another one, and inside its only field.
fn list_row_readings(record: &RecordReader, delimiter: u8) -> Vec<Vec<String>> {
    let list_fields =
        |record: &RecordReader| Vec::from_iter(record.iter_fields().map(String::from));
    let values = record.list_values();
    let mut records = Vec::new();
    for other in DELIMITERS {
        records.extend(parse_record(&record.raw_bytes, other).filter(|_| other != delimiter));
        if let [field] = &values[..] {
            records.extend(parse_record(field.as_bytes(), other));
        }
    }
    records.retain(|record| {
        let values = record.list_values();
        let is_grouped_number = values.iter().skip(1).all(|it| it.len() == 3 && is_number(it));
        let has_adjacent_numbers =
            values.windows(2).any(|pair| pair.iter().all(|it| is_number(it)));
        let is_prose =
            !has_adjacent_numbers && record.iter_fields().skip(1).all(|it| it.starts_with(' '));
        values.iter().filter(|it| is_number(it)).count() >= 2 && !is_grouped_number && !is_prose
    });
    records.iter().chain(record.has_integer().then_some(record)).map(list_fields).collect()
}

fn is_number(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_digit()) && text.parse::<f64>().is_ok()
}

fn split_values(line: &[u8], delimiter: u8) -> Vec<String> {
    parse_record(line, delimiter).map_or_else(Vec::new, |record| record.list_values())
}

fn parse_record(mut line: &[u8], delimiter: u8) -> Option<RecordReader> {
    let mut record = RecordReader::new(delimiter);
    record.read_record(&mut line).unwrap_or(false).then_some(record)
}

/// Returns whether each required column has a value of its type. A misformatted number counts as one.
/// Beside an integer `id`, so does a word that may be a misspelled asset code.
fn may_be_data_row(fields: &[String], targets: &[Target], columns: &Columns) -> bool {
    let Some(integer_name) = columns.required_integer_name else { return true };
    let has_integer_id = integer_name == "id"
        && (fields.iter().zip(targets)).any(|(text, target)| {
            *target == Target::Column(0) && text.trim().parse::<u64>().is_ok()
        });
    let may_be_code = |text: &str| {
        let has_code_length = columns.asset_codes.iter().any(|code| code.len() == text.len());
        !text.is_empty()
            && !text.contains(char::is_whitespace)
            && (has_code_length || !text.contains(char::is_lowercase))
    };
    let has_required_value = |&(text, target): &(&String, &Target)| {
        let Target::Column(column) = *target else { return false };
        let name = columns.names[column];
        let has_type = if name == "asset" {
            columns.is_asset_code(column, text)
                || text.trim().parse::<f64>().is_ok()
                || has_integer_id && may_be_code(text.trim())
        } else if name == integer_name {
            text.bytes().any(|byte| byte.is_ascii_digit())
        } else {
            !text.trim().is_empty()
        };
        has_type && columns.required_names.contains(&name)
    };
    fields.iter().zip(targets).filter(has_required_value).count() == columns.required_names.len()
}

/// Returns whether `fields` are a row without an amount, except for one misspelled or missing value.
fn may_be_row_without_integer(fields: &[String], targets: &[Target], columns: &Columns) -> bool {
    let find_text = |name| {
        let column = columns.names.iter().position(|known| *known == name)?;
        fields.get(targets.iter().position(|target| *target == Target::Column(column))?)
    };
    let Some(kind) = find_text("kind") else { return false };
    let value_count = fields.iter().filter(|text| !text.trim().is_empty()).count();
    let is_asset = |text: &String| columns.has_asset_code(text) || is_number(text.trim());
    if columns.is_kind_without_integer(kind) {
        return value_count >= MIN_VALUE_COUNT_WITHOUT_INTEGER - 1;
    }
    let is_kind_missing = kind.trim().is_empty();
    value_count + usize::from(is_kind_missing) >= MIN_VALUE_COUNT_WITHOUT_INTEGER
        && find_text("asset").is_some_and(is_asset)
}

fn map_header(header: &RecordReader, columns: &Columns) -> Result<Vec<Target>, String> {
    let mut targets = Vec::new();
    for name in header.iter_fields() {
        let target = match name.trim() {
            "" => Target::Unnamed,
            name => columns.find_index(name)?.map_or(Target::Ignored, Target::Column),
        };
        if let Target::Column(column) = target
            && targets.contains(&target)
        {
            let (name, column) = (quote_text(&name), columns.names[column]);
            return Err(format!(
                "the column {name} occurs twice: an earlier one also means {column}"
            ));
        }
        targets.push(target);
    }
    for (index, name) in columns.names.iter().enumerate() {
        if columns.required_names.contains(name) && !targets.contains(&Target::Column(index)) {
            return Err(format!("the header lacks the column {name}"));
        }
    }
    Ok(targets)
}

/// Drives `csv_core`. The `csv` crate's own reader is unsuitable, because it allocates without
/// bound after an unclosed quote, and its line numbers are off after CRLF and blank lines.
struct RecordReader {
    parser: csv_core::Reader,
    /// The record as the file spells it.
    raw_bytes: Vec<u8>,
    bytes: Vec<u8>,
    field_ends: Vec<usize>,
    field_count: usize,
    record_line: u64,
    lines: LineCounter,
}

/// Counts LF, CRLF and CR as one line break each.
#[derive(Default)]
struct LineCounter {
    break_count: u64,
    previous_byte: u8,
}

impl LineCounter {
    fn count_breaks(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let is_break = byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r');
            self.break_count += u64::from(is_break);
            self.previous_byte = byte;
        }
    }
}

impl RecordReader {
    fn new(delimiter: u8) -> Self {
        Self {
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            raw_bytes: Vec::new(),
            bytes: vec![0; MAX_ROW_BYTES],
            field_ends: vec![0; MAX_FIELD_COUNT],
            field_count: 0,
            record_line: 0,
            lines: LineCounter::default(),
        }
    }

    fn read_record(&mut self, input: &mut impl BufRead) -> Result<bool, BulkError> {
        while let Some(&byte @ (b'\r' | b'\n')) = input.fill_buf()?.first() {
            self.lines.count_breaks(&[byte]);
            input.consume(1);
        }
        (self.record_line, self.field_count) = (self.lines.break_count + 1, 0);
        self.raw_bytes.clear();
        let mut byte_count = 0;
        loop {
            let chunk = input.fill_buf()?;
            let (bytes, ends) =
                (&mut self.bytes[byte_count..], &mut self.field_ends[self.field_count..]);
            let (result, consumed_count, written_count, end_count) =
                self.parser.read_record(chunk, bytes, ends);
            self.lines.count_breaks(&chunk[..consumed_count]);
            self.raw_bytes.extend_from_slice(&chunk[..consumed_count]);
            input.consume(consumed_count);
            byte_count += written_count;
            self.field_count += end_count;
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::Record if self.has_unclosed_quote() => {
                    let message =
                        "a quote is unclosed, so its field includes the lines that follow";
                    return Err(self.create_error(message));
                }
                ReadRecordResult::Record => return Ok(true),
                ReadRecordResult::End => return Ok(false),
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    let message =
                        format!("the row exceeds {MAX_ROW_BYTES} bytes; is a quote unclosed?");
                    return Err(self.create_error(message));
                }
            }
        }
    }

    /// `csv_core` accepts any quoting, so an unclosed quote takes in rows up to the next quote or the
    /// end of the file. A field with a line break must therefore be quoted as RFC 4180 specifies.
    fn has_unclosed_quote(&self) -> bool {
        let has_line_break = |bytes: &[u8]| bytes.iter().any(|byte| matches!(byte, b'\r' | b'\n'));
        has_line_break(self.get_bytes())
            && self.iter_bytes().filter(|bytes| has_line_break(bytes)).any(|bytes| {
                let escaped = String::from_utf8_lossy(bytes).replace('"', "\"\"");
                !String::from_utf8_lossy(&self.raw_bytes).contains(&format!("\"{escaped}\""))
            })
    }

    /// Returns the fields, concatenated.
    fn get_bytes(&self) -> &[u8] {
        &self.bytes[..self.field_ends[..self.field_count].last().copied().unwrap_or(0)]
    }

    fn iter_bytes(&self) -> impl Iterator<Item = &[u8]> {
        let ends = self.field_ends[..self.field_count].iter();
        ends.scan(0, |start, &end| Some(&self.bytes[std::mem::replace(start, end)..end]))
    }

    fn iter_fields(&self) -> impl Iterator<Item = std::borrow::Cow<'_, str>> {
        self.iter_bytes().map(String::from_utf8_lossy)
    }

    /// Returns the trimmed fields that are not empty.
    fn list_values(&self) -> Vec<String> {
        let values = self.iter_fields().map(|text| text.trim().trim_matches('"').trim().to_owned());
        values.filter(|text| !text.is_empty()).collect()
    }

    fn count_trailing_empty_fields(&self) -> usize {
        let text_length = self.get_bytes().trim_ascii_end().len();
        let ends = self.field_ends[..self.field_count].iter().rev();
        ends.skip(1).take_while(|&&end| end >= text_length).count()
    }

    fn has_integer(&self) -> bool {
        let mut fields = self.iter_bytes().map(<[u8]>::trim_ascii);
        fields.any(|bytes| !bytes.is_empty() && bytes.iter().all(u8::is_ascii_digit))
    }

    fn is_header(&self) -> bool {
        self.iter_fields().any(|name| is_same_name(&name, "id"))
    }

    fn create_error(&self, message: impl Into<String>) -> BulkError {
        BulkError::Malformed { line: self.record_line, message: message.into() }
    }
}
