//! An exhaustive check that no change of the rows loses a payment. It runs the real policy and quorums.
//!
//! The model follows one entry of one shard on five rows, from its append to the watermark, and the
//! sequencer's record of its cut. Any enabled action may be delayed forever, which covers pauses and
//! partitions, and the failure detector may report anything. A learner's disk may be lost at any time,
//! which covers `row add` and `row remove`. The sequencer is its guarantee: an entry commits on a
//! majority of the voters, and a recovery finds it if any intact log has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};

use mergeledger_protocol::regions::RowRegions;
use mergeledger_protocol::rows::{MAX_ROW_COUNT, RowRoles, RowSet, RowStep};

use super::row_policy::{RowHealth, plan_row_step};

const ROW_COUNT: usize = MAX_ROW_COUNT as usize;

/// Each removes one safeguard.
#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    FinishAtOnce,
    KeepEpoch,
    IgnoreTargetMajority,
    IgnoreVoters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Appended,
    Certified,
    Cut,
    BelowWatermark,
}

/// What a disk has of the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stored {
    #[default]
    Nothing,
    Entry,
    Block,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    #[default]
    None,
    /// The disk is empty or old, and the sequencer still counts the former process's votes.
    Unregistered,
    Recovering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    is_voting: bool,
    is_target: bool,
    is_voter: bool,
    stored: Stored,
    has_cut_record: bool,
    fault: Fault,
    /// In the current epoch: an acknowledgement before the cut, and a report of the block after it.
    has_voted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Model {
    /// Sorted, because the rows are symmetric.
    rows: [Row; ROW_COUNT],
    stage: Stage,
    /// The cut precedes the current joint configuration.
    is_cut_before_change: bool,
}

struct Explorer {
    mutation: Option<Mutation>,
    /// By voting rows, every target that the policy starts for any output of the failure detector.
    targets: BTreeMap<RowSet, BTreeSet<RowSet>>,
}

fn iter_row_sets() -> impl Iterator<Item = RowSet> + Clone {
    (0..1 << ROW_COUNT).map(RowSet)
}

fn is_majority(rows: RowSet, members: RowSet) -> bool {
    (rows & members).len() * 2 > members.len()
}

impl Model {
    fn select_rows(&self, is_selected: impl Fn(&Row) -> bool) -> RowSet {
        (0..).zip(&self.rows).filter(|(_, row)| is_selected(row)).map(|(row, _)| row).collect()
    }

    fn get_roles(&self) -> RowRoles {
        let voting = self.select_rows(|row| row.is_voting);
        RowRoles { voting, target: self.select_rows(|it| it.is_target), ..RowRoles::new(5) }
    }

    fn edit_rows(mut self, edit: impl Fn(u8, &mut Row)) -> Self {
        (0..).zip(&mut self.rows).for_each(|(index, row)| edit(index, row));
        self
    }

    fn raise_epoch(self) -> Self {
        let stage = if self.stage == Stage::Certified { Stage::Appended } else { self.stage };
        Self { stage, ..self.edit_rows(|_, row| row.has_voted = false) }
    }

    /// Returns what a disk needs for the cut block to be recoverable.
    fn get_required_data(&self) -> Stored {
        if self.stage == Stage::BelowWatermark { Stored::Block } else { Stored::Entry }
    }

    fn is_payment_lost(&self) -> bool {
        self.stage >= Stage::Cut
            && (self.rows.iter().all(|row| row.stored < self.get_required_data())
                || self.rows.iter().all(|row| !row.has_cut_record))
    }

    /// P1: a minority of the rows that vote. Until the voters have followed a change, also a minority
    /// of those. Five voting rows have no such condition.
    fn is_within_promise(&self) -> bool {
        let (roles, intact) = (self.get_roles(), self.select_rows(|it| it.fault == Fault::None));
        roles.is_quorum(intact)
            && (roles.voting == roles.all && !roles.is_joint()
                || is_majority(intact, self.select_rows(|row| row.is_voter)))
    }
}

