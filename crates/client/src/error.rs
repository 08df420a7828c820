//! Errors of calls. For a submission, an error is only the cause of an `Unknown` result.

use std::path::PathBuf;

use mergeledger_protocol::client::Rejection;
use mergeledger_types::{NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("profile {}: {message}", path.display())]
    Profile { path: PathBuf, message: String },
    #[error("invalid credentials: {0}")]
    Credentials(String),
    #[error("{address} is incompatible with this client: {message}")]
    Incompatible { address: String, message: String },
    #[error("no seed address answered: {0}")]
    NoSeedReachable(String),
    #[error("node {0} is unreachable")]
    NodeUnreachable(NodeId),
    #[error("no replica of shard {0} can serve the block")]
    ShardUnavailable(ShardId),
    #[error("the cluster did not answer before the timeout")]
    Timeout,
    #[error("the settlement's parent had no outcome, but an earlier attempt may still find one")]
    ParentNotFoundAfterRetry,
    #[error("the client is closed")]
    Closed,
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the node's response does not match the request")]
    UnexpectedResponse,
}

impl ClientError {
    /// Returns whether the cause is this client or its credential, so that no other node can answer.
    pub fn is_caused_by_client(&self) -> bool {
        matches!(self, Self::Closed | Self::Rejected(Rejection::Revoked | Rejection::Forbidden(_)))
    }
}
