//! The certificate authority of a cluster. Clients do not need it, so it is an optional feature.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use mergeledger_types::{ClusterId, Principal, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;

use crate::certificate::{NODE_SERVER_NAME, cluster_id_text, parse_certificate, parse_x509};
use crate::{Credentials, TransportError};

pub const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(730 * 24 * 3600);

/// Issues the certificates of one cluster. Its serialized form contains the private key.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    #[serde(with = "cluster_id_text")]
    pub cluster_id: ClusterId,
    pub certificate_pem: String,
    pub private_key_pem: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rotation: Option<Rotation>,
}

/// The other authority that is trusted during a rotation.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Rotation {
    Successor { certificate_pem: String, private_key_pem: String },
    Predecessor { certificate_pem: String },
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> Result<Self, TransportError> {
        let key = KeyPair::generate()?;
        let certificate = create_authority_parameters(cluster_id).self_signed(&key)?;
        Ok(Self {
            cluster_id,
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
            rotation: None,
        })
    }

    pub fn get_trusted_pem(&self) -> String {
        match &self.rotation {
            Some(
                Rotation::Successor { certificate_pem, .. }
                | Rotation::Predecessor { certificate_pem },
            ) => format!("{}{certificate_pem}", self.certificate_pem),
            None => self.certificate_pem.clone(),
        }
    }

    pub fn add_successor(&mut self) -> Result<(), TransportError> {
        let None = self.rotation else { return Err(self.create_step_error()) };
        let Self { certificate_pem, private_key_pem, .. } = Self::generate(self.cluster_id)?;
        self.rotation = Some(Rotation::Successor { certificate_pem, private_key_pem });
        Ok(())
    }

    pub fn switch_issuer(&mut self) -> Result<(), TransportError> {
        let Some(Rotation::Successor { certificate_pem, private_key_pem }) = self.rotation.clone()
        else {
            return Err(self.create_step_error());
        };
        let certificate_pem = std::mem::replace(&mut self.certificate_pem, certificate_pem);
        self.private_key_pem = private_key_pem;
        self.rotation = Some(Rotation::Predecessor { certificate_pem });
        Ok(())
    }

    pub fn retire_predecessor(&mut self) -> Result<(), TransportError> {
        let Some(Rotation::Predecessor { .. }) = self.rotation else {
            return Err(self.create_step_error());
        };
        self.rotation = None;
        Ok(())
    }

    fn create_step_error(&self) -> TransportError {
        let step = match self.rotation {
            None => "add",
            Some(Rotation::Successor { .. }) => "switch",
            Some(Rotation::Predecessor { .. }) => "retire",
        };
        TransportError::RotationStep(step)
    }

    /// Requires that a trusted authority has issued the certificate, which may have expired.
    pub fn verify_issuer(&self, credentials: &Credentials) -> Result<(), TransportError> {
        let trusted = Credentials { authority_pem: self.get_trusted_pem(), ..credentials.clone() };
        let time = credentials.read_expiry()?.min(SystemTime::now());
        trusted.verify_certificate(time).map_err(|_| {
            TransportError::from_credentials_error("another authority has issued the certificate")
        })
    }

    /// Returns a new key and certificate for the same principal and hosts.
    pub fn renew_credentials(
        &self,
        credentials: &Credentials,
        lifetime: Duration,
    ) -> Result<Credentials, TransportError> {
        self.verify_issuer(credentials)?;
        let certificate = parse_certificate(&credentials.certificate_pem)?;
        let certificate = parse_x509(&certificate)?;
        let names = certificate
            .subject_alternative_name()
            .map_err(TransportError::from_credentials_error)?;
        let format_host = |name: &GeneralName| match *name {
            GeneralName::DNSName(name) if name != NODE_SERVER_NAME => Some(name.to_owned()),
            GeneralName::IPAddress(bytes) => {
                let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                address
                    .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from))
                    .ok()
                    .map(|it| it.to_string())
            }
            _ => None,
        };
        let hosts = Vec::from_iter(
            names.iter().flat_map(|it| &it.value.general_names).filter_map(format_host),
        );
        self.sign_credentials(&credentials.get_principal()?, &hosts, lifetime)
    }

    pub fn issue_credentials(&self, principal: &Principal) -> Result<Credentials, TransportError> {
        self.issue_credentials_for_hosts(principal, &[])
    }

    /// Also makes the certificate valid for HTTPS at `hosts` (DNS names or IP addresses).
    pub fn issue_credentials_for_hosts(
        &self,
        principal: &Principal,
        hosts: &[String],
    ) -> Result<Credentials, TransportError> {
        self.sign_credentials(principal, hosts, CERTIFICATE_LIFETIME)
    }

    fn sign_credentials(
        &self,
        principal: &Principal,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<Credentials, TransportError> {
        let uri = encode_principal(principal)?;
        let mut server_names = hosts.to_vec();
        match principal {
            Principal::Node(_) => server_names.push(NODE_SERVER_NAME.to_owned()),
            Principal::Client { .. } | Principal::ScopedClient { .. } => {
                hosts.iter().try_for_each(|host| check_client_host(host))?
            }
        }
        let is_server = !server_names.is_empty();
        let mut parameters = CertificateParams::new(server_names)?;
        parameters.subject_alt_names.push(SanType::URI(uri.as_str().try_into()?));
        parameters.distinguished_name = create_distinguished_name(&uri);
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + (unix_time + lifetime);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        parameters
            .extended_key_usages
            .extend(is_server.then_some(ExtendedKeyUsagePurpose::ServerAuth));

        let authority_key = KeyPair::from_pem(&self.private_key_pem)?;
        let issuer = Issuer::new(create_authority_parameters(self.cluster_id), authority_key);
        let key = KeyPair::generate()?;
        Ok(Credentials {
            cluster_id: self.cluster_id,
            authority_pem: self.get_trusted_pem(),
            path: None,
            certificate_pem: parameters.signed_by(&key, &issuer)?.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }
}

impl From<rcgen::Error> for TransportError {
    fn from(error: rcgen::Error) -> Self {
        Self::from_credentials_error(error)
    }
}

/// Rejects every name that could match [`NODE_SERVER_NAME`], wildcards included.
fn check_client_host(host: &str) -> Result<(), TransportError> {
    let is_reserved = host.trim_end_matches('.').eq_ignore_ascii_case(NODE_SERVER_NAME);
    if is_reserved || ServerName::try_from(host).is_err() {
        return Err(TransportError::InvalidCredentials(format!(
            "host must be an IP address or a DNS name without a wildcard, other than \
             {NODE_SERVER_NAME}, got {host:?}"
        )));
    }
    Ok(())
}

fn create_authority_parameters(cluster_id: ClusterId) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = create_distinguished_name(&format!("mergeledger {cluster_id}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn create_distinguished_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}

fn encode_principal(principal: &Principal) -> Result<String, TransportError> {
    match principal {
        Principal::Node(id) => Ok(format!("mergeledger:node/{id}")),
        Principal::Client { name, .. } | Principal::ScopedClient { name } => {
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
            if !(1..=64).contains(&name.len()) || !name.bytes().all(is_allowed) {
                return Err(TransportError::InvalidCredentials(format!(
                    "name must be 1 to 64 letters, digits or characters of \"-_.@\", got {name:?}"
                )));
            }
            let role = principal.find_role().map_or("scoped", Role::as_str);
            Ok(format!("mergeledger:client/{role}/{name}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::NodeId;
    use proptest::prelude::*;

    use super::*;
    use crate::certificate::{decode_principal, read_principal};

    proptest! {
        #[test]
        fn principal_round_trips(id: u32, name in "[a-zA-Z0-9_.@-]{1,64}", role_index in 0..4usize) {
            let role = Role::ALL[role_index];
            let scoped = Principal::ScopedClient { name: name.clone() };
            for principal in [Principal::Node(NodeId(id)), scoped, Principal::Client { name, role }] {
                let uri = encode_principal(&principal).unwrap();
                prop_assert_eq!(decode_principal(&uri), Some(principal));
            }
        }

        #[test]
        fn random_bytes_are_not_a_certificate(bytes: Vec<u8>) {
            prop_assert!(read_principal(&bytes.into()).is_err());
        }
    }

    /// listed-17. Releases before 0.5.0 kept the expiry of `CertificateParams::default`, in 4096.
    #[test]
    #[should_panic(expected = "a certificate of an earlier release is valid after 100 years")]
    fn known_bug_certificate_of_an_earlier_release_expires() {
        let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
        let principal = Principal::Client { name: "admin".to_owned(), role: Role::Admin };
        let (now, expiry) = (SystemTime::now(), CertificateParams::default().not_after);
        let lifetime = SystemTime::from(expiry).duration_since(now).unwrap();
        let earlier = authority.sign_credentials(&principal, &[], lifetime).unwrap();
        let later_time = now + CERTIFICATE_LIFETIME * 50;
        let current = authority.issue_credentials(&principal).unwrap();
        current.verify_certificate(later_time).unwrap_err();
        assert!(
            earlier.verify_certificate(later_time).is_err(),
            "a certificate of an earlier release is valid after 100 years"
        );
    }

    #[test]
    fn client_name_with_separator_is_rejected() {
        let principal = Principal::Client { name: "admin/alice".to_owned(), role: Role::Read };
        assert!(encode_principal(&principal).is_err());
    }
}
