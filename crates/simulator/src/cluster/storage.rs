//! Checks that nodes free their disks: the log is recycled, and shards that moved away are deleted.

use std::time::Duration;

use mergeledger_storage::{Disk, HistoryOptions, MemoryDisk, Store};
use mergeledger_types::NodeId;

use super::Cluster;

const RECLAMATION_TIMEOUT: Duration = Duration::from_secs(60);

impl Cluster {
    /// Requires a healthy cluster, and a `max_checkpoint_interval` far below the timeout.
    pub(crate) fn wait_until_space_is_reclaimed(&mut self) {
        let is_reclaimed = self.create_reclamation_condition();
        self.wait_until("every node has freed its disk", RECLAMATION_TIMEOUT, is_reclaimed);
    }

    /// The condition holds once the log segments before the now active ones are recycled.
    fn create_reclamation_condition(&self) -> impl Fn(&Self) -> bool + use<> {
        let active_segments: Vec<_> = (self.machines.iter())
            .map(|(&node, machine)| (node, list_log_segments(&machine.disk).pop()))
            .collect();
        move |cluster| {
            active_segments.iter().all(|(node, segment)| {
                let segments = list_log_segments(&cluster.machines[node].disk);
                segments.first() >= segment.as_ref() && !cluster.has_foreign_shard(*node)
            })
        }
    }

    fn has_foreign_shard(&self, node: NodeId) -> bool {
        let disk = std::sync::Arc::new(self.machines[&node].disk.clone());
        let shards = Store::new(disk, HistoryOptions::default()).list_shards();
        let is_held = |shard| self.config.get_placement(shard).has_holder(node);
        !shards.expect("the disk is healthy").into_iter().all(is_held)
    }
}

/// Returns file names, oldest first.
fn list_log_segments(disk: &MemoryDisk) -> Vec<String> {
    let mut names = disk.list_files("log-").expect("the disk is healthy");
    names.retain(|name| name.ends_with(".log"));
    names
}
