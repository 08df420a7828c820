//! Maintains the [audit log](mergeledger_protocol::audit_log) as entries are applied.

use std::collections::BTreeSet;
use std::sync::Arc;

use mergeledger_protocol::audit_log::AuditEvent;
use mergeledger_protocol::config::{AdminCommand, ClusterConfig};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{Actor, Credential, Scope};
use serde::{Deserialize, Serialize};

use crate::commands::execute_command;
use crate::state::State;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommandAuthor {
    pub name: String,
    /// The leader's clock, since the Unix epoch.
    pub timestamp_micros: u64,
}

/// Records `command` unless it changes nothing. Entries of releases before 0.5.0 have no `author`.
pub(crate) fn execute_audited_command(
    state: &mut State,
    command: &AdminCommand,
    author: Option<&CommandAuthor>,
) -> Result<(), String> {
    let summarize_state =
        |state: &State| (state.config.version, state.lost_nodes.len(), state.ownership);
    let previous_summary = summarize_state(state);
    execute_command(state, command)?;
    if let Some((author, (change, subject, details))) = author.zip(describe_command(command))
        && summarize_state(state) != previous_summary
    {
        let event = AuditEvent {
            first_block: state.last_block + 1,
            timestamp_micros: author.timestamp_micros,
            actor: author.name.clone(),
            change: change.to_owned(),
            subject,
            details,
        };
        let config = Arc::make_mut(&mut state.config);
        config.version = config.version.max(previous_summary.0 + 1);
        Arc::make_mut(&mut config.audit_log.events).push(event);
    }
    Ok(())
}

/// Returns the change, the subject and the details of an event.
fn describe_command(command: &AdminCommand) -> Option<(&'static str, String, String)> {
    let create_event =
        |change, subject: &dyn ToString| (change, subject.to_string(), String::new());
    Some(match command {
        AdminCommand::CreateAsset { id, code, scale } => {
            ("create_asset", id.to_string(), format!("code={code} scale={scale}"))
        }
        AdminCommand::CreateToken(token) => {
            ("create_token", token.name.clone(), describe_scope(&token.get_scope()))
        }
        AdminCommand::RecordCertificate(record) => {
            ("issue_certificate", record.name.clone(), describe_scope(&record.get_scope()))
        }
        AdminCommand::RevokeToken { name } => create_event("revoke_token", name),
        AdminCommand::RevokeCertificate { name } => create_event("revoke_certificate", name),
        AdminCommand::AddNode(node) => {
            ("add_node", node.id.to_string(), format!("row={} address={}", node.row, node.address))
        }
        AdminCommand::RemoveNode(node) => create_event("remove_node", node),
        AdminCommand::DeclareNodeLost(node) => create_event("declare_node_lost", node),
        AdminCommand::SetRowRegions(regions) => {
            ("set_row_regions", "cluster".to_owned(), format!("{:?}", regions.0))
        }
        AdminCommand::SetMinBlockInterval(interval) => {
            ("set_min_block_interval", "cluster".to_owned(), format!("{interval:?}"))
        }
        AdminCommand::Seal => create_event("seal", &"ledger"),
        AdminCommand::DeclareArchiveGone => create_event("declare_archive_gone", &"ledger"),
        // Processes send these by themselves.
        AdminCommand::SetIndexer { .. }
        | AdminCommand::AddIndexer(_)
        | AdminCommand::RemoveIndexer { .. }
        | AdminCommand::ArchiveThrough(_) => return None,
    })
}

fn describe_scope(scope: &Scope) -> String {
    let Scope { actions, debit_accounts, credit_accounts, read_accounts, namespace, .. } = scope;
    let expiry = scope.expires_at_micros.map(|it| format!(" expires_at_unix={}", it / 1_000_000));
    format!(
        "actions={actions} debit_accounts={debit_accounts} credit_accounts={credit_accounts} \
         read_accounts={read_accounts} namespace={namespace}{}",
        expiry.unwrap_or_default()
    )
}

/// Gives each valid credential an actor, and marks all other actors as revoked. It must follow each
/// entry that changes a credential, and shares that entry's configuration version.
pub(crate) fn update_actors(state: &mut State) {
    // Voters replay the entries of an earlier release from different snapshots.
    let first_block = state.last_block + 1;
    let rules_version = state.config.get_rules_version(first_block);
    if rules_version < RulesVersion::WALLET {
        return;
    }
    let mut credentials = list_valid_credentials(&state.config);
    let mut actors = Vec::clone(&state.config.audit_log.actors.0);
    for actor in actors.iter_mut().filter(|actor| !actor.is_revoked) {
        actor.is_revoked = !credentials.remove(&(actor.credential.clone(), actor.scope.clone()));
    }
    if rules_version >= RulesVersion::PROTOCOL_6 {
        for actor in actors.iter_mut().filter(|actor| actor.is_revoked) {
            actor.end_block.get_or_insert(first_block);
        }
    }
    let create_actor = |(credential, scope)| Actor {
        credential,
        scope,
        first_block,
        is_revoked: false,
        end_block: None,
    };
    actors.extend(credentials.into_iter().map(create_actor));
    if actors != *state.config.audit_log.actors.0 {
        Arc::make_mut(&mut state.config).audit_log.actors.0 = Arc::new(actors);
    }
}

fn list_valid_credentials(config: &ClusterConfig) -> BTreeSet<(Credential, Scope)> {
    let revoked_names = BTreeSet::from_iter(&config.revoked_certificates);
    let tokens = config.tokens.iter();
    let certificates = config.certificates.iter().filter(|it| !revoked_names.contains(&it.name));
    (tokens.map(|token| (Credential::Token { name: token.name.clone() }, token.get_scope())))
        .chain(certificates.map(|it| (Credential::Certificate(it.get_principal()), it.get_scope())))
        .collect()
}
