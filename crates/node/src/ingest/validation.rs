//! The only check of a batch's content and of the caller's scope. Execution trusts its result.

use mergeledger_protocol::batch::decode_batch;
use mergeledger_protocol::client::Rejection;
use mergeledger_types::{ActorId, Body, OperationTable, Scope, ShardCount, ShardId};

/// Larger than any batch of valid operations.
const MAX_BATCH_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct BatchValidator {
    /// Reused between batches.
    operations: OperationTable,
}

impl BatchValidator {
    /// Returns the operations of `batch`. `find_token_scope` gets the actor that it names, if any.
    pub fn validate_batch<'a>(
        &mut self,
        mut batch: &[u8],
        shard: ShardId,
        shard_count: ShardCount,
        scope: &'a Scope,
        find_token_scope: impl FnOnce(ActorId) -> Result<&'a Scope, Rejection>,
    ) -> Result<&OperationTable, Rejection> {
        if batch.len() > MAX_BATCH_BYTES {
            return Err(Rejection::Invalid(format!("batch exceeds {MAX_BATCH_BYTES} bytes")));
        }
        self.operations.clear();
        decode_batch(&mut batch, &mut self.operations)
            .map_err(|error| Rejection::Invalid(format!("batch: {error}")))?;
        if !batch.is_empty() || self.operations.is_empty() {
            return Err(Rejection::Invalid(
                "a request must hold exactly one non-empty batch".into(),
            ));
        }
        let actor = self.operations.get_actor(0);
        if self.operations.may_have_actors()
            && (1..self.operations.len()).any(|index| self.operations.get_actor(index) != actor)
        {
            return Err(Rejection::Invalid(
                "a submitted batch must not name several actors".into(),
            ));
        }
        let scope = if actor == ActorId::NONE { scope } else { find_token_scope(actor)? };
        let mut permission = Ok(());
        for row in self.operations.get_rows() {
            let id = row.id;
            let body = self.operations.get_body(row);
            permission = permission.and(scope.check_operation(id, body));
            body.validate_operation(id)
                .map_err(|error| Rejection::Invalid(format!("operation {id}: {error}")))?;
            if shard_count.get_payment_shard(id) != shard {
                return Err(Rejection::Invalid(format!("operation {id} is not of shard {shard}")));
            }
        }
        permission.map_err(Rejection::Forbidden)?;
        Ok(&self.operations)
    }
}

pub(crate) fn has_hold_or_settlement(operations: &OperationTable) -> bool {
    let mut bodies = operations.get_rows().iter().filter_map(|row| operations.get_other_body(row));
    bodies.any(|body| matches!(body, Body::Hold(_) | Body::Settlement(_)))
}
