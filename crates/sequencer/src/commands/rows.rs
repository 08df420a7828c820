//! The commands that add and remove rows. They change no quorum: the leader does that later.

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::regions::{MIN_REDUNDANT_REGION_COUNT, RowRegions};
use mergeledger_protocol::rows::{MAX_ROW_COUNT, MIN_REDUNDANT_ROW_COUNT, RowRoles, RowSet};
use mergeledger_types::NodeId;

use super::insert_node;
use crate::state::State;

pub(super) fn add_row(
    state: &mut State,
    records: &[NodeRecord],
    region: Option<&str>,
) -> Result<(), String> {
    let row = (records.iter().find(|record| record.accepts_replicas).map(|record| record.row))
        .ok_or("a row needs a node that accepts replicas")?;
    if let Some(other) = records.iter().find(|record| record.row != row) {
        return Err(format!("node {} is in row {}; expected row {row}", other.id, other.row));
    }
    let is_admitted = |record: &NodeRecord| state.config.find_node(record.id) == Some(record);
    if records.iter().all(is_admitted) && state.config.row_regions.find_region(row) == region {
        return Ok(());
    }
    check_new_row(&state.config, row, region)?;
    let mut config = ClusterConfig::clone(&state.config);
    for record in records {
        if config.find_node(record.id).is_some() {
            return Err(format!("node {} already exists", record.id));
        }
        insert_node(state, &mut config.nodes, record)?;
    }
    config.add_learner_row(row, region);
    if region.is_some() {
        config.row_regions.validate_placement(config.get_row_roles().all)?;
    }
    let version = state.edit_config().version;
    state.config = ClusterConfig { version, ..config }.into();
    Ok(())
}

fn check_new_row(config: &ClusterConfig, row: u8, region: Option<&str>) -> Result<(), String> {
    if usize::from(config.row_count) < MIN_REDUNDANT_ROW_COUNT {
        return Err("a ledger of one row cannot add rows; restore its backup into three".into());
    }
    if row >= MAX_ROW_COUNT {
        return Err(format!("a ledger has at most {MAX_ROW_COUNT} rows; remove one first"));
    }
    if config.nodes.iter().any(|record| record.row == row) {
        return Err(format!("row {row} already has nodes"));
    }
    match (config.row_regions.0.is_empty(), region) {
        (false, None) => Err("the new row needs a region, because the other rows have one".into()),
        (true, Some(_)) => Err("the other rows have no region; run `row set-regions`".into()),
        _ => Ok(()),
    }
}

pub(super) fn start_row_removal(
    state: &mut State,
    rows: RowSet,
    nodes: &[NodeId],
) -> Result<(), String> {
    let (roles, regions) = (state.config.get_row_roles(), &state.config.row_regions);
    let node_rows = nodes.iter().filter_map(|&node| Some(state.config.find_node(node)?.row));
    let removing = roles.removing | (rows & roles.all & node_rows.collect());
    if removing == roles.removing {
        return Ok(());
    }
    let remaining = roles.all - removing;
    if remaining.len() < MIN_REDUNDANT_ROW_COUNT {
        return Err(format!(
            "{} row(s) would remain; expected at least {MIN_REDUNDANT_ROW_COUNT}",
            remaining.len()
        ));
    }
    let has_enough_regions = |rows| regions.count_regions(rows) >= MIN_REDUNDANT_REGION_COUNT;
    if has_enough_regions(roles.all - roles.removing) && !has_enough_regions(remaining) {
        return Err(format!(
            "the remaining rows {remaining} would be in {} region(s), so the loss of one could lose \
             confirmed payments; first add a row in a third region",
            regions.count_regions(remaining)
        ));
    }
    // The new epochs discard the learners' reports, which from now on have another meaning.
    state.change_row_roles(RowRoles { removing, ..roles });
    Ok(())
}

/// `names` has one region for each row, in the order of the rows.
pub(super) fn set_row_regions(state: &mut State, names: &RowRegions) -> Result<(), String> {
    let rows = state.config.get_row_roles().all;
    if names.0.len() != rows.len() {
        return Err(format!(
            "expected a region for each of {} rows, got {:?}",
            rows.len(),
            names.0
        ));
    }
    let mut regions = RowRegions::default();
    rows.iter().zip(&names.0).for_each(|(row, name)| regions.set_region(row, name));
    regions.validate_placement(rows)?;
    if state.config.row_regions != regions {
        state.edit_config().row_regions = regions;
    }
    Ok(())
}
