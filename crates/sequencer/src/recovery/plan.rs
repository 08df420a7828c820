//! Whether a set of statuses permits a new generation, as a pure function.
//!
//! A committed entry is on a majority of some voter set in the newest log. If every voter of every
//! such set has answered or is lost, and fewer than a majority have lost data, then an intact voter
//! has the entry, and so the most recent log has it too. A [vacant](crate::vacancies) seat has no entry.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::NodeId;

use super::blocker::{NodeList, RecoveryBlocker};
use super::has_majorities;
use super::witnesses::Witnesses;
use crate::attestation::is_log_attested;
use crate::marker::Marker;
use crate::membership::{Member, Membership, is_majority};
use crate::message::{LogOrigin, RecoveryStatus};
use crate::voter_log::LogSummary;

pub(super) type Statuses<'a> = BTreeMap<NodeId, &'a RecoveryStatus>;

#[derive(Debug, PartialEq)]
pub(super) struct RecoveryPlan {
    /// The node with the most recent log; `None` if no node has a log.
    pub source: Option<NodeId>,
    /// The nodes that must promise.
    pub participants: BTreeSet<NodeId>,
    /// The voters without an answer or a loss declaration, for which a handover makes up.
    pub omitted_voters: Vec<NodeId>,
    /// They get no member in the new generation, even if they have promised.
    pub vacant_voters: BTreeSet<NodeId>,
    /// A majority of each set must promise durably, so that every later attempt learns the ballot.
    pub voter_sets: Vec<Vec<NodeId>>,
    /// No node has ever followed the sequencer.
    pub is_founding: bool,
    /// The nodes whose processes are still voters, and have working logs.
    pub voting_nodes: BTreeSet<NodeId>,
}

/// The newest known voters.
pub(super) struct VoterView<'a> {
    pub newest_log: Option<(NodeId, &'a LogSummary)>,
    pub voter_sets: Vec<Vec<NodeId>>,
    /// The final voters that have answered, in the order in which they may coordinate: the one
    /// with an unfinished attempt, and then by node.
    pub candidates: Vec<NodeId>,
    /// The seats that stay vacant. `None` if the other voters that have answered are no majority.
    vacant_voters: Option<BTreeSet<NodeId>>,
}

impl<'a> VoterView<'a> {
    pub fn new(statuses: &Statuses<'a>, genesis: &ClusterConfig) -> Self {
        let logs = statuses.iter().filter_map(|(&node, status)| Some((node, status.log.as_ref()?)));
        // Of equal logs, the one with the fewest voter sets knows of the most commits.
        let newest_log =
            logs.min_by_key(|(_, log)| (Reverse(log.get_recency()), log.voter_sets.len()));
        let (voter_sets, final_voters) = match newest_log {
            Some((_, log)) => (log.voter_sets.clone(), log.final_voters.clone()),
            None => {
                let voters = Membership::new(genesis).list_voter_nodes();
                (vec![voters.clone()], voters)
            }
        };
        let vacant_voters = newest_log.map(|(_, log)| log.vacancies.possible.clone());
        let vacant_voters = Some(vacant_voters.unwrap_or_default()).filter(|vacant| {
            let is_counted = |node: &NodeId| statuses.contains_key(node) && !vacant.contains(node);
            vacant.is_empty() || has_majorities(&voter_sets, is_counted)
        });
        // The coordinator becomes the first member of the new generation.
        let is_candidate = |node: &NodeId| {
            statuses.contains_key(node)
                && vacant_voters.as_ref().is_none_or(|it| !it.contains(node))
        };
        let mut candidates: Vec<_> = final_voters.into_iter().filter(is_candidate).collect();
        let floor = newest_log.map(|(_, log)| log.ballot_floor).unwrap_or_default();
        let promised = statuses.values().map(|status| status.promised_ballot).max();
        if let Some(ballot) = promised.filter(|&ballot| ballot > floor) {
            candidates.sort_by_key(|node| statuses[node].boot_nonce != ballot.boot_nonce);
        }
        Self { newest_log, voter_sets, candidates, vacant_voters }
    }

