//! The indexer on a real ClickHouse server. `.ci/run` unpacks one, and runs these tests.

use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use mergeledger_client::Profile;

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};
use crate::holds::{assert_checkout_entries, run_checkout};
use crate::http_client::HttpClient;
use crate::indexer::{assert_statement_amounts, mint_amount};
use crate::statements::{assert_index_covers_history, assert_index_survives_restarts};

/// Reserves a TCP port and the next one until this process exits, also against other test processes.
/// The range excludes ephemeral ports, those of `local start`, and the fixed ones of other tests.
pub fn find_free_port() -> u16 {
    loop {
        let port = 2 * rand::random_range(1000..3500);
        // The UDP port of the same number is the lock.
        if let Ok(lock) = UdpSocket::bind(("127.0.0.1", port))
            && [port, port + 1].into_iter().all(can_bind_port)
        {
            std::mem::forget(lock);
            return port;
        }
    }
}

/// The socket must not listen: a child that another thread is spawning keeps it open until its `exec`.
fn can_bind_port(port: u16) -> bool {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).is_ok()
}

struct IndexProcesses<'a> {
    cluster: &'a TestCluster,
    /// The program in `scripts` that runs the server.
    script_name: &'static str,
    server_port: u16,
    server: Option<BackgroundProcess>,
    indexer: Option<BackgroundProcess>,
}

impl<'a> IndexProcesses<'a> {
    fn start(cluster: &'a TestCluster) -> Self {
        let mut processes = Self::start_server(cluster);
        processes.restart_indexer();
        processes
    }

    fn start_server(cluster: &'a TestCluster) -> Self {
        Self::start_script(cluster, "run-clickhouse")
    }

    fn start_script(cluster: &'a TestCluster, script_name: &'static str) -> Self {
        let mut processes = Self {
            cluster,
            script_name,
            server_port: find_free_port(),
            server: None,
            indexer: None,
        };
        processes.restart_server();
        processes
    }

    fn get_url(&self, password: &str) -> String {
        format!("http://default:{password}@127.0.0.1:{}", self.server_port)
    }

    fn send_statement(&self, sql: &str) -> Result<String, ureq::Error> {
        let request = ureq::post(self.get_url("secret")).config().proxy(None).build();
        request.send(sql)?.body_mut().read_to_string()
    }

    /// The audit at a start writes a block again if the server's hash of its rows differs.
    fn assert_restart_inserts_nothing(&mut self) {
        let sql = "SELECT max(max_block_number) FROM system.parts WHERE table = 'entries'";
        let insert_count = self.send_statement(sql).unwrap();
        self.restart_indexer();
        assert_eq!(self.send_statement(sql).unwrap(), insert_count);
    }

    fn delete_rows(&self, table: &str, condition: &str) {
        self.send_statement(&format!("ALTER TABLE mergeledger.{table} DELETE WHERE {condition}"))
            .unwrap();
        let sql = "SELECT count() FROM system.mutations WHERE NOT is_done";
        wait_until("the rows are deleted", || self.send_statement(sql).unwrap() == "0\n");
    }

    fn restart_server(&mut self) {
        self.server = None;
        let script = format!("{}/../../scripts/{}", env!("CARGO_MANIFEST_DIR"), self.script_name);
        let mut command = Command::new(script);
        command
            .arg(self.cluster.get_directory().join("clickhouse"))
            .arg(self.server_port.to_string());
        self.server = Some(BackgroundProcess::spawn(&mut command));
        wait_until("ClickHouse answers", || self.send_statement("SELECT 1").is_ok());
    }

    fn create_indexer_command(&self, password: &str) -> Command {
        let (url, port) = (self.get_url(password), find_free_port());
        self.cluster.create_command(&format!(
            "indexer --profile indexer.toml --clickhouse {url} --listen 127.0.0.1:{port}"
        ))
    }

    /// Each process has another address.
    fn restart_indexer(&mut self) {
        if self.indexer.take().is_none() {
            self.cluster.run_json("certificate issue --name indexer --role admin --host 127.0.0.1");
        }
        self.start_indexer(self.create_indexer_command("secret"));
    }

    fn start_indexer(&mut self, mut command: Command) {
        self.indexer = Some(BackgroundProcess::spawn(&mut command));
        let http = HttpClient::new(self.cluster, 0);
        wait_until("the indexer answers", || {
            assert!(
                self.indexer.as_mut().unwrap().is_running(),
                "the indexer exited; see its stderr"
            );
            http.get_path("/v1/payments?reference=1").status == 200
        });
    }
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn indexer_added_later_answers_for_all_history() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = None;
    assert_index_covers_history(&cluster, || processes = Some(IndexProcesses::start(&cluster)));

    let mut processes = processes.unwrap();
    processes.assert_restart_inserts_nothing();

