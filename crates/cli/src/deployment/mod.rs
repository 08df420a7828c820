//! The files of a deployment: the certificate authority, node files, profiles and the first token.
//!
//! All of them hold secrets, so they get mode 0600, and `init` overwrites none.

mod bootstrap;
mod hosts;
mod renewal;
mod restore;
mod rows;
mod topology;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use mergeledger_archive::ArchiveUrl;
use mergeledger_client::{ClusterConfig, Profile};
use mergeledger_protocol::config::CertificateRecord;
use mergeledger_server::NodeFile;
use mergeledger_transport::durable_file::{create_directory, create_file, replace_file};
use mergeledger_transport::{CertificateAuthority, Credentials, parse_secret_toml};
use mergeledger_types::{ClusterId, NodeId, Principal, Role};
use serde::Serialize;

pub use self::hosts::{ensure_one_row_per_host, ensure_one_row_per_machine, iter_colocated_nodes};
pub use self::renewal::renew_files;
pub use self::restore::{RestoreOptions, describe_origin};
pub use self::topology::{MAX_BLOCK_INTERVAL, NodeSpecification, Topology};
use crate::options::GlobalOptions;

const SEEDS_PER_ROW: usize = 5;

/// The directory that `init` and `local start` fill.
pub struct Deployment {
    pub directory: PathBuf,
}

#[derive(clap::Args)]
pub struct DeploymentOption {
    /// The output directory of `init`, with authority.toml [default: the profile's directory]
    #[arg(long, value_name = "DIR")]
    deployment: Option<PathBuf>,
}

impl DeploymentOption {
    pub fn resolve_deployment(&self, options: &GlobalOptions) -> Deployment {
        let profile_directory = options.profile.as_deref().and_then(Path::parent);
        let directory = self.deployment.as_deref().or(profile_directory);
        Deployment { directory: directory.map(Path::to_owned).unwrap_or_default() }
    }
}

impl Deployment {
    pub fn get_authority_path(&self) -> PathBuf {
        self.directory.join("authority.toml")
    }