    pub fn collect_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    /// Yields the voters that have not answered, and may have entries that the others lack.
    fn iter_awaited_voters(&self, statuses: &Statuses) -> impl Iterator<Item = NodeId> {
        let mut voters = self.collect_voters();
        if let Some((_, log)) = self.newest_log
            && !are_vacancies_disputed(statuses, log)
        {
            voters.retain(|node| !log.vacancies.certain.contains(node));
        }
        filter_awaited_nodes(statuses, voters)
    }
}

/// Returns whether the vacant seats of `log` form a majority with voters whose earlier generations
/// lack a vacancy. That majority may have committed entries, if `log` is from a copy of the cluster
/// or from an abandoned recovery.
fn are_vacancies_disputed(statuses: &Statuses, log: &LogSummary) -> bool {
    let is_vacant = |node: &NodeId| log.vacancies.certain.contains(node);
    let is_disputing = |node: &NodeId| {
        let other_log = statuses.get(node).and_then(|status| status.log.as_ref());
        !is_vacant(node)
            && other_log.is_some_and(|other_log| {
                other_log.last_position.generation < log.last_position.generation
                    && !other_log.vacancies.possible.is_superset(&log.vacancies.certain)
            })
    };
    log.voter_sets.iter().any(|voters| {
        let count = voters.iter().filter(|node| is_vacant(node) || is_disputing(node)).count();
        voters.iter().any(is_disputing) && is_majority(count, voters.len())
    })
}

/// Returns whether `statuses` include a log with every committed revocation. `known_voters` apply
/// if no status has the log of a founded cluster.
pub(crate) fn has_all_revocations(statuses: &Statuses, known_voters: &[NodeId]) -> bool {
    let logs = statuses.values().filter_map(|status| status.log.as_ref());
    let newest_log = logs.filter(|log| log.lineage.is_some()).max_by_key(|log| log.get_recency());
    let is_informative = |status: &&RecoveryStatus| match newest_log {
        Some(_) => status.log.as_ref().is_some_and(|log| !log.is_corrupt),
        // An active node omits its log.
        None => !status.is_active,
    };
    let voters = newest_log.map_or(known_voters, |log| &log.final_voters);
    let informative_voters =
        voters.iter().filter(|node| statuses.get(node).is_some_and(is_informative));
    is_majority(informative_voters.count(), voters.len())
}

/// `awaited_nodes` is the result of [`Witnesses::list_awaited_nodes`].
pub(super) fn plan_recovery(
    statuses: &Statuses,
    view: &VoterView,
    witnesses: &Witnesses,
    awaited_nodes: Option<Vec<NodeId>>,
    genesis: &ClusterConfig,
) -> Result<RecoveryPlan, RecoveryBlocker> {
    if let Some((&node, _)) = statuses.iter().find(|(_, status)| status.is_active) {
        return Err(RecoveryBlocker::ActiveLeader { node });
    }
    let founding_check = check_founding(statuses, genesis);
    let is_founding = founding_check.is_ok();
    let founded_log = view.newest_log.filter(|(_, log)| log.lineage.is_some());
    match founded_log {
        Some((source, log)) => {
            let origin = witnesses.find_log_origin(source, log.last_position.generation);
            check_markers(witnesses, (source, log), origin)?;
            check_generation_is_known(statuses, witnesses, (source, log), origin)?;
        }
        None => founding_check.and_then(|()| check_founding_permits(statuses, genesis))?,
    }

    let is_attested = check_voter_answers(statuses, view)?;
    for voter_set in &view.voter_sets {
        check_intact_majority(statuses, voter_set, is_founding)?;
    }
    // Without attestations, only the other nodes' blocks can show that every log is old.
    if let Some((_, log)) = founded_log.filter(|_| !is_attested && !is_founding) {
        let nodes = awaited_nodes.ok_or(RecoveryBlocker::UndiscoveredNodes)?;
        let is_member = |node: &NodeId| !log.revocations.removed_nodes.contains(node);
        let nodes = filter_awaited_nodes(statuses, nodes).filter(is_member);
        if let Some(nodes) = NodeList::from_nodes(nodes) {
            return Err(RecoveryBlocker::MissingBlockReports { nodes });
        }
    }

    let source = view.newest_log.map(|(node, _)| node);
    Ok(RecoveryPlan {
        source,
        participants: view
            .collect_voters()
            .into_iter()
            .filter(|n| statuses.contains_key(n))
            .chain(source)
            .collect(),
        omitted_voters: view.iter_awaited_voters(statuses).collect(),
        vacant_voters: view.vacant_voters.clone().unwrap_or_default(),
        voter_sets: view.voter_sets.clone(),
        is_founding,
        voting_nodes: statuses.keys().copied().filter(|node| statuses[node].is_voting).collect(),
    })
}