    let output = processes.create_indexer_command("mistyped").output().unwrap();
    let message = get_stderr(&output);
    assert!(message.contains("password") && !message.contains("mistyped"), "{message}");
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn entries_of_settlements_name_their_payments() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    assert_checkout_entries(&cluster, &run_checkout(&cluster));
    processes.assert_restart_inserts_nothing();
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn entries_equal_the_ledger_after_indexer_and_server_kills_under_load() {
    let cluster = TestCluster::start("--shards 12 --block-interval 50ms");
    let mut processes = IndexProcesses::start(&cluster);
    assert_index_survives_restarts(&cluster, || {
        processes.restart_indexer();
        processes.restart_server();
    });
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn rows_that_were_written_twice_count_once() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    processes.send_statement("SYSTEM STOP MERGES").unwrap();
    cluster.import_accounts([(1, 100), (2, 0)]);
    let block = cluster.run_json("pay --from 1 --to 2 --amount 5 --asset 1")["block"].take();
    let read_statement = || cluster.run_command(&format!("account statement 1 --to-block {block}"));
    let expected = read_statement();
    assert!(expected.stdout.ends_with(b",95,,,\n"), "{expected:?}");

    // A crash can leave samples without their rows.
    let samples = format!("toFixedString(unhex('{:032x}'), 16), {block}, 9 + number", 1);
    let insert =
        format!("INSERT INTO mergeledger.entries_samples SELECT {samples} FROM numbers(9)");
    processes.send_statement(&insert).unwrap();
    // This is the state after a crash between the inserts of entries and of their checkpoint.
    processes.send_statement("TRUNCATE TABLE mergeledger.blocks").unwrap();
    processes.restart_indexer();
    assert_eq!(read_statement(), expected);
    let page = HttpClient::new(&cluster, 0).get_path("/v1/accounts/1/entries?limit=1");
    assert!(page.expect_status(200)["next_cursor"].is_string());
    let entries = cluster.run_json("account entries 1 --limit 2")["entries"].take();
    assert_eq!([&entries[0]["amount"], &entries[1]["amount"]], ["-5", "100"]);
    assert_eq!(processes.send_statement("SELECT count() FROM mergeledger.entries").unwrap(), "6\n");
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn rows_lost_with_a_restored_snapshot_are_indexed_again() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    let [data, snapshot] =
        ["clickhouse", "snapshot"].map(|name| cluster.get_directory().join(name));
    cluster.import_accounts([(1, 100)]);
    assert_statement_amounts(&cluster, &[100]);
    processes.server = None;
    assert!(Command::new("cp").arg("-a").args([&data, &snapshot]).status().unwrap().success());
    processes.restart_server();
    mint_amount(&cluster, 900);
    assert_statement_amounts(&cluster, &[100, 900]);

    processes.server = None;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(snapshot, data).unwrap();
    processes.restart_server();
    mint_amount(&cluster, 5);
    assert_statement_amounts(&cluster, &[100, 900, 5]);
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn rows_lost_before_the_checkpoint_are_indexed_again() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    cluster.import_accounts([(1, 100)]);
    let [block, _] = [900, 5].map(|amount| mint_amount(&cluster, amount));
    let assert_complete = || assert_statement_amounts(&cluster, &[100, 900, 5]);
    let delete_block = |processes: &IndexProcesses, table| {
        processes.delete_rows(table, &format!("block = {block}"));
    };
    assert_complete();
    // Each repair leaves duplicates, which outnumber the rows of the next loss.
    for table in ["entries", "payment_references", "entries"] {
        delete_block(&processes, table);
        assert_complete();
    }
    for sql in ["TRUNCATE TABLE mergeledger.entries", "DROP DATABASE mergeledger"] {
        processes.send_statement(sql).unwrap();
        assert_complete();
    }
    // A power loss can drop all parts of one batch, and keep those of the next.
    processes.indexer.as_ref().unwrap().send_signal(rustix::process::Signal::KILL);
    for table in ["entries", "payment_references", "blocks", "block_sizes"] {
        delete_block(&processes, table);
    }
    processes.restart_indexer();
    assert_complete();
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn store_without_block_sizes_is_not_indexed_again() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    processes.send_statement("SYSTEM STOP MERGES").unwrap();
    cluster.import_accounts([(1, 100), (2, 7)]);
    mint_amount(&cluster, 900);
    assert_statement_amounts(&cluster, &[100, 900]);
    processes.indexer.as_ref().unwrap().send_signal(rustix::process::Signal::KILL);
    for table in ["block_sizes", "audits"] {
        processes.send_statement(&format!("DROP TABLE mergeledger.{table}")).unwrap();
    }
    processes.restart_indexer();
    mint_amount(&cluster, 5);
    assert_statement_amounts(&cluster, &[100, 900, 5]);
    assert_eq!(processes.send_statement("SELECT count() FROM mergeledger.entries").unwrap(), "4\n");
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn https_needs_a_trusted_certificate() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    cluster.import_accounts([(1, 100)]);
    cluster.run_json("certificate issue --name indexer --role admin --host 127.0.0.1");
    let directory = cluster.get_directory();
    let credentials = Profile::load(directory.join("indexer.toml")).unwrap().credentials;
    fs::create_dir(directory.join("clickhouse")).unwrap();
    let server_pem = credentials.certificate_pem + &credentials.private_key_pem;
    fs::write(directory.join("clickhouse/server.pem"), server_pem).unwrap();
    let mut processes = IndexProcesses::start_server(&cluster);
    let mut command = cluster.create_command(&format!(
        "indexer --profile indexer.toml --clickhouse https://default:secret@127.0.0.1:{} --listen 127.0.0.1:{}",
        processes.server_port + 1,
        find_free_port()
    ));
    let output = command.output().unwrap();
    assert!(get_stderr(&output).contains("UnknownIssuer"), "{output:?}");

    command.env("SSL_CERT_FILE", directory.join("authority.pem"));
    processes.start_indexer(command);
    assert_statement_amounts(&cluster, &[100]);
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn duplicates_and_missing_checksums_hide_no_loss() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start(&cluster);
    cluster.import_accounts([(1, 0), (2, 1000), (3, 0)]);
    // Account 1 has the row indexes 1 and 2, whose sum equals that of the other two.
    let block = cluster.run_json("pay --from 2 --to 1 --amount 100 --leg 1:3:30")["block"].take();
    let assert_complete = || assert_eq!(cluster.run_json("account balance 1")["balance"], "70");
    assert_complete();
    for _ in 0..2 {
        processes.delete_rows("entries", "account = 1");
        assert_complete();
    }
    processes.indexer.as_ref().unwrap().send_signal(rustix::process::Signal::KILL);
    for table in ["entries", "blocks"] {
        processes.delete_rows(table, &format!("block = {block}"));
    }
    processes.send_statement("DROP TABLE mergeledger.block_sizes").unwrap();
    processes.restart_indexer();
    assert_complete();
    processes.send_statement("ALTER TABLE mergeledger.entries DROP PARTITION 0").unwrap();
    assert_complete();
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn empty_database_of_another_ledger_is_rejected() {
    let [cluster, other_cluster] =
        [(); 2].map(|()| TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms"));
    let processes = IndexProcesses::start(&cluster);
    let other =
        IndexProcesses { cluster: &other_cluster, server: None, indexer: None, ..processes };
    other_cluster.run_json("certificate issue --name indexer --role admin --host 127.0.0.1");
    let mut command = other.create_indexer_command("secret");
    let mut indexer = BackgroundProcess::spawn(command.stderr(std::process::Stdio::piped()));
    wait_until("the second indexer exits", || !indexer.is_running());
    assert!(get_stderr(&indexer.wait_for_output()).contains("the store is of another ledger"));
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn cleared_column_is_indexed_again() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let processes = IndexProcesses::start(&cluster);
    cluster.import_accounts([(1, 100)]);
    mint_amount(&cluster, 1);
    assert_statement_amounts(&cluster, &[100, 1]);
    for is_merged in [false, true] {
        let indexer = processes.indexer.as_ref().unwrap();
        indexer.send_signal(rustix::process::Signal::STOP);
        let sql = "ALTER TABLE mergeledger.entries CLEAR COLUMN amount IN PARTITION 0";
        processes.send_statement(sql).unwrap();
        if is_merged {
            processes.send_statement("OPTIMIZE TABLE mergeledger.entries FINAL").unwrap();
        }
        indexer.send_signal(rustix::process::Signal::CONT);
        assert_statement_amounts(&cluster, &[100, 1]);
    }
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn column_that_is_cleared_and_merged_during_a_pause_is_indexed_again() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let processes = IndexProcesses::start(&cluster);
    cluster.import_accounts([(1, 100)]);
    assert_statement_amounts(&cluster, &[100]);
    let indexer = processes.indexer.as_ref().unwrap();
    indexer.send_signal(rustix::process::Signal::STOP);
    let sql = "SELECT count() FROM system.processes";
    wait_until("the indexer's check ends", || processes.send_statement(sql).unwrap() == "1\n");
    let sql = "ALTER TABLE mergeledger.entries CLEAR COLUMN amount IN PARTITION 0";
    processes.send_statement(sql).unwrap();
    processes.send_statement("OPTIMIZE TABLE mergeledger.entries FINAL").unwrap();
    let sql = "SELECT count() FROM system.parts WHERE table = 'entries' AND NOT active";
    wait_until("the merge's input is deleted", || processes.send_statement(sql).unwrap() == "0\n");
    indexer.send_signal(rustix::process::Signal::CONT);
    let read_entries = || HttpClient::new(&cluster, 0).get_path("/v1/accounts/1/entries");
    wait_until("the indexer answers", || read_entries().status == 200);
    assert_eq!(read_entries().expect_status(200)["entries"][0]["amount"], "100");
}

/// Each case has a change, which runs while the indexer is paused, and the statements after which the
/// index must answer again. `$` stands for `mergeledger.entries`.
fn assert_changes_give_right_answer_or_error(processes: &IndexProcesses, cases: &[(&str, &str)]) {
    let (cluster, indexer) = (processes.cluster, processes.indexer.as_ref().unwrap());
    let run_statements = |text: &str| {
        for sql in text.replace('$', "mergeledger.entries").split_terminator(';') {
            processes.send_statement(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
    };
    cluster.import_accounts([(1, 100), (2, 0)]);
    cluster.run_json("pay --from 1 --to 2 --amount 5 --code 9 --reference 42");
    let (http, path) = (HttpClient::new(cluster, 0), "/v1/accounts/1/entries");
    let expected = http.get_path(path).expect_status(200)["entries"].take();
    for (change, remedy) in cases {
        let read_status = || {
            let reply = http.get_path(path);
            assert!(
                reply.status == 503 || reply.body["entries"] == expected,
                "{change}: {}",
                reply.body
            );
            reply.status
        };
        indexer.send_signal(rustix::process::Signal::STOP);
        run_statements(change);
        indexer.send_signal(rustix::process::Signal::CONT);
        if !remedy.is_empty() {
            assert_eq!(read_status(), 503, "{change}");
            assert_eq!(cluster.get_health()["state"], "degraded", "{change}");
            run_statements(remedy);
        }
        wait_until(change, || read_status() == 200);
    }
}

const COMMON_CHANGES: [(&str, &str); 6] = [
    ("ALTER TABLE $ ADD COLUMN note FixedString(84) AFTER account", ""),
    ("ALTER TABLE $ DROP COLUMN note", ""),
    (
        "INSERT INTO $ (account, block, row_index, amount) SELECT account, block, row_index, 7 FROM $; \
         OPTIMIZE TABLE $ FINAL",
        "",
    ),
    ("ALTER TABLE $ MODIFY COLUMN amount Float64", "DROP TABLE $"),
    ("ALTER TABLE $ DROP COLUMN code; ALTER TABLE $ ADD COLUMN code UInt16 AFTER account", ""),
    (
        "RENAME TABLE $ TO $_old; CREATE TABLE $ AS $_old ENGINE = ReplacingMergeTree ORDER BY account",
        "DROP TABLE $",
    ),
];

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn changed_table_gives_the_right_answer_or_an_error() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    assert_changes_give_right_answer_or_error(&IndexProcesses::start(&cluster), &COMMON_CHANGES);
}

#[test]
#[ignore = "needs the variables from scripts/unpack-clickhouse"]
fn changed_table_of_a_current_engine_gives_the_right_answer_or_an_error() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut processes = IndexProcesses::start_script(&cluster, "run-embedded-clickhouse");
    processes.restart_indexer();
    let changes = [
        ("ALTER TABLE $ MODIFY TTL toDateTime(4000000000 + code)", "ALTER TABLE $ REMOVE TTL"),
        ("ALTER TABLE $ MODIFY COLUMN amount TTL toDateTime(4000000000 + code)", "DROP TABLE $"),
        (
            "ALTER TABLE $ MODIFY TTL toDateTime(if(code = 9, 1, 4000000000)) \
             SETTINGS materialize_ttl_after_modify = 0; OPTIMIZE TABLE $ FINAL; ALTER TABLE $ REMOVE TTL",
            "",
        ),
        ("ALTER TABLE $ MODIFY COLUMN amount Int64 FIRST", ""),
        ("DELETE FROM $ WHERE code = 9", ""),
        ("ALTER TABLE $ UPDATE amount = 1 WHERE 1 SETTINGS mutations_sync = 1", ""),
        (
            "CREATE TABLE $_new AS $; INSERT INTO $_new SELECT * FROM $ WHERE code = 0; EXCHANGE TABLES $ AND $_new",
            "",
        ),
        ("SET read_overflow_mode = 'break'", "SET read_overflow_mode = 'throw'"),
        // It reverses every result. The first statement sets limits, which must be accepted.
        (
            "SET max_memory_usage = 8000000000, max_execution_time = 600, log_queries = 0; \
             SET order = 'rowNumberInAllBlocks() DESC'",
            "SET order = ''",
        ),
        ("CREATE ROW POLICY recent ON $ USING code = 9 TO ALL", "DROP ROW POLICY recent ON $"),
    ];
    assert_changes_give_right_answer_or_error(
        &processes,
        &[&changes[..], &COMMON_CHANGES].concat(),
    );
}
