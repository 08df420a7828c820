//! The leader's steps towards the desired Raft group.
//!
//! Voters change only through joint consensus, so their number is always odd and the limit per row
//! holds at every step.

use std::collections::BTreeSet;

use mergeledger_protocol::config::NodeRecord;
use mergeledger_types::NodeId;

use crate::context::Context;
use crate::membership::{Member, MemberId, Membership, is_majority, list_nodes, select_voters};
use crate::reports::ReportTable;
use crate::state::State;

const MIN_REDUNDANT_VOTER_COUNT: usize = 3;

pub(crate) enum MembershipStep {
    Change(Membership),
    /// The leader is about to lose its vote, and must first transfer the leadership.
    TransferLeadership,
}

fn select_desired_voters(context: &Context, state: &State, reports: &ReportTable) -> Vec<NodeId> {
    let current_voters = state.membership.list_voter_nodes();
    let has_failed = |node| reports.has_voter_failed(context, state, node);
    let is_available = |node| {
        if current_voters.contains(&node) {
            !has_failed(node)
        } else {
            reports.can_write(context, node) && !context.has_proxy_route(node)
        }
    };
    let rank_candidate = |record: &NodeRecord| {
        let is_available = is_available(record.id);
        let is_voter = current_voters.contains(&record.id);
        (!is_available, is_available && record.accepts_replicas, !is_voter, has_failed(record.id))
    };
    let mut candidates: Vec<_> = (state.config.nodes.iter())
        .filter(|record| !state.removing_nodes.contains(&record.id))
        .map(|record| (rank_candidate(record), record))
        .collect();
    let voters = select_voters(&candidates, &state.config);
    if !voters.iter().any(|&node| !current_voters.contains(&node) && has_failed(node)) {
        return voters;
    }
    // That node cannot join. A smaller group suffices if it survives as many failed rows.
    candidates.retain(|(_, record)| is_available(record.id));
    let available_voters = select_voters(&candidates, &state.config);
    let min_count = usize::from(state.config.row_count).max(MIN_REDUNDANT_VOTER_COUNT);
    if available_voters.len() >= min_count { available_voters } else { voters }
}

/// Returns the next step towards the desired voters, each in its node's current process.
/// `is_caught_up` tells whether a member responds and has persisted nearly the whole log.
pub(crate) fn plan_membership_step(
    context: &Context,
    state: &State,
    reports: &ReportTable,
    is_caught_up: impl Fn(MemberId) -> bool,
) -> Option<MembershipStep> {
    let mut next = state.membership.clone();
    if !next.outgoing_voters.is_empty() {
        next.outgoing_voters.clear();
        return Some(create_voter_change(context, next));
    }

    let desired_nodes = select_desired_voters(context, state, reports);
    let is_obsolete = |member: &Member| reports.is_member_obsolete(state, member);
    // A voter that is not desired still counts until its successor is ready.
    let member_nodes = [&desired_nodes[..], &next.list_voter_nodes()].concat();
    let needs_learner = |node: NodeId| {
        member_nodes.contains(&node)
            && !next.voters.iter().any(|voter| voter.node == node && !is_obsolete(voter))
    };
    let is_useless = |learner: &Member| is_obsolete(learner) || !needs_learner(learner.node);
    if let Some(index) = next.learners.iter().position(is_useless) {
        next.learners.remove(index);
        return Some(MembershipStep::Change(next));
    }

    let new_learner_report = (member_nodes.iter())
        .filter(|&&node| needs_learner(node) && !list_nodes(&next.learners).contains(&node))
        .find_map(|&node| reports.find_recent_report(context, node));
    if let Some(report) = new_learner_report {
        next.last_member_id.0 += 1;
        let boot_nonce = Some(report.id.boot_nonce);
        next.learners.push(Member { id: next.last_member_id, node: report.node, boot_nonce });
        return Some(MembershipStep::Change(next));
    }

    promote_learners(next.clone(), &desired_nodes, &is_caught_up)
        .or_else(|| vacate_seat(next, &state.lost_nodes, &is_caught_up))
        .map(|joint| create_voter_change(context, joint))
}

/// Returns the joint membership in which a lost voter's seat is [vacant](crate::vacancies). A declared
/// node that runs, also the leader, then regains its vote, which ends the declaration.
fn vacate_seat(
    mut membership: Membership,
    lost_nodes: &BTreeSet<NodeId>,
    is_caught_up: impl Fn(MemberId) -> bool,
) -> Option<Membership> {
    let mut voters = membership.voters.clone();
    let voter =
        voters.iter_mut().find(|it| it.boot_nonce.is_some() && lost_nodes.contains(&it.node))?;
    membership.last_member_id.0 += 1;
    (voter.id, voter.boot_nonce) = (membership.last_member_id, None);
    let caught_up_count =
        voters.iter().filter(|it| it.boot_nonce.is_some() && is_caught_up(it.id)).count();
    membership.outgoing_voters = std::mem::replace(&mut membership.voters, voters);
    is_majority(caught_up_count, membership.voters.len()).then_some(membership)
}

/// Returns the joint membership that has the desired voters if all of them are ready, and otherwise
/// the one that replaces obsolete voters on the same nodes.
fn promote_learners(
    mut membership: Membership,
    desired_nodes: &[NodeId],
    is_caught_up: impl Fn(MemberId) -> bool,
) -> Option<Membership> {
    let ready_learners = membership.learners.iter().filter(|learner| is_caught_up(learner.id));
    let candidates: Vec<_> = ready_learners.chain(&membership.voters).copied().collect();
    let find_members = |nodes: &[NodeId]| -> Option<Vec<Member>> {
        nodes.iter().map(|&node| candidates.iter().find(|c| c.node == node).copied()).collect()
    };
    let voters =
        find_members(desired_nodes).or_else(|| find_members(&membership.list_voter_nodes()))?;
    let caught_up_count = voters.iter().filter(|voter| is_caught_up(voter.id)).count();
    if voters == membership.voters || !is_majority(caught_up_count, voters.len()) {
        return None;
    }
    membership.learners.retain(|learner| !voters.contains(learner));
    membership.outgoing_voters = std::mem::replace(&mut membership.voters, voters);
    Some(membership)
}

/// raft-rs does not support a leader that removes itself. The transfer happens during joint
/// consensus, when the incoming voters can already be elected.
fn create_voter_change(context: &Context, next: Membership) -> MembershipStep {
    let is_own = |member: &Member| {
        member.node == context.node && member.boot_nonce == Some(context.boot_nonce)
    };
    if next.iter_voter_sets().flatten().any(is_own) {
        MembershipStep::Change(next)
    } else {
        MembershipStep::TransferLeadership
    }
}
