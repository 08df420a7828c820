//! Requests of revoked certificates, and delayed copies of commands, at a node that missed a change.

use std::time::Duration;

use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::{
    BlockSelector, Query, REVOCATION_LEASE, Rejection, Request, Response,
};
use mergeledger_protocol::config::{AdminCommand, CertificateRecord, TokenRecord};
use mergeledger_simulator::{Call, Cluster, ClusterParameters, NodeAction};
use mergeledger_types::{BlockNumber, NodeId, Operation, Principal, Role, Scope};

use crate::ledger::both_settings::run_scenario;
use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE};

const STALE_NODE: NodeId = NodeId(1);
const OTHER_NODE: NodeId = NodeId(2);
const REVOKED: Option<Response> = Some(Response::Rejected(Rejection::Revoked));
const UNAVAILABLE: Option<Response> = Some(Response::Rejected(Rejection::Unavailable));

/// Returns once `certificate revoke` would.
fn revoke_certificate(ledger: &mut Ledger) {
    let command = AdminCommand::RevokeCertificate { name: "leaked".into() };
    ledger.cluster.run_command(ledger.client, command);
    ledger.cluster.run_for(REVOCATION_LEASE);
}

fn create_leaked_principal() -> Principal {
    Principal::Client { name: "leaked".into(), role: Role::Admin }
}

fn send_leaked_request(ledger: &mut Ledger, request: Request) -> Option<Response> {
    ledger
        .cluster
        .send_requests_as(&create_leaked_principal(), vec![(STALE_NODE, request)])
        .remove(0)
}

fn send_request(ledger: &mut Ledger, node: NodeId, request: &Request) -> Option<Response> {
    ledger.cluster.send_requests(vec![(node, request.clone())]).remove(0)
}

fn create_token_command(secret_byte: u8) -> AdminCommand {
    let secret_hash = [secret_byte; 32];
    AdminCommand::CreateToken(TokenRecord {
        name: "shop".into(),
        role: Role::Admin,
        secret_hash,
        scope: None,
    })
}

fn heal_faults(ledger: &mut Ledger) {
    ledger.cluster.heal_faults();
    ledger.cluster.wait_until_healthy();
    ledger.cluster.run_for(Duration::from_secs(1));
}

#[test]
fn command_of_a_revoked_certificate_has_no_effect_when_a_partition_ends() {
    run_scenario(3, |ledger| {
        ledger.isolate_node(STALE_NODE);
        revoke_certificate(ledger);
        send_leaked_request(ledger, Request::Administer(create_token_command(1)));
        heal_faults(ledger);
        assert_eq!(ledger.cluster.get_config().tokens, []);
    });
}

#[test]
fn partitioned_node_answers_no_read_of_a_revoked_certificate() {
    run_scenario(3, |ledger| {
        let shard = ledger.cluster.get_config().get_shard_count().get_account_shard(ACCOUNTS[0]);
        let (block, query) =
            (BlockSelector::AtLeast(BlockNumber(0)), Query::ReadAccounts(ACCOUNTS[..1].into()));
        let request = Request::Query { shard, block, query };
        let response = send_leaked_request(ledger, request.clone());
        assert!(matches!(response, Some(Response::Answer { .. })), "{response:?}");
        ledger.isolate_node(STALE_NODE);
        revoke_certificate(ledger);
        assert_eq!(send_leaked_request(ledger, request), UNAVAILABLE);
    });
}

#[test]
fn copy_of_a_command_has_no_effect_after_a_later_change_also_under_a_new_leader() {
    let set_indexer = |address: &str| AdminCommand::SetIndexer { address: Some(address.into()) };
    run_scenario(3, |ledger| {
        ledger.cluster.run_command(ledger.client, create_token_command(1));
        let base_version = ledger.cluster.get_config().version;
        let requests = [
            AdminCommand::RevokeToken { name: "shop".into() },
            set_indexer("old:1"),
            AdminCommand::DeclareNodeLost(STALE_NODE),
        ]
        .map(|command| Request::AdministerAt { command, base_version });
        for request in &requests {
            assert_eq!(send_request(ledger, OTHER_NODE, request), Some(Response::Administered));
        }
        ledger.cluster.run_command(ledger.client, create_token_command(2));
        ledger.cluster.run_command(ledger.client, set_indexer("new:1"));
        for restarted_node in [STALE_NODE, ledger.cluster.find_leader().unwrap()] {
            ledger.cluster.apply_to_node(restarted_node, NodeAction::Kill);
            ledger.cluster.run_for(Duration::from_secs(1));
            ledger.cluster.apply_to_node(restarted_node, NodeAction::Start);
            heal_faults(ledger);
            for request in &requests {
                let response = send_request(ledger, STALE_NODE, request);
                assert_eq!(response, Some(Response::CommandOutdated), "{request:?}");
            }
        }
        let config = ledger.cluster.get_config();
        let addresses = Vec::from_iter(config.indexers.iter().map(|record| &record.address[..]));
        assert_eq!((config.tokens.len(), addresses), (1, vec!["new:1"]));
    });
}

