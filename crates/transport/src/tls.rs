//! rustls configurations: AES-128-GCM preferred, and no session resumption. The ledger's own
//! protocol uses only TLS 1.3.

use std::{path::Path, sync::Arc, time::SystemTime};

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificate::parse_certificate;
use crate::{Credentials, Reloading, TransportError};

/// A certificate chain and its key.
type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

impl ResolvesServerCert for Reloading<CertifiedKey> {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.get_current())
    }
}

impl Credentials {
    /// Verifies the certificate against `authority_pem`.
    pub(crate) fn verify_certificate(&self, time: SystemTime) -> Result<(), TransportError> {
        let certificate = parse_certificate(&self.certificate_pem)?;
        let time = UnixTime::since_unix_epoch(
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default(),
        );
        Ok(create_verifier(self)?.verify_client_cert(&certificate, &[], time).map(drop)?)
    }

    /// Verifies that the private key is that of the certificate.
    pub(crate) fn verify_private_key(&self) -> Result<(), TransportError> {
        create_certified_key(parse_identity(self)?).map(drop)
    }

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
    build_https_acceptor(Arc::new(Reloading::new(credentials, |it| {
        create_certified_key(parse_identity(it)?)
    })?))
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
    build_https_acceptor(create_fixed_resolver((chain, key))?)
}

/// Common proxies offer only TLS 1.2 to their upstream servers by default.
fn build_https_acceptor(
    identity: Arc<dyn ResolvesServerCert>,
) -> Result<TlsAcceptor, TransportError> {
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
    let resolver = create_fixed_resolver(parse_identity(credentials)?)?;
    build_server_config(resolver, create_verifier(credentials)?, &[&TLS13])
}

/// It accepts the certificates of nodes too.
pub(crate) fn create_verifier(
    credentials: &Credentials,
) -> Result<Arc<dyn ClientCertVerifier>, TransportError> {
    WebPkiClientVerifier::builder_with_provider(create_root_store(credentials)?, create_provider())
        .build()
        .map_err(TransportError::from_credentials_error)
}

fn create_certified_key((chain, key): Identity) -> Result<CertifiedKey, TransportError> {
    Ok(CertifiedKey::from_der(chain, key, &create_provider())?)
}

fn create_fixed_resolver(
    identity: Identity,
) -> Result<Arc<dyn ResolvesServerCert>, TransportError> {
    Ok(Arc::new(SingleCertAndKey::from(create_certified_key(identity)?)))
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
    resolver: Arc<dyn ResolvesServerCert>,
    verifier: Arc<dyn ClientCertVerifier>,
    versions: &[&'static SupportedProtocolVersion],
) -> Result<ServerConfig, TransportError> {
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(versions)?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver);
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
    for certificate in CertificateDer::pem_slice_iter(credentials.authority_pem.as_bytes()) {
        roots.add(certificate.map_err(TransportError::from_credentials_error)?)?;
    }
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
