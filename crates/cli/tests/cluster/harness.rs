//! Runs the binary, and controls a cluster that `local start` created in a temporary directory.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use mergeledger_checker::{HistoryEvent, SubmissionResult, read_history_file};
use mergeledger_client::{Client, ClientOptions, NodeStatus, Profile};
use mergeledger_types::{NodeId, Outcome, PaymentId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Generous, because no test asserts speed.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// `arguments` is split at whitespace.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mergeledger"));
    command.args(arguments.split_whitespace()).env_remove("MERGELEDGER_PROFILE");
    command
}

/// Requires success, and returns stdout as JSON.
#[track_caller]
pub fn parse_output(output: Output) -> Value {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), get_stderr(&output));
    assert!(output.status.success(), "{}\n{stdout}\n{stderr}", output.status);
    serde_json::from_str(&stdout).unwrap()
}

pub fn get_stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// A child process that is killed if the test ends first.
pub struct BackgroundProcess(Option<Child>);

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        Self(Some(command.stdout(Stdio::piped()).spawn().unwrap()))
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.0.as_ref().unwrap()), signal).unwrap();
    }

    pub fn get_id(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_none()
    }

    pub fn wait_for_output(mut self) -> Output {
        self.0.take().unwrap().wait_with_output().unwrap()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            child.kill().ok();
            child.wait().ok();
        }
    }
}

/// Stops its nodes when it is dropped, and prints the end of their logs if the test failed.
pub struct TestCluster {
    directory: TempDir,
}

impl TestCluster {
    /// `arguments` are further options of `local start`.
    pub fn start(arguments: &str) -> Self {
        let cluster = Self::create_directory();
        cluster.run_json(&format!("local start --directory . {arguments}"));
        cluster
    }

    /// Starts no node.
    pub fn create_directory() -> Self {
        Self { directory: tempfile::tempdir().unwrap() }
    }

    /// Starts the nodes that are down, and waits until all serve.
    pub fn restart_nodes(&self) {
        self.run_json("local start --directory .");
    }

    /// Like [`Self::restart_nodes`], for an unusable archive. `end_wait` runs once the leader awaits
    /// the archive's head.
    pub fn restart_nodes_without_head(&self, end_wait: impl FnOnce()) {
        let mut command = self.create_command("--json local start --directory .");
        let process = BackgroundProcess::spawn(&mut command);
        self.wait_until_head_is_awaited();
        end_wait();
        parse_output(process.wait_for_output());
    }

    pub fn wait_until_head_is_awaited(&self) {
        wait_until("the leader awaits the archive's head", || {
            self.get_health()["ledger_state"] == "awaiting_head"
        });
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// The command runs in the cluster's directory, with the admin profile.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(self.get_directory()).env("MERGELEDGER_PROFILE", "admin.toml");
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    /// Requires success.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        parse_output(self.run_command(&format!("--json {arguments}")))
    }

    pub async fn connect_client(&self) -> Client {
        self.connect_client_to_row(None).await
    }

    pub async fn connect_client_to_row(&self, preferred_row: Option<u8>) -> Client {
        let profile = Profile::load(self.get_directory().join("admin.toml")).unwrap();
        let options = ClientOptions { timeout: TIMEOUT, preferred_row, ..ClientOptions::default() };
        Client::connect(&profile, options).await.unwrap()
    }

    /// Returns every outcome that the last `RecordedLoad` received.
    pub fn read_recorded_outcomes(&self) -> Vec<(PaymentId, Outcome)> {
        let mut outcomes = Vec::new();
        read_history_file(&self.get_directory().join("history.jsonl"), |event| {
            if let HistoryEvent::Submission { operation, result } = event
                && let SubmissionResult::Decided(outcome) = result
            {
                outcomes.push((operation.id, outcome));
            }
        })
        .unwrap();
        outcomes
    }

    /// Returns the content of `cluster.json`.
    pub fn read_manifest(&self) -> Value {
        let bytes = fs::read(self.get_directory().join("cluster.json")).unwrap();
        serde_json::from_slice(&bytes).unwrap()
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.read_node_field(node, "data_directory").as_str().unwrap().into()
    }

