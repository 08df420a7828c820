//! Open-loop client calls: submissions, reads and lookups, by clients that come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_client::{ClientOptions, Consistency};
use mergeledger_protocol::client::{BlockSelector, Query, Request};
use mergeledger_protocol::config::{AdminCommand, CertificateRecord};
use mergeledger_types::{AssetId, Operation, SettlementRange};

use crate::credentials::list_tenants;
use crate::random::Random;
use crate::workload::{LATE_ASSET, MAIN_ASSET, Workload};
use crate::{Call, Cluster};

pub(crate) struct Traffic {
    random: Random,
    workload: Workload,
    clients: Vec<usize>,
    /// Chooses the tenant of each call, without shifting the other draws.
    tenant_random: Random,
    tenant_probability: f64,
    /// By the tenant's name.
    tenant_clients: BTreeMap<String, usize>,
    mean_gap: Duration,
    max_batch_size: u64,
    read_probability: f64,
    /// While this holds, clients may have short timeouts, be closed with pending calls, and submit
    /// bursts that are deferred for several blocks.
    is_disruptive: bool,
    next_call_time: Duration,
}

impl Traffic {
    pub fn new(mut random: Random, cluster: &mut Cluster) -> Self {
        let mut tenant_random = Random::new(!random.clone().draw_u64());
        let mut traffic = Self {
            tenant_probability: tenant_random.choose_item(&[0.0, 0.3, 0.3, 0.8]),
            tenant_random,
            tenant_clients: BTreeMap::new(),
            workload: Workload::new(random.fork(), cluster.get_config().get_shard_count()),
            clients: Vec::new(),
            mean_gap: cluster.scale_duration(random.draw_millis(20..=200)),
            max_batch_size: random.choose_item(&[1, 4, 12, 30]),
            read_probability: random.choose_item(&[0.1, 0.3, 0.6]),
            is_disruptive: true,
            next_call_time: Duration::ZERO,
            random,
        };
        let client_count = traffic.random.draw_count(1..=4);
        traffic.clients = (0..client_count).map(|_| traffic.add_client(cluster)).collect();
        traffic
    }

    /// Must precede the first event of the run, because it sets the date.
    pub fn add_period_limits(&mut self, random: Random, cluster: &mut Cluster) {
        cluster.set_start_time(crate::period_workload::START_UNIX_MICROS);
        self.workload.add_period_limits(random);
    }

    /// Follows [`Traffic::add_period_limits`].
    pub fn add_settlements(&mut self, random: Random, has_legacy_transfers: bool) {
        self.workload.add_settlements(random, has_legacy_transfers);
    }

    /// Registers the main asset, and creates and funds accounts.
    pub fn create_accounts(&mut self, cluster: &mut Cluster) {
        let client = cluster.add_client(ClientOptions::default());
        cluster.run_command(client, create_asset_command(MAIN_ASSET));
        for operations in self.workload.create_setup_operations(cluster.get_unix_micros() / 1000) {
            cluster.decide_operations(client, operations);
        }
        cluster.close_client(client);
    }

    /// Replaces the clients with ones that wait for their results.
    pub fn end_disruptions(&mut self, cluster: &mut Cluster) {
        self.is_disruptive = false;
        self.replace_clients(cluster);
    }

    /// Continues on a restored cluster, which may lack the outcomes of earlier operations.
    pub fn move_to_cluster(&mut self, cluster: &mut Cluster) {
        self.workload.move_to_cluster(cluster.get_unix_micros());
        self.next_call_time = Duration::ZERO;
        self.mean_gap = cluster.scale_duration(self.random.draw_millis(20..=200));
        self.replace_clients(cluster);
    }

    /// Starts a call if one is due, and returns the time of the next.
    pub fn start_due_call(&mut self, cluster: &mut Cluster) -> Duration {
        if cluster.get_time() >= self.next_call_time {
            self.next_call_time = cluster.get_time() + self.random.draw_duration(self.mean_gap * 2);
            let slot = self.random.draw_count(0..=self.clients.len() - 1);
            if self.random.draw_bool(0.03) {
                if self.is_disruptive && self.random.draw_bool(0.5) {
                    cluster.close_client(self.clients[slot]);
                }
                self.clients[slot] = self.add_client(cluster);
            }
            let tenant = self.draw_tenant(cluster);
            self.workload.namespace =
                tenant.as_ref().map(|it| it.get_scope().namespace).unwrap_or_default();
            match (self.draw_call(cluster), tenant) {
                (Call::Submit(operations), Some(tenant)) => {
                    self.submit_for_tenant(cluster, &tenant, operations, self.clients[slot])
                }
                (call, _) => _ = cluster.start_call(self.clients[slot], call),
            }
        }
        self.next_call_time
    }

