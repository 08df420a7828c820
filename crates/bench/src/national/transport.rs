//! The two ways in which the workload's requests reach the ledger.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, stream};
use mergeledger_client::{Client, Consistency};
use mergeledger_national::{Key, Write};
use mergeledger_types::{AccountId, BlockNumber, OperationTable, Outcome, PaymentId};

use super::http_caller::{HttpCaller, RouteKind};
use super::operations::{convert_key, convert_write};
use super::window::WindowPermit;
use crate::BenchError;
use crate::session::convert_result;

pub enum Transport {
    Native(Client),
    /// A single item has no permit.
    Http(Arc<HttpCaller>, RouteKind, Option<WindowPermit>),
}

/// The writes of one request.
pub struct WriteBatch {
    /// Each has its scheduled time.
    pub writes: Vec<(Duration, Write)>,
    pub ids: Vec<PaymentId>,
}

pub enum WriteEvent {
    /// The first results, by index. `None` is unknown.
    Results(Vec<(usize, Option<Outcome>)>),
    /// The outcomes of resent writes, whose first result was unknown.
    Resolutions(Vec<(usize, Outcome)>),
}

pub type WriteEvents = BoxStream<'static, (Arc<WriteBatch>, Result<WriteEvent, BenchError>)>;

pub enum ReadResult {
    Answered,
    Failed,
    Violation(String),
}

impl ReadResult {
    pub fn from_block(min_block: BlockNumber, block: BlockNumber) -> Self {
        if block >= min_block {
            return Self::Answered;
        }
        Self::Violation(format!("a read with the minimum block {min_block} returned block {block}"))
    }
}

impl Transport {
    pub fn submit_writes(self, writes: Vec<(Duration, Write)>) -> WriteEvents {
        let operations = writes.iter().map(|(_, write)| convert_write(write));
        match self {
            Self::Native(client) => {
                let operations: OperationTable = operations.collect();
                let ids = operations.get_rows().iter().map(|row| row.id).collect();
                let state =
                    (Arc::new(WriteBatch { writes, ids }), client.submit_streaming(operations));
                let events = stream::unfold(state, async |(batch, mut stream)| {
                    let results = stream.next_results().await?.into_iter();
                    let results =
                        results.map(|(index, it)| Ok((index as usize, convert_result(&it)?)));
                    let event = results.collect::<Result<_, _>>().map(WriteEvent::Results);
                    Some(((batch.clone(), event), (batch, stream)))
                });
                events.boxed()
            }
            Self::Http(caller, route, permit) => {
                let ids = operations.map(|operation| operation.id).collect();
                let submit = async move {
                    let outcomes = caller.submit_writes(route, writes.iter().map(get_write)).await;
                    drop(permit);
                    let results = outcomes.map(|it| it.into_iter().enumerate().collect());
                    (Arc::new(WriteBatch { writes, ids }), results.map(WriteEvent::Results))
                };
                stream::once(submit).boxed()
            }
        }
    }

    pub async fn read_balances(
        self,
        ids: Vec<AccountId>,
        min_block: BlockNumber,
    ) -> Result<ReadResult, BenchError> {
        match self {
            Self::Native(client) => {
                let consistency = Consistency::AtLeast(min_block);
                let Ok(reads) = client.read_accounts_independently(&ids, consistency).await else {
                    return Ok(ReadResult::Failed);
                };
                let oldest_block = reads.iter().map(|read| read.block).min();
                Ok(ReadResult::from_block(min_block, oldest_block.unwrap_or(min_block)))
            }
            Self::Http(caller, route, _permit) => {
                caller.read_balances(route, &ids, min_block).await
            }
        }
    }

    pub async fn look_up_payments(self, keys: Vec<Key>) -> Result<ReadResult, BenchError> {
        match self {
            Self::Native(client) => {
                let ids: Vec<_> = keys.into_iter().map(convert_key).collect();
                let Ok(records) = client.find_payments(&ids, Consistency::Session).await else {
                    return Ok(ReadResult::Failed);
                };
                let mut found_ids = (ids.iter().zip(&records))
                    .filter_map(|(&id, record)| Some((id, record.as_ref()?.operation.id)));
                Ok(found_ids.find(|ids| ids.0 != ids.1).map_or(
                    ReadResult::Answered,
                    |(id, found_id)| {
                        ReadResult::Violation(format!("the lookup of {id} returned {found_id}"))
                    },
                ))
            }
            Self::Http(caller, route, _permit) => caller.look_up_payments(route, &keys).await,
        }
    }
}

fn get_write((_, write): &(Duration, Write)) -> &Write {
    write
}
