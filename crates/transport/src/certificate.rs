//! Credentials, and the encoding of a principal in a certificate.
//!
//! The principal is a URI subject alternative name: `mergeledger:node/ID` or
//! `mergeledger:client/ROLE/NAME`, where ROLE may be `scoped`.
//! Certificates are revoked by name.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use mergeledger_types::{ClusterId, NodeId, Principal};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};

use crate::{TransportError, parse_secret_toml};

/// Every node certificate, and no client certificate, is valid for this name.
pub(crate) const NODE_SERVER_NAME: &str = "node.mergeledger.invalid";

/// One principal's certificate and key, and the authority that it trusts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
// It is the last table of its TOML files, so a setting that is appended to one lands here.
#[serde(deny_unknown_fields)]
pub struct Credentials {
    #[serde(with = "cluster_id_text")]
    pub cluster_id: ClusterId,
    /// Two certificates during a rotation.
    pub authority_pem: String,
    pub certificate_pem: String,
    pub private_key_pem: String,
    /// The file that has them. Connections follow its changes.
    #[serde(skip)]
    pub path: Option<PathBuf>,
}

impl Credentials {
    /// Reads the table `credentials` of a node file or a profile.
    pub fn load(path: &Path) -> Result<Self, TransportError> {
        #[derive(Deserialize)]
        struct File {
            credentials: Credentials,
        }
        let File { credentials } = parse_secret_toml(&std::fs::read_to_string(path)?)
            .map_err(TransportError::InvalidCredentials)?;
        Ok(credentials)
    }

    pub fn read_expiry(&self) -> Result<SystemTime, TransportError> {
        read_expiry(&parse_certificate(&self.certificate_pem)?)
    }

    /// Returns the principal that the certificate names, without verifying the certificate.
    pub fn get_principal(&self) -> Result<Principal, TransportError> {
        read_principal(&parse_certificate(&self.certificate_pem)?)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Credentials")
            .field("cluster_id", &self.cluster_id)
            .field("principal", &self.get_principal().ok())
            .finish_non_exhaustive()
    }
}

pub(crate) fn parse_certificate(pem: &str) -> Result<CertificateDer<'static>, TransportError> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(TransportError::from_credentials_error)
}

pub(crate) fn parse_x509(
    der: &[u8],
) -> Result<x509_parser::certificate::X509Certificate<'_>, TransportError> {
    Ok(x509_parser::parse_x509_certificate(der).map_err(TransportError::from_credentials_error)?.1)
}

pub(crate) fn read_expiry(certificate: &CertificateDer) -> Result<SystemTime, TransportError> {
    let unix_seconds = parse_x509(certificate)?.validity().not_after.timestamp();
    Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.max(0) as u64))
}

pub(crate) fn read_principal(certificate: &CertificateDer) -> Result<Principal, TransportError> {
    let certificate = webpki::EndEntityCert::try_from(certificate)
        .map_err(TransportError::from_credentials_error)?;
    let principal = certificate.valid_uri_names().find_map(decode_principal);
    principal.ok_or_else(|| TransportError::from_credentials_error("no principal in certificate"))
}

pub(crate) fn decode_principal(uri: &str) -> Option<Principal> {
    match uri.strip_prefix("mergeledger:")?.split_once('/')? {
        ("node", id) => id.parse::<NodeId>().ok().map(Principal::Node),
        ("client", path) => {
            let (role_name, name) = path.split_once('/')?;
            let name = name.to_owned();
            Some(match role_name {
                "scoped" => Principal::ScopedClient { name },
                _ => Principal::Client { name, role: role_name.parse().ok()? },
            })
        }
        _ => None,
    }
}

/// Serializes a cluster ID as a UUID string, because TOML has no 128-bit integers.
pub(crate) mod cluster_id_text {
    use mergeledger_types::ClusterId;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(id: &ClusterId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterId, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
