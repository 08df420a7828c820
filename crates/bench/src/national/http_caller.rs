//! A service that reaches the ledger through one HTTP/2 connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use hyper::StatusCode;
use mergeledger_national::{Key, Write};
use mergeledger_types::{AccountId, BlockNumber, Outcome};

use super::json::{self, LookupResponse, SingleReadResponse};
use super::transport::ReadResult;
use crate::BenchError;
use crate::http::{ApiRequest, HttpTargets, MultiplexedConnection, parse_body};

/// Which of the API's routes a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteKind {
    Batch,
    /// The request has exactly one item.
    Single,
}

/// Like the Rust client, it never reads a block older than the newest one that it has seen.
pub struct HttpCaller {
    connection: MultiplexedConnection,
    newest_block: AtomicU64,
}

impl HttpCaller {
    pub async fn connect(
        targets: Arc<HttpTargets>,
        url_index: usize,
        newest_block: BlockNumber,
    ) -> Result<Self, BenchError> {
        let connection = MultiplexedConnection::open(targets, url_index).await?;
        Ok(Self { connection, newest_block: AtomicU64::new(newest_block.0) })
    }

    /// An outcome of `None` is unknown.
    pub async fn submit_writes<'a>(
        &self,
        route: RouteKind,
        mut writes: impl ExactSizeIterator<Item = &'a Write> + Clone,
    ) -> Result<Vec<Option<Outcome>>, BenchError> {
        let request = match route {
            RouteKind::Batch => json::encode_write_batch(writes.clone()),
            RouteKind::Single => json::encode_single_write(get_only_item(&mut writes.clone())),
        };
        let body = self.send_request(&request, StatusCode::UNPROCESSABLE_ENTITY).await?;
        let outcomes = match (body, route) {
            (None, _) => vec![None; writes.len()],
            (Some(body), RouteKind::Batch) => json::decode_write_batch(&body, writes)?,
            (Some(body), RouteKind::Single) => {
                vec![json::decode_single_write(&body, get_only_item(&mut writes))?]
            }
        };
        self.record_block(outcomes.iter().flatten().map(Outcome::get_block).max());
        Ok(outcomes)
    }

    pub async fn read_balances(
        &self,
        route: RouteKind,
        ids: &[AccountId],
        min_block: BlockNumber,
    ) -> Result<ReadResult, BenchError> {
        let min_block = min_block.max(self.get_newest_block());
        let request = match route {
            RouteKind::Batch => json::encode_balance_lookup(ids, min_block),
            RouteKind::Single => {
                let id = get_only_item(&mut ids.iter());
                ApiRequest::from_path(format!("/v1/accounts/{id}?min_block={min_block}"))
            }
        };
        let is_match = |id: &AccountId, text: &str| text.parse() == Ok(id.0);
        let (result, block) = self.send_read(route, &request, ids, is_match).await?;
        self.record_block(block);
        Ok(match result {
            ReadResult::Answered => ReadResult::from_block(min_block, block.unwrap_or_default()),
            result => result,
        })
    }

    pub async fn look_up_payments(
        &self,
        route: RouteKind,
        keys: &[Key],
    ) -> Result<ReadResult, BenchError> {
        let min_block = self.get_newest_block();
        let request = match route {
            RouteKind::Batch => json::encode_payment_lookup(keys, min_block),
            RouteKind::Single => {
                let key = get_only_item(&mut keys.iter());
                ApiRequest::from_path(format!("/v1/payments/{key}?min_block={min_block}"))
            }
        };
        Ok(self.send_read(route, &request, keys, Key::matches_text).await?.0)
    }

    /// Checks that the answer has only items of `ids`, in order. Also returns its block.
    async fn send_read<T>(
        &self,
        route: RouteKind,
        request: &ApiRequest,
        ids: &[T],
        is_match: impl Fn(&T, &str) -> bool,
    ) -> Result<(ReadResult, Option<BlockNumber>), BenchError> {
        let Some(body) = self.send_request(request, StatusCode::NOT_FOUND).await? else {
            return Ok((ReadResult::Failed, None));
        };
        let (is_consistent, block) = match route {
            RouteKind::Batch => {
                let LookupResponse { block, found, missing } = parse_body(&body)?;
                let mut remaining_ids = ids.iter();
                let is_subsequence =
                    found.iter().all(|item| remaining_ids.any(|id| is_match(id, item.id)));
                (is_subsequence && found.len() + missing.len() == ids.len(), block)
            }
            RouteKind::Single => {
                let SingleReadResponse { id, block } = parse_body(&body)?;
                (id.is_none_or(|text| is_match(&ids[0], text)), block)
            }
        };
        let create_violation = || {
            let (path, body) = (&request.path, String::from_utf8_lossy(&request.body));
            ReadResult::Violation(format!("the answer to {path} {body} has other IDs"))
        };
        Ok((if is_consistent { ReadResult::Answered } else { create_violation() }, block))
    }

    /// Returns `None` after the timeout. Fails on any error status but `expected_error`.
    async fn send_request(
        &self,
        request: &ApiRequest,
        expected_error: StatusCode,
    ) -> Result<Option<Bytes>, BenchError> {
        let Some(response) = self.connection.send_request(request).await else { return Ok(None) };
        let (status, body) = (response.status(), response.into_body());
        if status.is_success() || status == expected_error {
            return Ok(Some(body));
        }
        let body = String::from_utf8_lossy(&body);
        Err(BenchError::Http(format!("{} returned {status}: {body}", request.path)))
    }

    fn get_newest_block(&self) -> BlockNumber {
        BlockNumber(self.newest_block.load(Relaxed))
    }

    fn record_block(&self, block: Option<BlockNumber>) {
        self.newest_block.fetch_max(block.unwrap_or_default().0, Relaxed);
    }
}

fn get_only_item<T>(items: &mut impl ExactSizeIterator<Item = T>) -> T {
    assert_eq!(items.len(), 1, "a single route takes one item");
    items.next().expect("there is an item")
}
