//! Draws random faults, each with its repair, from a subset of kinds that the seed chooses.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_types::NodeId;

use crate::data_loss::DataLossBudget;
use crate::fault::{Action, NodeAction, list_partition_links};
use crate::operator::Operator;
use crate::random::Random;
use crate::scheduler::Scheduler;
use crate::{ArchiveAction, Cluster, FrameFaults, Miscomputation};

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    FrameFaults,
    Partition,
    ClientPartition,
    Pause,
    SlowNode,
    SlowDisk,
    SlowLane,
    Crash,
    ClusterPowerLoss,
    EmptyDisk,
    RollBackDisk,
    CorruptDisk,
    FullDisk,
    ClockJump,
    AddNode,
    RemoveNode,
    DestroyNode,
}

const MAX_WEIGHTS: [(FaultKind, u64); 14] = [
    (FaultKind::FrameFaults, 4),
    (FaultKind::Partition, 10),
    (FaultKind::ClientPartition, 2),
    (FaultKind::Pause, 6),
    (FaultKind::SlowNode, 3),
    (FaultKind::SlowDisk, 4),
    (FaultKind::SlowLane, 6),
    (FaultKind::Crash, 12),
    (FaultKind::ClusterPowerLoss, 3),
    (FaultKind::EmptyDisk, 4),
    (FaultKind::RollBackDisk, 4),
    (FaultKind::CorruptDisk, 2),
    (FaultKind::FullDisk, 2),
    (FaultKind::ClockJump, 1),
];

const MAX_MEMBERSHIP_WEIGHTS: [(FaultKind, u64); 3] =
    [(FaultKind::AddNode, 4), (FaultKind::RemoveNode, 4), (FaultKind::DestroyNode, 3)];
const OPERATOR_POLL_INTERVAL: Duration = Duration::from_millis(100);

enum Step {
    DrawFault,
    DrawArchiveFault,
    DrawWrongData,
    PollOperator,
    Apply(Action),
}

pub(crate) struct Nemesis {
    random: Random,
    weights: Vec<(FaultKind, u64)>,
    mean_gap: Duration,
    max_fault_millis: u64,
    steps: Scheduler<Step>,
    pub data_loss_budget: DataLossBudget,
    pub operator: Operator,
}

impl Nemesis {
    pub fn new(mut random: Random, may_change_membership: bool) -> Self {
        let mut weights = MAX_WEIGHTS.to_vec();
        let is_enabled_probability = random.choose_item(&[0.25, 0.5, 0.9]);
        let required_index = random.draw_count(0..=weights.len() - 1);
        for (index, (_, weight)) in weights.iter_mut().enumerate() {
            let is_enabled = index == required_index || random.draw_bool(is_enabled_probability);
            *weight = if is_enabled { random.draw_integer(1..=*weight) } else { 0 };
        }
        if may_change_membership {
            weights.extend(
                MAX_MEMBERSHIP_WEIGHTS.map(|(kind, max)| (kind, random.draw_integer(0..=max))),
            );
        }
        let mut nemesis = Self {
            weights,
            mean_gap: random.draw_millis(150..=1500),
            max_fault_millis: random.choose_item(&[300, 1500, 6000]),
            steps: Scheduler::new(),
            data_loss_budget: DataLossBudget::default(),
            operator: Operator::default(),
            random,
        };
        let faults = FrameFaults::draw(&mut nemesis.random);
        nemesis.plan_action(Duration::ZERO, Action::SetFrameFaults(faults));
        nemesis.steps.schedule_after(Duration::ZERO, Step::DrawFault);
        nemesis.steps.schedule_after(Duration::ZERO, Step::PollOperator);
        nemesis
    }

    pub fn add_archive_faults(&mut self) {
        self.steps.schedule_after(Duration::ZERO, Step::DrawArchiveFault);
    }

    pub fn add_wrong_data(&mut self, delay: Duration) {
        self.steps.schedule_after(delay, Step::DrawWrongData);
    }

    /// Applies the steps up to `elapsed`, the time since the first fault, and returns when the next
    /// one is due.
    pub fn inject_faults(&mut self, elapsed: Duration, cluster: &mut Cluster) -> Duration {
        while let Some(step) = self.steps.pop_event(elapsed) {
            match step {
                Step::DrawFault => {
                    self.plan_fault(cluster);
                    let gap = self.random.draw_duration(self.mean_gap * 2);
                    self.steps.schedule_after(gap, Step::DrawFault);
                }
                Step::DrawArchiveFault => {
                    cluster.apply_action(Action::Archive(ArchiveAction::draw(&mut self.random)));
                    let gap = self.random.draw_millis(100..=3000);
                    self.steps.schedule_after(gap, Step::DrawArchiveFault);
                }
                Step::DrawWrongData => {
                    self.plan_wrong_data(cluster);
                    let gap = self.random.draw_millis(500..=4000);
                    self.steps.schedule_after(cluster.scale_duration(gap), Step::DrawWrongData);
                }
                Step::Apply(action) if self.data_loss_budget.admit_action(&action, cluster) => {
                    if let Action::Node(node, NodeAction::Destroy) = action {
                        self.operator.replace_node(node, cluster);
                    }
                    cluster.apply_action(action);
                }
                Step::Apply(_) => {}
                Step::PollOperator => {
                    self.operator.poll(cluster);
                    self.plan_sibling_crash(cluster);
                    self.steps.schedule_after(OPERATOR_POLL_INTERVAL, Step::PollOperator);
                }
            }
        }
        self.steps.get_next_time().expect("the next draw is always scheduled")
    }

