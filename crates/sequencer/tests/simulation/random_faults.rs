//! Random topologies, limits and faults. The checker watches every output, and each round of faults
//! ends by healing the cluster and requiring progress.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;
use std::time::Duration;

use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord};
use mergeledger_sequencer::SequencerLimits;
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{AssetId, ClusterId, NodeId, ShardCount};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::cluster::{Cluster, Conditions, create_genesis, create_record, from_millis, from_secs};
use crate::copies::run_copy;

/// Node count and row count.
const TOPOLOGIES: [(u32, u8); 11] =
    [(1, 1), (2, 1), (3, 1), (3, 3), (3, 3), (4, 3), (5, 3), (5, 5), (7, 3), (16, 3), (16, 5)];
const ROUND_COUNT: usize = 2;
const FAULT_COUNT_PER_ROUND: usize = 25;
const HEALING_TIMEOUT: Duration = from_secs(30);

fn draw_genesis(random: &mut StdRng) -> ClusterConfig {
    let &(node_count, row_count) = TOPOLOGIES.choose(random).unwrap();
    let nodes = (0..node_count).map(|id| NodeRecord {
        accepts_replicas: id < u32::from(row_count) || random.random_bool(0.8),
        ..create_record(id, (id % u32::from(row_count)) as u8)
    });
    let nodes = nodes.collect();
    let shard_count = ShardCount(random.random_range(1..8));
    let block_interval = from_millis(*[20, 50, 200, 200].choose(random).unwrap());
    ClusterConfig::new(ClusterId(1), nodes, row_count, shard_count, block_interval)
}

fn draw_limits(random: &mut StdRng) -> SequencerLimits {
    let mut limits = SequencerLimits { panics_on_invalid_raft_message: true, ..Default::default() };
    if random.random_bool(0.8) {
        limits.election_timeout = from_millis(random.random_range(150..400));
        limits.heartbeat_interval = limits.election_timeout / 3;
        limits.recovery_timeout = from_millis(random.random_range(500..1200));
        limits.voter_replacement_timeout = from_millis(random.random_range(800..3000));
        limits.rereplication_timeout = from_millis(random.random_range(1000..5000));
        limits.min_cut_window_block_count = random.random_range(1..8);
        limits.cut_window_duration = from_millis(random.random_range(0..500));
        limits.max_move_count_per_node = random.random_range(1..4);
        limits.max_direct_node_count = *[2, 6, 24].choose(random).unwrap();
        limits.request_spread_per_node = from_millis(*[2, 2, 40].choose(random).unwrap());
        limits.max_fan_out_count = *[2, 64].choose(random).unwrap();
        limits.retained_entry_count = random.random_range(0..16);
        limits.retained_entry_duration = from_millis(*[0, 0, 1000].choose(random).unwrap());
        limits.snapshot_entry_count = random.random_range(1..32);
        limits.log_segment_bytes = 4096 << random.random_range(0..4);
    }
    limits
}

struct Scenario {
    cluster: Cluster,
    /// Whose disks may be emptied, rolled back or corrupted in this round. Fewer than half of any
    /// set of voters.
    unreliable_nodes: BTreeSet<NodeId>,
    disk_copies: BTreeMap<NodeId, MemoryDisk>,
    can_resize: bool,
    next_node_id: u32,
}

