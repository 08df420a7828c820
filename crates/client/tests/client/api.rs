//! The asynchronous API, over real connections.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use futures_util::future::join_all;
use mergeledger_client::{
    AdminCommand, Client, ClientError, ClientOptions, Consistency, FeedPosition, Profile,
    Rejection, SubmitResult,
};
use mergeledger_types::{
    AccountId, Action, AssetId, BlockNumber, Denial, NodeId, OperationTable, PaymentId, Role,
    Settlement, SettlementAction,
};
use tokio::time::{sleep, timeout};

use crate::fake_cluster::Fault;
use crate::fake_ledger::{
    ACCOUNT_COUNT, DEFERRED_AMOUNT, REFUSED_AMOUNT, SHARD_COUNT, create_transfer, create_transfers,
};
use crate::fake_server::FakeServer;

async fn connect_with_defaults(profile: &Profile) -> Result<Client, ClientError> {
    Client::connect(profile, ClientOptions::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_callers_read_their_own_payments() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let run_caller = |id| {
        let client = client.clone();
        tokio::spawn(async move {
            let outcome = client.submit(create_transfer(id, 1)).await.get_outcome().unwrap();
            let snapshot = client
                .read_accounts(&[AccountId(1), AccountId(2)], Consistency::Session)
                .await
                .unwrap();
            assert!(snapshot.block >= outcome.get_block());
            let stored =
                client.find_payments(&[PaymentId(id)], Consistency::Session).await.unwrap();
            assert_eq!(stored[0].as_ref().unwrap().outcome, outcome);
        })
    };
    join_all((0..500).map(run_caller)).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn new_client_recognizes_a_replay_despite_a_failover() {
    let server = FakeServer::start().await;
    let first_result = server.connect_client().await.submit(create_transfer(1, 1)).await;
    let client = server.connect_client().await;
    server.stop_node(NodeId(1));
    assert_eq!(
        client.submit(create_transfer(1, 1)).await,
        SubmitResult::Decided { outcome: first_result.get_outcome().unwrap(), is_replay: true }
    );
    assert!(client.get_statistics().resent_operation_count > 0);
}

#[tokio::test]
async fn role_comes_from_the_certificate() {
    let server = FakeServer::start().await;
    let client = connect_with_defaults(&server.create_profile(Role::Read)).await.unwrap();
    assert_eq!(
        client.submit(create_transfer(1, 1)).await,
        SubmitResult::Forbidden(Denial::Action(Action::Transfer))
    );
}

#[tokio::test]
async fn other_cluster_or_version_is_an_error_without_retries() {
    let (server, newer_server) = (
        FakeServer::start().await,
        FakeServer::start_with_version(mergeledger_types::ProtocolVersions::from_version(u16::MAX))
            .await,
    );
    let newer_profile = newer_server.create_profile(Role::Pay);
    let mixed_profile = Profile {
        credentials: newer_profile.credentials.clone(),
        ..server.create_profile(Role::Pay)
    };
    for (profile, expected_text) in
        [(mixed_profile, "another cluster"), (newer_profile, "no protocol version in common")]
    {
        let error = connect_with_defaults(&profile).await.err().unwrap();
        assert!(
            matches!(error, ClientError::Incompatible { .. })
                && error.to_string().contains(expected_text),
            "{error}"
        );
    }
}

#[tokio::test]
async fn stopped_nodes_are_bypassed_and_a_stopped_cluster_is_an_error() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let mut stream = client.submit_streaming(create_transfers(0..1000));
    sleep(Duration::from_millis(10)).await;
    server.stop_node(NodeId(1));
    let mut indices = Vec::new();
    while let Some(results) = stream.next_results().await {
        indices.extend(
            results.iter().filter(|entry| entry.1.get_outcome().is_some()).map(|entry| entry.0),
        );
    }
    indices.sort_unstable();
    assert!(indices.into_iter().eq(0..1000));

    let statuses = server.connect_client().await.get_node_statuses().await;
    let nodes: Vec<_> =
        statuses.into_iter().map(|(_, status)| status.map(|status| status.node)).collect();
    assert_eq!(nodes, [Err(ClientError::NodeUnreachable(NodeId(1))), Ok(NodeId(2)), Ok(NodeId(3))]);

    server.stop_node(NodeId(2));
    server.stop_node(NodeId(3));
    let error = connect_with_defaults(&server.create_profile(Role::Pay)).await.err().unwrap();
    assert!(matches!(error, ClientError::NoSeedReachable(_)), "{error}");
}

#[tokio::test]
async fn close_ends_pending_calls_and_calls_that_wait_for_capacity() {
    let server = FakeServer::start().await;
    let options =
        ClientOptions { max_pending_count: 600, timeout: Duration::MAX, ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Pay), options).await.unwrap();
    server.lock_cluster().is_stalled = true;
    let close_later = async {
        sleep(Duration::from_millis(100)).await;
        client.close().await;
    };
    let (results, ()) = tokio::join!(
        join_all((0..1000).map(|id| client.submit(create_transfer(id, 1)))),
        close_later
    );
    assert_eq!(results, vec![SubmitResult::Unknown; 1000]);
    assert_eq!(client.get_current_block().await, Err(ClientError::Closed));
}

