//! Whole runs through the real client and transport, against a ledger with and without bugs.

mod faulty_ledger;
mod server;

use clap::Parser;
use faulty_ledger::Bug;
use mergeledger_bench::{BenchArguments, BenchError, BenchReport, run_bench};
use mergeledger_checker::{ViolationKind, check_files};
use mergeledger_client::{ClientOptions, Profile};
use server::start_server;

#[derive(Parser)]
struct CommandLine {
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: std::time::Duration,
    #[command(flatten)]
    arguments: BenchArguments,
}

async fn run_command(profile: &Profile, arguments: &str) -> Result<BenchReport, BenchError> {
    let words = "bench --accounts 2k --duration 500ms".split(' ').chain(arguments.split(' '));
    let CommandLine { timeout, arguments } = CommandLine::parse_from(words);
    run_bench(profile, ClientOptions { timeout, ..ClientOptions::default() }, &arguments).await
}

/// Returns the report, and the kinds of the first violations that the checker finds in the history.
async fn run_with_history(profile: &Profile, arguments: &str) -> (BenchReport, Vec<ViolationKind>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let report = run_command(profile, &format!("{arguments} --history {}", file.path().display()))
        .await
        .unwrap();
    let check = check_files(&[file.path().to_owned()]).unwrap();
    println!("{arguments}\n{report}\n{check}");
    assert!(
        check.committed_count >= report.committed
            && check.unresolved_count == 0
            && check.scan_count == 2
            && check.incomplete_files.is_empty()
    );
    (report, check.violations.iter().map(|violation| violation.kind).collect())
}

#[tokio::test]
async fn verifies_every_workload_on_one_ledger() {
    let profile = start_server(None).await;
    for workload in [
        "peak",
        "uniform",
        "single-hot",
        "single-hot --run-dry",
        "contended",
        "random-ids",
        "checkout",
        "pools",
        "pools --turnover 100",
        "peak --clients 100",
    ] {
        let (report, kinds) =
            run_with_history(&profile, &format!("--workload {workload} --rate 20k --warmup 100ms"))
                .await;
        assert_eq!((report.violations, kinds), (0, vec![]));
        assert_eq!((report.submitted + report.unsent, report.unknown), (10_000, 0));
        assert_eq!(report.committed + report.refused, report.submitted);
        assert_eq!(report.duplicates > 0, workload == "contended");
        assert_eq!(report.client_count, if workload.contains("--clients") { 100 } else { 12 });
        assert_eq!(report.serial_committed_share.is_some(), workload.starts_with("pools"));
        assert!(report.sends_per_payment >= 1.0 && report.generator_cpu.cores > 0.0);
    }
    for workload in ["payroll", "payroll --payroll-cap"] {
        let (report, kinds) = run_with_history(&profile, &format!("--workload {workload}")).await;
        assert_eq!((report.violations, kinds, report.submitted), (0, vec![], 50_000));
        assert!(report.committed == 30_000 || report.block_count > 1);
    }
}

#[tokio::test]
async fn detects_each_planted_bug_in_the_run_and_in_its_history() {
    let cases = [
        (Bug::ReversePayments, "balance checksum", ViolationKind::WrongRead),
        (Bug::RepeatPayments, "balance checksum", ViolationKind::WrongRead),
        (Bug::SkipDuplicateCheck, "a duplicate of", ViolationKind::ConflictingOutcomes),
        (Bug::IgnoreCaps, "debit_cap_per_block", ViolationKind::LimitBroken),
        (Bug::ForgetCommits, "the lookup of", ViolationKind::LostOutcome),
    ];
    for (bug, expected_text, expected_kind) in cases {
        let workload = if expected_text == "balance checksum" { "uniform" } else { "contended" };
        let arguments = format!("--workload {workload} --rate 20k");
        let (report, kinds) = run_with_history(&start_server(Some(bug)).await, &arguments).await;
        assert!(
            report.violation_messages.iter().any(|message| message.contains(expected_text)),
            "{bug:?}"
        );
        assert!(kinds.contains(&expected_kind), "{bug:?}");
    }
}

#[tokio::test]
async fn bursts_repeats_the_ids_of_earlier_steps_and_compares_their_outcomes() {
    for bug in [None, Some(Bug::SkipDuplicateCheck)] {
        let profile = start_server(bug).await;
        let (report, _) = run_with_history(&profile, "--workload bursts --rate 17k,17k").await;
        let step = &report.steps[1];
        assert_eq!(step.submitted + step.unsent, 8000);
        let repeat_share = step.duplicates as f64 / (step.submitted + step.duplicates) as f64;
        assert!((0.04..0.06).contains(&repeat_share), "{repeat_share}");
        let messages = &report.violation_messages;
        assert_eq!(messages.iter().any(|text| text.contains("a duplicate of")), bug.is_some());
        assert_eq!(messages.is_empty(), bug.is_none());
    }
}

#[tokio::test]
async fn repeats_that_time_out_are_resolved_and_compared() {
    let profile = start_server(Some(Bug::MisreportRepeatsLate)).await;
    let arguments = "--workload bursts --rate 17k,17k --timeout 5s";
    let (report, kinds) = run_with_history(&profile, arguments).await;
    let step = &report.steps[1];
    assert!(step.unknown_duplicates > 0, "{report}");
    assert!(report.violation_messages.iter().any(|text| text.contains("a duplicate of")));
    assert!(kinds.contains(&ViolationKind::ConflictingOutcomes), "{kinds:?}");
}

#[tokio::test]
async fn merges_the_steps_of_three_generators_in_consecutive_runs() {
    let profile = start_server(None).await;
    for _ in 0..2 {
        let run_generator = async |index| {
            let arguments = format!(
                "--workload contended --rate 6k,12k --generator-count 3 --generator-index {index}"
            );
            run_command(&profile, &arguments).await.unwrap()
        };
        let (leader, follower, _) =
            tokio::join!(run_generator(0), run_generator(1), run_generator(2));
        let count_payments = |report: &BenchReport| -> Vec<_> {
            report.steps.iter().map(|step| step.submitted + step.unsent).collect()
        };
        assert_eq!(
            (count_payments(&leader), count_payments(&follower)),
            (vec![3000, 6000], vec![1000, 2000])
        );
        assert_eq!(
            (leader.violations, leader.is_verified, follower.is_verified),
            (0, true, false),
            "{leader}"
        );
    }
}

#[tokio::test]
async fn rejects_generators_with_different_workloads() {
    let profile = start_server(None).await;
    let results = tokio::join!(
        run_command(&profile, "--workload peak --generator-count 2"),
        run_command(&profile, "--workload uniform --generator-count 2 --generator-index 1"),
    );
    assert!(
        matches!(results, (Err(BenchError::Usage(_)), Err(BenchError::Coordination(_)))),
        "{results:?}"
    );
}

#[tokio::test]
async fn national_rejects_too_few_accounts() {
    let result = run_command(&start_server(None).await, "--workload national").await;
    assert!(
        matches!(&result, Err(BenchError::Usage(text)) if text.contains("10000")),
        "{result:?}"
    );
}

#[tokio::test]
async fn verifies_a_closed_loop() {
    let report = run_command(&start_server(None).await, "--rate max --threads 1").await.unwrap();
    assert!(report.violations == 0 && report.committed > 0 && report.rate.is_none(), "{report}");
}
