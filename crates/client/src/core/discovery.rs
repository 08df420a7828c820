//! Finds a newer configuration when no replica of a shard is reachable.
//!
//! A client learns of changes only from the frames that it receives. If it was idle while all
//! replicas of a shard were removed, its requests for that shard would never bring it one.

use mergeledger_types::MonotonicTime;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::dispatcher::Dispatcher;
use super::health::{HealthState, PROBE_INTERVAL};

pub struct Discovery {
    random: SmallRng,
    next_check_time: MonotonicTime,
}

impl Discovery {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), next_check_time: MonotonicTime::default() }
    }

    /// Probes one random healthy node, whose answer announces its configuration version. It needs
    /// no deadline, because the monitor causes polls while there are tasks.
    pub fn check_routes(&mut self, now: MonotonicTime, dispatcher: &mut Dispatcher) {
        if now < self.next_check_time || !dispatcher.has_tasks() {
            return;
        }
        self.next_check_time = now + PROBE_INTERVAL;
        let Dispatcher { router, progress, .. } = dispatcher;
        let has_health_state = |node, health_state| router.get_health_state(node) == health_state;
        if !router.get_routes().iter().any(|&node| has_health_state(node, HealthState::Unreachable))
        {
            return;
        }
        let nodes = router.get_config().nodes.iter().map(|record| record.id);
        let healthy_nodes = nodes.filter(|&node| has_health_state(node, HealthState::Healthy));
        if let Some(node) = healthy_nodes.choose(&mut self.random) {
            router.get_link(node).request_probe(now, progress);
        }
    }
}