/// libraries-7
#[tokio::test]
async fn resend_keeps_unknown_if_an_earlier_attempt_may_get_another_result() {
    let server = FakeServer::start().await;
    let void = Settlement::new(PaymentId(1), PaymentId(2), SettlementAction::Void);
    let operations = OperationTable::from_iter([void.into_operation()]);
    let (first_client, client) = (server.connect_client().await, server.connect_client().await);
    server.lock_cluster().is_stalled = true;
    let close_later = async {
        sleep(Duration::from_millis(100)).await;
        first_client.close().await;
    };
    let (mut results, ()) =
        tokio::join!(first_client.submit_batch(operations.clone()), close_later);
    assert_eq!(results.get_result(0), SubmitResult::Unknown);
    server.lock_cluster().is_stalled = false;

    assert_eq!(client.resend_unknown(&operations, &mut results).await, 1);
    assert_eq!(results.get_unknown_cause(), Some(&ClientError::ParentNotFoundAfterRetry));
    let reader = client.create_caller_with_role(Role::Read);
    assert_eq!(reader.resend_unknown(&operations, &mut results).await, 1);
    let cause = results.get_unknown_cause();
    assert!(matches!(cause, Some(ClientError::Rejected(Rejection::Forbidden(_)))), "{cause:?}");
}

#[tokio::test]
async fn resend_replaces_only_unknown_results() {
    let server = FakeServer::start().await;
    let amounts = [(1, 0), (2, REFUSED_AMOUNT), (3, 0), (4, 1)];
    let operations =
        OperationTable::from_iter(amounts.map(|(id, amount)| create_transfer(id, amount)));
    let closed_client = server.connect_client().await;
    let mut results = closed_client.submit_batch(operations.clone()).await;
    let expected: Vec<_> = results.iter_results().map(|result| result.get_outcome()).collect();
    closed_client.close().await;
    assert_eq!(closed_client.resend_unknown(&operations, &mut results).await, 0);

    results = closed_client.submit_batch(operations.clone()).await;
    assert_eq!(results.get_result(3), SubmitResult::Unknown);
    assert_eq!(results.get_unknown_cause(), Some(&ClientError::Closed));
    assert_eq!(server.connect_client().await.resend_unknown(&operations, &mut results).await, 0);
    assert_eq!(results.get_unknown_cause(), None);
    assert!(results.iter_results().map(|result| result.get_outcome()).eq(expected));
}

