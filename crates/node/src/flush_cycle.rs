//! The steps from accepted batches to a report for the next cut: the flush, which starts the ID
//! check, the append to the streams, and the report. [`FlushSchedule`] says when each is due.

use mergeledger_protocol::flow::{ClusterLoad, LoadReport};
use mergeledger_sequencer::Sequencer;

use crate::context::Context;
use crate::ingest::{Flush, FlushSchedule, Intake, PeriodInputs, UnfinishedCost};
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;
use crate::requests::RequestHandler;
use crate::trace::TraceRing;

/// The flush at a deadline also starts the next interval of the credits.
pub(crate) fn flush_due_batches(
    schedule: &mut FlushSchedule,
    requests: &mut RequestHandler,
    replicas: &mut ReplicaSet,
    cluster_load: ClusterLoad,
    trace: &mut TraceRing,
    context: &mut Context,
) {
    let flush = schedule.take_due_flush(context.now, requests.has_unreported_batches);
    if let Some(flush) = flush {
        tracing::trace!(?flush, unflushed_bytes = requests.unflushed_bytes, "flushing");
        trace.record_flush(context.now);
        requests.has_unreported_batches = false;
    }
    if flush == Some(Flush::Deadline) && requests.credits.is_period_due(context.now) {
        record_admission_progress(requests, replicas, context);
        let inputs = PeriodInputs {
            cluster_load,
            block_time: context.feed.block_clock.get_shared_time(),
            has_append_window: context.outgoing.links.append_window.is_active(context.now),
            memory_ratio: context.history_backlog.get_admission_ratio(),
        };
        requests.credits.start_period(context.now, inputs);
    }
    if flush.is_some() || requests.unflushed_bytes >= context.limits.early_flush_bytes {
        requests.unflushed_bytes = 0;
        replicas.iter_mut().for_each(Replica::request_id_check);
        if !replicas.iter_intakes().any(Intake::is_checking_in_memory) {
            schedule.schedule_append(context.now);
        }
    }
}

pub(crate) fn record_admission_progress(
    requests: &mut RequestHandler,
    replicas: &ReplicaSet,
    context: &Context,
) {
    requests.credits.record_progress(context.now, || {
        let verified_block = replicas.iter().map(Replica::get_verified_block).min();
        let block = context.feed.watermark.max(verified_block.unwrap_or_default());
        UnfinishedCost {
            total: replicas.get_uncut_cost() + requests.load_meter.sum_costs_after(block),
            uncertified: replicas.iter().map(|replica| replica.get_uncertified_cost(context)).sum(),
        }
    });
}

pub(crate) fn append_due_batches(
    schedule: &mut FlushSchedule,
    replicas: &mut ReplicaSet,
    context: &mut Context,
) {
    let has_cold_parts = || replicas.iter_intakes().any(Intake::has_cold_parts);
    if schedule.take_due_append(context.now, has_cold_parts) {
        replicas.append_batches(context);
        // The last block's effects have waited for this write.
        context.log.request_write();
    } else {
        replicas.append_waiting_batches(context);
    }
}

pub(crate) fn send_due_report(
    schedule: &mut FlushSchedule,
    requests: &RequestHandler,
    replicas: &ReplicaSet,
    sequencer: &mut Sequencer,
    trace: &mut TraceRing,
    context: &Context,
) {
    let is_settled = || {
        replicas.iter().all(Replica::is_stream_certified)
            && !replicas.iter_intakes().any(Intake::is_checking_in_memory)
            && !context.log.is_write_pending()
    };
    if schedule.take_due_report(context.now, is_settled) && context.feed.is_registered() {
        trace.record_report(context.now);
        let reports = replicas.iter().filter_map(|replica| replica.create_report(context));
        let [active_credentials, limited_credentials] = requests.credits.summarize_credentials();
        let load = LoadReport {
            processing_time: requests.load_meter.find_processing_time(),
            sustained_cost: requests.credits.get_sustained_cost(),
            active_credentials,
            limited_credentials,
        };
        sequencer.set_reports(reports.collect(), load);
        sequencer.set_disk_full(context.log.is_disk_full());
    }
}
