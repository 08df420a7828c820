//! Divides the nodes of a new cluster into rows, by their regions, zones and hosts.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use mergeledger_protocol::regions::{MIN_REDUNDANT_REGION_COUNT, RowRegions};

use super::NodeSpecification;
use super::hosts::assign_hosts_to_rows;

const DEFAULT_ROW_COUNT: usize = 3;

pub struct RowAssignment {
    pub row_count: u8,
    /// In the order of the nodes.
    pub node_rows: Vec<u8>,
    pub row_regions: RowRegions,
}

/// The nodes with one region and one zone.
struct Site<'a> {
    region: Option<&'a str>,
    node_indices: Vec<usize>,
    storage_node_count: usize,
    row_count: u8,
}

/// If a region has several zones, each zone is one row. Otherwise the regions share `row_count` rows.
pub fn assign_rows(
    nodes: &[NodeSpecification],
    row_count: Option<u8>,
) -> anyhow::Result<RowAssignment> {
    let regions = BTreeSet::from_iter(nodes.iter().map(|node| node.region.as_deref()));
    let zones = BTreeSet::from_iter(nodes.iter().map(|node| node.zone.as_deref()));
    for (key, values) in [("region", &regions), ("zone", &zones)] {
        ensure!(values.len() <= 1 || !values.contains(&None), "{key} must be on all nodes or none");
    }
    let mut sites = list_sites(nodes);
    let (site_count, has_zone_rows) = (sites.len(), sites.len() > regions.len());
    let row_count = match row_count.map(usize::from) {
        Some(count) if has_zone_rows && count != site_count => {
            bail!("row_count is {count}, but the nodes are in {site_count} zones")
        }
        Some(count) if count < site_count => {
            bail!("row_count is {count}, but the nodes are in {site_count} regions")
        }
        Some(count) => count,
        None if has_zone_rows => site_count,
        None => DEFAULT_ROW_COUNT.max(site_count | 1),
    };
    ensure!(matches!(row_count, 1 | 3 | 5), "expected 1, 3 or 5 rows (zones), got {row_count}");
    let row_count = row_count as u8;

    let max_site_row_count =
        if regions.len() >= MIN_REDUNDANT_REGION_COUNT { row_count / 2 } else { row_count };
    for _ in site_count..row_count.into() {
        // The smallest row limits the capacity, so the site whose rows stay largest gets the row.
        let compute_row_size =
            |site: &Site| site.storage_node_count / (usize::from(site.row_count) + 1);
        let open_sites = sites.iter_mut().filter(|site| site.row_count < max_site_row_count);
        if let Some(site) = open_sites.rev().max_by_key(|site| compute_row_size(site)) {
            site.row_count += 1;
        }
    }

    let (mut node_rows, mut row_regions) = (vec![0; nodes.len()], RowRegions::default());
    let mut first_row = 0;
    for site in &sites {
        let site_nodes = Vec::from_iter(site.node_indices.iter().map(|&it| nodes[it].clone()));
        let rows = assign_hosts_to_rows(&site_nodes, site.row_count);
        for (&index, row) in site.node_indices.iter().zip(rows) {
            node_rows[index] = first_row + row;
        }
        first_row += site.row_count;
        row_regions.0.extend((0..site.row_count).filter_map(|_| site.region.map(String::from)));
    }
    if !row_regions.0.is_empty() {
        (row_regions.validate_names().and(row_regions.validate_placement(row_count)))
            .map_err(anyhow::Error::msg)?;
    }
    Ok(RowAssignment { row_count, node_rows, row_regions })
}

/// The result is sorted by region, and then by zone.
fn list_sites(nodes: &[NodeSpecification]) -> Vec<Site<'_>> {
    let get_key = |index: usize| (nodes[index].region.as_deref(), nodes[index].zone.as_deref());
    let mut indices = Vec::from_iter(0..nodes.len());
    indices.sort_by_key(|&index| get_key(index));
    let create_site = |indices: &[usize]| Site {
        region: get_key(indices[0]).0,
        node_indices: indices.to_vec(),
        storage_node_count: indices.iter().filter(|&&it| !nodes[it].sequencer_only).count(),
        row_count: 1,
    };
    indices.chunk_by(|&left, &right| get_key(left) == get_key(right)).map(create_site).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is `REGION`, or `REGION/ZONE`. Returns each node's row, and each row's region.
    fn describe_rows(nodes: &str, row_count: Option<u8>) -> anyhow::Result<String> {
        let create_node = |(index, node): (usize, &str)| {
            let mut names = node.split('/').map(|name| (name != "-").then(|| name.to_owned()));
            let (region, zone) = (names.next().flatten(), names.next().flatten());
            NodeSpecification { host: format!("host-{index}"), region, zone, ..Default::default() }
        };
        let nodes = Vec::from_iter(nodes.split(' ').enumerate().map(create_node));
        let assignment = assign_rows(&nodes, row_count)?;
        let rows = String::from_iter(assignment.node_rows.iter().map(u8::to_string));
        Ok(format!("{rows} {}", assignment.row_regions.0.concat()))
    }

    #[test]
    fn regions_share_the_rows_without_a_majority_in_one() {
        for (nodes, row_count, expected) in [
            ("b a c b a c", None, "102102 abc"),
            ("a a b b c", Some(5), "01234 aabbc"),
            ("a b b c c c c c c", Some(5), "012343434 abbcc"),
            ("a/x a/y b/x c/x c/y", None, "01234 aabcc"),
            ("a/x a/x b/x c/x c/x", Some(5), "01234 aabcc"),
            ("a b b", None, "012 abb"),
            ("a a a", None, "012 aaa"),
            ("a b c d d", None, "01234 abcdd"),
        ] {
            assert_eq!(describe_rows(nodes, row_count).unwrap(), expected, "{nodes}");
        }
    }

    #[test]
    fn invalid_regions_name_the_cause() {
        for (nodes, row_count, expected) in [
            ("a b -", None, "region must be on all nodes or none"),
            ("a b c", Some(1), "the nodes are in 3 regions"),
            ("a/x a/y a/z b/x c/x", None, "region a would have a majority"),
            ("a/x a/y b/x c/x", None, "1, 3 or 5 rows"),
            ("a b c,d", None, "got \"c,d\""),
        ] {
            let message = describe_rows(nodes, row_count).unwrap_err().to_string();
            assert!(message.contains(expected), "{nodes} gave {message:?}");
        }
    }
}
