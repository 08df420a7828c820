//! The only check of a batch's content and of the caller's scope. Execution trusts its result.
//!
//! It is the first step of a batch's first ID check, and shares that task's decoding.

use std::iter::repeat_n;
use std::sync::Arc;

use mergeledger_protocol::batch::{decode_batch, replace_batch_actor};
use mergeledger_protocol::client::Rejection;
use mergeledger_types::{
    ActorId, Actors, Body, OperationRow, OperationTable, Principal, Scope, ShardCount, ShardId,
};

use super::batch_part::BatchPart;

/// The sender of one frame, as of that frame's arrival.
pub(crate) struct Submitter {
    pub principal: Principal,
    pub scope: Arc<Scope>,
    /// [`ActorId::NONE`] for a certificate that the cluster has not recorded.
    pub actor: ActorId,
    pub shard_count: ShardCount,
}

/// What the validation of an admitted batch needs.
pub(crate) struct Submission {
    pub submitter: Arc<Submitter>,
    pub shard: ShardId,
    /// The valid token for which a gateway submits the batch, or [`ActorId::NONE`].
    pub token: ActorId,
    /// Whether the batch may have holds and settlements.
    pub has_wallet_rules: bool,
}

impl Submission {
    /// Appends the operations of `part` to `operations`, and gives both their actor. After an error,
    /// `operations` may have some of them.
    pub(super) fn validate_part(
        &self,
        part: &mut BatchPart,
        operations: &mut OperationTable,
        actors: &Actors,
    ) -> Result<(), Rejection> {
        let (first_index, mut input) = (operations.len(), &part.bytes[..]);
        decode_batch(&mut input, operations)
            .map_err(|error| Rejection::Invalid(format!("batch: {error}")))?;
        let indices = first_index..operations.len();
        if !input.is_empty() || indices.is_empty() {
            return Err(Rejection::Invalid(
                "a request must hold exactly one non-empty batch".into(),
            ));
        }
        let is_other_actor = |index| operations.get_actor(index) != self.token;
        if operations.may_have_actors() && indices.clone().any(is_other_actor) {
            return Err(Rejection::Invalid(
                "a submitted batch must not name several actors".into(),
            ));
        }
        let scope = match self.token {
            ActorId::NONE => &self.submitter.scope,
            token => &actors.find_actor(token).expect("admission has found the token").scope,
        };
        let rows = &operations.get_rows()[first_index..];
        self.validate_rows(operations, rows, scope)?;
        part.ids = rows.iter().map(|row| row.id).collect();
        let actor = self.submitter.actor;
        if self.token == ActorId::NONE && actor != ActorId::NONE {
            part.bytes =
                replace_batch_actor(&part.bytes, actor).expect("the batch is valid").into();
            operations.set_actors(first_index, repeat_n(actor, indices.len()));
        }
        Ok(())
    }

    fn validate_rows(
        &self,
        operations: &OperationTable,
        rows: &[OperationRow],
        scope: &Scope,
    ) -> Result<(), Rejection> {
        let (shard, shard_count) = (self.shard, self.submitter.shard_count);
        let mut permission = Ok(());
        for row in rows {
            let (id, body) = (row.id, operations.get_body(row));
            permission = permission.and(scope.check_operation(id, body));
            body.validate_operation(id)
                .map_err(|error| Rejection::Invalid(format!("operation {id}: {error}")))?;
            if shard_count.get_payment_shard(id) != shard {
                return Err(Rejection::Invalid(format!("operation {id} is not of shard {shard}")));
            }
        }
        permission.map_err(Rejection::Forbidden)?;
        let needs_wallet_rules = |row| {
            matches!(operations.get_other_body(row), Some(Body::Hold(_) | Body::Settlement(_)))
        };
        if !self.has_wallet_rules && rows.iter().any(needs_wallet_rules) {
            return Err(Rejection::Unavailable);
        }
        Ok(())
    }
}
