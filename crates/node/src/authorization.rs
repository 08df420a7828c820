//! Finds the scope of a request, and checks all of it that does not depend on a batch's content.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::client::{Query, Rejection, Request};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_sequencer::Sequencer;
use mergeledger_types::{
    Action, Actions, ActorId, Actors, Credential, Denial, MonotonicTime, Principal, Role, Scope,
};

use crate::context::Context;

pub(crate) struct Authorizer {
    /// In the order of [`Role::ALL`].
    role_scopes: [Arc<Scope>; 4],
    /// The source of `certificates`.
    actors: Actors,
    /// The newest actor of each.
    certificates: BTreeMap<Principal, (ActorId, Arc<Scope>)>,
    /// The last reading of both clocks. The second is in microseconds since the Unix epoch.
    clock_sample: (MonotonicTime, u64),
}

impl Authorizer {
    pub fn new() -> Self {
        let (actors, certificates, clock_sample) = Default::default();
        let role_scopes = Role::ALL.map(|role| Arc::new(role.into()));
        Self { role_scopes, actors, certificates, clock_sample }
    }

    pub fn record_clocks(&mut self, now: MonotonicTime, unix_micros: u64) {
        self.clock_sample = (now, unix_micros);
    }

    /// Returns the scope of a certificate that is not revoked.
    pub fn find_scope(
        &mut self,
        principal: &Principal,
        sequencer: &Sequencer,
        context: &Context,
    ) -> Result<Arc<Scope>, Rejection> {
        if let Some(role) = principal.find_role() {
            return Ok(Arc::clone(&self.role_scopes[role as usize]));
        }
        // A node that is not registered serves no ledger data.
        if !context.feed.is_registered() {
            let record = sequencer.find_scoped_admin(principal).ok_or(Rejection::Unavailable)?;
            let scope = record.get_scope();
            return self.check_expiry(&scope, context).map(|()| Arc::new(scope));
        }
        // This node may have missed its record.
        let (actor, scope) =
            self.find_certificate(principal, context).ok_or(Rejection::Unavailable)?;
        self.find_valid_scope(actor, context)?;
        Ok(scope)
    }

    /// Returns [`ActorId::NONE`] for a certificate that the cluster has not recorded. A restore revokes
    /// an actor without its name, and no block would execute that actor's operations.
    pub fn find_actor(&mut self, principal: &Principal, context: &Context) -> ActorId {
        let actors = &context.feed.config.audit_log.actors;
        let id = self.find_certificate(principal, context).map(|(id, _)| id);
        id.filter(|&id| actors.find_actor(id).is_some_and(|actor| !actor.is_revoked))
            .unwrap_or(ActorId::NONE)
    }

    /// Checks the token for which a gateway, with `gateway_scope`, submits a batch.
    pub fn check_token(
        &self,
        gateway_scope: &Scope,
        actor: ActorId,
        context: &Context,
    ) -> Result<(), Rejection> {
        gateway_scope.check_action(Action::Admin).map_err(Rejection::Forbidden)?;
        self.find_valid_scope(actor, context)?;
        match context.feed.config.audit_log.actors.find_actor(actor).map(|it| &it.credential) {
            Some(Credential::Token { .. }) => Ok(()),
            _ => Err(Rejection::Invalid(format!("the batch's actor {actor} is not a token"))),
        }
    }

