//! No request of a client stops a node or changes the ledger by being malformed.

use mergeledger_protocol::client::{
    BlockSelector, MAX_READ_KEY_COUNT, OperationResult, Query, Rejection, Request, Response,
};
use mergeledger_simulator::ClusterParameters;
use mergeledger_types::{AccountId, BlockNumber, NodeId, PaymentId, ShardId};

use crate::ledger::both_settings::run_scenario;
use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE, create_leg};

#[test]
fn queries_with_extreme_arguments_are_answered_or_rejected() {
    run_scenario(3, |ledger| {
        let blocks = [0, 1, ledger.cluster.get_last_cut_block().0, u64::MAX].map(BlockNumber);
        let mut queries = vec![
            Query::PinBlock,
            Query::Summarize,
            Query::ReadAccounts(Vec::new()),
            Query::ReadAccounts([ACCOUNTS, ACCOUNTS, [AccountId(u64::MAX); 4]].concat()),
            Query::ReadAccounts(vec![AccountId(0); 20_000]),
            Query::FindPayments(Vec::new()),
            Query::FindPayments([0, 1, 1, 2, 3, 4, u128::MAX].map(PaymentId).to_vec()),
        ];
        queries.extend([1, 1 << 32, u64::MAX].map(|cursor| Query::ScanAccounts { cursor }));
        queries.extend(blocks.map(|first_block| Query::ExportPayments {
            first_block,
            accounts: Vec::new(),
            operation_limit: u32::MAX,
        }));
        let selectors = [blocks.map(BlockSelector::AtLeast), blocks.map(BlockSelector::Exactly)];
        for block in selectors.concat() {
            let requests = [0, 1, 6, u16::MAX].map(ShardId).into_iter().flat_map(|shard| {
                let create_request =
                    move |query| (NodeId(1), Request::Query { shard, block, query });
                queries.iter().cloned().map(create_request)
            });
            assert!(ledger.cluster.send_requests(requests.collect()).iter().all(Option::is_some));
        }
    });
}

#[test]
fn truncated_or_extended_batch_is_rejected() {
    run_scenario(3, |ledger| {
        let payment = ledger.create_payment();
        let Request::Submit { shard, batch } = ledger.create_submit_request(payment) else {
            unreachable!()
        };
        let mut batches: Vec<_> = (0..batch.len()).map(|length| batch.slice(..length)).collect();
        batches.extend([[&batch[..], &[0]].concat().into(), vec![u8::MAX; 64].into()]);
        let requests =
            batches.into_iter().map(|batch| (NodeId(1), Request::Submit { shard, batch }));
        for response in ledger.cluster.send_requests(requests.collect()) {
            assert!(matches!(response, Some(Response::Rejected(Rejection::Invalid(_)))));
        }
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE);
    });
}

#[test]
fn invalid_batch_affects_no_other_batch_of_its_id_check() {
    // The history lacks these payments, so the run cannot be verified.
    let mut ledger = Ledger::new(ClusterParameters::new(3, 3, 6, 0), 0);
    let shard_count = ledger.cluster.get_config().get_shard_count();
    let mut payments = std::iter::repeat_with(|| ledger.create_payment())
        .filter(|payment| shard_count.get_payment_shard(payment.id) == ShardId(0));
    let [repeat, first, mut invalid, last] = [(); 4].map(|()| payments.next().unwrap());
    invalid.body = create_leg(0, 0, 1).into();
    let outcome = ledger.commit_operation(&repeat);
    let requests = [first, invalid, repeat, last]
        .map(|payment| (NodeId(1), ledger.create_submit_request(payment)));
    let responses = ledger.cluster.send_requests(requests.into());
    let get_exceptions = |index: usize| match &responses[index] {
        Some(Response::Executed { exceptions, .. }) => exceptions.clone(),
        other => panic!("response {index} is {other:?}"),
    };
    assert!(matches!(responses[1], Some(Response::Rejected(Rejection::Invalid(_)))));
    let replay = vec![(0, OperationResult::Replayed(outcome))];
    assert_eq!([0, 2, 3].map(get_exceptions), [vec![], replay, vec![]]);
    assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 3);
}

#[test]
fn burst_of_unmetered_requests_is_limited_until_the_next_poll() {
    run_scenario(3, |ledger| {
        // 16,384 operations in constant columns, each with the invalid amount 0.
        let batch = [&[0x80, 0x80, 1, 0x80, 0x80, 1][..], &[0; 12]].concat().into();
        let submission = Request::Submit { shard: ShardId(0), batch };
        for request in [Request::GetConfig, Request::GetStatus, submission] {
            let mut count_handled_requests = |request_count| {
                let requests = vec![(NodeId(1), request.clone()); request_count];
                let responses = ledger.cluster.send_requests(requests).into_iter().flatten();
                responses
                    .filter(|response| *response != Response::Rejected(Rejection::Overloaded))
                    .count()
            };
            assert_eq!(count_handled_requests(2000), 256, "{request:?}");
            assert_eq!(count_handled_requests(1), 1, "{request:?}");
        }
    });
}

#[test]
fn export_filter_above_the_key_limit_is_rejected() {
    run_scenario(3, |ledger| {
        let accounts = vec![AccountId(0); MAX_READ_KEY_COUNT + 1];
        let query = Query::ExportPayments {
            first_block: BlockNumber(1),
            accounts,
            operation_limit: u32::MAX,
        };
        let block = BlockSelector::AtLeast(BlockNumber(0));
        let request = Request::Query { shard: ShardId(0), block, query };
        let responses = ledger.cluster.send_requests(vec![(NodeId(1), request)]);
        assert!(matches!(responses[..], [Some(Response::Rejected(Rejection::Invalid(_)))]));
    });
}