    /// Returns the status code and the body of a GET request, which carries the admin token.
    pub fn send_http_get(&self, node: NodeId, path: &str) -> (u16, String) {
        let url = self.read_node_field(node, "http_url");
        let address = url.as_str().unwrap().trim_start_matches("http://");
        let token = self.read_manifest()["token"].as_str().unwrap().to_owned();
        let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        let status_code = response.split(' ').nth(1).unwrap().parse().unwrap();
        (status_code, response.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    pub fn signal_node(&self, node: NodeId, signal: Signal) {
        let pid = self.read_node_field(node, "pid").as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    }

    /// Returns once the process has closed its listener, and so has stopped writing.
    pub fn kill_node(&self, node: NodeId) {
        self.signal_node(node, Signal::KILL);
        let url = self.read_node_field(node, "http_url");
        let address = url.as_str().unwrap().trim_start_matches("http://");
        wait_until("the node has exited", || TcpStream::connect(address).is_err());
    }

    /// Returns the output of `status`, also if the cluster is unavailable.
    pub fn get_health(&self) -> Value {
        serde_json::from_slice(&self.run_command("status --json").stdout).unwrap_or_default()
    }

    /// Omits unreachable nodes.
    pub fn get_node_statuses(&self) -> Vec<NodeStatus> {
        let nodes = self.get_health()["nodes"].as_array().cloned().unwrap_or_default();
        let parse_status = |mut node: Value| serde_json::from_value(node["status"].take()).unwrap();
        nodes.into_iter().filter_map(parse_status).collect()
    }

    pub fn find_leader(&self) -> NodeId {
        let mut leader = None;
        wait_until("the sequencer has a leader", || {
            leader = serde_json::from_value(self.get_health()["leader"].take()).unwrap();
            leader.is_some()
        });
        leader.unwrap()
    }

    pub fn wait_until_healthy(&self) {
        wait_until("all nodes serve", || self.get_health()["state"] == "healthy");
    }

    #[track_caller]
    pub fn assert_audit_passes(&self) {
        self.wait_until_healthy();
        let report = self.audit_reachable_nodes("");
        assert_eq!(report["ok"], true, "{report}");
    }

    /// Requires that the audit finds no problem, checks every running node, and passes only if that is all.
    #[track_caller]
    pub fn audit_reachable_nodes(&self, arguments: &str) -> Value {
        let output = self.run_command(&format!("--json --timeout {TIMEOUT:?} audit {arguments}"));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert_eq!(report["problems"], Value::Array(Vec::new()), "{output:?}");
        let is_complete = report["unreachable_nodes"] == Value::Array(Vec::new());
        assert_eq!(report["ok"], is_complete);
        assert_eq!(output.status.code(), Some(if is_complete { 0 } else { 4 }));
        for node in report["unreachable_nodes"].as_array().unwrap() {
            let is_running = self.get_node_statuses().iter().any(|status| *node == status.node.0);
            assert!(!is_running, "the audit skipped the running node {node}: {report}");
        }
        report
    }

    fn read_node_field(&self, node: NodeId, field: &str) -> Value {
        self.read_manifest()["nodes"][node.0 as usize - 1][field].take()
    }

    fn print_logs(&self) {
        let paths = fs::read_dir(self.get_directory()).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|suffix| suffix == "log")) {
            let log = fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "{}:\n{}",
                path.display(),
                lines[lines.len().saturating_sub(25)..].join("\n")
            );
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!(
                "{}",
                String::from_utf8_lossy(&self.run_command("status --timeout 2s").stdout)
            );
            self.print_logs();
        }
        self.run_command("local stop --directory .");
    }
}

/// `bench` in the background, recording a history.
pub struct RecordedLoad<'a> {
    cluster: &'a TestCluster,
    process: BackgroundProcess,
}

impl<'a> RecordedLoad<'a> {
    const RATE: u64 = 4000;
    const ACCOUNT_COUNT: u64 = 2000;

    /// Returns once the cluster commits the workload's payments.
    pub fn start(cluster: &'a TestCluster, workload: &str, duration_seconds: u64) -> Self {
        let (rate, account_count) = (Self::RATE, Self::ACCOUNT_COUNT);
        let mut command = cluster.create_command(&format!(
            "bench --json --quiet --history history.jsonl --workload {workload} \
             --accounts {account_count} --rate {rate} --duration {duration_seconds}s"
        ));
        let mut load = Self { cluster, process: BackgroundProcess::spawn(&mut command) };
        // Each wallet takes two operations, and the hot accounts under a thousand.
        load.wait_for_commits(2 * account_count + 1000 + rate / 2);
        load
    }

    /// Waits until the reachable nodes have committed `count` more operations.
    #[track_caller]
    pub fn wait_for_commits(&mut self, count: u64) {
        let count_commits = || -> u64 {
            let statuses = self.cluster.get_node_statuses();
            statuses.iter().map(|status| status.counters.committed_count).sum()
        };
        let expected_count = count_commits() + count;
        wait_until("the cluster commits payments", || {
            let is_running = self.process.is_running();
            let has_committed = count_commits() >= expected_count;
            assert!(has_committed || is_running, "bench ended before {count} further commits");
            has_committed
        });
    }

    /// Accepts any exit status.
    pub fn wait_for_exit(self) {
        self.process.wait_for_output();
    }

    /// Waits for the end of the run, and requires that its own verification, `check` and `audit`
    /// all pass.
    pub fn assert_promises_hold(self) {
        let report = parse_output(self.process.wait_for_output());
        assert_eq!(report["violations"], 0, "{report}");
        let check = self.cluster.run_json("check history.jsonl");
        assert_eq!(check["violation_count"], 0, "{check}");
        assert_eq!(check["unresolved_count"], 0, "{check}");
        assert!(check["committed_count"].as_u64() >= report["committed"].as_u64(), "{check}");
        self.cluster.assert_audit_passes();
    }
}