    fn find_valid_scope<'a>(
        &self,
        actor: ActorId,
        context: &'a Context,
    ) -> Result<&'a Scope, Rejection> {
        let actors = &context.feed.config.audit_log.actors;
        let actor = actors.find_actor(actor).ok_or(Rejection::Unavailable)?;
        if actor.is_revoked {
            return Err(Rejection::Revoked);
        }
        self.check_expiry(&actor.scope, context).map(|()| &actor.scope)
    }

    /// Only block time makes the rejection final. If this node's clock is wrong, another node serves.
    fn check_expiry(&self, scope: &Scope, context: &Context) -> Result<(), Rejection> {
        if scope.expires_at_micros.is_none() || !scope.is_expired(self.get_time(context)) {
            return Ok(());
        }
        let is_final = scope.is_expired(extrapolate_block_time(context));
        Err(if is_final { Rejection::Revoked } else { Rejection::Unavailable })
    }

    /// The monotonic clock covers a pause since the last sample, and block time a slow wall clock.
    pub fn get_time(&self, context: &Context) -> u64 {
        let (sample_time, unix_micros) = self.clock_sample;
        let clock_micros = unix_micros + (context.now - sample_time).as_micros() as u64;
        clock_micros.max(extrapolate_block_time(context))
    }

    fn find_certificate(
        &mut self,
        principal: &Principal,
        context: &Context,
    ) -> Option<(ActorId, Arc<Scope>)> {
        let actors = &context.feed.config.audit_log.actors;
        if !Arc::ptr_eq(&self.actors.0, &actors.0) {
            self.actors = actors.clone();
            self.certificates.clear();
            for (id, actor) in actors.iter_actors() {
                if let Credential::Certificate(principal) = &actor.credential {
                    self.certificates
                        .insert(principal.clone(), (id, Arc::new(actor.scope.clone())));
                }
            }
        }
        self.certificates.get(principal).cloned()
    }
}

/// Returns the newest cut's time plus the time since its arrival, or 0 without a cut.
fn extrapolate_block_time(Context { feed, now, .. }: &Context) -> u64 {
    let age_micros = feed.get_block_age(feed.last_block, *now).as_micros() as u64;
    feed.find_block_time_micros().map_or(0, |time| time.saturating_add(age_micros))
}

/// The validator checks a batch, and a replica filters an answer.
#[deny(clippy::wildcard_enum_match_arm)]
pub(crate) fn check_request(request: &Request, scope: &Scope) -> Result<(), Denial> {
    match request {
        // Every client needs these. They are redacted.
        Request::Ping | Request::GetCurrentBlock | Request::GetConfig | Request::GetStatus => {
            Ok(())
        }
        Request::Submit { .. } => Ok(()),
        Request::Query { query, .. } => match query {
            Query::ReadAccounts(_)
            | Query::FindPayments(_)
            | Query::FindPaymentsWithHolds(_)
            | Query::ReadSettlements(..)
            | Query::ExportPayments { .. }
            | Query::GetBlockTime(_)
            | Query::PinBlock
            | Query::ScanAccounts { .. } => scope.check_action(Action::Read),
            Query::Summarize | Query::HashHistory { .. } => scope.check_all_accounts(),
        },
        Request::ReadLegacySettlements { .. } => scope.check_action(Action::Read),
        Request::GetTrace(_) | Request::GetAuditLog { .. } => scope.check_all_accounts(),
        Request::Administer(_)
        | Request::AdministerAt { .. }
        | Request::PermitFounding
        | Request::Restore(_) => scope.check_action(Action::Admin),
    }
}

