//! Adds and removes rows. Each command is valid, so the operator starts one only while it is idle.

use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::rows::{MAX_ROW_COUNT, MIN_REDUNDANT_ROW_COUNT, RowSet};

use super::Operator;
use crate::random::Random;
use crate::{Cluster, Probe};

impl Operator {
    pub fn add_row(&mut self, cluster: &mut Cluster, random: &mut Random) {
        let config = cluster.get_config();
        let used_rows = config.nodes.iter().map(|record| record.row).collect();
        let free_rows = RowSet::from_count(MAX_ROW_COUNT) - used_rows - self.leaving_rows;
        let Some(row) = free_rows.iter().next().filter(|_| self.has_current_config(cluster)) else {
            return;
        };
        let mut regions = config.row_regions.list_regions();
        random.shuffle_items(&mut regions);
        let region = regions.into_iter().find(|it| config.row_regions.list_rows(it).len() < 2);
        let nodes = (0..random.choose_item(&[1, 1, 2])).map(|_| cluster.provision_node(row));
        let command =
            AdminCommand::AddRow { nodes: nodes.collect(), region: region.map(Into::into) };
        self.commands.push_back(command);
        cluster.record_probe(Probe::AddedRow);
    }

    pub fn remove_rows(&mut self, cluster: &mut Cluster, random: &mut Random) {
        let config = cluster.get_config();
        let staying_rows = config.get_row_roles().all - self.leaving_rows;
        let mut rows = Vec::from_iter(staying_rows.iter());
        random.shuffle_items(&mut rows);
        let rows = RowSet::from_iter(rows.into_iter().take(random.draw_count(1..=2)));
        let count_regions = |rows| config.row_regions.count_regions(rows);
        if !self.has_current_config(cluster)
            || (staying_rows - rows).len() < MIN_REDUNDANT_ROW_COUNT
            || count_regions(staying_rows - rows) < count_regions(staying_rows)
        {
            return;
        }
        for node in config.list_row_nodes(rows) {
            self.departing_nodes.insert(node);
            cluster.decommission_node(node);
        }
        self.leaving_rows = self.leaving_rows | rows;
        self.commands.push_back(config.create_row_removal(rows));
        cluster.record_probe(Probe::RemovedRow);
    }

    /// While the leader awaits the archive's head, a command succeeds before any node shows its effect.
    fn has_current_config(&self, cluster: &Cluster) -> bool {
        let config = cluster.get_config();
        self.commands.is_empty()
            && cluster.list_nodes().into_iter().all(|node| config.find_node(node).is_some())
    }
}
