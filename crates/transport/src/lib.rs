//! Framed mutual-TLS connections.
//!
//! Every cluster has its own certificate authority. A certificate names its holder's
//! [`Principal`](mergeledger_types::Principal), so identity does not depend on host names. ALPN
//! carries the protocol version and the [`Purpose`], so a connection needs no handshake beyond TLS.

#[cfg(feature = "authority")]
mod authority;
mod certificate;
pub mod durable_file;
mod endpoint;
mod error;
mod frame;
mod read_buffer;
mod reload;
mod resolver;
mod secret_toml;
mod socket;
mod tls;

#[cfg(feature = "authority")]
pub use authority::{CERTIFICATE_LIFETIME, CertificateAuthority};
pub use certificate::Credentials;
pub use endpoint::{Connection, Endpoint, Purpose};
pub use error::TransportError;
pub use frame::{FrameReader, FrameWriter};
pub use reload::Reloading;
pub use resolver::{resolve_address, wait_for_first_lookup};
pub use secret_toml::parse_secret_toml;
pub use tls::{create_https_acceptor, create_https_connector, load_https_acceptor};
pub use tokio_rustls::{TlsAcceptor, TlsConnector};
