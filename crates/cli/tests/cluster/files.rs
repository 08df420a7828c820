//! Writes input files into a cluster's directory, and parses what commands print.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;

use crate::harness::{TestCluster, get_stderr};

impl TestCluster {
    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_directory().join(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_directory().join(name)).unwrap_or_default()
    }

    /// Requires the exit code, and returns stdout followed by stderr.
    #[track_caller]
    pub fn run_text(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.run_command(arguments);
        let text = String::from_utf8_lossy(&output.stdout).into_owned() + &get_stderr(&output);
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}\n{text}");
        text
    }

    /// Requires the exit code, and parses each line of stdout.
    #[track_caller]
    pub fn run_json_lines(&self, arguments: &str, expected_code: i32) -> Vec<Value> {
        let output = self.run_command(&format!("--json {arguments}"));
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}\n{output:?}");
        let lines = str::from_utf8(&output.stdout).unwrap().lines();
        lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Creates accounts of asset 1 with opening balances.
    #[track_caller]
    pub fn import_accounts(&self, balances: impl IntoIterator<Item = (u64, i64)>) {
        let balances = Vec::from_iter(balances);
        let total: i128 = balances.iter().map(|&(_, balance)| i128::from(balance)).sum();
        self.write_file("setup.csv", format_accounts(balances));
        self.run_json(&format!("import accounts setup.csv --expected-total {total}"));
    }

    /// Requires that each account appears once, and all at one block.
    #[track_caller]
    pub fn export_balances(&self) -> BTreeMap<u64, i64> {
        let output = self.run_command("export balances");
        assert!(output.status.success(), "{output:?}");
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(text.starts_with("id,asset,balance,block,"));
        let rows: Vec<Vec<&str>> =
            text.lines().skip(1).map(|line| line.split(',').collect()).collect();
        assert!(rows.iter().all(|row| row[3] == rows[0][3]), "blocks differ");
        let balances: BTreeMap<_, _> =
            rows.iter().map(|row| (row[0].parse().unwrap(), row[2].parse().unwrap())).collect();
        assert_eq!(balances.len(), rows.len(), "an account repeats");
        balances
    }
}

pub fn format_accounts(balances: impl IntoIterator<Item = (u64, i64)>) -> String {
    let rows = balances.into_iter().map(|(id, balance)| format!("{id},1,{balance}\n"));
    "id,asset,opening_balance\n".to_owned() + &rows.collect::<String>()
}