/// Requires an answer or a loss declaration for every voter, unless a handover makes up for them.
/// Returns whether the newest log is attested.
pub(super) fn check_voter_answers(
    statuses: &Statuses,
    view: &VoterView,
) -> Result<bool, RecoveryBlocker> {
    let voters = view.collect_voters();
    // Only `voters` count, because only they are fenced, which ends their attestations' other uses.
    let attestations = voters.iter().filter_map(|node| Some(&statuses.get(node)?.attestations));
    let has_handover = attestations.clone().any(|list| list.len() > 1);
    let attestations: Vec<_> = attestations.flatten().copied().collect();
    let is_attested = view.newest_log.is_some_and(|(_, log)| is_log_attested(log, &attestations));
    // An omitted voter would not learn that a vacancy has ended.
    if let Some(awaited) = NodeList::from_nodes(view.iter_awaited_voters(statuses))
        && !(has_handover && is_attested && view.vacant_voters.is_some())
    {
        let is_corrupt = |node: &NodeId| statuses.get(node).is_some_and(|s| !has_intact_log(s));
        let voters_without_log = NodeList::from_nodes(voters.iter().copied().filter(is_corrupt));
        return Err(RecoveryBlocker::MissingAnswers { voters: awaited, voters_without_log });
    }
    Ok(is_attested)
}

/// Yields those of `nodes` that have neither answered nor been declared lost.
fn filter_awaited_nodes(
    statuses: &Statuses,
    nodes: impl IntoIterator<Item = NodeId>,
) -> impl Iterator<Item = NodeId> {
    let lost_nodes = collect_lost_nodes(statuses);
    nodes.into_iter().filter(move |node| !statuses.contains_key(node) && !lost_nodes.contains(node))
}

/// Returns the nodes that have not answered, and have been declared lost during this outage.
pub(super) fn collect_lost_nodes(statuses: &Statuses) -> BTreeSet<NodeId> {
    let voter_statuses = statuses.values().filter(|status| status.log.is_some());
    let newest_commit = voter_statuses.filter_map(|status| status.marker.get_position()).max();
    let current_statuses = statuses.values().filter(|status| match status.declaration_position {
        Some(position) => newest_commit <= Some(position),
        // A node that has not followed a generation may hold the declarations of the outage before it.
        None => (status.marker.get_position().zip(newest_commit))
            .is_none_or(|(own, commit)| own.generation >= commit.generation),
    });
    let declared_nodes = current_statuses.flat_map(|status| &status.lost_nodes).copied();
    declared_nodes.filter(|node| !statuses.contains_key(node)).collect()
}

