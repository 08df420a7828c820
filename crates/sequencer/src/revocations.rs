//! The revoked certificates, as a node without a leader learns them from the voters' logs.
//!
//! Such a node accepts loss declarations, although its own configuration may be as old as its node
//! file. Every committed revocation is in the logs of a majority of the voters, and a recovery needs
//! such a majority too, so waiting for their probe responses delays no recovery.

use std::collections::BTreeSet;

use mergeledger_protocol::config::CertificateRecord;
use mergeledger_types::{Action, NodeId, Principal};
use serde::{Deserialize, Serialize};

use crate::state::State;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revocations {
    pub client_names: Vec<String>,
    pub removed_nodes: BTreeSet<NodeId>,
}

impl Revocations {
    pub fn new(state: &State) -> Self {
        Self {
            client_names: state.config.revoked_certificates.clone(),
            removed_nodes: state.removed_nodes.clone(),
        }
    }

    pub fn contains_principal(&self, principal: &Principal) -> bool {
        match principal {
            Principal::Node(node) => self.removed_nodes.contains(node),
            Principal::Client { name, .. } | Principal::ScopedClient { name } => {
                self.client_names.contains(name)
            }
        }
    }
}

/// Yields the valid admin certificates whose scope only the cluster's record has. Operators need
/// them to end an outage.
pub(crate) fn iter_scoped_admins(state: &State) -> impl Iterator<Item = &CertificateRecord> {
    let is_scoped_admin = |record: &&CertificateRecord| {
        record.scope.as_ref().is_some_and(|scope| {
            scope.actions.contains(Action::Admin) && !scope.is_expired(state.last_timestamp_micros)
        }) && !state.config.revoked_certificates.contains(&record.name)
    };
    state.config.certificates.iter().filter(is_scoped_admin)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord};
    use mergeledger_types::{ClusterId, Role, ShardCount};

    use super::*;
    use crate::state::Entry;
    use crate::voter_log::{LogEntry, VoterLog};

    #[test]
    fn log_summary_has_the_revocations_of_entries_not_known_to_be_committed() {
        let create_record = |id| NodeRecord {
            id: NodeId(id),
            row: 0,
            address: "a:1".into(),
            accepts_replicas: true,
        };
        let (nodes, interval) = ([1, 2].map(create_record).into(), Duration::from_millis(200));
        let genesis = ClusterConfig::new(ClusterId(1), nodes, 1, ShardCount(1), interval);
        let command = AdminCommand::RevokeCertificate { name: "former".into() };
        let entries = [
            Entry::Command { node: NodeId(1), sequence: 1, command, author: None },
            Entry::DropNode(NodeId(2)),
        ];
        let tail = entries.map(|entry| LogEntry { term: 1, bytes: entry.encode() }).into();
        let log = VoterLog { tail, ..VoterLog::new(State::new(genesis)) };

        let revocations = log.create_summary().revocations;
        let create_client = |name: &str| Principal::Client { name: name.into(), role: Role::Admin };
        assert!(revocations.contains_principal(&create_client("former")));
        assert!(revocations.contains_principal(&Principal::Node(NodeId(2))));
        assert!(!revocations.contains_principal(&create_client("admin")));
        assert!(!revocations.contains_principal(&Principal::Node(NodeId(1))));
    }
}
