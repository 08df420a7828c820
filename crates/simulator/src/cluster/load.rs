//! Runs a cluster under the load model.

use std::time::Duration;

use mergeledger_client::ClientOptions;
use mergeledger_node::NodeLimits;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::NodeId;

use super::Cluster;
use crate::environment::Event;
use crate::load::{Caller, PaymentGenerator, Processors, Stalls};
use crate::workload::MAIN_ASSET;
use crate::{CallerOptions, CallerReport, ClusterParameters, Hardware, create_asset_command};

const DEFAULT_ROW_COUNT: u8 = 3;
const SUBMIT_INTERVAL: Duration = Duration::from_millis(1);
/// Divided by the payment scale. One shard's part of a block rarely names a wallet twice.
const WALLET_COUNT: u64 = 200_000;

#[derive(Clone, Debug)]
pub struct LoadParameters {
    pub hardware: Hardware,
    pub shard_count: u16,
    pub block_interval: Duration,
    pub rules_version: RulesVersion,
    /// The caps of contended payments admit 90% of the demand at this rate.
    pub contended_rate: f64,
}

pub struct LoadSimulation {
    /// For faults and inspection. Only [`LoadSimulation::run_step`] may advance its time.
    pub cluster: Cluster,
    payment_scale: f64,
    processors: Processors,
    stalls: Stalls,
    generator: PaymentGenerator,
    callers: Vec<Caller>,
}

#[derive(Clone, Debug)]
pub struct StepReport {
    /// In the order in which they were added.
    pub callers: Vec<CallerReport>,
    /// The busy share of each node's core, in order of node ID.
    pub utilizations: Vec<f64>,
}

impl LoadSimulation {
    /// Starts a cluster with the product's limits. The accounts are created at no CPU cost.
    pub fn new(parameters: &LoadParameters, seed: u64) -> Self {
        Self::with_limits(parameters, seed, |_| {})
    }

    /// `change_limits` gets the limits after they were scaled.
    pub fn with_limits(
        parameters: &LoadParameters,
        seed: u64,
        change_limits: impl FnOnce(&mut NodeLimits),
    ) -> Self {
        let mut cluster_parameters = create_cluster_parameters(parameters, DEFAULT_ROW_COUNT);
        change_limits(&mut cluster_parameters.limits);
        Self::start_cluster(parameters, cluster_parameters, seed)
    }

    pub fn with_row_count(parameters: &LoadParameters, seed: u64, row_count: u8) -> Self {
        Self::start_cluster(parameters, create_cluster_parameters(parameters, row_count), seed)
    }

    fn start_cluster(
        parameters: &LoadParameters,
        cluster_parameters: ClusterParameters,
        seed: u64,
    ) -> Self {
        let payment_scale = parameters.hardware.payment_scale;
        let mut cluster = Cluster::without_credentials(cluster_parameters, seed);
        cluster.wait_until_healthy();
        let client = cluster.add_client(ClientOptions::default());
        cluster.run_command(client, create_asset_command(MAIN_ASSET));
        let wallet_count = (WALLET_COUNT as f64 / payment_scale) as u64;
        let mut generator = PaymentGenerator::new(cluster.random.fork(), wallet_count);
        let contended_count =
            parameters.contended_rate * parameters.block_interval.as_secs_f64() / payment_scale;
        let accounts =
            generator.create_accounts(contended_count as usize, cluster.get_unix_micros());
        // Larger blocks that take no time would raise the admission limit before the first step.
        for chunk in accounts.chunks(count_setup_operations(&cluster)) {
            cluster.decide_operations(client, chunk.to_vec());
        }
        cluster.close_client(client);
        let processors = Processors::new(cluster.list_nodes(), &parameters.hardware);
        Self {
            cluster,
            payment_scale,
            processors,
            stalls: Stalls::default(),
            generator,
            callers: Vec::new(),
        }
    }

    /// Adds a credential with its clients.
    pub fn add_caller(&mut self, options: &CallerOptions) {
        let rows = 0..self.cluster.config.row_count;
        let add_client = |row| {
            let preferred_row = options.preferred_row.or(Some(row));
            let options = ClientOptions { preferred_row, ..ClientOptions::default() };
            let client = self.cluster.add_client(options);
            self.cluster.clients[client].principal =
                crate::credentials::create_principal(self.callers.len() + 1);
            client
        };
        let clients = rows.cycle().take(options.client_count).map(add_client).collect();
        self.callers.push(Caller::new(
            options,
            clients,
            self.payment_scale,
            self.cluster.get_time(),
        ));
    }

    /// Must precede the first step.
    pub fn set_min_block_interval(&mut self, interval: Duration) {
        let client = self.cluster.add_client(ClientOptions::default());
        self.cluster.run_command(client, AdminCommand::SetMinBlockInterval(interval));
        self.cluster.close_client(client);
    }

    /// Changes the offered payments per second of the first caller.
    pub fn set_rate(&mut self, rate: f64) {
        self.callers[0].set_rate(rate);
    }