#[tokio::test]
async fn full_client_sheds_streams_and_delays_batches() {
    let server = FakeServer::start().await;
    let options = ClientOptions { max_pending_count: 100, ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Pay), options).await.unwrap();
    let _accepted = client.submit_streaming(create_transfers(0..100));
    let mut shed = client.submit_streaming(create_transfers(100..101));
    assert_eq!(shed.next_results().await, Some(vec![(0, SubmitResult::Unknown)]));
    assert_eq!(shed.get_unknown_cause(), Some(&Rejection::Overloaded.into()));
    let delayed = client.submit_batch(create_transfers(200..500)).await;
    assert!(delayed.iter_results().all(|result| result.get_outcome().is_some()));
    assert_eq!(server.lock_cluster().ledger.operations.len(), 400);
}

#[tokio::test]
async fn pending_reads_leave_the_capacity_for_operations() {
    let server = FakeServer::start().await;
    let options = ClientOptions { max_pending_count: 100, ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Pay), options).await.unwrap();
    let ids = Vec::from_iter((0..100).map(mergeledger_types::AccountId));
    let mut read = Box::pin(client.read_accounts(&ids, Consistency::Current));
    assert!(futures_util::FutureExt::now_or_never(&mut read).is_none());
    let results = client.submit_streaming(create_transfers(0..100)).next_results().await;
    assert!(results.unwrap()[0].1.get_outcome().is_some());
}

#[tokio::test]
async fn only_operations_without_a_result_count_as_pending() {
    let server = FakeServer::start().await;
    let options = ClientOptions { max_pending_count: 100, ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Pay), options).await.unwrap();
    let mut operations = create_transfers(1..100);
    operations.push_operation(create_transfer(0, DEFERRED_AMOUNT));
    let (mut stream, mut result_count) = (client.submit_streaming(operations), 0);
    while result_count < 99 {
        result_count += stream.next_results().await.unwrap().len();
    }
    let results = client.submit_streaming(create_transfers(101..200)).next_results().await;
    assert!(results.unwrap()[0].1.get_outcome().is_some());
}

#[tokio::test]
async fn scan_returns_each_account_once_across_a_failover() {
    let server = FakeServer::start().await;
    let mut scan = server.connect_client().await.scan_accounts(Consistency::Session).await.unwrap();
    let mut accounts = scan.next_page().await.unwrap().unwrap();
    server.stop_node(NodeId(2));
    server.wait_for_blocks(10).await;
    while let Some(page) = scan.next_page().await.unwrap() {
        accounts.extend(page);
    }
    accounts.sort_by_key(|account| account.id);
    let expected = (0..ACCOUNT_COUNT).map(|id| (id, scan.get_block().0 as i64));
    assert!(accounts.iter().map(|account| (account.id.0, account.balance)).eq(expected));
}

#[tokio::test]
async fn feed_is_gap_free_and_ordered_by_block_then_shard() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let mut live_feed = client.export_payments(BlockNumber(0), None);
    for ids in [0..40, 40..41, 41..80, 80..120] {
        client
            .submit_batch(
                ids.map(|id| create_transfer(id, REFUSED_AMOUNT + id as u64 % 2)).collect(),
            )
            .await;
    }
    let mut expected: Vec<_> = server.lock_cluster().ledger.operations.values().cloned().collect();
    expected.sort_by_key(|stored| {
        (stored.outcome.get_block(), SHARD_COUNT.get_payment_shard(stored.operation.id))
    });

    let mut bounded_feed = client.export_payments(BlockNumber(1), client.get_newest_block());
    for feed in [&mut live_feed, &mut bounded_feed] {
        let mut actual = Vec::new();
        while actual.len() < expected.len() {
            for decided in feed.next_blocks().await.unwrap().unwrap() {
                actual.extend(
                    (0..decided.operations.len()).map(|index| decided.get_stored_operation(index)),
                );
            }
        }
        assert_eq!(actual, expected);
    }
    assert_eq!(bounded_feed.next_blocks().await, Ok(None));
}

