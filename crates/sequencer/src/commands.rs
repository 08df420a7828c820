//! Validation and execution of administrative commands.
//!
//! A rejected command changes nothing, and so does the repetition of an accepted one.

use mergeledger_protocol::rules::RulesVersion;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergeledger_protocol::config::{
    AdminCommand, Asset, CertificateRecord, NodeRecord, TokenRecord, describe_removed_node_id,
};
use mergeledger_protocol::index::{IndexerList, IndexerRecord};
use mergeledger_types::{AssetId, NodeId, Scope};

use crate::ownership::start_sealing;
use crate::state::State;

const MAX_ASSET_CODE_BYTES: usize = 32;
/// A balance is an `i64`, which holds 18 decimal digits.
const MAX_ASSET_SCALE: u8 = 18;
const MAX_NAME_BYTES: usize = 255;
/// Bounds each list of the configuration, which every node and client holds in memory.
const MAX_LIST_LENGTH: usize = 10_000;
const MAX_INDEXER_COUNT: usize = 256;
const MAX_ROW_COUNT: usize = 5;

/// The checks that need no state. They bound the size of a command before it enters the log.
pub(crate) fn validate_command(command: &AdminCommand) -> Result<(), String> {
    match command {
        AdminCommand::CreateAsset { scale, .. } if *scale > MAX_ASSET_SCALE => {
            Err(format!("asset scale {scale} exceeds the maximum of {MAX_ASSET_SCALE}"))
        }
        AdminCommand::CreateAsset { code, .. } => {
            validate_text("asset code", code, MAX_ASSET_CODE_BYTES)
        }
        AdminCommand::CreateToken(TokenRecord { name, .. })
        | AdminCommand::RevokeToken { name } => validate_text("token name", name, MAX_NAME_BYTES),
        AdminCommand::RecordCertificate(CertificateRecord { name, .. })
        | AdminCommand::RevokeCertificate { name } => {
            validate_text("certificate name", name, MAX_NAME_BYTES)
        }
        AdminCommand::SetIndexer { address: Some(address) }
        | AdminCommand::AddIndexer(IndexerRecord { address, .. })
        | AdminCommand::RemoveIndexer { address } => {
            validate_text("indexer address", address, MAX_NAME_BYTES)
        }
        AdminCommand::AddNode(NodeRecord { address, .. }) => {
            validate_text("node address", address, MAX_NAME_BYTES)
        }
        AdminCommand::SetRowRegions(regions) if regions.0.len() > MAX_ROW_COUNT => {
            Err(format!("{} regions exceed the maximum of {MAX_ROW_COUNT} rows", regions.0.len()))
        }
        AdminCommand::SetRowRegions(regions) => regions.validate_names(),
        AdminCommand::RemoveNode(_)
        | AdminCommand::SetIndexer { address: None }
        | AdminCommand::DeclareNodeLost(_)
        | AdminCommand::ArchiveThrough(_)
        | AdminCommand::SetMinBlockInterval(_)
        | AdminCommand::Seal
        | AdminCommand::DeclareArchiveGone => Ok(()),
    }
}

fn validate_text(field_name: &str, text: &str, max_bytes: usize) -> Result<(), String> {
    if text.is_empty() || text.len() > max_bytes {
        return Err(format!("{field_name} has {} bytes; expected 1 to {max_bytes}", text.len()));
    }
    if text.chars().any(char::is_control) {
        return Err(format!("{field_name} {text:?} contains a control character"));
    }
    Ok(())
}

fn check_capacity<T>(list_name: &str, list: &[T]) -> Result<(), String> {
    if list.len() >= MAX_LIST_LENGTH {
        return Err(format!("the cluster has the maximum of {MAX_LIST_LENGTH} {list_name}"));
    }
    Ok(())
}

pub(crate) fn describe_unknown_node(node: NodeId) -> String {
    format!("node {node} is not in the cluster")
}

