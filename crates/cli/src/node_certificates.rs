//! The certificates that running nodes present, and the warnings of `status` about their expiry.

use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use futures_util::future::join_all;
use mergeledger_client::{Client, ClusterConfig};
use mergeledger_protocol::client::{Request, RequestFrame};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, encode};
use mergeledger_schema::format_timestamp;
use mergeledger_transport::{Credentials, Endpoint, Purpose};
use mergeledger_types::{NodeId, Principal};
use serde::Serialize;

use crate::deployment::Deployment;
use crate::options::GlobalOptions;

const WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);
/// `status` reports an unreachable node by itself.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the expiry of each node's certificate, if the node also accepts `credentials`.
pub async fn read_node_expiries(
    credentials: &Credentials,
    config: &ClusterConfig,
    timeout: Duration,
) -> anyhow::Result<Vec<(NodeId, anyhow::Result<SystemTime>)>> {
    let endpoint = Endpoint::new(credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES)?;
    let read_expiry = async |address: &str| {
        let mut connection = endpoint.connect(address, Purpose::Client).await?;
        // In TLS 1.3, a server rejects a certificate after the client's handshake has ended.
        let frame = RequestFrame { requests: vec![(0, Request::Ping)], ..RequestFrame::default() };
        connection.writer.write_frame(&encode(&frame)).await?;
        connection.reader.read_frame().await?.context("the node closed the connection")?;
        anyhow::Ok(connection.reader.read_remote_expiry()?)
    };
    let reads = config.nodes.iter().map(async |node| {
        let result = tokio::time::timeout(timeout, read_expiry(&node.address)).await;
        (node.id, result.context("the node did not answer").flatten())
    });
    Ok(join_all(reads).await)
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct ExpiringCertificate {
    name: String,
    expires_at: String,
}

#[derive(Serialize)]
pub struct CertificateWarnings {
    /// Within 30 days.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    expiring_certificates: Vec<ExpiringCertificate>,
    /// They present an older certificate than their file in the profile's directory has, so they
    /// may also trust a retired authority.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    nodes_with_outdated_files: Vec<NodeId>,
}

impl fmt::Display for CertificateWarnings {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ExpiringCertificate { name, expires_at } in &self.expiring_certificates {
            writeln!(
                output,
                "Expiry      the certificate of {name} ends at {expires_at}; run `mergeledger certificate renew`"
            )?;
        }
        self.nodes_with_outdated_files.iter().try_for_each(|node| {
            writeln!(output, "Outdated    node {node} lacks its renewed node file; copy that to it")
        })
    }
}

/// Covers the running nodes, the caller's profile, and the unrevoked profiles in its directory.
pub async fn collect_certificate_warnings(
    options: &GlobalOptions,
    client: &Client,
) -> anyhow::Result<CertificateWarnings> {
    let (own_credentials, config) =
        (options.load_profile()?.credentials, client.get_cached_config());
    let nodes = read_node_expiries(&own_credentials, &config, STATUS_TIMEOUT).await?.into_iter();
    let nodes = Vec::from_iter(nodes.filter_map(|(node, expiry)| Some((node, expiry.ok()?))));
    let directory = own_credentials.path.as_deref().and_then(std::path::Path::parent);
    let deployment = Deployment { directory: directory.unwrap_or(".".as_ref()).to_owned() };
    let files = deployment.list_credentials().into_iter().map(|(_, credentials)| credentials);
    let files = (files.chain([own_credentials.clone()]))
        .filter(|credentials| credentials.cluster_id == config.cluster_id)
        .filter_map(|credentials| {
            credentials.get_principal().ok().zip(credentials.read_expiry().ok())
        });
    let (node_files, mut profiles): (Vec<_>, Vec<_>) =
        files.partition(|(principal, _)| matches!(principal, Principal::Node(_)));
    profiles.retain(|(principal, _)| !config.is_certificate_revoked(principal));
    let is_outdated = |&&(node, expiry): &&(NodeId, SystemTime)| {
        node_files.iter().any(|file| file.0 == Principal::Node(node) && file.1 > expiry)
    };
    let nodes_with_outdated_files = nodes.iter().filter(is_outdated).map(|it| it.0).collect();
    let nodes = nodes.into_iter().map(|(node, expiry)| (Principal::Node(node), expiry));
    let deadline = SystemTime::now() + WARNING_PERIOD;
    let create_entry = |(principal, expiry): (Principal, SystemTime)| {
        let unix_time = expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let expires_at = format_timestamp(unix_time.as_micros() as u64);
        (expiry < deadline).then(|| ExpiringCertificate { name: principal.get_name(), expires_at })
    };
    let entries =
        std::collections::BTreeSet::from_iter(nodes.chain(profiles).filter_map(create_entry));
    let expiring_certificates = entries.into_iter().collect();
    Ok(CertificateWarnings { expiring_certificates, nodes_with_outdated_files })
}
