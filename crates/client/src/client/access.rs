//! A client's scope and actor, the mapping of its IDs into its namespace, and the audit log.

use std::sync::Arc;

use mergeledger_protocol::audit_log::AuditEvent;
use mergeledger_protocol::client::{Request, Response};
use mergeledger_types::{ActorId, Actors, Namespace, OperationTable, Role, Scope, Settlement};

use crate::{Client, ClientError};

impl Client {
    /// Returns what this client may do.
    pub fn get_scope(&self) -> &Scope {
        &self.scope
    }

    /// Like [`Self::create_caller`]. Each operation that needs more than `role` is forbidden.
    pub fn create_caller_with_role(&self, role: Role) -> Self {
        let actions = self.scope.actions.intersect_with(role.into());
        let scope = Scope { actions, ..self.get_scope().clone() };
        Self { scope: Arc::new(scope), ..self.create_caller() }
    }

    /// For a gateway, which needs the action admin. Nodes record the token `actor` for this caller's
    /// operations, and enforce its scope. The client filters lookups of payments by `scope`, but no
    /// other reads.
    pub fn with_token(self, actor: ActorId, scope: Scope) -> Self {
        Self { actor, scope: Arc::new(scope), ..self }
    }

    /// Returns a list that has each of `ids`, which must be from stored operations.
    pub async fn find_actors(
        &self,
        ids: impl IntoIterator<Item = ActorId>,
    ) -> Result<Actors, ClientError> {
        let mut config = self.get_cached_config();
        let max_id = ids.into_iter().max().unwrap_or_default();
        if max_id != ActorId::NONE && config.audit_log.actors.find_actor(max_id).is_none() {
            config = Box::pin(self.get_current_config()).await?;
        }
        Ok(config.audit_log.actors.clone())
    }

    /// Returns up to 1,000 events from `first_index` on, oldest first. It is empty only at the end of the log.
    pub async fn read_audit_log(&self, first_index: u64) -> Result<Vec<AuditEvent>, ClientError> {
        let min_version = self.get_current_config().await?.version;
        match self.send_request(Request::GetAuditLog { first_index, min_version }).await? {
            Response::AuditLog(events) => Ok(events),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}

/// Returns `operations` with ledger-wide IDs, keys and parents. An invalid one stays as it is.
pub(super) fn map_operations(namespace: &Namespace, operations: &OperationTable) -> OperationTable {
    let mut mapped = OperationTable::default();
    mapped.reserve_rows(operations.len());
    for row in operations.get_rows() {
        let body = operations.get_body(row);
        match body.get_settlement() {
            Some(settlement) if settlement.derive_id() == row.id => {
                let parent = namespace.derive_ledger_id(settlement.parent);
                let key = namespace.derive_ledger_id(settlement.key);
                let settlement = Settlement { parent, key, ..settlement.clone() };
                mapped.push_operation(settlement.into_operation());
            }
            Some(_) => mapped.push_body(row.id, body),
            None => mapped.push_body(namespace.derive_ledger_id(row.id), body),
        }
    }
    mapped
}