impl Scenario {
    fn new(seed: u64, adjust_limits: fn(&mut SequencerLimits)) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let genesis = draw_genesis(&mut random);
        let mut limits = draw_limits(&mut random);
        adjust_limits(&mut limits);
        Self {
            cluster: Cluster::new(random.random(), &genesis, limits),
            unreliable_nodes: BTreeSet::new(),
            disk_copies: BTreeMap::new(),
            can_resize: random.random_bool(0.3),
            next_node_id: genesis.nodes.len() as u32,
        }
    }

    fn run_round(&mut self) {
        self.select_unreliable_nodes();
        self.inject_faults();
        self.heal_cluster();
    }

    /// A voter is declared lost and then returns, while the disks of other nodes are unreliable.
    fn run_returning_voter_round(&mut self) {
        self.heal_cluster();
        self.select_unreliable_nodes();
        let cluster = &mut self.cluster;
        let mut voters = cluster.list_voters();
        voters.shuffle(&mut cluster.random);
        let [lost_node, requester, ..] = voters[..] else { return };
        cluster.crash_machine(lost_node);
        cluster.run_for(from_secs(3));
        _ = cluster.execute_command(requester, AdminCommand::DeclareNodeLost(lost_node));
        cluster.run_for(from_secs(2));
        for node in cluster.list_nodes() {
            self.disk_copies.insert(node, cluster.get_machine(node).disk.create_deep_copy());
        }
        self.inject_faults();
        self.heal_cluster();
    }

    /// One node gets the disk of a copy of the cluster, amid the faults that destroy no data.
    fn run_wrong_directory_round(&mut self) {
        self.cluster.start_all_processes();
        self.cluster.wait_for_progress(HEALING_TIMEOUT);
        if self.cluster.list_voters().len() < 3 {
            return;
        }
        self.inject_faults();
        let cluster = &mut self.cluster;
        if cluster.random.random_bool(0.5) {
            cluster.crash_all_machines();
        }
        let start_count = cluster.random.random_range(1..6);
        let mut foreign_disks = run_copy(cluster, start_count);
        if cluster.random.random_bool(0.5) {
            self.restart_nodes(1.0);
            self.inject_faults();
        }
        let node = self.draw_node();
        let cluster = &mut self.cluster;
        cluster.crash_machine(node);
        let own_disk = cluster.get_machine(node).disk.clone();
        cluster.replace_disk(node, foreign_disks.remove(&node).unwrap());
        cluster.checker.foreign_node = Some(node);
        self.restart_nodes(1.0);
        self.inject_faults();

        let cluster = &mut self.cluster;
        let is_emptied = cluster.random.random_bool(0.3);
        cluster.replace_disk(node, if is_emptied { MemoryDisk::new(0) } else { own_disk });
        (cluster.get_machine(node).stop_reason, cluster.checker.foreign_node) = (None, None);
        self.heal_cluster();
    }

    /// Voters restart cleanly while another has a full disk, has lost one link, or is down.
    fn run_lasting_fault_round(&mut self) {
        let cluster = &mut self.cluster;
        cluster.run_for(from_secs(3));
        let mut voters = cluster.list_voters();
        voters.shuffle(&mut cluster.random);
        let [faulty, peer, restarted, ref others @ ..] = voters[..] else { return };
        // Of five voters, the restarted one is then needed for a quorum.
        others.iter().take(1).for_each(|&node| cluster.crash_machine(node));
        match cluster.random.random_range(0..4) {
            0 => cluster.get_machine(faulty).disk.set_capacity_bytes(0),
            1 => cluster.block_link(faulty, peer),
            2 => cluster.conditions.blocked_links.extend([(faulty, peer)]),
            _ => cluster.crash_machine(faulty),
        }
        for _ in 0..2 {
            let [uptime, downtime] =
                [2000..6000, 0..3000].map(|range| from_millis(cluster.random.random_range(range)));
            cluster.run_for(uptime);
            cluster.stop_machine(restarted);
            cluster.run_for(downtime);
            cluster.start_process(restarted);
            cluster.wait_until("the registration to commit", HEALING_TIMEOUT, |cluster| {
                cluster.machines[&restarted].process.as_ref().unwrap().last_update.is_some()
            });
        }
        self.heal_cluster();
    }

    fn inject_faults(&mut self) {
        let Cluster { random, conditions, .. } = &mut self.cluster;
        *conditions = Conditions {
            latency_micros: 100..*[1000, 10_000, 60_000].choose(random).unwrap(),
            write_latency_micros: 100..*[2000, 50_000, 300_000].choose(random).unwrap(),
            loss_probability: *[0.0, 0.02, 0.2].choose(random).unwrap(),
            duplication_probability: *[0.0, 0.1].choose(random).unwrap(),
            long_delay_probability: *[0.0, 0.05].choose(random).unwrap(),
            blocked_links: BTreeSet::new(),
        };
        self.cluster.start_all_processes();
        for _ in 0..FAULT_COUNT_PER_ROUND {
            self.inject_fault();
            self.send_requests();
            let max_micros = *[3000, 100_000, 1_500_000].choose(&mut self.cluster.random).unwrap();
            let duration = Duration::from_micros(self.cluster.random.random_range(0..max_micros));
            self.cluster.run_for(duration);
        }
    }

    fn select_unreliable_nodes(&mut self) {
        let nodes = self.cluster.list_nodes();
        let leader = self.cluster.find_leader();
        let voters = match leader {
            Some(_) => self.cluster.list_voters(),
            None => nodes.iter().copied().take(if nodes.len() < 5 { 3 } else { 5 }).collect(),
        };
        // Removals can reduce 5 voters to 3, and 3 to 1. Additions only increase them.
        let count = match voters.len() {
            5 if !self.can_resize => 2,
            3 if !self.can_resize => 1,
            5 => 1,
            _ => 0,
        };
        let selected = voters.into_iter().choose_multiple(&mut self.cluster.random, count);
        self.unreliable_nodes = selected.into_iter().collect();
    }

    /// Favours the leader and the nodes with unreliable disks.
    fn draw_node(&mut self) -> NodeId {
        let (leader, nodes) = (self.cluster.find_leader(), self.cluster.list_nodes());
        let random = &mut self.cluster.random;
        let favoured = match random.random_range(0..4) {
            0 => leader,
            1 => self.unreliable_nodes.iter().copied().choose(random),
            _ => None,
        };
        favoured.unwrap_or_else(|| *nodes.choose(random).unwrap())
    }

    fn inject_fault(&mut self) {
        let node = self.draw_node();
        let cluster = &mut self.cluster;
        let random_value = cluster.random.random_range(0..1_000_000);
        match cluster.random.random_range(0..25) {
            0 => cluster.crash_machine(node),
            1 | 2 => {
                if random_value % 2 == 0 {
                    cluster.stop_machine(node);
                }
                cluster.crash_machine(node);
                cluster.start_process(node);
            }
            3 => cluster.get_machine(node).disk.fail_after_operations(random_value % 6),
            4 => cluster.pause_process(node),
            5 => cluster.isolate_node(node),
            6 | 7 => self.partition_network(),
            8 | 9 => cluster.conditions.blocked_links.clear(),
            10..=13 => self.restart_nodes(0.7),
            14 if random_value % 2 == 0 => {
                cluster.crash_all_machines();
                self.restart_nodes(0.9);
            }
            15 => {
                cluster.get_machine(node).clock_offset_micros =
                    (random_value as i64 - 500_000) * 7777
            }
            16 => {
                let disk = &cluster.get_machine(node).disk;
                disk.set_capacity_bytes(disk.get_used_bytes());
            }
            17 => cluster.get_machine(node).is_reporting ^= true,
            18 | 19 => {
                let copy = cluster.get_machine(node).disk.create_deep_copy();
                self.disk_copies.insert(node, copy);
            }
            21 => self.declare_node_lost(node),
            20 if self.can_resize => self.resize_cluster(node),
            _ => self.inject_disk_fault(),
        }
    }

    fn partition_network(&mut self) {
        let nodes = self.cluster.list_nodes();
        let Cluster { random, conditions, .. } = &mut self.cluster;
        let (first, second): (Vec<_>, Vec<_>) = nodes.iter().partition(|_| random.random_bool(0.4));
        let is_one_way = random.random_bool(0.4);
        conditions.blocked_links.clear();
        for (from, to) in first.iter().flat_map(|&from| second.iter().map(move |&to| (from, to))) {
            conditions.blocked_links.insert((from, to));
            conditions.blocked_links.extend((!is_one_way).then_some((to, from)));
        }
    }

    fn restart_nodes(&mut self, probability: f64) {
        for node in self.cluster.list_nodes() {
            if self.cluster.random.random_bool(probability) {
                let machine = self.cluster.get_machine(node);
                machine.disk.set_capacity_bytes(u64::MAX);
                machine.disk.clear_failure();
                machine.is_reporting = true;
                self.cluster.resume_process(node);
                self.cluster.start_process(node);
                self.cluster.send_report(node);
            }
        }
    }

    fn inject_disk_fault(&mut self) {
        let cluster = &mut self.cluster;
        let Some(&node) = self.unreliable_nodes.iter().choose(&mut cluster.random) else { return };
        let disk = match (cluster.random.random_range(0..4), self.disk_copies.get(&node)) {
            (0 | 1, Some(copy)) => copy.create_deep_copy(),
            (2, _) => {
                let disk = cluster.get_machine(node).disk.create_deep_copy();
                disk.corrupt_random_range("sequencer");
                disk
            }
            _ => MemoryDisk::new(cluster.random.random()),
        };
        cluster.replace_disk(node, disk);
        cluster.start_process(node);
    }

    /// The declared node may well be running, which must be safe too.
    fn declare_node_lost(&mut self, requester: NodeId) {
        if let Some(&node) = self.unreliable_nodes.iter().choose(&mut self.cluster.random) {
            self.cluster.submit_command(requester, AdminCommand::DeclareNodeLost(node));
        }
    }

    /// A node with an unreliable disk stays down, and an operator declares it lost.
    fn recover_without_one_node(&mut self) {
        let cluster = &mut self.cluster;
        let Some(&lost_node) = self.unreliable_nodes.first() else { return };
        if self.can_resize || cluster.checker.get_last_block().0 == 0 {
            return;
        }
        cluster.crash_machine(lost_node);
        let (node, _) = cluster.iter_processes().last().unwrap();
        for _ in 0..10 {
            cluster.submit_command(node, AdminCommand::DeclareNodeLost(lost_node));
            let request = cluster.request_current_block(node);
            cluster.run_for(from_secs(2));
            if cluster.current_blocks.contains_key(&request) {
                return cluster.start_process(lost_node);
            }
        }
        panic!("no recovery without node {lost_node}: {:#?}", cluster.describe_processes());
    }

    /// Removes only nodes that leave enough voters for the unreliable disks to be a minority.
    fn resize_cluster(&mut self, node: NodeId) {
        let requester = self.draw_node();
        let cluster = &mut self.cluster;
        let Some(config) = cluster.checker.get_newest_config().cloned() else { return };
        if cluster.random.random_bool(0.5) {
            if self.unreliable_nodes.is_empty() || node.0 >= 3 {
                cluster.submit_command(requester, AdminCommand::RemoveNode(node));
            }
        } else {
            let row = cluster.random.random_range(0..config.row_count);
            let record = create_record(self.next_node_id, row);
            self.next_node_id += 1;
            cluster.add_machine(record.id, ClusterConfig::clone(&config));
            cluster.submit_command(requester, AdminCommand::AddNode(record));
        }
    }

    fn send_requests(&mut self) {
        let node = self.draw_node();
        self.cluster.request_current_block(node);
        if self.cluster.random.random_bool(0.3) {
            let id = self.cluster.random.random_range(0..20);
            self.cluster.submit_command(node, create_asset_command(id));
        }
    }

    fn heal_cluster(&mut self) {
        self.cluster.conditions = Conditions::default();
        self.restart_nodes(1.0);
        if self.cluster.random.random_bool(0.3) {
            self.recover_without_one_node();
        }
        self.remove_unadded_machines();
        let cluster = &mut self.cluster;
        cluster.wait_for_progress(HEALING_TIMEOUT);
        cluster.wait_until(
            "every voter to rejoin and every move to end",
            HEALING_TIMEOUT,
            is_settled,
        );
        let (node, _) = cluster.iter_processes().last().unwrap();
        let request = cluster.request_current_block(node);
        cluster.wait_until("the current block", from_secs(5), |c| {
            c.current_blocks.contains_key(&request)
        });
        assert_eq!(cluster.execute_command(node, create_asset_command(0)), Ok(()));
        self.check_voters();
    }

    /// An `AddNode` command can be lost. Its machine is discarded once the command cannot commit.
    fn remove_unadded_machines(&mut self) {
        let cluster = &mut self.cluster;
        if self.can_resize {
            cluster.run_for(cluster.limits.request_timeout + from_secs(4));
            let config = cluster.get_config();
            for node in cluster.list_nodes() {
                if let Some(reason) = cluster.get_machine(node).stop_reason.clone() {
                    assert!(was_removed(cluster, node), "node {node} has stopped: {reason}");
                }
            }
            cluster.machines.retain(|&node, _| config.find_node(node).is_some());
            self.unreliable_nodes.clear();
        }
        let stop_reason =
            cluster.machines.values().find_map(|machine| machine.stop_reason.as_ref());
        assert_eq!(stop_reason, None, "fork: a node that was not removed has stopped");
    }

    /// The group must be back at full strength: it survives a pause of any minority.
    fn check_voters(&mut self) {
        let cluster = &mut self.cluster;
        cluster.run_for(from_secs(3));
        let (config, voters) = (cluster.get_config(), cluster.list_voters());
        for row in (0..config.row_count).filter(|_| config.row_count >= 3) {
            let row_voters =
                voters.iter().filter(|&&node| config.find_node(node).unwrap().row == row);
            assert!(
                row_voters.count() * 2 < voters.len(),
                "row {row} has a majority of {voters:?}"
            );
        }
        let leader = cluster.get_leader();
        let mut paused_nodes = voters.clone();
        paused_nodes.sort_by_key(|&node| node != leader);
        paused_nodes.truncate(voters.len() / 2);
        paused_nodes.iter().for_each(|&node| cluster.pause_process(node));
        let (node, _) = cluster.iter_processes().last().unwrap();
        let request = cluster.request_current_block(node);
        cluster.wait_until("a failover", from_secs(3), |c| c.current_blocks.contains_key(&request));
        paused_nodes.iter().for_each(|&node| cluster.resume_process(node));
        cluster.wait_until("a leader", from_secs(3), |cluster| cluster.find_leader().is_some());
    }
}

