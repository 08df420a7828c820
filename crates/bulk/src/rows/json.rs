//! JSON Lines rows: one flat object per line, whose keys are the column names.

use std::io::{BufRead, Read};
use std::{borrow::Cow, fmt};

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{Columns, InputRow, MAX_ROW_BYTES};
use crate::BulkError;

pub(super) struct JsonDecoder {
    columns: Columns,
    line: u64,
    bytes: Vec<u8>,
}

impl JsonDecoder {
    pub fn new(columns: Columns) -> Self {
        Self { columns, line: 0, bytes: Vec::new() }
    }

    pub fn decode_row(
        &mut self,
        input: &mut impl BufRead,
        row: &mut InputRow,
    ) -> Result<bool, BulkError> {
        loop {
            self.line += 1;
            self.bytes.clear();
            match input.take(MAX_ROW_BYTES as u64).read_until(b'\n', &mut self.bytes)? {
                0 => return Ok(false),
                MAX_ROW_BYTES => {
                    let message =
                        format!("exceeds {MAX_ROW_BYTES} bytes; write one object per line");
                    return Err(BulkError::Malformed { line: self.line, message });
                }
                _ if self.bytes.trim_ascii().is_empty() => {}
                _ => break,
            }
        }
        row.reset_fields(self.line);
        let mut deserializer = serde_json::Deserializer::from_slice(self.bytes.trim_ascii_end());
        let visitor = RowVisitor { columns: &self.columns, row };
        if let Err(error) = deserializer.deserialize_map(visitor).and_then(|()| deserializer.end())
        {
            let cause = error.to_string().replace(" at line 1 column ", " at column ");
            row.set_error("row", format!("expected one JSON object per line: {cause}"));
        }
        Ok(true)
    }
}

/// Borrows from the line unless the string has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct RowVisitor<'a> {
    columns: &'a Columns,
    row: &'a mut InputRow,
}

impl<'de> Visitor<'de> for RowVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let Self { columns, row } = self;
        while let Some((Text(name), value)) = map.next_entry::<_, &RawValue>()? {
            match columns.find_index(&name) {
                Ok(Some(column)) => set_value(row, column, value.get()),
                Ok(None) => {}
                Err(message) => row.set_error("row", message),
            }
        }
        Ok(())
    }
}

/// Keeps a number's text, so that it never passes through floating point.
fn set_value(row: &mut InputRow, column: usize, json: &str) {
    let name = row.names[column];
    match json.as_bytes() {
        _ if row.get_text(column).is_some() => row.set_error(name, "occurs twice"),
        b"null" => {}
        [b'"', ..] => match serde_json::from_str(json) {
            // Trimming would change the ID or the memo of a payment that has already committed.
            Ok(Text(text)) if matches!(name, "id" | "memo") => row.set_field(column, &text),
            Ok(Text(text)) => row.set_field(column, text.trim()),
            Err(_) => row.set_error(name, "has an invalid escape sequence"),
        },
        [b'[' | b'{', ..] => row.set_error(name, "expected a string or a number"),
        _ => row.set_field(column, json),
    }
}
