//! Keeps each host within one row, so that its loss destroys at most one replica of any shard.
//!
//! Loopback addresses are exempt: such a cluster runs on one machine in any case.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::bail;
use mergeledger_client::{NodeRecord, NodeStatus};

use super::NodeSpecification;

/// Equal for all spellings of one name or IP address. Names are not resolved.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Host(String);

impl Host {
    fn new(text: &str) -> Self {
        let ip = text.parse::<IpAddr>().map(|ip| ip.to_canonical().to_string());
        Self(ip.unwrap_or_else(|_| text.trim_end_matches('.').to_ascii_lowercase()))
    }

    fn from_record(node: &NodeRecord) -> Self {
        let host = node.address.rsplit_once(':').map_or(&*node.address, |(host, _)| host);
        Self::new(host.trim_matches(['[', ']']))
    }

    fn is_loopback(&self) -> bool {
        self.0 == "localhost" || self.0.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    }
}

/// Returns the other members of `nodes` on the host of `node`, unless that host is loopback.
pub fn iter_colocated_nodes<'a>(
    node: &'a NodeRecord,
    nodes: &'a [NodeRecord],
) -> impl Iterator<Item = &'a NodeRecord> {
    let host = Host::from_record(node);
    nodes.iter().filter(move |other| {
        other.id != node.id && Host::from_record(other) == host && !host.is_loopback()
    })
}

pub fn ensure_one_row_per_host(node: &NodeRecord, nodes: &[NodeRecord]) -> anyhow::Result<()> {
    match iter_colocated_nodes(node, nodes).find(|other| other.row != node.row) {
        Some(other) => bail!(
            "host {} would have node {} of row {} and node {} of row {}, so its loss could lose \
             confirmed payments; put all nodes of a host into one row (zone)",
            Host::from_record(node).0,
            other.id,
            other.row,
            node.id,
            node.row
        ),
        None => Ok(()),
    }
}

/// Detects two names of one machine, which only its running nodes can show.
pub fn ensure_one_row_per_machine(
    node: &NodeRecord,
    statuses: &[(&NodeRecord, &NodeStatus)],
) -> anyhow::Result<()> {
    let status = statuses.iter().find(|(record, _)| record.id == node.id);
    let Some(machine_id) = status.and_then(|(_, status)| status.machine_id.as_ref()) else {
        return Ok(());
    };
    let is_conflicting = |(other, status): &&(&NodeRecord, &NodeStatus)| {
        other.row != node.row && status.machine_id.as_ref() == Some(machine_id)
    };
    match statuses.iter().find(is_conflicting) {
        Some((other, _)) => bail!(
            "node {} of row {} at {} and node {} of row {} at {} run on one machine, so its loss \
             could lose confirmed payments; put all nodes of a machine into one row (zone)",
            node.id,
            node.row,
            node.address,
            other.id,
            other.row,
            other.address
        ),
        None => Ok(()),
    }
}

/// Returns each node's row. The largest hosts come first, and each joins the smallest row.
pub(super) fn assign_hosts_to_rows(nodes: &[NodeSpecification], row_count: u8) -> Vec<u8> {
    let hosts = Vec::from_iter(nodes.iter().map(|node| Host::new(&node.host)));
    let storage_indices = (0..nodes.len()).filter(|&index| !nodes[index].sequencer_only);
    let storage_hosts = BTreeSet::from_iter(storage_indices.map(|index| &hosts[index]));
    let splits_loopback_hosts = storage_hosts.len() < row_count.into();
    let mut groups = Vec::<Vec<usize>>::new();
    for (index, host) in hosts.iter().enumerate() {
        match groups.iter_mut().find(|group| hosts[group[0]] == *host) {
            Some(group) if !(splits_loopback_hosts && host.is_loopback()) => group.push(index),
            _ => groups.push(vec![index]),
        }
    }
    let count_storage_nodes =
        |group: &[usize]| group.iter().filter(|&&index| !nodes[index].sequencer_only).count();
    groups.sort_by_key(|group| Reverse(count_storage_nodes(group)));

    // By row: the storage nodes, and the nodes with `sequencer_only`.
    let (mut node_counts, mut rows) = (vec![[0; 2]; row_count.into()], vec![0; nodes.len()]);
    for group in groups {
        let kind = usize::from(count_storage_nodes(&group) == 0);
        let row = (0..row_count).min_by_key(|&row| node_counts[usize::from(row)][kind]);
        let row = row.expect("row_count is not 0");
        for index in group {
            node_counts[usize::from(row)][usize::from(nodes[index].sequencer_only)] += 1;
            rows[index] = row;
        }
    }
    rows
}