#[tokio::test]
async fn feed_times_out_only_if_no_shard_makes_progress() {
    let server = FakeServer::start().await;
    server.wait_for_blocks(2).await;
    let options = ClientOptions { timeout: Duration::from_secs(3), ..Default::default() };
    let client = Client::connect(&server.create_profile(Role::Read), options).await.unwrap();
    server.lock_cluster().readable_shard_count = 0;
    let mut feed = client.export_payments(BlockNumber(1), Some(BlockNumber(1)));
    assert_eq!(feed.next_blocks().await, Err(ClientError::Timeout));
    let release_shards = async {
        for _ in SHARD_COUNT.iter_shards() {
            sleep(Duration::from_millis(400)).await;
            server.lock_cluster().readable_shard_count += 1;
        }
    };
    assert_eq!(tokio::join!(feed.next_blocks(), release_shards).0, Ok(None));
}

#[tokio::test]
async fn feed_fetches_a_bounded_number_of_pages_ahead() {
    let server = FakeServer::start().await;
    server.wait_for_blocks(20).await;
    let mut feed = server.connect_client().await.export_payments(BlockNumber(1), None);
    feed.next_range().await.unwrap();
    let expected_count = 3 * SHARD_COUNT.to_usize();
    let wait_for_prefetch = async {
        while server.lock_cluster().export_count < expected_count {
            server.wait_for_blocks(1).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_prefetch).await.unwrap();
    server.wait_for_blocks(5).await;
    assert_eq!(server.lock_cluster().export_count, expected_count);
}

#[tokio::test]
async fn page_readers_of_one_block_share_one_fetch() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let block = client.submit(create_transfer(1, 1)).await.get_outcome().unwrap().get_block();
    let read_page = |_| client.read_feed_page(FeedPosition::from_block(block), 1, Duration::ZERO);
    for page in join_all((0..100).map(read_page)).await {
        assert_eq!(page.unwrap().operations[0].0.operation, create_transfer(1, 1));
    }
    assert_eq!(server.lock_cluster().export_count, SHARD_COUNT.to_usize());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn busy_threads_use_further_connections_and_read_their_own_payments() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    client.submit(create_transfer(0, 1)).await;
    let initial_count = server.count_connections(NodeId(1));
    // Invalid operations load only the client.
    let invalid_operations: OperationTable = (0..20_000).map(|id| create_transfer(id, 0)).collect();
    let run_caller = |id| {
        let (client, mut operations) = (client.clone(), invalid_operations.clone());
        tokio::spawn(async move {
            (0..20).for_each(|_| drop(client.submit_streaming(operations.clone())));
            operations.push_operation(create_transfer(id, 1));
            let result = client.submit_batch(operations).await.iter_results().last().unwrap();
            let ids = Vec::from_iter((0..ACCOUNT_COUNT).map(AccountId));
            let snapshot = client.read_accounts(&ids, Consistency::Session).await.unwrap();
            assert!(snapshot.block >= result.get_outcome().unwrap().get_block());
        })
    };
    let has_further_connection = || server.count_connections(NodeId(1)) > initial_count;
    for round in (1..200).take_while(|&round| round < 10 || !has_further_connection()) {
        join_all((4 * round..4 * round + 4).map(run_caller))
            .await
            .into_iter()
            .for_each(Result::unwrap);
    }
    assert_eq!(has_further_connection(), std::thread::available_parallelism().unwrap().get() > 1);
}

#[tokio::test]
async fn feed_does_not_wait_for_a_last_block_in_the_future() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let outcome = client.submit(create_transfer(1, 1)).await.get_outcome().unwrap();
    let mut feed = client.export_payments(BlockNumber(1), Some(BlockNumber(1_000_000)));
    assert_eq!(feed.next_blocks().await.unwrap().unwrap()[0].block, outcome.get_block());
}

