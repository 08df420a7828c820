//! Why a node cannot start, or has stopped.

use std::{io, net::SocketAddr, path::PathBuf};

use mergeledger_archive::ArchiveError;
use mergeledger_node::NodeError;
use mergeledger_transport::TransportError;
use mergeledger_types::NodeId;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("node file {}: {message}", path.display())]
    NodeFile { path: PathBuf, message: String },
    #[error("cannot open data directory {}", path.display())]
    DataDirectory { path: PathBuf, source: io::Error },
    #[error("cannot listen on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(
        "this machine also runs node {node} of row {row}, so its loss could lose confirmed \
         payments; start this node on another machine, or remove it and add one to row {row}"
    )]
    SharedMachine { node: NodeId, row: u8 },
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Io(#[from] io::Error),
}
