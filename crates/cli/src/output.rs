//! Results go to stdout; progress bars and diagnostics go to stderr.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::options::GlobalOptions;

/// Like `eprintln!`, but ignores a failed write. A panic would interrupt the command and replace its exit code.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}
pub(crate) use print_diagnostic;

/// Prints `value` as one line of JSON under `--json`, and `text` otherwise.
pub fn print_result(
    options: &GlobalOptions,
    value: &impl Serialize,
    text: impl Display,
) -> anyhow::Result<()> {
    let output = if options.json { serde_json::to_string(value)? } else { text.to_string() };
    Ok(writeln!(io::stdout(), "{}", output.trim_end())?)
}

/// Text in left-aligned columns under a header row.
pub struct Table<const COLUMN_COUNT: usize> {
    rows: Vec<[String; COLUMN_COUNT]>,
}

impl<const COLUMN_COUNT: usize> Table<COLUMN_COUNT> {
    pub fn new(headers: [&str; COLUMN_COUNT]) -> Self {
        Self { rows: vec![headers.map(str::to_owned)] }
    }

    pub fn add_row(&mut self, cells: [&dyn Display; COLUMN_COUNT]) {
        self.rows.push(cells.map(ToString::to_string));
    }
}

impl<const COLUMN_COUNT: usize> Display for Table<COLUMN_COUNT> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|column| {
            self.rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
        });
        for row in &self.rows {
            let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
            writeln!(formatter, "{}", cells.collect::<Vec<_>>().join("  ").trim_end())?;
        }
        Ok(())
    }
}

pub fn join_items(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

/// Creates a bar, or a spinner if `total_count` is `None`. Hidden unless stderr is a terminal.
pub fn create_progress_bar(message: &str, total_count: Option<u64>) -> ProgressBar {
    let (bar, template) = match total_count {
        Some(count) => (ProgressBar::new(count), "{msg} {wide_bar} {percent}% ({eta} left)"),
        None => (ProgressBar::no_length(), "{spinner} {msg} ({elapsed})"),
    };
    bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    bar.set_message(message.to_owned());
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns() {
        let mut table = Table::new(["ID", "CODE"]);
        table.add_row([&1234, &"XTS"]);
        assert_eq!(table.to_string(), "ID    CODE\n1234  XTS\n");
    }
}