    fn plan_fault(&mut self, cluster: &mut Cluster) {
        use NodeAction::*;
        let node = choose_target(cluster, &mut self.random);
        let duration = self.random.draw_millis(20..=self.max_fault_millis);
        let (fault, repair) = match self.random.choose_weighted(&self.weights) {
            FaultKind::FrameFaults => {
                let faults = FrameFaults::draw(&mut self.random);
                return self.plan_action(Duration::ZERO, Action::SetFrameFaults(faults));
            }
            FaultKind::Partition => return self.plan_partition(node, duration, cluster),
            FaultKind::Crash => return self.plan_crash(node, duration),
            FaultKind::ClusterPowerLoss => return self.plan_cluster_power_loss(duration, cluster),
            FaultKind::RollBackDisk => return self.plan_rollback(node, duration),
            FaultKind::CorruptDisk => return self.plan_corruption(node, duration),
            FaultKind::AddNode => {
                return self.operator.add_node(cluster.get_record(node).row, cluster);
            }
            FaultKind::RemoveNode => return self.operator.remove_node(node, cluster),
            FaultKind::DestroyNode => return self.plan_node_action(Duration::ZERO, node, Destroy),
            FaultKind::ClientPartition => {
                (SetReachableByClients(false), SetReachableByClients(true))
            }
            FaultKind::Pause => (Pause, Resume),
            FaultKind::SlowNode => {
                (SetSlowdown(self.random.draw_log_uniform(4..=400) as u32), SetSlowdown(1))
            }
            FaultKind::SlowDisk => {
                (SetDiskDelay(self.random.draw_millis(30..=2000)), SetDiskDelay(Duration::ZERO))
            }
            FaultKind::SlowLane => {
                let (lane, delay) =
                    (self.random.choose_item(&Lane::ALL), self.random.draw_millis(30..=2000));
                (SetLaneDelay(lane, delay), SetLaneDelay(lane, Duration::ZERO))
            }
            FaultKind::EmptyDisk => {
                (self.random.choose_item(&[EmptyDisk, EmptyDisk, Supersede]), Start)
            }
            FaultKind::FullDisk => {
                let free_bytes = Some(self.random.draw_log_uniform(0..=200_000));
                self.plan_node_action(duration + Duration::from_millis(1), node, Start);
                (LimitDisk { free_bytes }, LimitDisk { free_bytes: None })
            }
            FaultKind::ClockJump => {
                let magnitude = self.random.draw_log_uniform(1000..=8 * 3600 * 1_000_000) as i64;
                let micros = magnitude * self.random.choose_item(&[-1, 1]);
                (ShiftClock { micros }, ShiftClock { micros: -micros })
            }
        };
        self.plan_node_action(Duration::ZERO, node, fault);
        self.plan_node_action(duration, node, repair);
    }

    fn plan_wrong_data(&mut self, cluster: &Cluster) {
        let mut nodes = cluster.list_nodes();
        nodes.retain(|&node| cluster.find_suspect_row().is_none() || cluster.is_suspect(node));
        if nodes.is_empty() {
            return;
        }
        let node = self.random.choose_item(&nodes);
        let duration = cluster.scale_duration(self.random.draw_millis(200..=3000));
        let (fault, second_action) = match self.random.draw_bool(0.6) {
            true => (
                NodeAction::Miscompute(Some(self.random.choose_item(&Miscomputation::ALL))),
                NodeAction::Miscompute(None),
            ),
            false => (
                NodeAction::SaveForeignDisk { block_count: self.random.draw_integer(1..=8) },
                NodeAction::InstallForeignDisk,
            ),
        };
        self.plan_node_action(Duration::ZERO, node, fault);
        // With fewer restarts than the copy has had, its epochs reveal a foreign disk before any digest.
        if matches!(fault, NodeAction::SaveForeignDisk { .. }) && self.random.draw_bool(0.5) {
            self.plan_cluster_power_loss(Duration::ZERO, cluster);
        }
        self.plan_node_action(duration, node, second_action);
        let downtime = self.random.draw_millis(20..=self.max_fault_millis);
        self.plan_node_action(duration + downtime, node, NodeAction::Start);
    }

    /// A move is too brief for the random faults to hit its shard often.
    fn plan_sibling_crash(&mut self, cluster: &Cluster) {
        let siblings = cluster.list_move_siblings();
        if !siblings.is_empty() && self.random.draw_bool(0.15) {
            let sibling = self.random.choose_item(&siblings);
            let downtime = self.random.draw_millis(20..=self.max_fault_millis);
            self.plan_crash(sibling, downtime);
        }
    }

