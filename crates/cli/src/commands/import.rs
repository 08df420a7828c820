//! `mergeledger import`.

use std::fmt::{self, Display};
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::Context;
use indicatif::ProgressBar;
use mergeledger_bulk::import::{
    ConfirmationPrompt, FileKind, ImportOptions, ImportProgress, ImportReport, UnterminatedRow,
    derive_results_path, import_file,
};
use mergeledger_schema::{Decimal, format_major_units};

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, create_progress_bar, print_diagnostic, print_result};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create accounts and mint their opening balances
    ///
    /// Columns: id, asset, and optionally opening_balance, floor, ceiling, debit_cap_per_block,
    /// credit_cap_per_block, debits_frozen, credits_frozen, reference, debit_cap_per_day,
    /// credit_cap_per_day, debit_cap_per_month, credit_cap_per_month, debit_count_per_day,
    /// credit_count_per_day, utc_offset_seconds.
    /// Amounts are in minor units.
    /// To resume, run the same command again: nothing is applied twice.
    Accounts(FileArguments),
    /// Submit transfers, sweeps, mints, burns, holds and settlements
    ///
    /// Columns: id, amount, asset, and as needed kind, from, to, code, reference, memo, keep,
    /// max_amount, expires_in_seconds, expires_at, settled_payment_id, leg, release_remainder.
    /// Consecutive rows with one id are the legs of one payment. Amounts are in minor
    /// units. To resume, run the same command again: nothing is applied twice.
    Payments(FileArguments),
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// CSV with a header row, or JSON Lines
    file: PathBuf,
    /// List the first 100 invalid or refused rows and the totals per asset, and apply nothing; --results gets all rows
    #[arg(long)]
    dry_run: bool,
    /// Where to write each row's result; JSON Lines if named *.jsonl [default: FILE.results.csv]
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Apply the valid rows even if others are invalid
    #[arg(long)]
    skip_invalid: bool,
    /// Apply the file even if the ledger will refuse some rows; a refusal is final for its id
    #[arg(long)]
    allow_refusals: bool,
    /// A column to ignore, such as a name
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// Apply nothing unless the amounts or opening balances add up to this, in minor units; without it,
    /// a file that moves money needs confirmation at a terminal
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    expected_total: Option<i128>,
    /// Has no effect: file order holds at any depth
    #[arg(long, hide = true)]
    ordering_depth: Option<u8>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let (kind, arguments) = match arguments {
        Arguments::Accounts(file) => (FileKind::Accounts, file),
        Arguments::Payments(file) => (FileKind::Payments, file),
    };
    let FileArguments {
        file,
        dry_run,
        results,
        skip_invalid,
        allow_refusals,
        ignored_columns,
        expected_total,
        ..
    } = arguments;
    let import_options = ImportOptions {
        results_path: results.or_else(|| (!dry_run).then(|| derive_results_path(&file))),
        input_path: file.clone(),
        is_dry_run: dry_run,
        skips_invalid_rows: skip_invalid,
        allows_refusals: allow_refusals,
        ignored_columns,
        expected_total,
    };
    let client = options.connect_client().await?;
    let bar = create_progress_bar("checking", Some(1));
    let is_interactive = io::stdin().is_terminal() && io::stderr().is_terminal();
    let prompt = is_interactive.then(|| TerminalPrompt(bar.clone()));
    let report = import_file(&client, kind, import_options, prompt, |progress| {
        show_progress(&bar, progress)
    })
    .await;
    bar.finish_and_clear();
    let report = report.with_context(|| format!("cannot import {}", file.display()))?;
    print_result(options, &report, ReportText(&report))?;
    if let Some(error) = report.errors.first() {
        print_diagnostic!("error: {} has invalid rows, first at {error}", file.display());
    }
    Ok(match report {
        ImportReport { unknown: 1.., .. } | ImportReport { is_timed_out: true, .. } => {
            ExitStatus::Unknown
        }
        ImportReport { invalid: 1.., .. } => ExitStatus::Error,
        ImportReport { refused: 1.., .. } | ImportReport { is_stopped_by_refusals: true, .. } => {
            ExitStatus::Refused
        }
        _ => ExitStatus::from_success(report.skipped == 0),
    })
}

/// Hides its progress bar while it waits for the answer.
struct TerminalPrompt(ProgressBar);

impl ConfirmationPrompt for TerminalPrompt {
    async fn confirm_file(
        &self,
        report: &ImportReport,
        unterminated_row: Option<&UnterminatedRow>,
    ) -> io::Result<bool> {
        let (bar, question) = (self.0.clone(), format_question(report, unterminated_row));
        let read_answer = move || {
            let mut answer = String::new();
            io::stderr().write_all(question.as_bytes())?;
            io::stdin().read_line(&mut answer)?;
            Ok(matches!(answer.trim().to_ascii_lowercase().as_str(), "y" | "yes"))
        };
        tokio::task::spawn_blocking(move || bar.suspend(read_answer)).await?
    }
}