/// Clients of protocol 3 send no version.
#[test]
fn resumed_node_drops_an_abandoned_command_without_a_version() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(STALE_NODE, NodeAction::Pause);
        let request = Request::Administer(AdminCommand::RevokeToken { name: "shop".into() });
        assert_eq!(send_request(ledger, STALE_NODE, &request), None);
        ledger.cluster.run_command(ledger.client, create_token_command(2));
        heal_faults(ledger);
        assert_eq!(ledger.cluster.get_config().tokens.len(), 1);
    });
}

#[test]
fn node_does_not_call_the_certificate_of_an_unknown_node_revoked() {
    run_scenario(3, |ledger| {
        let requests = vec![(STALE_NODE, Request::GetCurrentBlock)];
        let responses = ledger.cluster.send_requests_as(&Principal::Node(NodeId(9)), requests);
        assert_eq!(responses, [UNAVAILABLE]);
    });
}

#[test]
fn starting_node_learns_the_revocations_before_it_gives_its_configuration() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(STALE_NODE, NodeAction::Kill);
        revoke_certificate(ledger);
        ledger.cluster.apply_to_node(STALE_NODE, NodeAction::Start);
        assert_eq!(send_leaked_request(ledger, Request::GetConfig), REVOKED);
    });
}

/// Operators need the rest of the status when the quorum is lost, which looks the same to the node.
#[test]
fn partitioned_node_gives_a_revoked_certificate_a_status_without_account_data() {
    let count_hot_accounts =
        |ledger: &mut Ledger| match send_leaked_request(ledger, Request::GetStatus) {
            Some(Response::Status(status)) => status.hottest_accounts.len(),
            response => panic!("expected a status, got {response:?}"),
        };
    let has_hot_accounts =
        |cluster: &Cluster| !cluster.get_status(STALE_NODE).unwrap().hottest_accounts.is_empty();
    run_scenario(3, |ledger| {
        // This confirms the revocations for one lease.
        send_leaked_request(ledger, Request::GetCurrentBlock);
        let payments = (0..50).map(|_| ledger.create_payment()).collect();
        ledger.decide_operations(payments);
        assert!(ledger.cluster.run_until(Duration::from_secs(1), has_hot_accounts));
        assert!(count_hot_accounts(ledger) > 0);
        ledger.isolate_node(STALE_NODE);
        revoke_certificate(ledger);
        assert!(has_hot_accounts(&ledger.cluster));
        assert_eq!(count_hot_accounts(ledger), 0);
    });
}

/// known-27
#[test]
#[should_panic(expected = "a revoked certificate has got the configuration")]
fn known_bug_partitioned_node_gives_a_revoked_certificate_no_configuration() {
    let ledger = &mut Ledger::new(ClusterParameters::new(3, 3, 1, 0), 0);
    ledger.isolate_node(STALE_NODE);
    revoke_certificate(ledger);
    let response = send_leaked_request(ledger, Request::GetConfig);
    let has_config = matches!(response, Some(Response::Config(_)));
    assert!(!has_config, "a revoked certificate has got the configuration");
}

/// Has a node accept a payment of `principal` while its shard lacks a majority, and the sequencer has one.
fn submit_to_halted_shard(ledger: &mut Ledger, principal: &Principal) -> Operation {
    let (payment, config) = (ledger.create_payment(), ledger.cluster.get_config().clone());
    let shard = config.get_shard_count().get_payment_shard(payment.id);
    let [writer, siblings @ ..] = &config.shards[usize::from(shard.0)].replicas[..] else {
        panic!("shard {shard} has no replica");
    };
    ledger.cluster.send_requests_as(principal, vec![(*writer, Request::GetCurrentBlock)]);
    siblings.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Pause));
    let request = ledger.create_submit_request(payment.clone());
    let responses = ledger.cluster.send_requests_as(principal, vec![(*writer, request)]);
    assert_eq!(responses, [None]);
    payment
}

fn record_leaked_certificate(ledger: &mut Ledger, scope: Option<Scope>) -> Principal {
    let record = CertificateRecord { name: "leaked".into(), role: Role::Admin, scope };
    ledger.cluster.run_command(ledger.client, AdminCommand::RecordCertificate(record.clone()));
    ledger.cluster.run_for(Duration::from_secs(1));
    record.get_principal()
}

/// Ends the halt, and requires that `payment` has left its ID to a valid credential.
fn assert_payment_is_dropped(ledger: &mut Ledger, payment: &Operation) {
    heal_faults(ledger);
    ledger.cluster.run_for(Duration::from_secs(10));
    let balance = ledger.read_balance(1);
    assert_eq!(balance, OPENING_BALANCE, "the payment has committed after its credential's end");
    ledger.commit_operation(payment);
    assert_eq!(ledger.read_balance(1), OPENING_BALANCE + 1);
}

