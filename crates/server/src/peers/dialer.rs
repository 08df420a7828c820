//! Opens connections to one peer, at its current address.

use mergeledger_protocol::config::NodeRecord;
use mergeledger_transport::{Connection, Endpoint, Purpose, TransportError};
use mergeledger_types::{NodeId, Principal};
use tokio::sync::watch;

#[derive(Clone)]
pub(super) struct Dialer {
    pub peer: NodeId,
    pub endpoint: Endpoint,
    pub known_nodes: watch::Receiver<Vec<NodeRecord>>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum DialError {
    #[error("its address is unknown")]
    UnknownAddress,
    #[error("the certificate at its address names {0:?}")]
    WrongPrincipal(Principal),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl Dialer {
    pub async fn dial_peer(&self, purpose: Purpose) -> Result<Connection, DialError> {
        let address = self.find_address().ok_or(DialError::UnknownAddress)?;
        let connection = self.endpoint.connect(&address, purpose).await?;
        if connection.principal != Principal::Node(self.peer) {
            return Err(DialError::WrongPrincipal(connection.principal));
        }
        Ok(connection)
    }

    pub fn find_address(&self) -> Option<String> {
        let nodes = self.known_nodes.borrow();
        nodes.iter().find(|record| record.id == self.peer).map(|record| record.address.clone())
    }
}
