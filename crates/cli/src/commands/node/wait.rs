//! Follows the replica moves for `node wait` and `node remove`, with the figures of `status`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::ProgressBar;
use mergeledger_client::Client;
use mergeledger_types::NodeId;

use crate::health::{ClusterHealth, ClusterState};
use crate::output::{create_progress_bar, join_items, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Fails once no move could proceed for `timeout`. It cannot succeed instead, because an unreachable
/// node without replicas may be a new one that is about to start.
pub async fn wait_for_balance(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    let mut progress = MoveProgress::new();
    let mut blocked_since = None;
    loop {
        let health = progress.fetch_health(client).await?;
        let can_move = health.pending_move_count > 0 && health.state != ClusterState::Unavailable;
        match describe_blocker(&health) {
            _ if can_move => blocked_since = None,
            None => return Ok(()),
            Some(blocker) => ensure!(
                blocked_since.get_or_insert_with(Instant::now).elapsed() < timeout,
                "no replica could move for {}: {blocker}",
                humantime::format_duration(timeout)
            ),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn wait_for_removal(client: &Client, id: NodeId) -> anyhow::Result<()> {
    let mut progress = MoveProgress::new();
    while progress.fetch_health(client).await?.nodes.iter().any(|node| node.id == id) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns what keeps some or all replicas from moving.
fn describe_blocker(health: &ClusterHealth) -> Option<String> {
    if health.state == ClusterState::Unavailable {
        return Some("the cluster is unavailable; see `mergeledger status`".to_owned());
    }
    if !health.has_leader_answered {
        return Some("the sequencer's leader does not answer".to_owned());
    }
    let nodes = &health.unreachable_destinations;
    (!nodes.is_empty()).then(|| {
        format!(
            "replicas cannot move to unreachable node(s) {}; start them, free their disks, or remove them",
            join_items(nodes)
        )
    })
}

/// A progress bar, and a line on stderr for each new blocker.
struct MoveProgress {
    bar: ProgressBar,
    total_count: u64,
    reported_blocker: Option<String>,
}

impl MoveProgress {
    fn new() -> Self {
        let bar = create_progress_bar("moving replicas", Some(0));
        Self { bar, total_count: 0, reported_blocker: None }
    }

    /// Also displays the result. Fails if no node answers.
    async fn fetch_health(&mut self, client: &Client) -> anyhow::Result<ClusterHealth> {
        client.get_config().await?;
        let health = ClusterHealth::fetch(client).await;
        let pending_count = health.pending_move_count as u64;
        self.total_count = pending_count.max(self.total_count);
        self.bar.set_length(self.total_count);
        self.bar.set_position(self.total_count - pending_count);
        if let Some(blocker) = describe_blocker(&health)
            && self.reported_blocker.as_ref() != Some(&blocker)
        {
            self.bar.suspend(|| print_diagnostic!("waiting: {blocker}"));
            self.reported_blocker = Some(blocker);
        }
        Ok(health)
    }
}

impl Drop for MoveProgress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