#[tokio::test]
async fn feed_ends_at_a_last_block_that_its_client_has_not_seen() {
    let server = FakeServer::start().await;
    let writer = server.connect_client().await;
    let mut blocks = Vec::new();
    for id in 0..12 {
        blocks.push(writer.submit(create_transfer(id, 1)).await.get_outcome().unwrap().get_block());
    }
    for (index, &last_block) in blocks.iter().enumerate() {
        let reader = server.connect_client().await;
        let mut feed = reader.export_payments(BlockNumber(1), Some(last_block));
        let mut actual = Vec::new();
        while let Some(decided_blocks) = feed.next_blocks().await.unwrap() {
            actual.extend(decided_blocks.iter().map(|decided| decided.block));
        }
        assert_eq!((&actual[..], feed.get_next_block()), (&blocks[..=index], last_block + 1));
    }
}

#[tokio::test]
async fn audit_reports_divergence_and_supply_errors_but_tolerates_a_stopped_node() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    server.stop_node(NodeId(3));
    let report = client.audit().await.unwrap();
    assert!(report.ok, "{report:?}");
    assert_eq!(report.unreachable_nodes, [NodeId(3)]);
    assert_eq!((report.assets[0].account_count, report.assets[0].minted), (ACCOUNT_COUNT, 120));

    server.lock_cluster().faults.insert(NodeId(2), Fault::Diverged);
    server.lock_cluster().ledger.supply_error = 1;
    let report = client.audit().await.unwrap();
    assert_eq!((report.ok, report.problems.len()), (false, 13));
    assert_eq!(report.problems[0], "shard 0: node 2 disagrees with node 1");
    assert_eq!(
        report.problems[12],
        "asset 1: balances sum to 96, but 120 was minted and 36 was burned"
    );
}

#[tokio::test]
async fn audit_reports_held_amounts_that_differ_from_the_open_holds() {
    let server = FakeServer::start().await;
    server.lock_cluster().ledger.held_error = 1;
    let report = server.connect_client().await.audit().await.unwrap();
    assert_eq!(
        report.problems,
        ["asset 1: accounts hold 36, but the remainders of open holds sum to 24"]
    );
}

#[tokio::test]
async fn history_audit_names_the_block_that_differs_within_the_local_histories() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    let last_block = BlockNumber(90);
    server.lock_cluster().finished_block = last_block;
    let audit = async || client.audit_histories(None, last_block).await.unwrap();
    assert_eq!(
        audit().await,
        mergeledger_client::HistoryAuditReport {
            first_block: BlockNumber(1),
            ..Default::default()
        }
    );

    server.lock_cluster().ledger.deleted_blocks =
        [(1, BlockNumber(50)), (2, BlockNumber(20))].into();
    assert_eq!(
        audit().await,
        mergeledger_client::HistoryAuditReport {
            first_block: BlockNumber(21),
            ..Default::default()
        }
    );

    server.lock_cluster().ledger.diverged_blocks = [(3, BlockNumber(23))].into();
    let report = audit().await;
    assert_eq!(report.problems.len(), SHARD_COUNT.to_usize());
    assert_eq!(report.problems[0], "shard 0: node 3 has other outcomes than node 2 in block 23");
}

#[tokio::test]
async fn administration_updates_the_cached_configuration() {
    let server = FakeServer::start().await;
    let client = server.connect_client().await;
    client
        .administer(AdminCommand::CreateAsset { id: AssetId(2), code: "XTS".into(), scale: 2 })
        .await
        .unwrap();
    assert_eq!(client.get_cached_config().assets[0].code, "XTS");
    let result = client.administer(AdminCommand::RemoveNode(NodeId(9))).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::Invalid(_)))));
}

#[tokio::test]
async fn profile_is_private_and_round_trips() {
    let server = FakeServer::start().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("profile.toml");
    server.create_profile(Role::Pay).save(&path).unwrap();
    assert_eq!(std::fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    connect_with_defaults(&Profile::load(&path).unwrap()).await.unwrap();

    std::fs::write(&path, "private_key_pem = \"secret").unwrap();
    let message = Profile::load(&path).unwrap_err().to_string();
    assert!(message.contains("profile.toml") && !message.contains("secret"), "{message}");
}
