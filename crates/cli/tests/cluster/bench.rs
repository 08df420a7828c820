//! The callers of `bench` that need a real cluster: HTTP, the greedy caller, and `national`.

use serde_json::Value;

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, parse_output};

fn get_http_urls(cluster: &TestCluster) -> String {
    let nodes = cluster.read_manifest()["nodes"].take();
    let urls = nodes.as_array().unwrap().iter().map(|node| node["http_url"].as_str().unwrap());
    urls.collect::<Vec<_>>().join(",")
}

#[test]
fn http_runs_pass_their_verification_and_the_checker() {
    let cluster = TestCluster::start("--shards 6 --workers 2");
    let urls = get_http_urls(&cluster);
    let arguments = format!("bench --accounts 1k --rate 5k --duration 600ms --http-url {urls}");
    let Value::String(token) = cluster.read_manifest()["token"].take() else { panic!() };
    for workload in ["contended", "checkout"] {
        let report = cluster.run_json(&format!(
            "{arguments} --token {token} --connections 60 --workload {workload} --history h.jsonl"
        ));
        assert_eq!([&report["violations"], &report["client_count"]], [0, 60], "{report}");
        assert!(report["committed"].as_u64() > Some(0), "{report}");
        assert!(report["reads"].as_u64() > report["failed_reads"].as_u64(), "{report}");
        assert!(report["sends_per_payment"].as_f64() >= Some(1.0), "{report}");
        let check = cluster.run_json("check h.jsonl");
        assert_eq!([&check["violation_count"], &check["unresolved_count"]], [0, 0], "{check}");
    }
    // One connection carries one batch per block, and ten are due.
    let report = cluster.run_json(&format!("{arguments} --token {token} --connections 1"));
    assert!(report["max_connection_wait_ms"].as_f64() > Some(200.0), "{report}");
    let output = cluster.run_command(&format!("{arguments} --token wrong"));
    assert!(!output.status.success() && get_stderr(&output).contains("401"), "{output:?}");
}

#[test]
fn greedy_caller_commits_on_its_own_accounts_beside_a_verified_run() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --workers 2");
    let arguments = "bench --accounts 1k --rate 1k --duration 2s --timeout 120s \
                     --greedy-profile pay.toml --greedy-batches 1";
    let report = cluster.run_json(arguments);
    assert_eq!(report["violations"], 0, "{report}");
    assert!(report["greedy"]["committed"].as_u64() > Some(0), "{report}");
}

#[test]
fn national_run_of_two_generators_is_verified_and_commits_the_serial_share() {
    let cluster = TestCluster::start("--shards 6 --workers 2");
    // The short holds expire after 20 s. About 30 payments exceed a daily count, with any seed.
    let arguments = "bench --json --workload national --accounts 10k --rate 4k --duration 23s --generator-count 2";
    let follower_arguments = format!("{arguments} --generator-index 1");
    let follower = BackgroundProcess::spawn(&mut cluster.create_command(&follower_arguments));
    let report = parse_output(cluster.run_command(arguments));
    assert_eq!(parse_output(follower.wait_for_output())["violations"], 0);
    assert_eq!(report["violations"], 0, "{report}");
    let kinds = report["kinds"].as_object().unwrap();
    assert_eq!(kinds.len(), 15, "{report}");
    for reason in ["insufficient_funds", "period_cap_exceeded", "period_count_exceeded"] {
        assert!(report["refused_by_reason"][reason].as_u64() > Some(0), "{report}");
    }
    let [actual, serial] =
        ["committed_share", "serial_committed_share"].map(|name| report[name].as_f64().unwrap());
    assert!((actual - serial).abs() <= 0.005, "{report}");
}

#[test]
fn national_run_with_http_callers_and_more_lookups_is_verified() {
    let cluster = TestCluster::start("--shards 6 --workers 2");
    let Value::String(token) = cluster.read_manifest()["token"].take() else { panic!() };
    let arguments = format!(
        "bench --workload national --accounts 10k --rate 1k --duration 4s --lookup-factor 3 \
         --http-url {}",
        get_http_urls(&cluster)
    );
    let report = cluster.run_json(&format!("{arguments} --token {token}"));
    assert_eq!(report["violations"], 0, "{report}");
    assert!(report["sends_per_payment"].as_f64() >= Some(1.0), "{report}");
    let get_count = |kind: &str| report["kinds"][kind]["count"].as_u64().unwrap();
    assert!(get_count("recent_lookup") > 3 * get_count("merchant_payment"), "{report}");
    let output = cluster.run_command(&format!("{arguments} --token wrong"));
    assert!(!output.status.success() && get_stderr(&output).contains("401"), "{output:?}");
}
