//! Runs the generators against the serial ledger, in virtual time.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::{
    Attempt, Generator, Plan, Population, Read, Refusal, Request, SerialLedger, WriteKind,
};

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default, PartialEq)]
pub struct WriteCounts {
    pub submitted: u64,
    pub refusals: BTreeMap<Refusal, u64>,
}

#[derive(Debug, Default, PartialEq)]
pub struct ModelReport {
    /// Excludes the opening holds, repeats and conflicts.
    pub writes: BTreeMap<WriteKind, WriteCounts>,
    pub opening_hold_count: u64,
    pub expired_hold_count: u64,
    pub repeat_count: u64,
    /// Writes that the ledger has refused because their key had another body.
    pub conflict_count: u64,
    pub balance_read_count: u64,
    pub lookup_count: u64,
    pub missing_lookup_count: u64,
}

impl ModelReport {
    pub fn count_writes(&self) -> u64 {
        self.writes.values().map(|counts| counts.submitted).sum()
    }

    pub fn compute_committed_share(&self) -> f64 {
        let refused_count: u64 =
            self.writes.values().flat_map(|counts| counts.refusals.values()).sum();
        1.0 - refused_count as f64 / self.count_writes() as f64
    }

    fn count_write(&mut self, kind: WriteKind, attempt: Attempt, refusal: Option<&Refusal>) {
        self.conflict_count += u64::from(refusal == Some(&Refusal::IdConflict));
        self.repeat_count += u64::from(attempt == Attempt::Repeat);
        if attempt == Attempt::First {
            let counts = self.writes.entry(kind).or_default();
            counts.submitted += 1;
            if let Some(&refusal) = refusal {
                *counts.refusals.entry(refusal).or_default() += 1;
            }
        }
    }

    fn count_read(&mut self, read: Read, ledger: &SerialLedger) {
        match read {
            Read::Balance { .. } => self.balance_read_count += 1,
            Read::Lookup { key, .. } => {
                self.lookup_count += 1;
                self.missing_lookup_count += u64::from(ledger.get_outcome(key).is_none());
            }
        }
    }
}

impl fmt::Display for ModelReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let write_count = self.count_writes();
        for (kind, WriteCounts { submitted, refusals }) in &self.writes {
            let (name, percentage) =
                (format!("{kind:?}"), 100.0 * *submitted as f64 / write_count as f64);
            writeln!(
                formatter,
                "{name:<16}{submitted:>11} {percentage:>6.2}%  refused: {refusals:?}"
            )?;
        }
        writeln!(
            formatter,
            "{write_count} writes, {:.2}% committed",
            100.0 * self.compute_committed_share()
        )?;
        writeln!(formatter, "{} repeats, {} conflicts", self.repeat_count, self.conflict_count)?;
        writeln!(
            formatter,
            "{} opening holds, {} expired holds",
            self.opening_hold_count, self.expired_hold_count
        )?;
        write!(
            formatter,
            "{} balance reads, {} lookups, {} without an outcome",
            self.balance_read_count, self.lookup_count, self.missing_lookup_count
        )
    }
}

/// Calls `observe_request` with each request of the run and its scheduled time. A write gets its
/// reply at the end of its block.
pub fn run_serial_model(
    plan: Plan,
    mut observe_request: impl FnMut(Duration, &Request),
) -> ModelReport {
    let (mut ledger, mut report) = (SerialLedger::default(), ModelReport::default());
    for setup in Population::new(plan).iter_accounts() {
        ledger.create_account(setup).expect("account IDs are distinct");
    }
    ledger.start_block(plan.start_time);
    let mut generators: Vec<_> =
        (0..plan.generator_count).map(|index| Generator::new(plan, index)).collect();
    for generator in &mut generators {
        for hold in generator.create_opening_holds() {
            generator.record_outcome(
                Duration::ZERO,
                &hold,
                &ledger.apply_write(hold.key, &hold.body),
            );
            report.opening_hold_count += 1;
        }
    }
    let (mut now, mut replies) = (Duration::ZERO, Vec::new());
    while now < plan.duration {
        now += BLOCK_INTERVAL;
        report.expired_hold_count += ledger.start_block(plan.start_time + now);
        for generator in &mut generators {
            while let Some((time, request)) = generator.poll_request(now) {
                observe_request(time, &request);
                match request {
                    Request::Read(read) => report.count_read(read, &ledger),
                    Request::Write(write) => {
                        replies.push((ledger.apply_write(write.key, &write.body), write))
                    }
                }
            }
            for (outcome, write) in replies.drain(..) {
                report.count_write(write.kind, write.attempt, outcome.result.as_ref().err());
                generator.record_outcome(now, &write, &outcome);
            }
        }
    }
    report
}