/// clients-12
#[test]
fn accepted_payment_does_not_commit_after_its_revocation() {
    run_scenario(6, |ledger| {
        let principal = record_leaked_certificate(ledger, None);
        let payment = submit_to_halted_shard(ledger, &principal);
        revoke_certificate(ledger);
        assert_payment_is_dropped(ledger, &payment);
    });
}

/// The history's check requires the actor of the valid client. A restarted sibling executes or copies the blocks.
#[test]
fn copy_of_a_revoked_certificates_payment_commits_once_for_a_valid_client() {
    run_scenario(6, |ledger| {
        let principal = record_leaked_certificate(ledger, None);
        let payment = submit_to_halted_shard(ledger, &principal);
        revoke_certificate(ledger);
        ledger.cluster.start_call(ledger.client, Call::Submit(vec![payment.clone()]));
        ledger.cluster.heal_faults();
        ledger.run_load(Duration::from_millis(250 * (ledger.seed + 1)));
        ledger.cluster.apply_to_node(NodeId(1 + ledger.seed as u32 % 6), NodeAction::Kill);
        heal_faults(ledger);
        ledger.commit_operation(&payment);
        assert_eq!(ledger.read_balance(1), OPENING_BALANCE + 1);
    });
}

#[test]
fn accepted_payment_does_not_commit_after_its_certificate_has_expired() {
    run_scenario(6, |ledger| {
        let expires_at_micros = Some(ledger.cluster.get_unix_micros() + 30_000_000);
        let scope = Scope { expires_at_micros, ..Role::Admin.into() };
        let principal = record_leaked_certificate(ledger, Some(scope));
        let payment = submit_to_halted_shard(ledger, &principal);
        ledger.cluster.run_for(Duration::from_secs(30));
        assert_payment_is_dropped(ledger, &payment);
    });
}

/// clients-12. Release 0.1.0 recorded no certificate, so its operations have no actor.
#[test]
#[should_panic(expected = "the payment has committed after its credential's end")]
fn known_bug_accepted_payment_of_an_unrecorded_certificate_does_not_commit_after_its_revocation() {
    let ledger = &mut Ledger::new(ClusterParameters::new(6, 3, 6, 0), 0);
    let payment = submit_to_halted_shard(ledger, &create_leaked_principal());
    revoke_certificate(ledger);
    assert_payment_is_dropped(ledger, &payment);
}

/// A gateway's token lease covers only the second after a barrier, which may be long after a cut.
#[test]
fn node_holds_a_batch_between_slow_cuts_but_not_once_they_halt() {
    run_scenario(3, |ledger| {
        let replayed_payment = ledger.create_payment();
        ledger.commit_operation(&replayed_payment);
        let request = ledger.create_submit_request(replayed_payment);
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.cluster.run_for(Duration::from_secs(5));
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::SetDiskDelay(Duration::from_secs(2)));
        ledger.cluster.run_for(Duration::from_secs(15));
        let is_lagging = |cluster: &Cluster| !cluster.get_status(OTHER_NODE).unwrap().is_serving;
        // The delays are random, so the cuts are sometimes steady.
        let mut held_count = 0;
        for _ in 0..30 {
            ledger.cluster.run_for(REVOCATION_LEASE * 2);
            assert!(ledger.cluster.run_until(Duration::from_secs(60), is_lagging));
            held_count += u32::from(send_request(ledger, OTHER_NODE, &request) != UNAVAILABLE);
        }
        assert!(held_count >= 15, "the lagging node held {held_count} of 30 batches");

        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Pause);
        ledger.cluster.run_for(Duration::from_secs(15));
        assert_eq!(send_request(ledger, OTHER_NODE, &request), UNAVAILABLE);
    });
}

/// The node reads the cuts from before its partition when it resumes, so they seem recent.
#[test]
fn resumed_node_takes_no_batch_of_a_revoked_certificate() {
    run_scenario(3, |ledger| {
        let payments = [ledger.create_payment(), ledger.create_payment()];
        ledger.decide_operations(payments[..1].to_vec());
        let expected_balance = ledger.read_balance(0);
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.apply_to_node(STALE_NODE, NodeAction::Pause);
        ledger.cluster.run_for(Duration::from_secs(1));
        ledger.isolate_node(STALE_NODE);
        revoke_certificate(ledger);
        ledger.cluster.apply_to_node(STALE_NODE, NodeAction::Resume);
        ledger.cluster.run_for(Duration::from_millis(20));
        let requests = payments.map(|payment| {
            let shard = ledger.cluster.get_config().get_shard_count().get_payment_shard(payment.id);
            let mut batch = Vec::new();
            encode_batches(&[payment].into_iter().collect(), &mut batch);
            (STALE_NODE, Request::Submit { shard, batch: batch.into() })
        });
        let responses =
            ledger.cluster.send_requests_as(&create_leaked_principal(), requests.into());
        // The node may hold a batch until it has learned of the revocation.
        assert!(responses.iter().all(|it| it.is_none() || *it == UNAVAILABLE), "{responses:?}");
        heal_faults(ledger);
        assert_eq!(ledger.read_balance(0), expected_balance);
    });
}
