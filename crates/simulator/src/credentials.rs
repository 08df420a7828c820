//! The recorded certificates of the clients, and the check of the actors that history stores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mergeledger_protocol::config::{CertificateRecord, ClusterConfig};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{
    AccountSet, Action, Actions, Actor, Body, Credential, PaymentId, Principal, Role, Scope,
    SettlementAction, StoredOperation,
};

/// Clients use this one, unless they act for a tenant.
pub(crate) fn create_principal(credential: usize) -> Principal {
    Principal::Client { name: credential.to_string(), role: Role::Admin }
}

/// Each has a namespace. The ranges overlap, and each lacks some of the workload's random accounts.
pub(crate) fn list_tenants() -> [CertificateRecord; 3] {
    let create_range = |(first_eighth, last_eighth): (u64, u64)| {
        let range = (first_eighth << 61, last_eighth << 61 | u64::MAX >> 3);
        AccountSet::try_from(vec![range]).expect("the range is valid")
    };
    let actions = Action::ALL.into_iter().filter(|&action| action != Action::Admin);
    let actions = actions.fold(Actions::default(), Actions::add_action);
    let tenants = [
        ("bank", [(2, 7), (0, 7), (0, 7)]),
        ("merchant", [(0, 5), (1, 7), (0, 3)]),
        ("wallet", [(0, 7); 3]),
    ];
    tenants.map(|(name, ranges)| {
        let [debit_accounts, credit_accounts, read_accounts] = ranges.map(create_range);
        let scope = Scope {
            actions,
            debit_accounts,
            credit_accounts,
            read_accounts,
            namespace: name.parse().expect("the name is valid"),
            expires_at_micros: None,
        };
        CertificateRecord { name: name.into(), role: Role::Pay, scope: Some(scope) }
    })
}

/// Under earlier rules, the certificates get their actors only with the upgrade.
pub(crate) fn record_credentials(genesis: &mut ClusterConfig) {
    let admin = CertificateRecord { name: "0".into(), role: Role::Admin, scope: None };
    genesis.certificates = [admin].into_iter().chain(list_tenants()).collect();
    if genesis.rules[0].version >= RulesVersion::WALLET {
        let actors = genesis.certificates.iter().map(|record| Actor {
            credential: Credential::Certificate(record.get_principal()),
            scope: record.get_scope(),
            first_block: Default::default(),
            is_revoked: false,
            end_block: None,
        });
        genesis.audit_log.actors.0 = Arc::new(actors.collect());
    }
}

/// Panics unless `stored` has the actor of one of its `submitters`, and moved only what that may move.
pub(crate) fn check_actor(
    stored: &StoredOperation,
    submitters: &BTreeMap<PaymentId, BTreeSet<Principal>>,
    config: &ClusterConfig,
) {
    let is_restored = config.origin.is_some_and(|it| stored.outcome.get_block() <= it.base_block);
    let Some(principals) = submitters.get(&stored.operation.id).filter(|_| !is_restored) else {
        return;
    };
    let Some(Actor { credential, scope, .. }) = config.audit_log.actors.find_actor(stored.actor)
    else {
        let is_recorded =
            |it: &Principal| config.certificates.iter().any(|record| record.get_principal() == *it);
        let has_upgrade = config.rules[0].version < RulesVersion::WALLET;
        return assert!(
            has_upgrade || !principals.iter().all(is_recorded),
            "{stored:?} lacks its actor"
        );
    };
    assert!(
        matches!(credential, Credential::Certificate(it) if principals.contains(it)),
        "{stored:?} has the actor of {credential:?}, but was submitted by {principals:?}"
    );
    if let (Body::Settlement(settlement), Some(legs)) =
        (&stored.operation.body, &stored.actual_legs)
    {
        let is_permitted = match settlement.action {
            SettlementAction::Capture { .. } => scope.credit_accounts.contains(legs[0].to),
            SettlementAction::Refund(_) => {
                legs.iter().all(|leg| leg.is_release() || scope.debit_accounts.contains(leg.from))
            }
            SettlementAction::Void | SettlementAction::Expire => true,
        };
        assert!(is_permitted, "{stored:?} is outside the ranges of {credential:?}");
    }
}