    fn draw_tenant(&mut self, cluster: &Cluster) -> Option<CertificateRecord> {
        let has_actors = !cluster.get_config().audit_log.actors.0.is_empty();
        (has_actors && self.tenant_random.draw_bool(self.tenant_probability))
            .then(|| self.tenant_random.choose_item(&list_tenants()))
    }

    /// `admin_client` submits what the tenant's scope forbids.
    fn submit_for_tenant(
        &mut self,
        cluster: &mut Cluster,
        tenant: &CertificateRecord,
        operations: Vec<Operation>,
        admin_client: usize,
    ) {
        let scope = tenant.get_scope();
        let is_permitted = |it: &Operation| scope.check_operation(it.id, (&it.body).into()).is_ok();
        let (permitted, forbidden): (Vec<_>, Vec<_>) =
            operations.into_iter().partition(is_permitted);
        let options = self.draw_client_options(cluster);
        let tenant_client = *(self.tenant_clients.entry(tenant.name.clone()))
            .or_insert_with(|| cluster.add_tenant_client(options, tenant));
        for (client, operations) in [(tenant_client, permitted), (admin_client, forbidden)] {
            if !operations.is_empty() {
                cluster.start_call(client, Call::Submit(operations));
            }
        }
    }

    fn replace_clients(&mut self, cluster: &mut Cluster) {
        self.clients = (0..self.clients.len()).map(|_| self.add_client(cluster)).collect();
        self.tenant_clients.clear();
    }

    fn draw_call(&mut self, cluster: &Cluster) -> Call {
        if self.random.draw_bool(0.01) {
            return Call::SendRequest(Request::Administer(create_asset_command(LATE_ASSET)));
        }
        if !self.random.draw_bool(self.read_probability) {
            if let Some(settlements) = &mut self.workload.settlements {
                settlements.observe_events(cluster.get_history_events());
            }
            let unix_millis = cluster.get_unix_micros() / 1000;
            if self.is_disruptive
                && let Some(operations) = self.workload.draw_capped_burst(unix_millis)
            {
                return Call::Submit(operations);
            }
            let size = self.random.draw_log_uniform(1..=self.max_batch_size);
            return Call::Submit(
                (0..size).map(|_| self.workload.draw_operation(unix_millis)).collect(),
            );
        }
        if let Some(id) = self.workload.settlements.as_mut().and_then(|it| it.draw_parent_to_read())
        {
            return Call::SendRequest(Request::Query {
                shard: cluster.get_config().get_shard_count().get_payment_shard(id),
                block: BlockSelector::AtLeast(cluster.get_newest_seen_block()),
                query: Query::ReadSettlements(
                    vec![id],
                    SettlementRange { cursor: None, limit: 2 },
                    None,
                ),
            });
        }
        let at_least = Consistency::AtLeast(cluster.get_newest_seen_block());
        let consistency =
            self.random.choose_item(&[Consistency::Session, Consistency::Current, at_least]);
        match self.random.draw_integer(0..=3) {
            0 => Call::FindPayments(self.workload.draw_payment_ids(), consistency),
            1 => Call::ReadAccounts(self.workload.draw_accounts(), consistency),
            _ => Call::ReadSnapshot(self.workload.draw_accounts(), consistency),
        }
    }

    fn add_client(&mut self, cluster: &mut Cluster) -> usize {
        let options = self.draw_client_options(cluster);
        cluster.add_client(options)
    }

    fn draw_client_options(&mut self, cluster: &Cluster) -> ClientOptions {
        let mut options = ClientOptions::default();
        if self.is_disruptive {
            options.timeout = cluster.scale_duration(self.random.draw_millis(300..=10_000));
        }
        options
    }
}

pub fn create_asset_command(id: AssetId) -> AdminCommand {
    AdminCommand::CreateAsset { id, code: format!("A{id}"), scale: 2 }
}