pub(crate) fn execute_command(state: &mut State, command: &AdminCommand) -> Result<(), String> {
    match command {
        AdminCommand::CreateAsset { .. } if !state.ownership.accepts_operations() => {
            Err("the ledger is not open; see `mergeledger status`".to_owned())
        }
        AdminCommand::CreateAsset { id, code, scale } => create_asset(state, *id, code, *scale),
        AdminCommand::CreateToken(token) => create_token(state, token),
        AdminCommand::RevokeToken { name } => {
            if let Some(token) = state.config.tokens.iter().find(|token| token.name == *name) {
                state.revoked_secret_hashes.insert(token.secret_hash);
                state.edit_config().tokens.retain(|token| token.name != *name);
            }
            Ok(())
        }
        AdminCommand::RecordCertificate(record) => {
            if !state.config.certificates.contains(record) {
                let mut records = state.config.certificates.iter();
                if records.any(|it| it.name == record.name && it.scope != record.scope) {
                    return Err(format!(
                        "certificate {:?} exists with another scope; choose another name",
                        record.name
                    ));
                }
                check_scope(state, record.scope.as_ref())?;
                check_capacity("unrevoked certificates", &list_limited_certificates(state))?;
                state.edit_config().certificates.push(record.clone());
            }
            Ok(())
        }
        AdminCommand::RevokeCertificate { name } => {
            if !state.config.revoked_certificates.contains(name) {
                check_revocation_capacity(state, name)?;
                state.edit_config().revoked_certificates.push(name.clone());
            }
            Ok(())
        }
        AdminCommand::SetIndexer { address } => {
            edit_indexers(state, |indexers| *indexers = IndexerList::from_address(address.clone()))
        }
        AdminCommand::AddIndexer(record) => {
            if !record.partition.is_valid(state.config.get_shard_count()) {
                return Err(format!("the cluster has no {}", record.partition));
            }
            edit_indexers(state, |indexers| indexers.add_record(record.clone()))
        }
        AdminCommand::RemoveIndexer { address } => {
            edit_indexers(state, |indexers| indexers.remove_address(address))
        }
        AdminCommand::ArchiveThrough(block) => {
            let requested_block = &mut Arc::make_mut(&mut state.archive).requested_block;
            *requested_block = state.last_block.min(*block).max(*requested_block);
            Ok(())
        }
        AdminCommand::SetMinBlockInterval(interval) => set_min_block_interval(state, *interval),
        AdminCommand::Seal => start_sealing(state),
        AdminCommand::DeclareArchiveGone => {
            state.ownership.waive_head_check();
            Ok(())
        }
        AdminCommand::SetRowRegions(regions) => {
            regions.validate_placement(state.config.row_count)?;
            if state.config.row_regions != *regions {
                state.edit_config().row_regions = regions.clone();
            }
            Ok(())
        }
        AdminCommand::AddNode(record) => add_node(state, record),
        AdminCommand::RemoveNode(node) => start_node_removal(state, *node),
        AdminCommand::DeclareNodeLost(node) => {
            state.config.find_node(*node).ok_or_else(|| describe_unknown_node(*node))?;
            state.lost_nodes.insert(*node);
            Ok(())
        }
    }
}

/// A namespace keeps its IDs forever, so revoked credentials count too.
fn check_scope(state: &State, scope: Option<&Scope>) -> Result<(), String> {
    let Some(scope @ Scope { namespace, .. }) = scope else { return Ok(()) };
    scope.validate()?;
    if state.config.get_rules_version(state.last_block + 1) < RulesVersion::WALLET {
        return Err("a scope needs the upgrade of every node; see `mergeledger status`".to_owned());
    }
    let mut namespaces = state.config.audit_log.actors.0.iter().map(|it| &it.scope.namespace);
    namespaces.find(|other| other.collides_with(namespace)).map_or(Ok(()), |other| {
        Err(format!("namespace {namespace} has the same hash as {other}; choose another name"))
    })
}

/// A revocation frees the capacity of its certificates.
fn list_limited_certificates(state: &State) -> Vec<&CertificateRecord> {
    let revoked_names = BTreeSet::from_iter(&state.config.revoked_certificates);
    state
        .config
        .certificates
        .iter()
        .filter(|record| !revoked_names.contains(&record.name))
        .collect()
}

/// Only names without a record are limited, so any issued one can be revoked.
fn check_revocation_capacity(state: &State, name: &String) -> Result<(), String> {
    let records = state.config.certificates.iter();
    let recorded_names = BTreeSet::from_iter(records.map(|record| &record.name));
    if recorded_names.contains(name) {
        return Ok(());
    }
    let revoked_names = state.config.revoked_certificates.iter();
    let limited_names = Vec::from_iter(revoked_names.filter(|name| !recorded_names.contains(name)));
    check_capacity("revoked certificates", &limited_names)
}

fn set_min_block_interval(state: &mut State, interval: Duration) -> Result<(), String> {
    if interval != state.config.get_min_block_interval() {
        check_capacity("changes of min_block_interval", &state.config.min_block_intervals)?;
        state.config.validate_min_block_interval(interval)?;
        let first_block = state.last_block + 1;
        state.edit_config().set_min_block_interval(interval, first_block);
    }
    Ok(())
}

