//! This build's node processes on a temporary copy of a release's cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};

use mergeledger_client::{Client, ClientOptions, Profile};
use mergeledger_fixtures::get_disk_directory;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_transport::CertificateAuthority;
use mergeledger_types::{NodeId, Principal, Role};
use tempfile::TempDir;

use crate::fixture_copy::append_credentials;
use crate::node_process::{TIMEOUT, poll_until_some};

/// The data directories fix the nodes' ports, so concurrent test runs take turns by binding this.
const LOCK_ADDRESS: &str = "127.0.0.1:9740";
/// The tests of one run take turns without a timeout.
static PORT_MUTEX: Mutex<()> = Mutex::new(());

/// Its nodes are killed when it is dropped.
pub struct ReleasedCluster {
    directory: TempDir,
    processes: BTreeMap<NodeId, Child>,
    port_locks: Option<(TcpListener, MutexGuard<'static, ()>)>,
}

impl ReleasedCluster {
    /// Generates the credentials, which a fixture omits.
    pub fn extract_fixture(name: &str, tar_arguments: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("tar");
        command.arg("-xf").arg(get_disk_directory(1).with_file_name(name)).args(tar_arguments);
        assert!(command.current_dir(&directory).status().unwrap().success(), "tar needs xz");
        let cluster = Self { directory, processes: BTreeMap::new(), port_locks: None };

        let file: toml::Table = cluster.read_text("node-1.toml").parse().unwrap();
        let genesis: ClusterConfig =
            serde_json::from_str(file["genesis"].as_str().unwrap()).unwrap();
        let authority = CertificateAuthority::generate(genesis.cluster_id).unwrap();
        for node in &genesis.nodes {
            let (name, archive) = (format!("node-{}.toml", node.id), cluster.get_path("archive"));
            let text = cluster.read_text(&name).replace("ARCHIVE", archive.to_str().unwrap());
            fs::write(cluster.get_path(&name), text).unwrap();
            let credentials = authority.issue_credentials(&Principal::Node(node.id)).unwrap();
            append_credentials(&cluster.get_path(&name), &credentials);
        }
        let admin = Principal::Client { name: "admin".into(), role: Role::Admin };
        let credentials = authority.issue_credentials(&admin).unwrap();
        let seed_addresses = genesis.nodes.iter().map(|node| node.address.clone()).collect();
        let profile = Profile { lineage: None, region: None, seed_addresses, credentials };
        profile.save(cluster.get_path("admin.toml")).unwrap();
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_text(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn start_node(&mut self, node: NodeId) -> &mut Child {
        self.port_locks.get_or_insert_with(|| {
            let guard = PORT_MUTEX.lock().unwrap_or_else(PoisonError::into_inner);
            let listener = poll_until_some(|| TcpListener::bind(LOCK_ADDRESS).ok());
            (listener.expect("another process keeps LOCK_ADDRESS bound"), guard)
        });
        let mut command = self.create_command(&format!("start node-{node}.toml"));
        command.stderr(File::create(self.get_path(&format!("node-{node}.log"))).unwrap());
        self.processes.entry(node).insert_entry(command.spawn().unwrap()).into_mut()
    }

    pub fn kill_nodes(&mut self) {
        for process in self.processes.values_mut() {
            process.kill().ok();
            process.wait().ok();
        }
    }

    pub async fn connect_client(&self) -> Client {
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        Client::connect(&Profile::load(self.get_path("admin.toml")).unwrap(), options)
            .await
            .unwrap()
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_successfully(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.create_command(&format!("{arguments} --timeout {TIMEOUT:?}")).output().unwrap()
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_mergeledger"));
        command.args(arguments.split(' ')).current_dir(&self.directory);
        command.env("MERGELEDGER_PROFILE", "admin.toml").env_remove("MERGELEDGER_LOG");
        command
    }
}

impl Drop for ReleasedCluster {
    fn drop(&mut self) {
        self.kill_nodes();
        for node in self.processes.keys().filter(|_| std::thread::panicking()) {
            eprintln!("node {node}:\n{}", self.read_text(&format!("node-{node}.log")));
        }
    }
}
