//! `mergeledger backup recreate`.

use std::collections::HashSet;

use mergeledger_archive::Archive;
use mergeledger_client::{AdminCommand, NodeStatus};
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_storage::{
    DeclarationError, HistoryObjectId, create_archive_marker, declare_blocks_lost,
};
use tokio::task::block_in_place;

use super::create::{RereadOption, create_online_backup};
use super::{find_archive_url, get_statuses};
use crate::archive_health::find_common_losses;
use crate::exit::run_admin_command;
use crate::options::GlobalOptions;
use crate::output::print_diagnostic;

pub async fn recreate_archive(
    options: &GlobalOptions,
    declares_losses: bool,
) -> anyhow::Result<()> {
    let client = options.connect_client().await?;
    let archive = Archive::open(&find_archive_url(&get_statuses(&client).await)?)?;
    // This also checks the role before the archive changes.
    run_admin_command(&client, AdminCommand::DeclareArchiveGone).await?;
    let lineage = client.get_lineage().await?;
    block_in_place(|| create_archive_marker(&archive, lineage))?;
    let mut declared_losses = HashSet::new();
    let declare_losses = |statuses: &[NodeStatus]| {
        for loss in find_common_losses(&client.get_cached_config(), statuses) {
            if declares_losses
                && !declared_losses.contains(&loss)
                && block_in_place(|| try_declare_loss(&archive, loss))?
            {
                print_diagnostic!("warning: {loss} are now declared lost");
                declared_losses.insert(loss);
            }
        }
        Ok(())
    };
    create_online_backup(options, &client, RereadOption::default(), declare_losses).await
}

/// Returns false if a repair has made the nodes' reports obsolete.
fn try_declare_loss(archive: &Archive, loss: ShardBlocks) -> anyhow::Result<bool> {
    let ShardBlocks { lineage, shard, first_block, last_block } = loss;
    // Inherited history has the marker of its own lineage.
    create_archive_marker(archive, lineage)?;
    match declare_blocks_lost(
        archive,
        HistoryObjectId { lineage, shard, first_block },
        last_block,
        last_block,
        None,
    ) {
        Ok(()) => Ok(true),
        Err(DeclarationError::IntactBlock(_)) => Ok(false),
        Err(error) => Err(anyhow::Error::new(error).context(format!(
            "cannot declare {loss} lost; see `mergeledger archive declare-lost`"
        ))),
    }
}