fn create_asset(state: &mut State, id: AssetId, code: &str, scale: u8) -> Result<(), String> {
    match state.config.assets.iter().find(|asset| asset.id == id || asset.code == code) {
        Some(asset) if asset.id == id && asset.code == code && asset.scale == scale => Ok(()),
        Some(Asset { id, code, scale, .. }) => {
            Err(format!("asset {id} already exists with code {code:?} and scale {scale}"))
        }
        None => {
            check_capacity("assets", &state.config.assets)?;
            let asset = Asset { id, code: code.into(), scale, first_block: state.last_block + 1 };
            state.edit_config().assets.push(asset);
            Ok(())
        }
    }
}

fn create_token(state: &mut State, token: &TokenRecord) -> Result<(), String> {
    if state.revoked_secret_hashes.contains(&token.secret_hash) {
        return Err(format!("the secret of token {:?} has been revoked", token.name));
    }
    let has_conflict =
        |other: &&TokenRecord| other.name == token.name || other.secret_hash == token.secret_hash;
    match state.config.tokens.iter().find(has_conflict) {
        Some(existing) if existing == token => Ok(()),
        Some(existing) => Err(format!("token {:?} already exists", existing.name)),
        None => {
            check_scope(state, token.scope.as_ref())?;
            check_capacity("tokens", &state.config.tokens)?;
            state.edit_config().tokens.push(token.clone());
            Ok(())
        }
    }
}

fn add_node(state: &mut State, record: &NodeRecord) -> Result<(), String> {
    let NodeRecord { id, row, address, .. } = record;
    if state.removed_nodes.contains(id) || state.removing_nodes.contains(id) {
        return Err(describe_removed_node_id(*id));
    }
    if *row >= state.config.row_count {
        return Err(format!("row {row} is not below the row count {}", state.config.row_count));
    }
    match state.config.nodes.iter().find(|other| other.id == *id || other.address == *address) {
        Some(existing) if existing == record => Ok(()),
        Some(NodeRecord { id, row, address, .. }) => {
            Err(format!("node {id} already exists in row {row} with address {address}"))
        }
        None => {
            check_capacity("nodes", &state.config.nodes)?;
            let nodes = &mut state.edit_config().nodes;
            nodes.insert(nodes.partition_point(|other| other.id < *id), record.clone());
            Ok(())
        }
    }
}

fn start_node_removal(state: &mut State, node: NodeId) -> Result<(), String> {
    if state.removed_nodes.contains(&node) || state.removing_nodes.contains(&node) {
        return Ok(());
    }
    let row = state.config.find_node(node).ok_or_else(|| describe_unknown_node(node))?.row;
    let can_take_over =
        |other: &NodeRecord| other.id != node && other.row == row && other.accepts_replicas;
    if row < state.config.row_count && !state.config.nodes.iter().any(can_take_over) {
        return Err(format!(
            "node {node} is the last node of row {row} that accepts replicas; add another first"
        ));
    }
    state.removing_nodes.insert(node);
    for record in state.edit_config().nodes.iter_mut().filter(|record| record.id == node) {
        record.accepts_replicas = false;
    }
    Ok(())
}

fn edit_indexers(state: &mut State, edit: impl FnOnce(&mut IndexerList)) -> Result<(), String> {
    let mut indexers = state.config.indexers.clone();
    edit(&mut indexers);
    if indexers.iter().len() > MAX_INDEXER_COUNT {
        return Err(format!("the cluster has {MAX_INDEXER_COUNT} indexers; unregister one first"));
    }
    if indexers != state.config.indexers {
        state.edit_config().indexers = indexers;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use mergeledger_types::Role;

    use super::*;
    use crate::fixtures::create_final_state;

    #[test]
    fn certificates_can_be_rotated_beyond_the_list_limit() {
        let create_record =
            |index| CertificateRecord { name: format!("c{index}"), role: Role::Pay, scope: None };
        let issue = |index| AdminCommand::RecordCertificate(create_record(index));
        let mut state = create_final_state();
        let config = state.edit_config();
        config.certificates = (0..2 * MAX_LIST_LENGTH).map(create_record).collect();
        config.revoked_certificates =
            (0..MAX_LIST_LENGTH).map(|it| create_record(it).name).collect();

        assert!(execute_command(&mut state, &issue(2 * MAX_LIST_LENGTH)).is_err());
        let name = create_record(MAX_LIST_LENGTH).name;
        assert_eq!(execute_command(&mut state, &AdminCommand::RevokeCertificate { name }), Ok(()));
        assert_eq!(execute_command(&mut state, &issue(2 * MAX_LIST_LENGTH)), Ok(()));
    }
}
