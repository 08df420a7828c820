//! The options and the output that tokens and certificates share.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use mergeledger_client::Client;
use mergeledger_schema::format_timestamp;
use mergeledger_types::{AccountSet, Action, Actions, Namespace, Role, Scope};
use serde::Serialize;

use crate::output::Table;

#[derive(clap::Args)]
pub struct ScopeOptions {
    /// read, pay, mint or admin; each includes those before it
    #[arg(long, required_unless_present = "actions")]
    role: Option<Role>,
    /// Actions beside the role's, separated by commas: read, transfer, hold, capture, void, refund,
    /// cancel, create_account, mint, burn, set_limits, update_account, sweep, admin
    #[arg(long)]
    actions: Option<Actions>,
    /// The accounts that it owns, and may debit, create and update, as in 7,100-199, or none [default: all]
    #[arg(long, value_name = "RANGES")]
    debit_accounts: Option<AccountSet>,
    /// The accounts that it may pay [default: all]
    #[arg(long, value_name = "RANGES")]
    credit_accounts: Option<AccountSet>,
    /// The accounts that it may read, with their payments [default: all]
    #[arg(long, value_name = "RANGES")]
    read_accounts: Option<AccountSet>,
    /// The space of its operation IDs, or global. Required with ranges. A successor needs the same one,
    /// because a retry in another namespace pays again
    #[arg(long, value_name = "NAME")]
    namespace: Option<Namespace>,
    /// Its lifetime, as in 90d [default: unlimited]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires_in: Option<Duration>,
}

/// No node's time is before block time, so neither a slow nor a fast minority moves the result.
async fn read_earliest_node_time(client: &Client) -> anyhow::Result<Duration> {
    let statuses = client.get_node_statuses().await.into_iter().filter_map(|it| it.1.ok());
    let micros = statuses.map(|status| status.time_micros).min();
    micros.map(Duration::from_micros).context("no node has answered with its time")
}

impl ScopeOptions {
    /// Returns the role, and the scope that replaces it unless it is the only option.
    pub async fn resolve_scope(self, client: &Client) -> anyhow::Result<(Role, Option<Scope>)> {
        let now = match self.expires_in {
            Some(_) => read_earliest_node_time(client).await?,
            None => Duration::ZERO,
        };
        let role_actions = self.role.map(Actions::from).unwrap_or_default();
        let compute_expiry = |lifetime: Duration| {
            ensure!(!lifetime.is_zero(), "--expires-in must be above 0");
            let time = now.saturating_add(lifetime);
            let is_valid = time.as_secs() < MAX_EXPIRY_SECONDS;
            is_valid
                .then_some(time.as_micros() as u64)
                .context("--expires-in ends after the year 9000")
        };
        let has_namespace = self.namespace.is_some();
        let scope = Scope {
            actions: role_actions.add_actions(self.actions.unwrap_or_default()),
            debit_accounts: self.debit_accounts.unwrap_or_else(AccountSet::create_full_set),
            credit_accounts: self.credit_accounts.unwrap_or_else(AccountSet::create_full_set),
            read_accounts: self.read_accounts.unwrap_or_else(AccountSet::create_full_set),
            namespace: self.namespace.unwrap_or_default(),
            expires_at_micros: self.expires_in.map(compute_expiry).transpose()?,
        };
        scope.validate().map_err(|message| anyhow!(message))?;
        ensure!(
            has_namespace || !scope.has_ranges(),
            "account ranges need --namespace: a name for this caller's IDs, or global if it replaces \
             a credential without one; a retry in another namespace pays again"
        );
        Ok(match scope.actions.find_role() {
            Some(role) if scope == role.into() => (role, None),
            role => (role.unwrap_or(Role::Read), Some(scope)),
        })
    }
}

const MAX_EXPIRY_SECONDS: u64 = 221_845_392_000;

/// One row of `token list` or `certificate list`.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ListedCredential {
    pub name: String,
    /// `None` if no role has exactly its actions, or if its scope is unknown.
    role: Option<Role>,
    revoked: bool,
    #[serde(flatten)]
    scope: Option<ListedScope>,
}

/// Only for a credential that has more than a role.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct ListedScope {
    actions: Vec<&'static str>,
    debit_accounts: String,
    credit_accounts: String,
    read_accounts: String,
    namespace: Namespace,
    expires_at: Option<String>,
}

impl ListedCredential {
    pub fn new(name: String, scope: Option<&Scope>, revoked: bool) -> Self {
        let role = scope.and_then(|scope| scope.actions.find_role());
        let scope = scope.filter(|&scope| role.is_none_or(|role| *scope != role.into()));
        let scope = scope.map(|scope| ListedScope {
            actions: scope.actions.iter_actions().map(Action::as_str).collect(),
            debit_accounts: scope.debit_accounts.to_string(),
            credit_accounts: scope.credit_accounts.to_string(),
            read_accounts: scope.read_accounts.to_string(),
            namespace: scope.namespace.clone(),
            expires_at: scope.expires_at_micros.map(format_timestamp),
        });
        Self { name, role, revoked, scope }
    }
}

pub fn format_credentials<'a>(
    credentials: impl IntoIterator<Item = &'a ListedCredential>,
) -> impl std::fmt::Display {
    let mut table =
        Table::new(["NAME", "ROLE", "REVOKED", "DEBIT", "CREDIT", "READ", "NAMESPACE", "EXPIRES"]);
    for ListedCredential { name, role, revoked, scope } in credentials {
        let (name, role) = (name.escape_debug(), role.map(|role| role.to_string()));
        let Some(scope) = scope else {
            let role = role.as_deref().unwrap_or("unknown");
            table.add_row([&name, &role, revoked, &"all", &"all", &"all", &"global", &"never"]);
            continue;
        };
        table.add_row([
            &name,
            &role.unwrap_or_else(|| scope.actions.join(",")),
            revoked,
            &scope.debit_accounts,
            &scope.credit_accounts,
            &scope.read_accounts,
            &scope.namespace,
            &scope.expires_at.as_deref().unwrap_or("never"),
        ]);
    }
    table
}
