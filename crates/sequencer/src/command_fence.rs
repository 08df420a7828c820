//! Keeps a delayed copy of a command from taking effect after a later change.
//!
//! A command names the configuration version that its client knew, and the leader proposes it only if
//! its *subject* has not changed since. A copy that has an effect changes the subject, and so excludes
//! all other copies. A new leader assumes that every subject has just changed.

use std::collections::BTreeMap;

use mergeledger_protocol::config::{AdminCommand, TokenRecord};
use mergeledger_types::NodeId;

use crate::state::Entry;

/// Beyond this, the fence starts again like a new leader's.
const MAX_SUBJECT_COUNT: usize = 4096;

/// What decides a command's effect, and can later return to a state in which it has one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Token(String),
    Nodes,
    Registration(NodeId),
    Indexer,
    MinBlockInterval,
}

pub(crate) struct CommandFence {
    change_versions: BTreeMap<Subject, u64>,
    /// For the subjects that `change_versions` lacks.
    default_version: u64,
}

impl CommandFence {
    pub fn new(config_version: u64) -> Self {
        Self { change_versions: BTreeMap::new(), default_version: config_version }
    }

    /// `entry` has raised the configuration's version to `config_version`.
    pub fn record_change(&mut self, entry: &Entry, config_version: u64) {
        let subject = match entry {
            Entry::Command { command, .. } => find_subject(command),
            Entry::Register { node, .. } => Some(Subject::Registration(*node)),
            Entry::DropNode(_) => Some(Subject::Nodes),
            _ => None,
        };
        self.change_versions.extend(subject.map(|subject| (subject, config_version)));
        if self.change_versions.len() > MAX_SUBJECT_COUNT {
            *self = Self::new(config_version);
        }
    }

    pub fn is_outdated(&self, command: &AdminCommand, base_version: u64) -> bool {
        find_subject(command).is_some_and(|subject| {
            base_version < *self.change_versions.get(&subject).unwrap_or(&self.default_version)
        })
    }
}

fn find_subject(command: &AdminCommand) -> Option<Subject> {
    match command {
        AdminCommand::CreateToken(TokenRecord { name, .. })
        | AdminCommand::RevokeToken { name } => Some(Subject::Token(name.clone())),
        AdminCommand::AddNode(_) | AdminCommand::RemoveNode(_) | AdminCommand::SetRowRegions(_) => {
            Some(Subject::Nodes)
        }
        AdminCommand::DeclareNodeLost(node) => Some(Subject::Registration(*node)),
        AdminCommand::SetIndexer { .. }
        | AdminCommand::AddIndexer(_)
        | AdminCommand::RemoveIndexer { .. } => Some(Subject::Indexer),
        AdminCommand::SetMinBlockInterval(_) => Some(Subject::MinBlockInterval),
        // Its client may know only a node file's configuration.
        AdminCommand::DeclareArchiveGone => None,
        // Nothing undoes these.
        AdminCommand::CreateAsset { .. }
        | AdminCommand::RecordCertificate(_)
        | AdminCommand::RevokeCertificate { .. }
        | AdminCommand::ArchiveThrough(_)
        | AdminCommand::Seal => None,
    }
}
