//! Builds requests and unpacks responses, for the generator's node and the real one.

use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::{Answer, BlockSelector, Query, Request, Response};
use mergeledger_types::{Account, BlockNumber, Operation, PaymentId, ShardId, StoredOperation};

use crate::workload::SHARD_COUNT;

pub fn create_submit_request(operation: &Operation) -> Request {
    let mut batch = Vec::new();
    encode_batches(&[operation.clone()].into_iter().collect(), &mut batch);
    Request::Submit { shard: SHARD_COUNT.get_payment_shard(operation.id), batch: batch.into() }
}

pub fn create_lookup_request(id: PaymentId) -> Request {
    create_query_request(SHARD_COUNT.get_payment_shard(id), Query::FindPayments(vec![id]))
}

pub fn create_scan_requests() -> Vec<Request> {
    let create_request = |shard| create_query_request(shard, Query::ScanAccounts { cursor: 0 });
    SHARD_COUNT.iter_shards().map(create_request).collect()
}

fn create_query_request(shard: ShardId, query: Query) -> Request {
    Request::Query { shard, block: BlockSelector::AtLeast(BlockNumber(0)), query }
}

pub fn collect_operations(responses: Vec<Response>) -> Vec<StoredOperation> {
    let unpack_response = |response| match response {
        Response::Answer { answer: Answer::Payments(mut found), .. } => {
            found.remove(0).expect("the ID has an outcome")
        }
        response => panic!("expected a payment, got {response:?}"),
    };
    responses.into_iter().map(unpack_response).collect()
}

/// Returns the accounts sorted by ID.
pub fn collect_accounts(responses: Vec<Response>) -> Vec<Account> {
    let unpack_response = |response| match response {
        Response::Answer {
            answer: Answer::AccountPage { accounts, next_cursor: None }, ..
        } => accounts,
        response => panic!("expected the only page of accounts, got {response:?}"),
    };
    let mut accounts: Vec<_> = responses.into_iter().flat_map(unpack_response).collect();
    accounts.sort_by_key(|account| account.id);
    accounts
}