impl Explorer {
    fn new(mutation: Option<Mutation>) -> Self {
        let list_targets = |voting| {
            let roles = RowRoles { voting, ..RowRoles::new(MAX_ROW_COUNT) };
            let inputs =
                iter_row_sets().flat_map(|ready| iter_row_sets().map(move |it| (ready, it)));
            let steps = inputs.filter_map(|(ready, silent)| {
                let health = RowHealth { ready, silent, ..RowHealth::default() };
                plan_row_step(roles, &RowRegions::default(), &health)
            });
            let get_target = |step| match step {
                RowStep::Start(target) => target,
                _ => panic!("expected a start, got {step:?}"),
            };
            (voting, steps.map(get_target).collect())
        };
        Self { mutation, targets: iter_row_sets().map(list_targets).collect() }
    }

    /// Returns the number of states, or the shortest trace that loses the payment.
    fn explore_states(&self) -> Result<usize, Vec<Model>> {
        let create_row = |_, row: &mut Row| (row.is_voting, row.is_voter) = (true, true);
        let initial = Model::default().edit_rows(create_row);
        let (mut parents, mut queue) =
            (BTreeMap::from([(initial, None)]), VecDeque::from([initial]));
        while let Some(model) = queue.pop_front() {
            if model.is_payment_lost() {
                return Err(std::iter::successors(Some(model), |it| parents[it]).collect());
            }
            let mut successors = self.list_sequencer_actions(model);
            successors.extend(self.list_row_steps(model));
            successors.extend((0..ROW_COUNT).flat_map(|index| list_node_actions(model, index)));
            for mut successor in successors {
                successor.rows.sort_unstable();
                if let btree_map::Entry::Vacant(entry) = parents.entry(successor) {
                    entry.insert(Some(model));
                    queue.push_back(successor);
                }
            }
        }
        Ok(parents.len())
    }

    fn list_sequencer_actions(&self, model: Model) -> Vec<Model> {
        let (roles, voters) = (model.get_roles(), model.select_rows(|row| row.is_voter));
        let intact = model.select_rows(|row| row.fault == Fault::None);
        let votes = model.select_rows(|row| row.has_voted);
        let has_quorum = match self.mutation {
            Some(Mutation::IgnoreTargetMajority) => is_majority(votes, roles.voting),
            _ => roles.is_quorum(votes),
        };
        // Each smallest majority of `members` that can store a log entry.
        let iter_commits = |members: RowSet| {
            iter_row_sets().filter(move |it| {
                it.is_subset(members & intact) && it.len() == members.len() / 2 + 1
            })
        };
        let store_record = |model: Model, rows: RowSet| {
            let is_cut = model.stage >= Stage::Cut;
            model.edit_rows(|index, row| row.has_cut_record |= is_cut && rows.contains(index))
        };
        // A restart of any node, and a new leader, which has no reports.
        let mut successors = vec![model.raise_epoch()];
        match model.stage {
            Stage::Appended if has_quorum => {
                successors.push(Model { stage: Stage::Certified, ..model })
            }
            Stage::Certified => {
                let cut = Model { stage: Stage::Cut, ..model.raise_epoch() };
                successors.extend(iter_commits(voters).map(|rows| store_record(cut, rows)));
            }
            Stage::Cut if has_quorum => {
                successors.push(Model { stage: Stage::BelowWatermark, ..model })
            }
            _ => {}
        }
        // The voters follow the active rows, by joint consensus.
        let active = roles.get_active_rows();
        let voter_count = if active.len() == ROW_COUNT { ROW_COUNT } else { 3 };
        let is_desired = |rows: &RowSet| rows.is_subset(active) && rows.len() == voter_count;
        for next in iter_row_sets().filter(is_desired).filter(|_| is_majority(intact, voters)) {
            let changed = model.edit_rows(|index, row| row.is_voter = next.contains(index));
            successors.extend(iter_commits(next).map(|rows| store_record(changed, rows)));
        }
        successors
    }

