//! Opens and accepts authenticated connections.

use std::time::{Duration, Instant, SystemTime};
use std::{ops::RangeInclusive, sync::Arc};

use mergeledger_types::{Principal, ProtocolVersions};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificate::{NODE_SERVER_NAME, read_expiry, read_principal};
use crate::frame::{CONTINUATION_BIT, TlsStream, split_stream};
use crate::read_buffer::BufferedSocket;
use crate::socket::{connect_socket, enable_failure_detection};
use crate::{Credentials, FrameReader, FrameWriter, Reloading, TransportError, tls};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// An open connection ends at most this long after its remote's certificate became invalid.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(5);

/// rustls passes at most 64 records of 16 KiB to one `writev`. Its default limit is 64 KiB.
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// A write waits while the kernel holds more, so the next frame takes a connection that is free,
/// and a backlog stays in the send queue, where the node measures it.
const MAX_UNSENT_PEER_BYTES: u32 = 16 << 10;

/// Which protocol a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Peer,
    /// Large frames of the peer protocol, from the node that dialled. It may have several.
    Bulk,
    Client,
}

pub struct Connection {
    /// The remote's verified identity.
    pub principal: Principal,
    pub purpose: Purpose,
    /// The negotiated version of the protocol of `purpose`.
    pub version: u16,
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

#[derive(Clone)]
pub struct Endpoint {
    configs: Arc<Reloading<TlsConfigs>>,
    max_frame_bytes: usize,
}

struct TlsConfigs {
    verifier: Arc<dyn ClientCertVerifier>,
    acceptor: TlsAcceptor,
    peer_connector: TlsConnector,
    bulk_connector: TlsConnector,
    client_connector: TlsConnector,
}

/// The certificate of a connection's remote, which may expire, or lose its authority.
pub(crate) struct RemoteCertificate {
    pub certificate: CertificateDer<'static>,
    configs: Arc<Reloading<TlsConfigs>>,
    verification_time: Instant,
    /// What the last verification after the handshake used.
    verified_configs: Option<Arc<TlsConfigs>>,
}

impl RemoteCertificate {
    /// A signature takes about 1 ms to verify, so that is repeated only if its result can differ.
    pub fn verify_if_due(&mut self) -> Result<(), TransportError> {
        if self.verification_time.elapsed() < VERIFICATION_INTERVAL {
            return Ok(());
        }
        let configs = self.configs.get_current();
        if self.verified_configs.as_ref().is_none_or(|verified| !Arc::ptr_eq(verified, &configs))
            || read_expiry(&self.certificate)? <= SystemTime::now()
        {
            configs.verifier.verify_client_cert(&self.certificate, &[], UnixTime::now())?;
        }
        (self.verification_time, self.verified_configs) = (Instant::now(), Some(configs));
        Ok(())
    }
}

impl TlsConfigs {
    fn new(credentials: &Credentials, versions: ProtocolVersions) -> Result<Self, TransportError> {
        if credentials.read_expiry()? < SystemTime::now() {
            return Err(TransportError::from_credentials_error(
                "the certificate has expired; run `mergeledger certificate renew` in the deployment",
            ));
        }
        let protocols = [
            list_protocol_names(Purpose::Peer, versions.peer.clone()),
            list_protocol_names(Purpose::Bulk, versions.peer),
            list_protocol_names(Purpose::Client, versions.client),
        ];
        let mut server_config = tls::create_server_config(credentials)?;
        server_config.alpn_protocols = protocols.concat();
        let client_config = tls::create_client_config(credentials)?;
        let [peer_connector, bulk_connector, client_connector] = protocols.map(|names| {
            let mut config = client_config.clone();
            config.alpn_protocols = names;
            TlsConnector::from(Arc::new(config))
        });
        Ok(Self {
            verifier: tls::create_verifier(credentials)?,
            acceptor: Arc::new(server_config).into(),
            peer_connector,
            bulk_connector,
            client_connector,
        })
    }
}

impl Endpoint {
    pub fn new(
        credentials: &Credentials,
        versions: ProtocolVersions,
        max_frame_bytes: usize,
    ) -> Result<Self, TransportError> {
        let configs = Reloading::new(credentials, move |it| TlsConfigs::new(it, versions.clone()))?;
        let max_frame_bytes = max_frame_bytes.min(CONTINUATION_BIT as usize - 1);
        Ok(Self { configs: Arc::new(configs), max_frame_bytes })
    }