fn format_question(report: &ImportReport, unterminated_row: Option<&UnterminatedRow>) -> String {
    let errors = report.errors.iter().chain(&report.predicted_refusals);
    let mut text = String::from_iter(errors.map(|error| format!("{error}\n")));
    let (counts, table) = (format_counts(report), create_totals_table(report));
    text += &format!("{} rows: {counts}\n{table}", report.rows);
    if let Some(UnterminatedRow { line, values }) = unterminated_row {
        text += &format!("Line {line} has no line break. Check that these values are complete:\n");
        text.extend(values.iter().map(|(name, value)| format!("  {name}: {value:?}\n")));
    }
    if let row_count @ 1.. = report.rows_without_amount {
        text += &format!(
            "{row_count} rows have no amount. TRANSFERRED includes what they would move now, and the total does not.\n"
        );
    }
    text += &format_uncertainty(report);
    let total = report.file_total.0;
    text + &format!("The total is {total} in minor units. Is that the expected total? [y/N] ")
}

fn format_uncertainty(report: &ImportReport) -> String {
    match report.uncertain_rows {
        0 => String::new(),
        row_count => format!(
            "{row_count} rows depend on accounts that the profile cannot read, so their outcomes may differ.\n"
        ),
    }
}

fn show_progress(bar: &ProgressBar, progress: ImportProgress) {
    match progress {
        ImportProgress::Checking { row_count } => {
            bar.set_message(format!("checked {row_count} rows"))
        }
        ImportProgress::UnverifiedValue(warning) => {
            bar.suspend(|| print_diagnostic!("warning: {warning}"))
        }
        ImportProgress::Checked(report) => bar.suspend(|| {
            report.predicted_refusals.iter().for_each(|refusal| print_diagnostic!("{refusal}"));
        }),
        ImportProgress::Applying { row_count, total_row_count } => {
            bar.set_message(format!("{row_count} of {total_row_count} rows"));
            bar.set_length(total_row_count);
            bar.set_position(row_count);
        }
    }
}

struct ReportText<'a>(&'a ImportReport);

impl Display for ReportText<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.0;
        let refusals = report
            .predicted_refusals
            .iter()
            .filter(|_| report.dry_run || report.is_stopped_by_refusals);
        for error in report.errors.iter().chain(refusals) {
            writeln!(formatter, "{error}")?;
        }
        writeln!(formatter, "{} rows: {}", report.rows, format_counts(report))?;
        for (reason, row_count) in &report.refusal_reasons {
            writeln!(formatter, "  {row_count} refused as {reason}")?;
        }
        if !report.totals.0.is_empty() {
            write!(formatter, "{}", create_totals_table(report))?;
        }
        if !report.is_submitted {
            formatter.write_str(&format_uncertainty(report))?;
        }
        if let Some(path) = &report.results_file {
            writeln!(formatter, "Results: {}", path.display())?;
        }
        formatter.write_str(get_advice(report))
    }
}

fn format_counts(report: &ImportReport) -> String {
    let counts = [
        (report.valid, "valid"),
        (report.committed, "committed"),
        (report.replayed, "of them applied by an earlier run"),
        (report.refused, "refused"),
        (report.invalid, "invalid"),
        (report.unknown, "unknown"),
        (report.skipped, "skipped"),
    ];
    let counts = counts.iter().filter(|(row_count, _)| *row_count > 0);
    counts.map(|(row_count, label)| format!("{row_count} {label}")).collect::<Vec<_>>().join(", ")
}

fn create_totals_table(report: &ImportReport) -> Table<6> {
    let mut table = Table::new(["ASSET", "ROWS", "MINTED", "BURNED", "TRANSFERRED", "HELD"]);
    for total in &report.totals.0 {
        let format_sum =
            |Decimal(sum): Decimal<u128>| format_major_units(sum as i128, &total.code, total.scale);
        let [minted, burned, transferred, held] =
            [total.minted, total.burned, total.transferred, total.held].map(format_sum);
        table.add_row([&total.asset, &total.rows, &minted, &burned, &transferred, &held]);
    }
    table
}

fn get_advice(report: &ImportReport) -> &'static str {
    match report {
        ImportReport { dry_run: true, invalid: 101.., results_file: None, .. } => {
            "Dry run: nothing was applied. To list every invalid row, pass --results FILE."
        }
        ImportReport { dry_run: true, .. } => "Dry run: nothing was applied.",
        ImportReport { is_forbidden: true, .. } => {
            "The profile's role or account ranges do not permit some rows. Run the command again with another profile of the same namespace: one of another namespace pays every row again."
        }
        ImportReport { unknown: 1.., .. } | ImportReport { is_timed_out: true, .. } => {
            "The cluster stopped answering. Run the same command again: nothing is applied twice."
        }
        ImportReport { is_stopped_by_refusals: true, .. } => {
            "Nothing was applied, because rows would be refused. Remove the cause, or pass --allow-refusals."
        }
        ImportReport { skipped: 1.., is_submitted: true, .. } => {
            "The import stopped at a row that a node rejected. Fix it, and run the same command again: nothing is applied twice."
        }
        ImportReport { skipped: 1.., .. } => {
            "Nothing was applied. Fix the invalid rows, or pass --skip-invalid to apply the others."
        }
        _ if report.refusal_reasons.contains_key("id_conflict") => {
            "id_conflict: the row's id was imported before with other values, which stand."
        }
        ImportReport { committed: 1.., .. } if report.replayed == report.committed => {
            "This run paid nothing: an earlier run had applied these IDs. New payments need new IDs."
        }
        _ => "",
    }
}