fn create_asset_command(id: u32) -> AdminCommand {
    AdminCommand::CreateAsset { id: AssetId(id), code: format!("A{id}"), scale: 2 }
}

/// Updates can skip configurations, so no update need show a node that was added and at once
/// removed. Only the committed state has it then, and refuses its ID.
fn was_removed(cluster: &mut Cluster, node: NodeId) -> bool {
    let config = cluster.get_config();
    if cluster.checker.configs.values().any(|config| config.find_node(node).is_some()) {
        return config.find_node(node).is_none();
    }
    let command = AdminCommand::AddNode(create_record(node.0, 0));
    let result = cluster.execute_command(config.nodes[0].id, command);
    result.is_err_and(|message| message.contains("was removed"))
}

fn is_settled(cluster: &Cluster) -> bool {
    cluster.iter_processes().all(|(node, _)| cluster.get_status(node).waiting_for.is_none())
        && cluster.get_config().shards.iter().all(|p| p.iter_holders().count() == p.replicas.len())
}

/// Returns the trace hash.
fn run_seed(seed: u64, adjust_limits: fn(&mut SequencerLimits)) -> u64 {
    let mut scenario = Scenario::new(seed, adjust_limits);
    (0..ROUND_COUNT).for_each(|_| scenario.run_round());
    scenario.cluster.trace_hash
}

