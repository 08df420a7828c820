//! Why a certificate is unusable or a connection ended.

use std::io;

use rustls::{AlertDescription, CertificateError};

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("invalid credentials: {0}")]
    InvalidCredentials(String),
    #[error("the remote belongs to another cluster: its certificate has another issuer")]
    OtherCluster,
    #[error(
        "the remote has no protocol version in common with this build; see `mergeledger --version` \
         and the upgrade steps in CHANGELOG.md"
    )]
    OtherVersion,
    #[error("the next step of the rotation is `mergeledger authority {0}`")]
    RotationStep(&'static str),
    #[error("a node certificate is required")]
    NotNode,
    #[error("the TLS handshake timed out")]
    HandshakeTimeout,
    #[error("a frame of {frame_bytes} bytes exceeds the limit of {max_frame_bytes} bytes")]
    FrameTooLarge { frame_bytes: usize, max_frame_bytes: usize },
    #[error(transparent)]
    Io(io::Error),
}

impl TransportError {
    pub(crate) fn from_credentials_error(error: impl std::fmt::Display) -> Self {
        Self::InvalidCredentials(error.to_string())
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|source| source.downcast_ref::<rustls::Error>()) {
            Some(
                rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)
                | rustls::Error::AlertReceived(AlertDescription::UnknownCA),
            ) => Self::OtherCluster,
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => Self::OtherVersion,
            _ => Self::Io(error),
        }
    }
}
