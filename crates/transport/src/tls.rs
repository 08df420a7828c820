//! rustls configurations: AES-128-GCM preferred, and no session resumption. The ledger's own
//! protocol uses only TLS 1.3.

use std::{path::Path, sync::Arc};

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificate::parse_certificate;
use crate::{Credentials, TransportError};

/// A certificate chain and its key.
type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

impl Credentials {
    /// Returns whether the authority issued the certificate to a node, or for any host.
    pub fn can_serve_https(&self) -> Result<bool, TransportError> {
        let certificate = parse_certificate(&self.certificate_pem)?;
        let verification = rustls::client::verify_server_cert_signed_by_trust_anchor(
            &(&certificate).try_into()?,
            &*create_root_store(self)?,
            &[],
            UnixTime::now(),
            create_provider().signature_verification_algorithms.all,
        );
        Ok(verification.is_ok())
    }
}

/// Creates an acceptor that presents the certificate and asks for none, for HTTPS.
pub fn create_https_acceptor(credentials: &Credentials) -> Result<TlsAcceptor, TransportError> {
    build_https_acceptor(parse_identity(credentials)?)
}

/// Like [`create_https_acceptor`], with a certificate chain and a key from PEM files.
pub fn load_https_acceptor(
    chain_path: &Path,
    key_path: &Path,
) -> Result<TlsAcceptor, TransportError> {
    let create_error = |path: &Path, error| {
        TransportError::InvalidCredentials(format!("{}: {error}", path.display()))
    };
    let chain = (CertificateDer::pem_file_iter(chain_path).and_then(Iterator::collect))
        .map_err(|error| create_error(chain_path, error))?;
    let key =
        PrivateKeyDer::from_pem_file(key_path).map_err(|error| create_error(key_path, error))?;
    build_https_acceptor((chain, key))
}

/// Common proxies offer only TLS 1.2 to their upstream servers by default.
fn build_https_acceptor(identity: Identity) -> Result<TlsAcceptor, TransportError> {
    let mut config =
        build_server_config(identity, WebPkiClientVerifier::no_client_auth(), &[&TLS13, &TLS12])?;
    config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
    Ok(Arc::new(config).into())
}

/// Creates a connector that trusts the cluster's authority and presents no certificate, for HTTPS.
pub fn create_https_connector(credentials: &Credentials) -> Result<TlsConnector, TransportError> {
    let config = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(create_root_store(credentials)?)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

pub(crate) fn create_server_config(
    credentials: &Credentials,
) -> Result<ServerConfig, TransportError> {
    let roots = create_root_store(credentials)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, create_provider())
        .build()
        .map_err(TransportError::from_credentials_error)?;
    build_server_config(parse_identity(credentials)?, verifier, &[&TLS13])
}

pub(crate) fn create_client_config(
    credentials: &Credentials,
) -> Result<ClientConfig, TransportError> {
    let (chain, key) = parse_identity(credentials)?;
    let mut config = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(create_root_store(credentials)?)
        .with_client_auth_cert(chain, key)?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn build_server_config(
    (chain, key): Identity,
    verifier: Arc<dyn ClientCertVerifier>,
    versions: &[&'static SupportedProtocolVersion],
) -> Result<ServerConfig, TransportError> {
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(versions)?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    config.ignore_client_order = true;
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(config)
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds with a C compiler alone"
)]
fn create_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

fn create_root_store(credentials: &Credentials) -> Result<Arc<RootCertStore>, TransportError> {
    let mut roots = RootCertStore::empty();
    roots.add(parse_certificate(&credentials.authority_pem)?)?;
    Ok(Arc::new(roots))
}

fn parse_identity(credentials: &Credentials) -> Result<Identity, TransportError> {
    let key = PrivateKeyDer::from_pem_slice(credentials.private_key_pem.as_bytes())
        .map_err(TransportError::from_credentials_error)?;
    Ok((vec![parse_certificate(&credentials.certificate_pem)?], key))
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        Self::from_credentials_error(error)
    }
}