/// A first start looks the same as a cluster whose voters were all emptied, except on the other
/// nodes. So every first node must confirm that it has never followed a sequencer.
fn check_founding(statuses: &Statuses, genesis: &ClusterConfig) -> Result<(), RecoveryBlocker> {
    let followers = statuses
        .iter()
        .filter(|(_, status)| status.marker != Marker::Absent || status.stored_block.0 > 0);
    if let Some(nodes_with_data) = NodeList::from_nodes(followers.map(|(&node, _)| node)) {
        return Err(RecoveryBlocker::MissingLog { nodes_with_data });
    }
    if genesis.version > 0 {
        return Err(RecoveryBlocker::UnreachableCluster);
    }
    let awaited =
        genesis.nodes.iter().map(|record| record.id).filter(|node| !statuses.contains_key(node));
    match NodeList::from_nodes(awaited) {
        Some(nodes) => Err(RecoveryBlocker::MissingFounders { nodes }),
        None => Ok(()),
    }
}

/// Empty nodes cannot tell a first start from a missing volume, so only an operator founds a ledger.
/// A permit ends with its process, and a disk cannot be emptied without a restart.
fn check_founding_permits(
    statuses: &Statuses,
    genesis: &ClusterConfig,
) -> Result<(), RecoveryBlocker> {
    let hashes = genesis.nodes.iter().map(|record| statuses[&record.id].permitted_plan_hash);
    match hashes.collect::<Option<BTreeSet<_>>>() {
        Some(hashes) if hashes.len() == 1 => Ok(()),
        Some(_) => Err(RecoveryBlocker::DifferentBackups),
        None => Err(RecoveryBlocker::MissingFoundingPermit),
    }
}

/// Detects a log that lacks entries which a node has seen committed.
fn check_markers(
    witnesses: &Witnesses,
    (source, log): (NodeId, &LogSummary),
    origin: Option<&LogOrigin>,
) -> Result<(), RecoveryBlocker> {
    let is_excluded = |marker: Marker| {
        (origin.zip(marker.get_position())).is_some_and(|(origin, position)| {
            origin.ancestry.excludes_position(origin.start, position)
        })
    };
    let diverged = witnesses.iter_progress().filter(|&(_, marker, _)| is_excluded(marker));
    if let Some(nodes) = NodeList::from_nodes(diverged.map(|(node, ..)| node)) {
        return Err(RecoveryBlocker::DifferentHistories { log_node: source, nodes });
    }
    if let Some((node, _, stored_block)) =
        witnesses.iter_progress().find(|&(.., stored_block)| stored_block > log.last_block)
    {
        return Err(RecoveryBlocker::BlockBeyondLog {
            node,
            stored_block,
            log_block: log.last_block,
        });
    }
    for (node, marker, _) in witnesses.iter_progress() {
        let Marker::Present { lineage, position } = marker else { continue };
        if position > log.last_position || Some(lineage) != log.lineage {
            return Err(RecoveryBlocker::MarkerBeyondLog {
                node,
                marker_index: position.index,
                log_index: log.last_position.index,
            });
        }
    }
    Ok(())
}

/// Detects a generation that a copy of the cluster has started, even from the end of the cluster's
/// log. Each member with a boot nonce has promised its ballot on disk or stored its log, unless its
/// disk was stalled. So if a majority has only older data, that or `log` is from a wrong directory.
/// A copy that ran without a voter has vacated its seat, so a disputed vacancy counts too.
fn check_generation_is_known(
    statuses: &Statuses,
    witnesses: &Witnesses,
    (source, log): (NodeId, &LogSummary),
    origin: Option<&LogOrigin>,
) -> Result<(), RecoveryBlocker> {
    let generation = log.last_position.generation;
    let has_only_older_data = |node: NodeId| {
        let Some(status) = statuses.get(&node) else { return false };
        let log_position = status.log.as_ref().map(|log| log.last_position);
        let origin = log_position.and_then(|it| witnesses.find_log_origin(node, it.generation));
        let newest_position = log_position.max(status.marker.get_position());
        newest_position.is_some_and(|position| position.generation < generation)
            && (status.promised_ballot < generation
                || origin.is_some_and(|origin| origin.promised_ballots.excludes_ballot(generation)))
    };
    let is_disputed = are_vacancies_disputed(statuses, log);
    let is_unaware = |member: &&Member| {
        (member.boot_nonce.is_some()
            || (is_disputed && log.vacancies.certain.contains(&member.node)))
            && origin.is_none_or(|origin| !origin.ancestry.stalled_voters.contains(&member.node))
            && has_only_older_data(member.node)
    };
    for members in &log.member_sets {
        let unaware = members.iter().filter(is_unaware).map(|member| member.node);
        if is_majority(unaware.clone().count(), members.len()) {
            return Err(RecoveryBlocker::UnknownGeneration {
                log_node: source,
                nodes: NodeList(unaware.collect()),
            });
        }
    }
    Ok(())
}