    fn plan_partition(&mut self, node: NodeId, duration: Duration, cluster: &Cluster) {
        let nodes = cluster.list_nodes();
        let member_probability = self.random.choose_item(&[0.0, 0.0, 0.2, 0.5]);
        let mut group = nodes.clone();
        group.retain(|&member| member == node || self.random.draw_bool(member_probability));
        let mut links = list_partition_links(&group, &nodes);
        match self.random.draw_integer(0..=5) {
            0 => links.retain(|(from, _)| group.contains(from)),
            1 => links.retain(|(_, to)| group.contains(to)),
            2 => links.retain(|_| self.random.draw_bool(0.5)),
            _ => {}
        }
        self.plan_action(Duration::ZERO, Action::BlockLinks(links.clone()));
        self.plan_action(duration, Action::UnblockLinks(links));
    }

    fn plan_crash(&mut self, node: NodeId, downtime: Duration) {
        let crash = self.random.choose_item(&[NodeAction::Kill, NodeAction::CutPower]);
        let restart_delay = self.plan_process_end(Duration::ZERO, node, crash) + downtime;
        self.plan_node_action(restart_delay, node, NodeAction::Start);
        // A second crash interrupts recovery, and drops what the first left in the page cache.
        if self.random.draw_bool(0.3) {
            let delay = restart_delay + self.random.draw_millis(1..=800);
            let delay = self.plan_process_end(delay, node, NodeAction::CutPower);
            self.plan_node_action(delay + downtime, node, NodeAction::Start);
        }
    }

    /// Returns the delay after which the process has ended.
    fn plan_process_end(
        &mut self,
        mut delay: Duration,
        node: NodeId,
        crash: NodeAction,
    ) -> Duration {
        if self.random.draw_bool(0.5) {
            let operation_count = self.random.draw_log_uniform(0..=40);
            self.plan_node_action(delay, node, NodeAction::FailDisk { operation_count });
            delay += self.random.draw_millis(50..=400);
        }
        self.plan_node_action(delay, node, crash);
        delay
    }

    fn plan_cluster_power_loss(&mut self, downtime: Duration, cluster: &Cluster) {
        let is_simultaneous = self.random.draw_bool(0.7);
        // Slow writes beforehand widen the window in which a premature vote loses data.
        let lane =
            self.random.choose_item(&[Lane::Log, Lane::Log, Lane::Sequencer, Lane::Background]);
        let write_delay = self.random.choose_item(&[0, 1]) * self.random.draw_millis(300..=2000);
        let lead_time = self.random.draw_millis(200..=1000);
        for node in cluster.list_nodes() {
            if self.random.draw_bool(0.8) {
                self.plan_node_action(
                    Duration::ZERO,
                    node,
                    NodeAction::SetLaneDelay(lane, write_delay),
                );
                self.plan_node_action(
                    lead_time,
                    node,
                    NodeAction::SetLaneDelay(lane, Duration::ZERO),
                );
            }
            let delay = if is_simultaneous {
                self.plan_node_action(lead_time, node, NodeAction::CutPower);
                lead_time
            } else {
                self.plan_process_end(lead_time, node, NodeAction::CutPower)
            };
            if self.random.draw_bool(0.15) {
                let disk_fault =
                    self.random.choose_item(&[NodeAction::EmptyDisk, NodeAction::RestoreBackup]);
                self.plan_node_action(delay, node, disk_fault);
            }
            let delay = delay + self.random.draw_duration(downtime);
            self.plan_node_action(delay, node, NodeAction::Start);
        }
    }

    fn plan_rollback(&mut self, node: NodeId, downtime: Duration) {
        // Without a new backup, the disk goes back to an older one.
        if self.random.draw_bool(0.7) {
            self.plan_node_action(Duration::ZERO, node, NodeAction::SaveBackup);
        }
        let age = self.random.draw_millis(50..=4000);
        self.plan_node_action(age, node, NodeAction::RestoreBackup);
        self.plan_node_action(age + downtime, node, NodeAction::Start);
    }

    fn plan_corruption(&mut self, node: NodeId, downtime: Duration) {
        for _ in 0..self.random.draw_log_uniform(1..=8) {
            self.plan_node_action(Duration::ZERO, node, NodeAction::CorruptDisk);
        }
        if self.random.draw_bool(0.6) {
            self.plan_crash(node, downtime);
        }
    }

    fn plan_node_action(&mut self, delay: Duration, node: NodeId, action: NodeAction) {
        self.plan_action(delay, Action::Node(node, action));
    }

    fn plan_action(&mut self, delay: Duration, action: Action) {
        self.steps.schedule_after(delay, Step::Apply(action));
    }
}

/// Prefers the sequencer's leader.
pub(crate) fn choose_target(cluster: &Cluster, random: &mut Random) -> NodeId {
    let nodes = cluster.list_nodes();
    let leader = cluster.find_leader().filter(|leader| nodes.contains(leader));
    leader.filter(|_| random.draw_bool(0.25)).unwrap_or_else(|| random.choose_item(&nodes))
}
