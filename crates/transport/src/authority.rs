//! The certificate authority of a cluster. Clients do not need it, so it is an optional feature.

use mergeledger_types::{ClusterId, Principal, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::certificate::{NODE_SERVER_NAME, cluster_id_text};
use crate::{Credentials, TransportError};

/// Issues the certificates of one cluster. Its serialized form contains the private key.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    #[serde(with = "cluster_id_text")]
    pub cluster_id: ClusterId,
    pub certificate_pem: String,
    pub private_key_pem: String,
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> Result<Self, TransportError> {
        let key = KeyPair::generate()?;
        let certificate = create_authority_parameters(cluster_id).self_signed(&key)?;
        Ok(Self {
            cluster_id,
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
        })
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
            authority_pem: self.certificate_pem.clone(),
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

    #[test]
    fn client_name_with_separator_is_rejected() {
        let principal = Principal::Client { name: "admin/alice".to_owned(), role: Role::Read };
        assert!(encode_principal(&principal).is_err());
    }
}
