//! Accepts connections, and passes each to the peer or the client side.

use std::net::{Ipv4Addr, SocketAddr};
use std::{io, time::Duration};

use mergeledger_transport::{Endpoint, Purpose, TransportError};
use mergeledger_types::Principal;
use rustix::{io::Errno, net::sockopt::set_ipv6_v6only};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::ServerError;
use crate::clients::serve_client;
use crate::connection_table::ConnectionTable;
use crate::input::{Input, InputSender};

/// Every node and client of a large cluster may connect at once.
const ACCEPT_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Must be called inside the runtime that will accept.
pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener, ServerError> {
    let bind_socket = || -> io::Result<TcpListener> {
        let (socket, address) = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(ACCEPT_BACKLOG)
    };
    bind_socket().map_err(|source| ServerError::Listen { address, source })
}

/// `[::]` covers every address family that the kernel has, whatever `net.ipv6.bindv6only` is.
fn create_socket(address: SocketAddr) -> io::Result<(TcpSocket, SocketAddr)> {
    if address.is_ipv4() {
        return Ok((TcpSocket::new_v4()?, address));
    }
    match TcpSocket::new_v6() {
        Ok(socket) => {
            set_ipv6_v6only(&socket, false)?;
            Ok((socket, address))
        }
        Err(error)
            if address.ip().is_unspecified()
                && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
        {
            create_socket((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        Err(error) => Err(error),
    }
}

/// Retries after errors, such as reaching the open-file limit.
pub(crate) async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

pub(crate) async fn accept_connections(
    listener: TcpListener,
    endpoint: Endpoint,
    inputs: InputSender,
    table: ConnectionTable,
) {
    loop {
        let (stream, address) = accept_stream(&listener).await;
        let (endpoint, inputs) = (endpoint.clone(), inputs.clone());
        let serve = move |slot| async move {
            match endpoint.accept(stream).await {
                Ok(connection) => match (connection.purpose, &connection.principal) {
                    (Purpose::Peer | Purpose::Bulk, &Principal::Node(peer)) => {
                        inputs.send_input(Input::PeerConnected(peer, Box::new(connection)));
                    }
                    _ => serve_client(slot, connection, &inputs).await,
                },
                Err(error @ (TransportError::Io(_) | TransportError::HandshakeTimeout)) => {
                    tracing::debug!(%address, %error, "handshake failed");
                }
                Err(error) => tracing::warn!(%address, %error, "rejected a connection"),
            }
        };
        table.spawn_connection(serve).await;
    }
}
