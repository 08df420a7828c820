//! An INSERT statement with one block in the format Native, which becomes one part of the table.

use std::io::{Cursor, Read};

use mergeledger_protocol::encode;

use super::row::Row;

/// `column_list` is as in CREATE TABLE.
pub(super) fn encode_insert(
    table: &str,
    column_list: &str,
    rows: impl ExactSizeIterator<Item: Row>,
) -> Box<dyn Read> {
    let row_count = rows.len();
    let mut buffers = Vec::new();
    // Like `encode`, the format has LEB128 counts, and strings that start with their length.
    for column in column_list.split(", ") {
        let (name, type_name) = column.split_once(' ').expect("a column has a name and a type");
        buffers.push(encode(&(name, type_name)));
        buffers.extend(type_name.starts_with("Nullable").then(Vec::new));
    }
    let header_lengths = Vec::from_iter(buffers.iter().map(Vec::len));
    for (index, row) in rows.enumerate() {
        row.encode_row(&mut buffers.iter_mut());
        if index == 0 {
            for (buffer, header_length) in buffers.iter_mut().zip(&header_lengths) {
                buffer.reserve_exact((buffer.len() - header_length) * (row_count - 1));
            }
        }
    }
    let mut prefix = format!("INSERT INTO {table} FORMAT Native\n").into_bytes();
    prefix.extend(encode(&(column_list.split(", ").count(), row_count)));
    let append_buffer =
        |body: Box<dyn Read>, buffer| Box::new(body.chain(Cursor::new(buffer))) as _;
    buffers.into_iter().fold(Box::new(Cursor::new(prefix)), append_buffer)
}
