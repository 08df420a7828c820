//! The entries in these tests have the encoding of release 0.4.0.

use mergeledger_protocol::config::CertificateRecord;
use mergeledger_types::{BlockNumber, NodeId, Role};

use super::*;
use crate::fixtures::create_initial_state;

/// `Entry::Command` of node 1 with sequence number 8, without its command.
const COMMAND_PREFIX: &str = "030108";
/// From no lock to holder 7 with the input hash 5, with a last row.
const ACQUIRE_LOCK: &str = "0301080a00010107010501080109010a";
const RELEASE_LOCK: &str = "0301080a01010701050000";

/// Returns the committed state, whose last block is 6.
fn convert_log(names: &[&str], committed: &[&str], tail: &[&str]) -> Result<State, StorageError> {
    let mut log = VoterLog::new(create_initial_state());
    log.state.last_block = BlockNumber(6);
    let create_record =
        |&name: &&str| CertificateRecord { name: name.into(), role: Role::Admin, scope: None };
    Arc::make_mut(&mut log.state.config).certificates = names.iter().map(create_record).collect();
    let mut converter = LogConverter::convert_snapshot(&mut log.state);
    for digits in committed {
        converter.apply_entry(&mut log.state, &create_log_entry(digits));
    }
    log.tail = tail.iter().copied().map(create_log_entry).collect();
    converter.convert_tail(&mut log).map(|()| log.state)
}

fn create_log_entry(digits: &str) -> LogEntry {
    LogEntry { term: 1, bytes: hex::decode(digits).unwrap().into() }
}

#[track_caller]
fn assert_converted_entry_contains(digits: &str, expected: &str) {
    let ConvertedEntry::Current(entry) = convert_entry(&create_log_entry(digits)) else {
        panic!("{digits} changes the replay lock")
    };
    assert!(format!("{entry:?}").contains(expected), "{entry:?} does not contain {expected:?}");
}

#[test]
fn every_released_entry_is_converted() {
    for (digits, expected) in [
        ("", "Barrier"),
        ("00", "Barrier"),
        ("01058080808080808002010001010102030000000000000004", "last_position: 2, last_hash: 3"),
        ("020107", "boot_nonce: 7"),
        ("040304010107050200060300000006", "last_member_id: MemberId(6)"),
        ("050405", "RaiseBallotFloor(Ballot { round: 4, boot_nonce: 5"),
        ("06000002", "Start { destination: 2"),
        ("0703", "DropNode(3"),
        ("0804", "RaiseRulesVersion(RulesVersion(4)"),
        ("09010001000000040380808080808080801001", "object_hash: 1152921504606846976"),
        ("0a0101fa01", "Barrier"),
    ] {
        assert_converted_entry_contains(digits, expected);
    }
}

#[test]
fn every_released_command_is_converted() {
    for (digits, expected) in [
        ("00010358545302", r#"code: "XTS", scale: 2"#),
        (&format!("0108636865636b6f757401{}", "05".repeat(32)), "role: Pay, secret_hash: [5, 5"),
        ("0208636865636b6f7574", r#"RevokeToken { name: "checkout""#),
        ("030677616c6c6574", r#"RevokeCertificate { name: "wallet""#),
        ("0404020d6c65646765722d343a3734303001", r#"row: 2, address: "ledger-4:7400""#),
        ("0504", "RemoveNode(4"),
        ("0604", "DeclareNodeLost(4"),
        ("070677616c6c657401", r#"CertificateRecord { name: "wallet", role: Pay"#),
        ("080c696e64657865723a37343033", r#"address: Some("indexer:7403")"#),
        ("08046e6f6e65", "SetIndexer { address: None"),
        ("09ac02", "ArchiveThrough(300"),
    ] {
        assert_converted_entry_contains(&format!("{COMMAND_PREFIX}{digits}"), expected);
    }
}

#[test]
fn snapshot_gets_the_fields_that_replace_conventions() {
    let mut state = create_initial_state();
    state.edit_config().indexers = super::convert_by_name(&Some("none")).unwrap();
    assert!(state.config.indexers.contains_address("none"));
    state.removed_nodes = [4, 9].map(NodeId).into();
    LogConverter::convert_snapshot(&mut state);
    assert_eq!(state.config.indexers.iter().len(), 0);
    assert_eq!(state.config.max_removed_node, Some(NodeId(9)));
}

#[test]
fn log_that_may_be_locked_is_refused() {
    let cases: [[&[&str]; 3]; 5] = [
        [&["\0replay lock "], &[], &[]],
        [&[], &[ACQUIRE_LOCK], &[]],
        [&[], &[], &[ACQUIRE_LOCK]],
        [&[], &[ACQUIRE_LOCK], &[RELEASE_LOCK]],
        // The release fails, because it expects another holder.
        [&["\0replay lock 8", "\0suspension period 3  5"], &[RELEASE_LOCK], &[]],
    ];
    for case @ [names, committed, tail] in cases {
        let result = convert_log(names, committed, tail);
        assert!(matches!(result, Err(StorageError::UnfinishedReplay)), "{case:?}");
    }
}

#[test]
fn records_of_a_finished_replay_become_fields() {
    let names = [
        "\0replay lock 7",
        "\0suspension period 1 2 4",
        "\0suspension period 3  5",
        "\0restore 1 2 3 4  6 7 8 9",
        "\0replayed row 8 9 10",
        "admin",
    ];
    let config = convert_log(&names, &[RELEASE_LOCK], &[]).unwrap().config;
    assert_eq!(Vec::from_iter(config.certificates.iter().map(|record| &record.name)), ["admin"]);
    let create_range = |(start, end)| BlockNumber(start)..BlockNumber(end);
    assert_eq!(config.unrestorable_blocks, [(1, 2), (3, 6)].map(create_range));
    assert_eq!(config.earlier_gaps, [(8, 9)].map(create_range));
}

#[test]
fn finished_replay_keeps_its_epochs_and_config_versions() {
    let entries = [ACQUIRE_LOCK, ACQUIRE_LOCK, RELEASE_LOCK, RELEASE_LOCK];
    let state = convert_log(&[], &entries, &[]).unwrap();
    assert_eq!(state.position.index, create_initial_state().position.index + 4);
    assert_eq!((state.config.shards[0].epoch.0, state.config.version), (1, 4));
}