    /// Replaces the node's entry of [`Hardware::slowdowns`].
    pub fn set_slowdown(&mut self, node: NodeId, slowdown: f64) {
        self.processors.set_slowdown(node, slowdown);
    }

    /// From now on, pauses `node` at random times, for `stalled_share` of the time.
    pub fn add_stalls(&mut self, node: NodeId, stalled_share: f64) {
        self.stalls.add_node(node, stalled_share);
    }

    pub fn run_step(&mut self, duration: Duration) -> StepReport {
        let end_time = self.cluster.get_time() + duration;
        while self.cluster.get_time() < end_time {
            let now = self.cluster.get_time();
            for (node, action) in self.stalls.take_due_actions(now, &mut self.cluster.random) {
                self.cluster.apply_to_node(node, action);
            }
            let Cluster { clients, environment, .. } = &mut self.cluster;
            for caller in &mut self.callers {
                caller.submit_due_batches(&mut self.generator, clients, environment);
            }
            self.run_events(end_time.min(self.cluster.get_time() + SUBMIT_INTERVAL));
        }
        let finish_step = |caller: &mut Caller| caller.finish_step(end_time, &self.cluster.clients);
        let busy_times = self.processors.take_busy_times(end_time).into_iter();
        StepReport {
            callers: self.callers.iter_mut().map(finish_step).collect(),
            utilizations: busy_times.map(|time| time.div_duration_f64(duration)).collect(),
        }
    }

    /// Passes every event through the cores, and handles it when they have done its work.
    fn run_events(&mut self, deadline: Duration) {
        while self.cluster.get_time() < deadline {
            let Cluster { environment, connections, .. } = &mut self.cluster;
            let time = self.processors.get_next_time().map_or(deadline, |time| time.min(deadline));
            let event = match environment.scheduler.pop_event(time) {
                Some(event) => {
                    self.processors.queue_event(environment.get_time(), event, connections)
                }
                None => self.processors.pop_finished_event(time),
            };
            if let Some(event) = event {
                self.handle_event(event);
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::PollClient(index) = event
            && let Some(caller) = self.callers.iter_mut().find(|caller| caller.has_client(index))
        {
            let Cluster { clients, connections, environment, .. } = &mut self.cluster;
            caller.set_time(environment.get_time());
            clients[index].poll_core(connections, caller, environment);
        } else {
            self.cluster.handle_event(event);
        }
    }
}

/// Returns a count of account creations per block that uses a small part of the admission limit.
fn count_setup_operations(cluster: &Cluster) -> usize {
    const LIMIT_PER_CREATION: f64 = 1024.0;
    let limit = cluster.parameters.limits.sequencer.initial_admission_limit as f64;
    let row_size = (cluster.machines.len() / usize::from(cluster.config.row_count)) as f64;
    (limit * row_size * cluster.config.block_interval.as_secs_f64() / LIMIT_PER_CREATION).ceil()
        as usize
}

fn create_cluster_parameters(parameters: &LoadParameters, row_count: u8) -> ClusterParameters {
    let node_count = parameters.hardware.slowdowns.len() as u32;
    let mut cluster_parameters = ClusterParameters {
        limits: create_scaled_limits(parameters.hardware.payment_scale),
        // The minimum, since the cores supply the durations.
        max_job_micros: 10,
        ..ClusterParameters::new(node_count, row_count, parameters.shard_count, 0)
    };
    cluster_parameters.genesis.block_interval = parameters.block_interval;
    cluster_parameters.genesis.rules[0].version = parameters.rules_version;
    cluster_parameters.limits.sequencer.max_rules_version = parameters.rules_version;
    cluster_parameters
}

/// Divides the limits that count payments or their bytes by `payment_scale`.
fn create_scaled_limits(payment_scale: f64) -> NodeLimits {
    let mut limits = NodeLimits::default();
    let scale_limit = |limit: u64| (limit as f64 / payment_scale).ceil() as u64;
    for limit in [
        &mut limits.sequencer.initial_admission_limit,
        &mut limits.checkpoint_log_bytes,
        &mut limits.retained_log_bytes,
        &mut limits.leased_log_bytes,
    ] {
        *limit = scale_limit(*limit);
    }
    for limit in [
        &mut limits.early_flush_bytes,
        &mut limits.frame_cost_bytes,
        &mut limits.hop_cost_bytes,
        &mut limits.max_cut_bytes,
        &mut limits.catch_up_bytes,
        &mut limits.max_log_queue_bytes,
        &mut limits.max_history_backlog_bytes,
        &mut limits.history.flush_operation_count,
        &mut limits.history.snapshot_chunk_bytes,
    ] {
        *limit = scale_limit(*limit as u64) as usize;
    }
    limits.log_segment_bytes = scale_limit(limits.log_segment_bytes).next_multiple_of(4096);
    limits.history.segment_bytes = scale_limit(limits.history.segment_bytes);
    // The simulated disk is in memory already.
    limits.history.recent_file_bytes = 0;
    limits
}
