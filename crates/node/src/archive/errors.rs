//! The archive failures that the node reports, each until its work succeeds.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_storage::StorageError;
use mergeledger_types::{MonotonicTime, ShardId};

use super::maintenance::is_scrubbing_replica;
use crate::context::Context;

/// Nothing repeats a client's read if the client gives up, so its failure expires.
const READ_ERROR_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ErrorSource {
    /// Recorded blocks that this replica cannot repair.
    Loss,
    Upload,
    Maintenance,
    Scrub,
    Read,
}

#[derive(Default)]
pub(super) struct ArchiveErrors(BTreeMap<(ErrorSource, ShardId), (MonotonicTime, String)>);

impl ArchiveErrors {
    /// Joins the first error of each source, so that a failing upload does not hide a lost object.
    pub fn find_message(&self) -> Option<String> {
        let mut errors = Vec::from_iter(&self.0);
        errors.dedup_by_key(|((source, _), _)| *source);
        let mut messages = Vec::from_iter(errors.iter().map(|(_, (_, message))| message.as_str()));
        messages.dedup();
        (!messages.is_empty()).then(|| messages.join("; "))
    }

    /// A loss does not count, because the archive still answers.
    pub fn has_failed_request(&self) -> bool {
        self.0.keys().any(|(source, _)| *source != ErrorSource::Loss)
    }

    pub fn clear_error(&mut self, shard: ShardId, source: ErrorSource) {
        self.0.remove(&(source, shard));
    }

    pub fn clear_all_errors(&mut self, source: ErrorSource) {
        self.0.retain(|&(other, _), _| other != source);
    }

    pub fn remove_obsolete_errors(
        &mut self,
        has_replica: impl Fn(ShardId) -> bool,
        context: &Context,
    ) {
        self.0.retain(|&(source, shard), &mut (time, _)| {
            let placement = context.feed.config.get_placement(shard);
            match source {
                ErrorSource::Upload => placement.replicas.contains(&context.node),
                ErrorSource::Loss | ErrorSource::Maintenance => has_replica(shard),
                ErrorSource::Scrub => is_scrubbing_replica(shard, context),
                ErrorSource::Read => !context.has_elapsed(time, READ_ERROR_DURATION),
            }
        });
    }

    pub fn record_result<T>(
        &mut self,
        shard: ShardId,
        source: ErrorSource,
        result: Result<T, StorageError>,
        context: &mut Context,
    ) -> Option<T> {
        match result {
            Ok(value) => {
                self.clear_error(shard, source);
                return Some(value);
            }
            Err(error @ StorageError::Archive { .. }) => {
                context.counters.archive_failure_count += 1;
                if self.0.insert((source, shard), (context.now, error.to_string())).is_none() {
                    tracing::warn!(%error, "an archive request failed");
                }
            }
            Err(error) if error.is_read_failure() || matches!(error, StorageError::NoSpace) => {}
            Err(error) => context.stop_node(error),
        }
        None
    }
}
