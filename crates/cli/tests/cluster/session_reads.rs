//! No read of the Rust client is older than a block that any of its calls has returned.

use std::time::Duration;

use mergeledger_client::index::{IndexClient, IndexError, Order, PageRequest, Period};
use mergeledger_client::{ClientError, Consistency};
use mergeledger_types::{AccountId, BlockNumber, Body, Operation, PaymentId};

use crate::harness::{TIMEOUT, TestCluster};

const OPTIONS: &str = "--nodes 1 --shards 6 --block-interval 20ms --indexer";

#[tokio::test]
async fn default_read_is_not_older_than_the_block_of_any_call() {
    let cluster = TestCluster::start(OPTIONS);
    let (writer, reader) = (cluster.connect_client().await, cluster.connect_client().await);
    let index = IndexClient::new(reader.clone(), TIMEOUT);
    let (accounts, period) = (Vec::from_iter((0..20).map(AccountId)), Period::default());
    let page = PageRequest { order: Order::NewestFirst, cursor: None, limit: 1 };
    // Neither call returns a block, so the first default read must still be current.
    reader.get_current_config().await.unwrap();
    reader.get_lineage().await.unwrap();
    assert_eq!(reader.get_newest_block(), None);
    for call_index in 0..4 {
        reader.read_accounts(&accounts, Consistency::Current).await.unwrap();
        writer.submit(Operation { id: PaymentId(call_index), body: Body::Cancel }).await;
        let seen_block = match call_index {
            0 => reader.get_current_block().await.unwrap(),
            1 => index.get_indexed_block(None).await.unwrap(),
            2 => index.get_balance(accounts[0], period, None).await.unwrap().block,
            _ => index.list_entries(accounts[0], period, page, None).await.unwrap().block,
        };
        let block = reader.read_accounts(&accounts, Consistency::Session).await.unwrap().block;
        assert!(block >= seen_block, "call {call_index} gave {seen_block}, and the read {block}");
    }
}

#[tokio::test]
async fn index_read_is_not_older_than_a_commit_and_ends_at_close() {
    let cluster = TestCluster::start(OPTIONS);
    let client = cluster.connect_client().await;
    let index = IndexClient::new(client.clone(), TIMEOUT);
    let get_balance = |block| index.get_balance(AccountId(1), Period::default(), Some(block));
    for id in (0..20).map(PaymentId) {
        let outcome = client.submit(Operation { id, body: Body::Cancel }).await.get_outcome();
        assert!(get_balance(BlockNumber(0)).await.unwrap().block >= outcome.unwrap().get_block());
    }
    let close_client = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        client.close().await;
    };
    let expected = Err(IndexError::Client(ClientError::Closed));
    assert_eq!(tokio::join!(get_balance(BlockNumber(1 << 40)), close_client).0, expected);
    assert_eq!(get_balance(BlockNumber(0)).await, expected);
}
