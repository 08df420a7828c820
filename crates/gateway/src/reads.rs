//! The `min_block` parameter of every read.

use axum::http::StatusCode;
use mergeledger_client::{Client, Consistency};
use mergeledger_types::BlockNumber;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::limits::MAX_FUTURE_BLOCK_COUNT;
use crate::problem::Problem;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct ReadParameters {
    /// The answer reflects this block or a later one. Without it, the answer reflects every commit
    /// that was reported before the request.
    pub min_block: Option<u64>,
}

pub(crate) struct ReadConsistency(pub Consistency);

impl ReadConsistency {
    pub async fn from_min_block(client: &Client, min_block: Option<u64>) -> Result<Self, Problem> {
        let Some(min_block) = min_block.map(BlockNumber) else {
            return Ok(Self(Consistency::Current));
        };
        client.check_consistency(Consistency::AtLeast(min_block))?;
        reject_future_block(client, "min_block", min_block).await?;
        Ok(Self(Consistency::AtLeast(min_block)))
    }

    pub fn get_min_block(&self) -> Option<BlockNumber> {
        if let Consistency::AtLeast(block) = self.0 { Some(block) } else { None }
    }
}

/// A block from another cluster, or a typing error, must not wait until the timeout.
pub(crate) async fn reject_future_block(
    client: &Client,
    parameter_name: &str,
    block: BlockNumber,
) -> Result<(), Problem> {
    let is_near = |ledger_block: BlockNumber| block <= ledger_block + MAX_FUTURE_BLOCK_COUNT;
    if client.get_newest_block().is_some_and(is_near) {
        return Ok(());
    }
    let current_block = Box::pin(client.get_current_block()).await?;
    if is_near(current_block) {
        return Ok(());
    }
    let detail = format!("{parameter_name} is {block}; the ledger is at {current_block}");
    Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "block_in_future", detail))
}