    pub fn get_node_file_path(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("node-{node}.toml"))
    }

    pub fn get_profile_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.toml"))
    }

    fn get_lineage_path(&self) -> PathBuf {
        self.directory.join("lineage.json")
    }

    pub fn get_token_path(&self) -> PathBuf {
        self.directory.join("admin.token")
    }

    /// The authority's certificate alone, which HTTPS clients must trust. Not a secret.
    pub fn get_root_certificate_path(&self) -> PathBuf {
        self.directory.join("authority.pem")
    }

    /// Returns the existing files that [`Self::create_cluster`] writes for `node_count` nodes.
    pub fn list_initial_files(&self, node_count: usize) -> Vec<PathBuf> {
        let mut paths = vec![
            self.get_authority_path(),
            self.get_lineage_path(),
            self.get_root_certificate_path(),
            self.get_token_path(),
        ];
        paths.extend(Role::ALL.map(|role| self.get_profile_path(role.as_str())));
        paths.extend((1..).take(node_count).map(|id| self.get_node_file_path(NodeId(id))));
        paths.retain(|path| path.symlink_metadata().is_ok());
        paths
    }

    pub fn ensure_no_initial_files(&self, node_count: usize) -> anyhow::Result<()> {
        match self.list_initial_files(node_count).first() {
            Some(path) => bail!("cannot create {}: File exists", path.display()),
            None => Ok(()),
        }
    }

    /// Writes all files of a new cluster, and returns its first configuration.
    pub fn create_cluster(&self, topology: &Topology) -> anyhow::Result<ClusterConfig> {
        let mut genesis = topology.create_genesis(ClusterId(rand::random()))?;
        let (token, token_record) = mergeledger_gateway::generate_token("admin", Role::Admin);
        genesis.tokens.push(token_record);
        genesis.certificates = Role::ALL
            .map(|role| CertificateRecord { name: role.to_string(), role, scope: None })
            .into();
        let authority = CertificateAuthority::generate(genesis.cluster_id)?;

        self.ensure_no_initial_files(genesis.nodes.len())?;
        create_directory(&self.directory)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        write_secret_toml(&self.get_authority_path(), &authority)?;
        self.write_lineage_file(None)?;
        let certificate_path = self.get_root_certificate_path();
        write_secret_file(&certificate_path, &authority.certificate_pem)?;
        std::fs::set_permissions(certificate_path, PermissionsExt::from_mode(0o644))?;
        write_secret_file(&self.get_token_path(), &format!("{token}\n"))?;
        for role in Role::ALL {
            let name = role.as_str();
            let principal = Principal::Client { name: name.to_owned(), role };
            let profile = create_profile(&authority, &genesis, &principal, &[])?;
            write_secret_toml(&self.get_profile_path(name), &profile)?;
        }
        for (record, specification) in std::iter::zip(&genesis.nodes, &topology.nodes) {
            let archive = topology.archive.clone();
            self.write_node_file(&authority, &genesis, record.id, specification, archive)?;
        }
        Ok(genesis)
    }

    pub fn write_node_file(
        &self,
        authority: &CertificateAuthority,
        genesis: &ClusterConfig,
        id: NodeId,
        node: &NodeSpecification,
        archive: Option<ArchiveUrl>,
    ) -> anyhow::Result<()> {
        let hosts = [node.host.clone()];
        let file = NodeFile {
            id,
            listen_address: (node.get_listen_ip(), node.port).into(),
            http_address: (node.get_listen_ip(), node.http_port).into(),
            data_directory: (node.data_directory.clone())
                .unwrap_or_else(|| format!("node-{id}/data").into()),
            worker_count: node.worker_count,
            history_cache_mib: node.history_cache_mib,
            rereplication_timeout: node.rereplication_timeout,
            speed_placement: None,
            archive,
            local_history_mib: node.local_history_mib,
            max_verification_age: None,
            genesis: genesis.clone(),
            credentials: authority.issue_credentials_for_hosts(&Principal::Node(id), &hosts)?,
        };
        write_secret_toml(&self.get_node_file_path(id), &file)
    }

    /// Returns the archive of the first node file in the directory that names one.
    pub fn find_archive(&self, config: &ClusterConfig) -> Option<ArchiveUrl> {
        let paths = config.nodes.iter().map(|node| self.get_node_file_path(node.id));
        paths.filter_map(|path| NodeFile::load(&path).ok()).find_map(|file| file.archive)
    }

    /// Takes effect when the node restarts.
    pub fn set_archive(&self, node: NodeId, archive: &ArchiveUrl) -> anyhow::Result<()> {
        let path = self.get_node_file_path(node);
        let mut file: NodeFile = parse_secret_toml(&std::fs::read_to_string(&path)?)
            .map_err(|message| anyhow!("{}: {message}", path.display()))?;
        file.archive = Some(archive.clone());
        Ok(replace_file(&path, &toml::to_string(&file)?)?)
    }

    /// Returns the certificates of the profiles in the directory.
    pub fn list_certificates(&self) -> Vec<CertificateRecord> {
        let read_record = |(_, credentials): (_, Credentials)| match credentials
            .get_principal()
            .ok()?
        {
            Principal::Client { name, role } => Some(CertificateRecord { name, role, scope: None }),
            Principal::Node(_) | Principal::ScopedClient { .. } => None,
        };
        self.list_credentials().into_iter().filter_map(read_record).collect()
    }

    pub fn load_authority(&self, cluster_id: ClusterId) -> anyhow::Result<CertificateAuthority> {
        let (authority, path) = (self.read_authority()?, self.get_authority_path());
        ensure!(authority.cluster_id == cluster_id, "{} is of another cluster", path.display());
        Ok(authority)
    }

    pub fn read_authority(&self) -> anyhow::Result<CertificateAuthority> {
        let path = self.get_authority_path();
        let text = std::fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}; pass --deployment with the output of `init`", path.display())
        })?;
        parse_secret_toml(&text).map_err(|message| anyhow!("{}: {message}", path.display()))
    }
}

pub fn create_profile(
    authority: &CertificateAuthority,
    config: &ClusterConfig,
    principal: &Principal,
    https_hosts: &[String],
) -> anyhow::Result<Profile> {
    let list_row_seeds =
        |row| config.nodes.iter().filter(move |node| node.row == row).take(SEEDS_PER_ROW);
    let seeds = (0..config.row_count).flat_map(list_row_seeds);

    Ok(Profile {
        lineage: None,
        region: None,
        seed_addresses: seeds.map(|node| node.address.clone()).collect(),
        credentials: authority.issue_credentials_for_hosts(principal, https_hosts)?,
    })
}

pub fn write_secret_toml(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_secret_file(path, &toml::to_string(value)?)
}

fn write_secret_file(path: &Path, text: &str) -> anyhow::Result<()> {
    create_file(path, text).with_context(|| format!("cannot create {}", path.display()))
}
