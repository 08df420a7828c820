//! Tells apart the expiries that share an ID. A lookup of that ID returns any one of them.

use std::collections::BTreeMap;

use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_protocol::index::{Order, ReferenceRow};
use mergeledger_types::{BlockNumber, RecordView, ShardId, StoredOperation};

use crate::{Client, ClientError};

/// `records` are the lookups of the IDs of `rows`. Replaces each expiry that is not its row's, or that
/// several rows share, with the row's record from its block.
pub(super) async fn replace_ambiguous_expiries(
    client: &Client,
    (rows, order): (&[ReferenceRow], Order),
    records: &mut [(StoredOperation, u64)],
) -> Result<(), ClientError> {
    let shard_count = client.get_cached_config().get_shard_count();
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    for (index, row) in rows.iter().enumerate() {
        if records[index].0.to_view().find_expired_hold().is_some() {
            groups.entry((row.position.block, row.payment_id)).or_default().push(index);
        }
    }
    for ((block, id), indices) in groups {
        let reference = rows[indices[0]].reference;
        let is_match =
            |it: &RecordView| it.id == id && it.body.get_caller_data().reference == reference;
        if let [index] = indices[..]
            && records[index].0.outcome.get_block() == block
            && is_match(&records[index].0.to_view())
        {
            continue;
        }
        let mut expiries =
            read_records(client, shard_count.get_payment_shard(id), block, is_match).await?;
        if expiries.len() < indices.len() {
            return Err(ClientError::UnexpectedResponse);
        } else if order == Order::NewestFirst {
            expiries.reverse();
        }
        indices.into_iter().zip(expiries).for_each(|(index, expiry)| records[index].0 = expiry);
    }
    Ok(())
}

async fn read_records(
    client: &Client,
    shard: ShardId,
    block: BlockNumber,
    is_selected: impl Fn(&RecordView) -> bool,
) -> Result<Vec<StoredOperation>, ClientError> {
    let query =
        Query::ExportPayments { first_block: block, accounts: Vec::new(), operation_limit: 1 };
    let answer = client.send_query(None, shard, BlockSelector::Exactly(block), query).await?;
    let Answer::ExportedBlocks { blocks, .. } = answer else {
        return Err(ClientError::UnexpectedResponse);
    };
    let decided =
        blocks.first().and_then(|it| it.decode().ok()).ok_or(ClientError::UnexpectedResponse)?;
    Ok(decided.iter_records().filter(is_selected).map(|it| it.to_stored_operation(block)).collect())
}
