//! Checks recorded client histories against the promises P1 to P6.
//!
//! The checker first reduces all results of a payment ID to one content and one outcome, then
//! replays those outcomes block by block and compares every read with the replayed state. It
//! shares no rule with the executor: it decides nothing, and only tests whether the reported
//! outcomes are consistent with the limits.
//!
//! The history must contain every operation that changed the ledger after its opening state,
//! including expiries, and a lookup of each earlier payment that it settles.
//! If a file is incomplete, only contradictions between recorded replies count as violations.
//! The order of events is irrelevant. An operation without a known outcome never causes a false
//! violation: the accounts that it names are excluded from the replay, and counted in the report.

mod account;
mod cap_windows;
mod deltas;
mod event;
mod families;
mod file;
mod funding;
mod open_holds;
mod outcomes;
mod parents;
mod periods;
mod reads;
mod refusals;
mod replay;
mod report;
mod settlements;
mod sweeps;

use std::path::PathBuf;

use mergeledger_types::BlockNumber;

pub use event::{HistoryEvent, SubmissionResult};
pub use file::{HISTORY_VERSION, HistoryError, HistoryWriter, read_history_file};
pub use report::{CheckReport, Violation, ViolationKind};

use cap_windows::CapWindows;
use open_holds::OpenHoldCounts;
use outcomes::OutcomeLog;
use parents::Parent;
use periods::BlockTimes;
use reads::ReadLog;
use replay::Ledger;

pub fn check_history(events: impl IntoIterator<Item = HistoryEvent>) -> CheckReport {
    let mut checker = Checker::default();
    events.into_iter().for_each(|event| checker.add_event(event));
    checker.create_report()
}

/// Checks the union of the histories in `paths`, normally one per client process.
pub fn check_files(paths: &[PathBuf]) -> Result<CheckReport, HistoryError> {
    let mut checker = Checker::default();
    for path in paths {
        if !read_history_file(path, |event| checker.add_event(event))? {
            checker.report.incomplete_files.push(path.display().to_string());
        }
    }
    Ok(checker.create_report())
}

#[derive(Default)]
struct Checker {
    outcomes: OutcomeLog,
    reads: ReadLog,
    /// Each rules version with its first block.
    activations: Vec<(u16, BlockNumber)>,
    times: BlockTimes,
    cap_windows: CapWindows,
    /// The first and last block of each, and the maximum delay in microseconds.
    expiry_bounds: Vec<([BlockNumber; 2], u64)>,
    open_holds: Option<OpenHoldCounts>,
    report: CheckReport,
}

impl Checker {
    fn add_event(&mut self, event: HistoryEvent) {
        let Self {
            outcomes,
            reads,
            activations,
            times,
            cap_windows,
            expiry_bounds,
            open_holds,
            report,
        } = self;
        report.event_count += 1;
        match event {
            HistoryEvent::Submission { operation, result } => {
                outcomes.add_submission(operation, result, report);
            }
            HistoryEvent::Lookup { min_block, id, stored } => {
                outcomes.add_lookup(min_block, id, stored, report);
            }
            HistoryEvent::Read { min_block, block, ids, accounts } => {
                reads.add_read(min_block, block, ids, accounts, report);
            }
            HistoryEvent::ParentRead { min_block, block, id, state } => {
                outcomes.add_parent(id);
                reads.add_parent_read(min_block, block, id, state, report);
            }
            HistoryEvent::OpeningPage { block, accounts } => {
                reads.add_opening_page(block, accounts)
            }
            HistoryEvent::RulesActivation { version, first_block } => {
                activations.push((version, first_block))
            }
            HistoryEvent::ScanPage { block, accounts } => reads.add_scan_page(block, accounts),
            HistoryEvent::ScanEnd { min_block, block, account_count, balance_sum } => {
                reads.add_scan_end(min_block, block, account_count, balance_sum, report);
            }
            HistoryEvent::BlockTime { block, timestamp_micros } => {
                times.insert_time(block, timestamp_micros)
            }
            HistoryEvent::CapWindows { first_block, window_micros } => {
                cap_windows.insert_activation(first_block, window_micros)
            }
            HistoryEvent::ExpiryBound { first_block, last_block, max_delay_micros } => {
                expiry_bounds.push(([first_block, last_block], max_delay_micros))
            }
            HistoryEvent::OpenHoldLimit { first_block, shard_count, max_count } => {
                *open_holds = Some(OpenHoldCounts::new(first_block, shard_count, max_count))
            }
            HistoryEvent::RecordingEnd => {}
        }
    }

    fn create_report(self) -> CheckReport {
        let Self {
            mut outcomes,
            mut reads,
            activations,
            times,
            cap_windows,
            expiry_bounds,
            open_holds,
            mut report,
        } = self;
        let opening_block = reads.get_opening_block();
        let resolution = outcomes.resolve_outcomes(opening_block, &mut report);
        let mut ledger = Ledger::new(
            opening_block.unwrap_or_default(),
            reads.take_opening_accounts(),
            resolution.unchecked_accounts,
            resolution.parents,
            times,
            cap_windows,
        );
        report.unchecked_account_count = ledger.unchecked_accounts.len() as u64;
        ledger.parents.open_holds = open_holds.filter(|_| ledger.unchecked_accounts.is_empty());
        for decisions in resolution.decisions.chunk_by(|left, right| left.block == right.block) {
            let block = decisions[0].block;
            reads.check_reads_before(Some(block), &mut ledger, &mut report);
            let get_entry = |decision: &outcomes::Decision| {
                (outcomes.get_operation(decision.index), decision.refusal, decision.amount)
            };
            let versions = activations.iter().filter(|entry| entry.1 <= block).map(|entry| entry.0);
            ledger.replay_block(
                block,
                versions.max(),
                decisions.iter().map(get_entry),
                &mut report,
            );
        }
        reads.check_reads_before(None, &mut ledger, &mut report);
        for (blocks, max_delay_micros) in expiry_bounds {
            let is_checked = |hold: &Parent| !ledger.is_unchecked(hold.remainders[0].refund.from);
            let Ledger { parents, times, .. } = &ledger;
            parents.check_expiry_delays(blocks, max_delay_micros, times, is_checked, &mut report);
        }
        report
    }
}
