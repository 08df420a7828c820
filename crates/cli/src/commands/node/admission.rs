//! What `node add` and `row add` share: new node IDs, and the node files.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::ensure;
use mergeledger_archive::ArchiveUrl;
use mergeledger_client::{Client, ClusterConfig, NodeRecord};
use mergeledger_transport::CertificateAuthority;
use mergeledger_types::NodeId;

use crate::commands::backup::get_statuses;
use crate::deployment::{Deployment, DeploymentOption, NodeSpecification, ensure_one_row_per_host};
use crate::options::GlobalOptions;

pub struct NodeAdmission {
    /// From before the admission.
    pub config: Arc<ClusterConfig>,
    pub deployment: Deployment,
    authority: CertificateAuthority,
    archive: Option<ArchiveUrl>,
    /// The highest ID that is in use, or that was.
    last_id: NodeId,
}

impl NodeAdmission {
    pub async fn prepare(
        options: &GlobalOptions,
        client: &Client,
        deployment: &DeploymentOption,
    ) -> anyhow::Result<Self> {
        let (config, deployment) =
            (client.get_current_config().await?, deployment.resolve_deployment(options));
        let authority = deployment.load_authority(config.cluster_id)?;
        let archive = find_archive(client, &deployment, &config).await?;
        let last_id = config.nodes.last().map(|node| node.id).max(config.max_removed_node);
        Ok(Self { last_id: last_id.unwrap_or(NodeId(0)), config, deployment, authority, archive })
    }

    pub fn find_admitted_node(&self, node: &NodeSpecification) -> Option<&NodeRecord> {
        self.config.nodes.iter().find(|record| record.address == node.format_address())
    }

    /// Without `id`, an admitted address keeps its ID, and any other gets the next one.
    pub fn create_record(
        &mut self,
        node: &NodeSpecification,
        id: Option<NodeId>,
        row: u8,
    ) -> anyhow::Result<NodeRecord> {
        node.validate_local_history(self.archive.as_ref())?;
        let id = id.or(self.find_admitted_node(node).map(|record| record.id));
        let record = node.create_record(id.unwrap_or_else(|| self.allocate_id()), row);
        ensure_one_row_per_host(&record, &self.config.nodes)?;
        Ok(record)
    }

    fn allocate_id(&mut self) -> NodeId {
        self.last_id.0 = self.last_id.0.saturating_add(1);
        while self.deployment.get_node_file_path(self.last_id).exists() {
            self.last_id.0 += 1;
        }
        self.last_id
    }

    /// The cluster must have admitted `nodes`.
    pub async fn write_node_files(
        &self,
        client: &Client,
        nodes: &[(NodeId, &NodeSpecification)],
    ) -> anyhow::Result<()> {
        let genesis = create_genesis(&*client.get_config().await?);
        for &(id, node) in nodes {
            let is_visible = genesis.find_node(id).is_some();
            ensure!(is_visible, "node {id} is not visible yet; repeat this command");
            let archive = self.archive.clone();
            self.deployment.write_node_file(&self.authority, &genesis, id, node, archive)?;
        }
        Ok(())
    }
}

/// systemd loads a credential of at most 1 MiB, which the hashes of 6,200 tokens exceed. A node
/// needs none before it registers. The lower version makes its clients fetch the complete one.
fn create_genesis(config: &ClusterConfig) -> ClusterConfig {
    let mut genesis = config.clone();
    // Version 0 would permit the node to found a ledger.
    if genesis.version > 1 {
        genesis.version -= 1;
        genesis.tokens.clear();
    }
    genesis
}

/// Returns the archive that most nodes use without an error. The deployment directory may lack
/// their node files or have outdated ones, so it only supplies a setting that is not in effect yet.
async fn find_archive(
    client: &Client,
    deployment: &Deployment,
    config: &ClusterConfig,
) -> anyhow::Result<Option<ArchiveUrl>> {
    let (statuses, mut node_counts) = (get_statuses(client).await, BTreeMap::new());
    ensure!(
        !statuses.is_empty(),
        "no node has answered with its archive setting; repeat this command"
    );
    for status in &statuses {
        let Some(backup) = &status.backup else { continue };
        let (working_count, count) = node_counts.entry(&backup.archive_url).or_insert((0, 0));
        *working_count += u32::from(status.archive.as_ref().is_some_and(|it| it.error.is_none()));
        *count += 1;
    }
    if let Some((url, _)) = node_counts.into_iter().max_by_key(|&(_, counts)| counts) {
        return Ok(Some(url.parse()?));
    }
    let archive = deployment.find_archive(config);
    ensure!(
        archive.is_some() || statuses.iter().all(|status| status.archive.is_none()),
        "this ledger has an archive, but no reachable node names it; set `archive` in the node \
         files, and restart the nodes"
    );
    Ok(archive)
}
