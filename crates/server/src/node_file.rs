//! The one TOML file that a node needs. It contains the node's private key.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use mergeledger_archive::ArchiveUrl;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_transport::{Credentials, parse_secret_toml};
use mergeledger_types::{NodeId, Principal};
use serde::{Deserialize, Serialize};

use crate::{DurationSetting, ServerError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub id: NodeId,
    /// Serves the binary protocol to nodes and clients.
    pub listen_address: SocketAddr,
    /// Serves HTTPS, or HTTP if it is a loopback address.
    pub http_address: SocketAddr,
    /// In the file, a relative path is relative to the file.
    pub data_directory: PathBuf,
    /// The number of cores to use. The default is all that are available.
    pub worker_count: Option<NonZeroUsize>,
    /// The memory for the filters of random IDs. The default follows from the machine's memory.
    pub history_cache_mib: Option<NonZeroU32>,
    /// Applies to the whole cluster while this node leads the sequencer.
    pub rereplication_timeout: Option<DurationSetting>,
    /// Has no effect. Files of version 0.2 may set it.
    pub speed_placement: Option<bool>,
    /// Receives history and backups. All nodes must name the same archive.
    pub archive: Option<ArchiveUrl>,
    /// Above this size, the node deletes its oldest history that `archive` holds.
    pub local_history_mib: Option<NonZeroU32>,
    /// The scrubs read all history within this time. An older verification makes the cluster degraded.
    pub max_verification_age: Option<DurationSetting>,
    /// Must be identical on all nodes that found a cluster.
    #[serde(with = "embedded_json")]
    pub genesis: ClusterConfig,
    pub credentials: Credentials,
}

impl NodeFile {
    pub fn load(path: &Path) -> Result<Self, ServerError> {
        let create_error = |message| ServerError::NodeFile { path: path.to_owned(), message };
        let text =
            std::fs::read_to_string(path).map_err(|error| create_error(error.to_string()))?;
        let mut file = Self::parse_text(&text).map_err(create_error)?;
        file.credentials.path = Some(path.to_owned());
        file.data_directory = path.parent().unwrap_or(path).join(&file.data_directory);
        Ok(file)
    }

    pub fn is_https_enabled(&self) -> bool {
        !self.http_address.ip().is_loopback()
    }

    fn parse_text(text: &str) -> Result<Self, String> {
        let file: Self = parse_secret_toml(text)?;
        let principal = file.credentials.get_principal().map_err(|error| error.to_string())?;
        if principal != Principal::Node(file.id) {
            return Err(format!("id is {}, but the certificate names {principal:?}", file.id));
        }
        if file.credentials.cluster_id != file.genesis.cluster_id {
            return Err("credentials and genesis belong to different clusters".to_owned());
        }
        if file.local_history_mib.is_some() && file.archive.is_none() {
            return Err("local_history_mib requires an archive".to_owned());
        }
        Ok(file)
    }
}

/// Serializes a value as a JSON string, because TOML has neither 128-bit integers nor null.
mod embedded_json {
    use serde::de::{self, DeserializeOwned};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_protocol::config::NodeRecord;
    use mergeledger_transport::CertificateAuthority;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;

    fn create_node_file() -> NodeFile {
        let (id, cluster_id) = (NodeId(1), ClusterId(u128::MAX));
        let address = "127.0.0.1:7400";
        let nodes =
            vec![NodeRecord { id, row: 0, address: address.into(), accepts_replicas: true }];
        let authority = CertificateAuthority::generate(cluster_id).unwrap();
        NodeFile {
            id,
            listen_address: address.parse().unwrap(),
            http_address: "0.0.0.0:7401".parse().unwrap(),
            data_directory: "data".into(),
            worker_count: None,
            history_cache_mib: NonZeroU32::new(2048),
            speed_placement: Some(false),
            rereplication_timeout: Some("90s".parse().unwrap()),
            archive: Some("s3://bucket/prefix".parse().unwrap()),
            local_history_mib: NonZeroU32::new(4096),
            max_verification_age: Some("90d".parse().unwrap()),
            genesis: ClusterConfig::new(
                cluster_id,
                nodes,
                1,
                ShardCount(4),
                Duration::from_secs(1),
            ),
            credentials: authority.issue_credentials(&Principal::Node(id)).unwrap(),
        }
    }

    #[test]
    fn load_resolves_data_directory_against_file() {
        let (directory, file) = (tempfile::tempdir().unwrap(), create_node_file());
        let path = directory.path().join("node.toml");
        std::fs::write(&path, toml::to_string(&file).unwrap()).unwrap();
        let mut expected = NodeFile { data_directory: directory.path().join("data"), ..file };
        expected.credentials.path = Some(path.clone());
        assert_eq!(NodeFile::load(&path).unwrap(), expected);
    }

    #[test]
    fn id_must_match_certificate() {
        let text = toml::to_string(&NodeFile { id: NodeId(2), ..create_node_file() }).unwrap();
        let message = NodeFile::parse_text(&text).unwrap_err();
        assert_eq!(message, "id is 2, but the certificate names Node(1)");
    }

    #[test]
    fn local_deletion_requires_an_archive() {
        let text = toml::to_string(&NodeFile { archive: None, ..create_node_file() }).unwrap();
        assert_eq!(
            NodeFile::parse_text(&text).unwrap_err(),
            "local_history_mib requires an archive"
        );
    }

    #[test]
    fn setting_after_the_last_table_header_is_an_error() {
        let text = toml::to_string(&NodeFile { local_history_mib: None, ..create_node_file() });
        let message = NodeFile::parse_text(&(text.unwrap() + "local_history_mib = 1\n"));
        assert!(message.unwrap_err().contains("unknown field `local_history_mib`"));
    }

    #[test]
    fn invalid_rereplication_timeout_names_key_and_value() {
        for value in ["999ms", "300", "-5m", ""] {
            let text = format!("id = 1\nrereplication_timeout = {value:?}");
            let expected = format!(
                "line 2: the value must be a duration of at least 1s, such as \"5m\", \
                 got {value:?}"
            );
            assert_eq!(NodeFile::parse_text(&text).unwrap_err(), expected);
        }
    }

    #[test]
    fn syntax_error_does_not_quote_input() {
        let message = NodeFile::parse_text("id = 1\nprivate_key_pem = \"SECRET").unwrap_err();
        assert!(message.starts_with("line 2: ") && !message.contains("SECRET"), "{message}");
    }
}