/// Returns the panic message of each seed that fails.
fn find_failures(default_count: u64, run_seed: fn(u64) -> u64) -> BTreeMap<u64, String> {
    let read_variable = |name| std::env::var(name).ok().map(|text: String| text.parse().unwrap());
    let first_seed = read_variable("FIRST_SEED").unwrap_or(0);
    let seeds = first_seed..first_seed + read_variable("SEED_COUNT").unwrap_or(default_count);
    let failures = seeds.filter_map(|seed| {
        let payload = catch_unwind(|| run_seed(seed)).err()?;
        let message = payload.downcast_ref::<String>().map_or("a panic", |message| message);
        Some((seed, message.lines().next().unwrap_or_default().to_owned()))
    });
    failures.collect()
}

#[test]
fn keeps_one_history_and_recovers() {
    let failures = find_failures(150, |seed| run_seed(seed, |_| {}));
    assert!(failures.is_empty(), "failures by seed: {failures:#?}");
}

#[test]
fn keeps_one_history_when_a_lost_voter_returns() {
    let failures = find_failures(60, |seed| {
        let mut scenario = Scenario { can_resize: false, ..Scenario::new(seed, |_| {}) };
        scenario.run_returning_voter_round();
        scenario.cluster.trace_hash
    });
    assert!(failures.is_empty(), "failures by seed: {failures:#?}");
}

