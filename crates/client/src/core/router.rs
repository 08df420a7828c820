//! The client's view of the cluster: one link per node, and the replica that serves each shard.
//!
//! Shards go to the preferred row. Those of a suspected node are spread over the other rows of its
//! region, and then over all others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{NodeId, ShardId};

use super::health::{ClusterProgress, HealthState, RoutingRank};
use super::link::Link;

pub struct Router {
    config: Arc<ClusterConfig>,
    preferred_row: usize,
    /// Varies by client.
    fallback_offset: usize,
    /// Has every node of the configuration. Removed nodes stay, because tasks may name them.
    links: BTreeMap<NodeId, Link>,
    /// Indexed by shard.
    routes: Vec<NodeId>,
    /// The ranks that `routes` was computed from, in the order of `links`.
    routed_ranks: Vec<RoutingRank>,
}

impl Router {
    pub fn new(config: Arc<ClusterConfig>, preferred_row: u8, fallback_offset: usize) -> Self {
        let mut router = Self {
            preferred_row: usize::from(preferred_row % config.row_count),
            fallback_offset,
            config: config.clone(),
            links: BTreeMap::new(),
            routes: Vec::new(),
            routed_ranks: Vec::new(),
        };
        router.set_config(config);
        router.refresh_routes();
        router
    }

    pub fn get_config(&self) -> &Arc<ClusterConfig> {
        &self.config
    }

    pub fn set_config(&mut self, config: Arc<ClusterConfig>) {
        for node in &config.nodes {
            self.links.entry(node.id).or_insert_with(|| Link::new(config.get_timing()));
        }
        self.config = config;
        self.routed_ranks.clear();
    }

    pub fn get_link(&mut self, node: NodeId) -> &mut Link {
        self.links.entry(node).or_insert_with(|| Link::new(self.config.get_timing()))
    }

    pub fn iter_links(&mut self) -> impl Iterator<Item = (NodeId, &mut Link)> {
        self.links.iter_mut().map(|(&node, link)| (node, link))
    }

    pub fn get_health_state(&self, node: NodeId) -> HealthState {
        self.get_routing_rank(node).0
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.get_health_state(node) >= HealthState::Failing
    }

    pub fn has_many_callers(&self) -> bool {
        self.links.values().any(|link| link.pacer.has_many_callers())
    }

    pub fn is_behind(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.health.is_behind())
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.health.is_stalled())
    }

    pub fn can_take_reads(&self, node: NodeId) -> bool {
        self.get_health_state(node) == HealthState::Healthy && !self.is_stalled(node)
    }

    pub fn find_round_trip(&self, node: NodeId, progress: &ClusterProgress) -> Option<Duration> {
        self.links.get(&node).map(|link| link.health.get_round_trip(progress))
    }

    /// Returns whether `node` is in the region of the preferred row.
    pub fn is_near(&self, node: NodeId) -> bool {
        self.config.find_node(node).is_some_and(|record| self.is_row_near(record.row.into()))
    }

    fn is_row_near(&self, row: usize) -> bool {
        let regions = &self.config.row_regions.0;
        regions.get(row) == regions.get(self.preferred_row)
    }

    fn get_routing_rank(&self, node: NodeId) -> RoutingRank {
        let link = self.links.get(&node);
        link.map_or((HealthState::Unreachable, true, true), |link| link.health.get_routing_rank())
    }

    /// Returns the node for each shard, in shard order.
    pub fn get_routes(&self) -> &[NodeId] {
        &self.routes
    }

    /// Returns true if the configuration or a node's rank changed since the last call.
    pub fn refresh_routes(&mut self) -> bool {
        let ranks = self.links.values().map(|link| link.health.get_routing_rank());
        if ranks.clone().eq(self.routed_ranks.iter().copied()) {
            return false;
        }
        self.routed_ranks = ranks.collect();
        let select_route = |shard| {
            let best = self.iter_replicas(shard).min_by_key(|&node| self.get_routing_rank(node));
            best.expect("a shard has a replica")
        };
        self.routes = self.config.get_shard_count().iter_shards().map(select_route).collect();
        true
    }

    /// Returns the best reachable replica other than `failed_node`. Ties go to the replica after
    /// it, so that repeated failures visit every replica. The first retry avoids one that is behind,
    /// because it may be as slow as `failed_node`.
    pub fn find_alternative(
        &self,
        shard: ShardId,
        failed_node: NodeId,
        attempt_count: u16,
    ) -> Option<NodeId> {
        let replicas = self.iter_replicas(shard);
        let earlier = replicas.clone().take_while(|&node| node != failed_node);
        let later = replicas.skip_while(|&node| node != failed_node).skip(1);
        let best = later.chain(earlier).min_by_key(|&node| {
            (self.get_routing_rank(node), attempt_count == 1 && self.is_behind(node))
        });
        best.filter(|&node| self.get_health_state(node) != HealthState::Unreachable)
    }

    /// Returns the first reachable node of the configuration after `node`, in cyclic order.
    pub fn find_next_reachable_node(&self, node: NodeId) -> Option<NodeId> {
        let nodes = self.config.nodes.iter().map(|record| record.id);
        nodes
            .filter(|&other| self.get_health_state(other) != HealthState::Unreachable)
            .min_by_key(|&other| (other <= node, other))
    }

    /// Yields the preferred row's replica, then those of its region, then the others, in an order that
    /// varies by shard. Among many clients it varies by client instead, so that each sends frames to fewer nodes.
    pub fn iter_replicas(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + Clone {
        let replicas = &self.config.get_placement(shard).replicas;
        let rotation =
            if self.has_many_callers() { self.fallback_offset } else { shard.to_index() };
        let rows = (0..replicas.len()).map(move |rank| {
            let offset = if rank == 0 { 0 } else { 1 + (rank + rotation) % (replicas.len() - 1) };
            (self.preferred_row + offset) % replicas.len()
        });
        let is_near = |&row: &usize| self.is_row_near(row);
        let distant_rows = rows.clone().filter(move |row| !is_near(row));
        rows.filter(is_near).chain(distant_rows).map(|row| replicas[row])
    }
}

/// Returns true if routing by `config` cannot index out of bounds.
pub fn is_config_routable(config: &ClusterConfig) -> bool {
    let row_count = usize::from(config.row_count);
    row_count > 0
        && (1..=usize::from(u16::MAX)).contains(&config.shards.len())
        && config.shards.iter().all(|placement| placement.replicas.len() == row_count)
}
