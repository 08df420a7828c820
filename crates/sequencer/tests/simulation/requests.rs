//! Commands, current-block requests and malformed messages.

use bytes::Bytes;
use mergeledger_protocol::config::{AdminCommand, NodeRecord, TokenRecord};
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{AssetId, NodeId, Role};
use proptest::prelude::*;

use crate::cluster::{Cluster, create_genesis, create_record, from_millis, from_secs};

fn create_asset(id: u32, code: &str, scale: u8) -> AdminCommand {
    AdminCommand::CreateAsset { id: AssetId(id), code: code.into(), scale }
}

fn create_token(name: &str, secret_byte: u8) -> AdminCommand {
    let secret_hash = [secret_byte; 32];
    AdminCommand::CreateToken(TokenRecord {
        name: name.into(),
        role: Role::Pay,
        secret_hash,
        scope: None,
    })
}

#[test]
fn validates_commands_and_accepts_repetitions() {
    let duplicate_address = NodeRecord { id: NodeId(8), ..create_record(1, 1) };
    let cases = [
        (create_asset(1, "KES", 2), None),
        (create_asset(1, "KES", 3), Some("asset 1 already exists")),
        (create_asset(2, "KES", 2), Some("asset 1 already exists")),
        (create_asset(2, "", 2), Some("asset code has 0 bytes")),
        (create_asset(2, "A\n", 2), Some("control character")),
        (create_asset(2, "UGX", 19), Some("asset scale 19")),
        (create_token("wallet", 1), None),
        (create_token("wallet", 2), Some("already exists")),
        (AdminCommand::RevokeToken { name: "wallet".into() }, None),
        (create_token("wallet", 1), Some("has been revoked")),
        (create_token("wallet", 2), None),
        (AdminCommand::RevokeCertificate { name: "laptop".into() }, None),
        (AdminCommand::AddNode(create_record(8, 3)), Some("row 3 is not below the row count 3")),
        (AdminCommand::AddNode(create_record(1, 2)), Some("node 1 already exists")),
        (AdminCommand::AddNode(duplicate_address), Some("node 1 already exists")),
        (AdminCommand::RemoveNode(NodeId(8)), Some("not in the cluster")),
        (AdminCommand::RemoveNode(NodeId(1)), Some("last node of row 1")),
        (AdminCommand::AddNode(create_record(8, 1)), None),
        (AdminCommand::RemoveNode(NodeId(8)), None),
        (AdminCommand::AddNode(create_record(8, 1)), Some("cannot be reused")),
    ];
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    for (command, expected_error) in cases {
        for node in [NodeId(0), NodeId(2)] {
            match (cluster.execute_command(node, command.clone()), expected_error) {
                (Ok(()), None) => {}
                (Err(error), Some(expected)) if error.contains(expected) => {}
                (result, _) => panic!("{command:?} gave {result:?}, expected {expected_error:?}"),
            }
        }
    }
    let config = cluster.get_config();
    assert_eq!((config.assets.len(), config.tokens.len()), (1, 1));
    assert_eq!(config.revoked_certificates, ["laptop"]);
}

#[test]
fn answers_current_block_requests_in_batches_between_cuts() {
    let mut cluster = Cluster::launch(&create_genesis(16, 3, 12));
    cluster.run_for(from_millis(20));
    cluster.reset_counters();
    for index in 0..1600 {
        cluster.request_current_block(NodeId(index % 16));
    }
    cluster
        .wait_until("all answers", from_millis(20), |cluster| cluster.current_blocks.len() == 1600);
    assert!(cluster.machines[&cluster.get_leader()].write_count <= 4);
}

#[test]
fn a_deposed_leader_answers_no_current_block_request() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    cluster.pause_process(leader);
    cluster.isolate_node(leader);
    cluster.run_for(from_secs(2));
    cluster.resume_process(leader);
    let request = cluster.request_current_block(leader);
    cluster.run_for(from_secs(2));
    assert!(cluster.current_blocks.is_empty());
    cluster.conditions.blocked_links.clear();
    cluster.wait_until("the answer", from_secs(1), |c| c.current_blocks.contains_key(&request));
}

#[test]
fn current_block_requests_cause_no_write() {
    let count_writes = |request_count| {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
        cluster.run_for(from_secs(1));
        cluster.reset_counters();
        for index in 0..200 {
            if index < request_count {
                cluster.request_current_block(NodeId(index % 3));
            }
            cluster.run_for(from_millis(5));
        }
        assert_eq!(cluster.current_blocks.len(), request_count as usize);
        cluster.machines.values().map(|machine| machine.write_count).max().unwrap()
    };
    let (idle_count, write_count) = (count_writes(0), count_writes(190));
    assert!(write_count <= idle_count + 1, "{write_count} writes, and {idle_count} when idle");
}

#[test]
fn a_voter_that_lost_its_disk_does_not_confirm_a_deposed_leader() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    let leader = cluster.get_leader();
    let [emptied_voter, intact_voter] = [1, 2].map(|offset| NodeId((leader.0 + offset) % 3));
    cluster.pause_process(leader);
    cluster.isolate_node(leader);
    cluster.run_for(from_secs(2));
    cluster.crash_machine(emptied_voter);
    cluster.replace_disk(emptied_voter, MemoryDisk::new(0));
    cluster.conditions.blocked_links.clear();
    cluster.isolate_node(intact_voter);
    cluster.start_process(emptied_voter);
    cluster.resume_process(leader);
    cluster.request_current_block(leader);
    cluster.run_for(from_secs(2));
    assert!(cluster.current_blocks.is_empty());
}

#[test]
fn expired_requests_have_no_effect_when_a_partition_ends() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 12));
    cluster.isolate_node(NodeId(2));
    cluster.submit_command(NodeId(2), create_asset(1, "KES", 2));
    cluster.request_current_block(NodeId(2));
    cluster.run_for(from_secs(15));
    cluster.conditions.blocked_links.clear();
    assert_eq!(cluster.execute_command(NodeId(2), create_asset(1, "UGX", 0)), Ok(()));
    assert!(cluster.current_blocks.is_empty());
}

proptest! {
    #[test]
    fn ignores_garbage_messages(
        // The first byte selects the message type.
        messages in prop::collection::vec((0..16u8, prop::collection::vec(0..4u8, 0..80)), 1..100),
    ) {
        let mut cluster = Cluster::launch(&create_genesis(3, 3, 4));
        let (now, leader) = (cluster.now, cluster.get_leader());
        for (message_type, body) in messages {
            // Trailing bytes make it malformed even if the prefix happens to be a message.
            let bytes = Bytes::from([&[message_type], &body[..], &[0xff; 64]].concat());
            let process = cluster.get_machine(leader).process.as_mut().unwrap();
            process.sequencer.handle_message(now, NodeId(1), bytes);
        }
        cluster.wait_for_progress(from_secs(1));
    }
}
