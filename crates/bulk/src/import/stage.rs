//! One submission of an import, whose outcomes the next one may depend on.

use mergeledger_client::{BatchResult, Client, SubmitResult};
use mergeledger_types::{Operation, OperationTable};

/// Operations that are submitted together, each for the record with the same position in `indices`.
#[derive(Default)]
pub(super) struct Stage {
    indices: Vec<usize>,
    operations: OperationTable,
}

impl Stage {
    pub fn push_operation(&mut self, record_index: usize, operation: Operation) {
        self.indices.push(record_index);
        self.operations.push_operation(operation);
    }

    /// Overwrites the results of this stage's records, and returns whether all have an outcome.
    pub async fn submit_stage(self, client: &Client, results: &mut [Option<SubmitResult>]) -> bool {
        let mut stage_results = client.submit_batch(self.operations.clone()).await;
        // The archive may need several timeouts for the IDs of an old import.
        let mut replay_count = 0;
        while stage_results.get_unknown_cause().is_some()
            && replay_count < count_replays(&stage_results)
        {
            replay_count = count_replays(&stage_results);
            client.resend_unknown(&self.operations, &mut stage_results).await;
        }
        for (index, result) in self.indices.into_iter().zip(stage_results.iter_results()) {
            results[index] = Some(result);
        }
        stage_results.iter_results().all(|result| result.get_outcome().is_some())
    }
}

fn count_replays(results: &BatchResult) -> usize {
    let is_replay = |result: &_| matches!(result, SubmitResult::Decided { is_replay: true, .. });
    results.iter_results().filter(is_replay).count()
}