    /// Connects to `address` (`host:port`), which must be a node of this cluster.
    pub async fn connect(
        &self,
        address: &str,
        purpose: Purpose,
    ) -> Result<Connection, TransportError> {
        let name = ServerName::try_from(NODE_SERVER_NAME).expect("the constant is a DNS name");
        self.connect_to_name(address, name, purpose).await
    }

    /// Connects as a client to `address` (`host:port`), whose certificate must name that host.
    pub async fn connect_to_host(&self, address: &str) -> Result<Connection, TransportError> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
            .map_err(std::io::Error::other)?;
        self.connect_to_name(address, name, Purpose::Client).await
    }

    async fn connect_to_name(
        &self,
        address: &str,
        name: ServerName<'static>,
        purpose: Purpose,
    ) -> Result<Connection, TransportError> {
        let configs = self.configs.get_current();
        let connector = match purpose {
            Purpose::Peer => &configs.peer_connector,
            Purpose::Bulk => &configs.bulk_connector,
            Purpose::Client => &configs.client_connector,
        };
        let socket = prepare_socket(connect_socket(address).await?)?;
        let handshake = connector.connect_with(name, socket, |connection| {
            connection.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        });
        self.create_connection(await_handshake(handshake).await?.into())
    }

    pub async fn accept(&self, stream: TcpStream) -> Result<Connection, TransportError> {
        let handshake = self.configs.get_current().acceptor.accept_with(
            prepare_socket(stream)?,
            |connection| {
                connection.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
            },
        );
        self.create_connection(await_handshake(handshake).await?.into())
    }

    fn create_connection(&self, stream: TlsStream) -> Result<Connection, TransportError> {
        let (socket, session) = stream.get_ref();
        let name = String::from_utf8_lossy(session.alpn_protocol().unwrap_or_default());
        let parse_name =
            |purpose| Some((purpose, name.strip_prefix(get_name_prefix(purpose))?.parse().ok()?));
        let protocol =
            [Purpose::Peer, Purpose::Bulk, Purpose::Client].into_iter().find_map(parse_name);
        let (purpose, version) = protocol.ok_or(TransportError::OtherVersion)?;
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.expect("both sides require a certificate").clone();
        let principal = read_principal(&certificate)?;
        if purpose != Purpose::Client && !matches!(principal, Principal::Node(_)) {
            return Err(TransportError::NotNode);
        }
        enable_failure_detection(&socket.socket, purpose)?;
        #[cfg(target_os = "linux")]
        if purpose != Purpose::Client {
            socket2::SockRef::from(&socket.socket).set_tcp_notsent_lowat(MAX_UNSENT_PEER_BYTES)?;
        }
        // Requests have a bounded size. A stored block, which nodes send, has none.
        let reads_requests = purpose == Purpose::Client && matches!(stream, TlsStream::Server(_));
        let remote = RemoteCertificate {
            certificate,
            configs: Arc::clone(&self.configs),
            verification_time: Instant::now(),
            verified_configs: None,
        };
        let (reader, writer) = split_stream(stream, remote, self.max_frame_bytes, !reads_requests);
        Ok(Connection { principal, purpose, version, reader, writer })
    }
}

fn get_name_prefix(purpose: Purpose) -> &'static str {
    match purpose {
        Purpose::Peer => "mergeledger-peer/",
        Purpose::Bulk => "mergeledger-bulk/",
        Purpose::Client => "mergeledger-client/",
    }
}

/// Newest first, because a rustls server selects its first name that the client offers.
fn list_protocol_names(purpose: Purpose, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    let prefix = get_name_prefix(purpose);
    versions.rev().map(|version| format!("{prefix}{version}").into_bytes()).collect()
}

fn prepare_socket(stream: TcpStream) -> Result<BufferedSocket, TransportError> {
    stream.set_nodelay(true)?;
    Ok(BufferedSocket::new(stream))
}

async fn await_handshake<T>(
    handshake: impl Future<Output = std::io::Result<T>>,
) -> Result<T, TransportError> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
    Ok(result.map_err(|_| TransportError::HandshakeTimeout)??)
}
