//! The faults that make the rows change, and those that are aimed at a change.

use std::time::Duration;

use mergeledger_protocol::rows::RowSet;

use super::Nemesis;
use crate::Cluster;
use crate::fault::{Action, NodeAction, list_partition_links};

impl Nemesis {
    /// Takes out one or two rows, mostly for longer than `demotion_timeout`.
    pub(super) fn plan_row_outage(&mut self, cluster: &Cluster) {
        let mut rows = Vec::from_iter(cluster.get_config().get_row_roles().all.iter());
        self.random.shuffle_items(&mut rows);
        rows.truncate(self.random.choose_item(&[1, 2, 2]));
        let nodes = cluster.list_nodes();
        let fault_index = self.random.draw_integer(0..=2);
        let duration = cluster.get_demotion_timeout() + self.random.draw_millis(0..=4000);
        for row in rows {
            let row_nodes = cluster.list_row_nodes(RowSet::from_row(row));
            let duration = duration + self.random.draw_millis(0..=2000);
            let (fault, repair) = match fault_index {
                0 => (NodeAction::CutPower, NodeAction::Start),
                1 => (NodeAction::Pause, NodeAction::Resume),
                _ => {
                    let links = list_partition_links(&row_nodes, &nodes);
                    self.plan_action(Duration::ZERO, Action::BlockLinks(links.clone()));
                    self.plan_action(duration, Action::UnblockLinks(links));
                    continue;
                }
            };
            for node in row_nodes {
                self.plan_node_action(Duration::ZERO, node, fault);
                self.plan_node_action(duration, node, repair);
            }
        }
    }

    /// A joint configuration, and the time just after it, are too brief for the random faults.
    pub(super) fn plan_row_change_fault(&mut self, cluster: &mut Cluster) {
        let roles = cluster.get_config().get_row_roles();
        let has_changed =
            self.voting_rows.replace(roles.voting).is_some_and(|it| it != roles.voting);
        if !(roles.is_joint() && self.random.draw_bool(0.12)
            || has_changed && self.random.draw_bool(0.5))
        {
            return;
        }
        let nodes = cluster.list_row_nodes(roles.get_active_rows());
        if nodes.is_empty() {
            return;
        }
        let node = self.random.choose_item(&nodes);
        let downtime = self.random.draw_millis(20..=self.max_fault_millis);
        match self.random.draw_integer(0..=4) {
            0 => self.plan_crash(node, downtime),
            1 => self.plan_partition(node, downtime, cluster),
            2 => self.plan_cluster_power_loss(downtime, cluster),
            _ => {
                let fault = [NodeAction::EmptyDisk, NodeAction::RestoreBackup];
                let fault = self.random.choose_item(&fault);
                self.plan_node_action(Duration::ZERO, node, fault);
                self.plan_node_action(downtime, node, NodeAction::Start);
            }
        }
        // A later rollback then returns to the former rows, and to the former voters.
        let node = self.random.choose_item(&nodes);
        self.plan_node_action(Duration::ZERO, node, NodeAction::SaveBackup);
    }
}