/// Returns what `principal` may see of `config`. The events have a request of their own.
pub(crate) fn redact_config(
    config: &ClusterConfig,
    principal: &Principal,
    scope: &Scope,
) -> ClusterConfig {
    let mut config = config.clone();
    config.audit_log.events = Arc::default();
    if scope.actions.contains(Action::Admin) {
        return config;
    }
    config.tokens.iter_mut().for_each(|token| token.secret_hash = [0; 32]);
    if !scope.can_read_all() {
        (config.tokens, config.certificates, config.revoked_certificates) = Default::default();
        let own_credential = Credential::Certificate(principal.clone());
        let actors = Arc::make_mut(&mut config.audit_log.actors.0).iter_mut();
        for actor in actors.filter(|actor| actor.credential != own_credential) {
            actor.scope = Scope { actions: Actions::default(), ..Role::Read.into() };
        }
    }
    config
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fmt::Debug;

    use mergeledger_protocol::backup::{Origin, RestoreRequest};
    use mergeledger_protocol::client::BlockSelector;
    use mergeledger_protocol::config::AdminCommand;
    use mergeledger_protocol::extensible;
    use mergeledger_types::{BlockNumber, Lineage, ShardId};

    use super::*;

    const BLOCK: BlockNumber = BlockNumber(1);

    /// The action that a request needs, and whether it needs every account to be readable.
    type Requirement = (Option<Action>, bool);
    const NOTHING: Requirement = (None, false);
    const READ: Requirement = (Some(Action::Read), false);
    const READ_ALL: Requirement = (Some(Action::Read), true);
    const ADMIN: Requirement = (Some(Action::Admin), false);

    fn list_query_cases() -> Vec<(Query, Requirement)> {
        vec![
            (Query::ReadAccounts(vec![]), READ),
            (Query::FindPayments(vec![]), READ),
            (Query::FindPaymentsWithHolds(vec![]), READ),
            (Query::ReadSettlements(vec![], mergeledger_types::SettlementRange::NONE, None), READ),
            (Query::PinBlock, READ),
            (Query::ScanAccounts { cursor: 0 }, READ),
            (
                Query::ExportPayments { first_block: BLOCK, accounts: vec![], operation_limit: 1 },
                READ,
            ),
            (Query::GetBlockTime(BLOCK), READ),
            (Query::Summarize, READ_ALL),
            (Query::HashHistory { first_block: BLOCK }, READ_ALL),
        ]
    }

    fn list_request_cases() -> Vec<(Request, Requirement)> {
        let origin = Origin {
            lineage: Lineage(1),
            restored_block: BLOCK,
            base_block: BLOCK,
            timestamp_micros: 0,
            inherits_history: false,
            plan_hash: 0,
        };
        let (origin_details, assets, audit_log, archive, plan, permits_founding) =
            Default::default();
        let restore = RestoreRequest {
            origin,
            origin_details,
            assets,
            audit_log,
            archive,
            plan,
            permits_founding,
        };
        let (shard, block) = (ShardId(0), BlockSelector::AtLeast(BLOCK));
        let mut cases = vec![
            // `tests/cluster/scopes.rs` of the command line has a case for each operation.
            (Request::Submit { shard, batch: Default::default() }, NOTHING),
            (Request::Ping, NOTHING),
            (Request::GetCurrentBlock, NOTHING),
            (Request::GetConfig, NOTHING),
            (Request::GetStatus, NOTHING),
            (Request::ReadLegacySettlements { payments: Vec::new(), block: BLOCK }, READ),
            (Request::GetTrace(BLOCK), READ_ALL),
            (Request::GetAuditLog { first_index: 0, min_version: 0 }, READ_ALL),
            (Request::Administer(AdminCommand::Seal), ADMIN),
            (Request::AdministerAt { command: AdminCommand::Seal, base_version: 0 }, ADMIN),
            (Request::PermitFounding, ADMIN),
            (Request::Restore(Box::new(restore)), ADMIN),
        ];
        let create_case =
            |(query, requirement)| (Request::Query { shard, block, query }, requirement);
        cases.extend(list_query_cases().into_iter().map(create_case));
        cases
    }

    /// The error for an unknown variant lists all variants, each in backticks.
    fn assert_all_variants<T: Debug + serde::de::DeserializeOwned>(cases: &[(T, Requirement)]) {
        let error = extensible::decode::<T>(&extensible::encode(&"?")).unwrap_err().to_string();
        let expected = BTreeSet::from_iter(error.split('`').skip(3).step_by(2).map(String::from));
        let get_name = |case: &(T, _)| {
            format!("{:?}", case.0).chars().take_while(|it| it.is_alphabetic()).collect::<String>()
        };
        assert_eq!(BTreeSet::from_iter(cases.iter().map(get_name)), expected);
    }

    #[test]
    fn every_request_and_query_has_a_case() {
        assert_all_variants(&list_request_cases());
        assert_all_variants(&list_query_cases());
    }

    #[test]
    fn each_request_needs_exactly_its_action_and_range() {
        for (request, (required_action, needs_all_accounts)) in list_request_cases() {
            for (action, range) in Action::ALL.into_iter().flat_map(|it| [(it, "all"), (it, "7")]) {
                let (actions, read_accounts) = (action.into(), range.parse().unwrap());
                let scope = Scope { actions, read_accounts, ..Role::Read.into() };
                let expected = required_action.is_none_or(|required| required == action)
                    && (range == "all" || !needs_all_accounts);
                assert_eq!(
                    check_request(&request, &scope).is_ok(),
                    expected,
                    "{request:?} {scope:?}"
                );
            }
        }
    }
}