fn check_intact_majority(
    statuses: &Statuses,
    voter_set: &[NodeId],
    is_founding: bool,
) -> Result<(), RecoveryBlocker> {
    let is_intact = |node: &NodeId| {
        statuses.get(node).is_some_and(|status| is_founding || has_intact_log(status))
    };
    let failed: Vec<_> = voter_set.iter().copied().filter(|node| !is_intact(node)).collect();
    if is_majority(voter_set.len() - failed.len(), voter_set.len()) {
        return Ok(());
    }
    Err(RecoveryBlocker::LostMajority {
        voter_count: voter_set.len(),
        failed_voters: NodeList(failed),
    })
}

fn has_intact_log(status: &RecoveryStatus) -> bool {
    status.log.as_ref().is_some_and(|log| !log.is_corrupt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{create_final_state, create_recovery_status};
    use crate::state::Ballot;

    #[test]
    fn declaration_of_a_node_that_missed_a_generation_is_ignored() {
        let (holder, lost_node) = (create_recovery_status(), NodeId(3));
        let Marker::Present { lineage, .. } = holder.marker else { panic!("expected a marker") };
        for (round_offset, expected) in [(0, None), (1, Some(lost_node))] {
            let mut position = holder.marker.get_position().unwrap();
            position.generation.round += round_offset;
            let marker = Marker::Present { lineage, position };
            let other = RecoveryStatus { marker, lost_nodes: Vec::new(), ..holder.clone() };
            let statuses = [(NodeId(1), &holder), (NodeId(2), &other)].into();
            assert_eq!(filter_awaited_nodes(&statuses, [lost_node]).next(), expected);
        }
    }

    #[test]
    fn declaration_that_precedes_a_commit_is_ignored() {
        let (status, lost_node) = (create_recovery_status(), NodeId(3));
        let Marker::Present { lineage, position } = status.marker else {
            panic!("expected a marker")
        };
        let holder = RecoveryStatus { declaration_position: Some(position), ..status.clone() };
        for (round_offset, index_offset, expected) in
            [(0, 0, None), (1, 0, Some(lost_node)), (0, 1, Some(lost_node))]
        {
            let mut position = position;
            position.generation.round += round_offset;
            position.index += index_offset;
            let marker = Marker::Present { lineage, position };
            let other = RecoveryStatus { marker, lost_nodes: Vec::new(), ..status.clone() };
            let statuses = [(NodeId(1), &holder), (NodeId(2), &other)].into();
            assert_eq!(filter_awaited_nodes(&statuses, [lost_node]).next(), expected);
        }
    }

    #[test]
    fn voter_with_an_unfinished_attempt_coordinates() {
        let state = create_final_state();
        let voters = [1, 2, 3].map(NodeId);
        let statuses = voters.map(|node| {
            let mut status = create_recovery_status();
            status.boot_nonce = node.0.into();
            status.promised_ballot = Ballot { round: 1000, boot_nonce: 2 };
            status.log.as_mut().unwrap().final_voters = voters.to_vec();
            status
        });
        let statuses = voters.into_iter().zip(&statuses).collect();
        assert_eq!(VoterView::new(&statuses, &state.config).candidates, [2, 1, 3].map(NodeId));
    }
}