    fn list_row_steps(&self, model: Model) -> Vec<Model> {
        let (roles, all) = (model.get_roles(), RowSet::from_count(MAX_ROW_COUNT));
        let mut steps = Vec::new();
        if roles.is_joint() {
            let is_awaited =
                model.is_cut_before_change && self.mutation != Some(Mutation::FinishAtOnce);
            let ignores_voters = self.mutation == Some(Mutation::IgnoreVoters);
            let health = RowHealth {
                synced: model.select_rows(|row| row.has_voted || !is_awaited),
                has_joint_watermark: model.stage == Stage::BelowWatermark || !is_awaited,
                voter_rows: if ignores_voters { all } else { model.select_rows(|it| it.is_voter) },
                ..RowHealth::default()
            };
            for health in [health, RowHealth { is_change_stalled: true, ..RowHealth::default() }] {
                steps.extend(plan_row_step(roles, &RowRegions::default(), &health));
            }
        } else {
            steps.extend(self.targets[&roles.voting].iter().copied().map(RowStep::Start));
        }
        let apply_step = |step| {
            let roles = roles.apply_step(step);
            let next = model.edit_rows(|index, row| {
                (row.is_voting, row.is_target) =
                    (roles.voting.contains(index), roles.target.contains(index))
            });
            let is_cut_before_change = roles.is_joint() && model.stage >= Stage::Cut;
            let next = Model { is_cut_before_change, ..next };
            if self.mutation == Some(Mutation::KeepEpoch) { next } else { next.raise_epoch() }
        };
        steps.into_iter().map(apply_step).collect()
    }
}

fn list_node_actions(model: Model, index: usize) -> Vec<Model> {
    let (row, is_cut) = (model.rows[index], model.stage >= Stage::Cut);
    let replace_row = |row| {
        let mut next = model;
        next.rows[index] = row;
        next
    };
    let lose_data =
        |stored| Row { stored, has_cut_record: false, fault: Fault::Unregistered, ..row };
    let losses = [Stored::Nothing, row.stored.min(Stored::Entry)].map(lose_data).map(replace_row);
    let mut successors = Vec::from_iter(losses.into_iter().filter(Model::is_within_promise));
    if row.fault == Fault::Unregistered {
        successors.push(replace_row(Row { fault: Fault::Recovering, ..row }).raise_epoch());
        return successors;
    }
    // It receives the entry, executes the block, or copies it. A state without a source is a violation.
    let stored = if is_cut { Stored::Block } else { Stored::Entry };
    successors.push(replace_row(Row { stored, ..row }));
    let is_active = row.is_voting || row.is_target;
    if is_active && row.stored == stored {
        successors.push(replace_row(Row { has_voted: true, ..row }));
    }
    // A learner counts as recovered at once, and a voter once it has the log again.
    if row.fault == Fault::Recovering && (!is_active || !is_cut || row.stored == stored) {
        let has_cut_record = is_cut && row.is_voter;
        successors.push(replace_row(Row { fault: Fault::None, has_cut_record, ..row }));
    }
    successors
}

#[test]
fn no_change_of_the_rows_loses_a_payment() {
    match Explorer::new(None).explore_states() {
        Ok(state_count) => println!("explored {state_count} states"),
        Err(trace) => panic!("the payment is lost; newest state first: {trace:#?}"),
    }
}

#[track_caller]
fn assert_mutation_loses_payment(mutation: Mutation) {
    let trace = Explorer::new(Some(mutation)).explore_states().expect_err("no state loses it");
    println!("lost after {} actions", trace.len() - 1);
}

#[test]
fn quorum_that_shrinks_before_its_rows_have_the_blocks_loses_a_payment() {
    assert_mutation_loses_payment(Mutation::FinishAtOnce);
}

#[test]
fn change_that_keeps_the_epoch_loses_a_payment() {
    assert_mutation_loses_payment(Mutation::KeepEpoch);
}

#[test]
fn joint_quorum_without_the_target_majority_loses_a_payment() {
    assert_mutation_loses_payment(Mutation::IgnoreTargetMajority);
}

#[test]
fn promotion_before_the_voters_have_moved_loses_a_payment() {
    assert_mutation_loses_payment(Mutation::IgnoreVoters);
}