#[test]
fn refuses_a_directory_of_a_copy_and_recovers() {
    let failures = find_failures(60, |seed| {
        let mut scenario = Scenario { can_resize: false, ..Scenario::new(seed, |_| {}) };
        scenario.run_wrong_directory_round();
        scenario.cluster.trace_hash
    });
    assert!(failures.is_empty(), "failures by seed: {failures:#?}");
}

#[test]
fn clean_restart_recovers_beside_a_lasting_fault() {
    let failures = find_failures(150, |seed| {
        let mut scenario = Scenario { can_resize: false, ..Scenario::new(seed, |_| {}) };
        scenario.heal_cluster();
        scenario.run_lasting_fault_round();
        scenario.cluster.trace_hash
    });
    assert!(failures.is_empty(), "failures by seed: {failures:#?}");
}

#[test]
fn removal_check_distinguishes_an_unobserved_member_from_a_node_that_was_never_added() {
    let mut cluster = Cluster::launch(&create_genesis(3, 3, 3));
    let (requester, member) = (NodeId(0), NodeId(3));
    for command in [AdminCommand::AddNode(create_record(3, 0)), AdminCommand::RemoveNode(member)] {
        assert_eq!(cluster.execute_command(requester, command), Ok(()));
    }
    cluster.run_for(from_secs(3));
    cluster.checker.configs.retain(|_, config| config.find_node(member).is_none());
    assert!(was_removed(&mut cluster, member));
    assert!(!was_removed(&mut cluster, requester));
    assert!(!was_removed(&mut cluster, NodeId(4)));
}

#[test]
fn replays_a_seed_exactly() {
    let hashes: Vec<_> = (0..20).map(|seed| run_seed(seed, |_| {})).collect();
    assert_eq!(hashes, (0..20).map(|seed| run_seed(seed, |_| {})).collect::<Vec<_>>());
    assert_eq!(hashes.iter().collect::<BTreeSet<_>>().len(), hashes.len());
}

#[cfg(feature = "planted-bugs")]
#[test]
fn detects_a_restarted_voter_that_votes_at_once() {
    let failures = find_failures(150, |seed| {
        run_seed(seed, |limits| limits.restarted_voter_votes_at_once = true)
    });
    println!("failures by seed: {failures:#?}");
    assert!(!failures.is_empty());
}
