//! An archive's URL, credentials and file modes.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::{fs, thread};

use mergeledger_types::NodeId;

use crate::backup::{SMALL_CLUSTER, create_backup, read_files};
use crate::harness::{TestCluster, get_stderr, wait_until};

#[test]
fn relative_path_and_file_url_name_the_intended_directory() {
    let directory = tempfile::tempdir().unwrap();
    let (path, name) = (directory.path(), directory.path().file_name().unwrap().display());
    for (argument, child) in [
        (format!("../{name}/first"), "first"),
        (format!("file:{}/second", path.display()), "second"),
    ] {
        create_backup(&TestCluster::start(&format!("{SMALL_CLUSTER} --archive {argument}")));
        assert!(!read_files(path.join(child)).is_empty());
    }
}

#[test]
fn unusable_archive_is_not_saved() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.run_json("local stop --directory .");
    for directory in [".", "new"] {
        let start = format!("local start --directory {directory} --archive admin.toml");
        assert!(cluster.run_text(&start, 1).contains("Not a directory"));
    }
    assert!(!cluster.get_directory().join("new").exists());
    cluster.run_json("local start --directory . --archive archive");
}

#[test]
fn new_node_gets_the_archive_of_the_running_nodes() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    create_backup(&cluster);
    let (path, text) =
        (cluster.get_directory().join("node-1.toml"), cluster.read_file("node-1.toml"));
    fs::remove_file(path).unwrap();
    cluster.run_json("node add --host 127.0.0.1 --port 1 --http-port 2 --sequencer-only");
    cluster.write_file("node-1.toml", &text);
    let archive_line = text.lines().find(|line| line.starts_with("archive = ")).unwrap();
    assert!(cluster.read_file("node-2.toml").contains(archive_line));
}

#[test]
fn ledger_that_had_an_archive_is_degraded_without_one() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");
    cluster
        .write_file("node-1.toml", cluster.read_file("node-1.toml").replace("\narchive =", "\n#"));
    cluster.restart_nodes_without_head(|| _ = cluster.run_json("archive declare-gone"));
    wait_until("the node reports the setting", || {
        cluster.run_text("status", 0).contains("its node file names no archive")
    });
    assert_eq!(cluster.get_health()["state"], "degraded");
    let metrics = cluster.send_http_get(NodeId(1), "/metrics").1;
    assert!(metrics.contains("mergeledger_archive_error 1"), "{metrics}");
    let text = cluster.run_text("node add --host 127.0.0.1 --port 1 --http-port 2", 1);
    assert!(text.contains("this ledger has an archive"), "{text}");
}

#[test]
fn other_users_cannot_read_the_archive_or_the_index() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive --indexer"));
    cluster.import_accounts([(1, 100)]);
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");
    let paths = ["archive", "index.sqlite"].map(|name| cluster.get_directory().join(name));
    for path in read_files(&paths[0]).keys().chain(&paths) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o007, 0, "{path:?}");
    }
}

#[test]
fn secrets_are_not_shown_and_a_malformed_one_is_named() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let url = format!("s3://ledger?endpoint=http://user:hidden@{address}");
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let run_with_secret = |arguments: &str, secret: &str| {
        let variables = [("AWS_ACCESS_KEY_ID", "user"), ("AWS_SECRET_ACCESS_KEY", secret)];
        get_stderr(&cluster.create_command(arguments).envs(variables).output().unwrap())
    };
    let text = run_with_secret(&format!("backup list --archive {url}"), "hidden\n");
    assert!(text.contains("AWS_SECRET_ACCESS_KEY contains a line break"), "{text}");

    cluster.run_json("local stop --directory .");
    cluster.write_file(
        "node-1.toml",
        format!("archive = {url:?}\n") + &cluster.read_file("node-1.toml"),
    );
    thread::scope(|scope| {
        scope.spawn(|| run_with_secret("local start --directory .", "hidden"));
        cluster.wait_until_head_is_awaited();
        cluster.run_json("archive declare-gone");
    });
    wait_until("the status has the failed request", || {
        cluster.get_health()["archive"]["errors"].to_string().contains(&address.to_string())
    });
    let text = text + &cluster.run_text("status --json --profile read.toml", 0);
    assert!(
        text.contains(&format!("endpoint=http://{address}")) && !text.contains("hidden"),
        "{text}"
    );
}

/// See systemd.exec(5) for the directives that make other paths read-only or private.
#[test]
fn systemd_unit_can_write_a_directory_archive() {
    let lines = Vec::from_iter(include_str!("../../../../deploy/mergeledger.service").lines());
    assert!(lines.contains(&"User=mergeledger"));
    for directive in ["DynamicUser=", "ProtectSystem=strict", "ProtectHome=", "PrivateTmp="] {
        assert!(!lines.iter().any(|line| line.starts_with(directive)), "{directive}");
    }
}
