//! Who is calling, and what they may do.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A fixed set of [actions](crate::Action). Each role includes those of the roles before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Balances, lookups, export and status.
    Read,
    /// Transfers, cancellation, and creation of accounts with default limits.
    Pay,
    /// Mint and burn.
    Mint,
    /// Limits, freezes, assets, credentials and nodes.
    Admin,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Read, Self::Pay, Self::Mint, Self::Admin];

    /// Certificates contain these names, so they can never change.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Pay => "pay",
            Self::Mint => "mint",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| format!("role is {text:?}, expected read, pay, mint or admin"))
    }
}

/// The identity in a verified certificate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Principal {
    /// A node also acts as a client with the admin role, for its HTTP gateway.
    Node(NodeId),
    Client {
        name: String,
        role: Role,
    },
    /// A client whose [scope](crate::Scope) is in the cluster's record of `name`. Without that record,
    /// it has no permission.
    ScopedClient {
        name: String,
    },
}

impl Principal {
    pub fn find_role(&self) -> Option<Role> {
        match self {
            Self::Node(_) => Some(Role::Admin),
            Self::Client { role, .. } => Some(*role),
            Self::ScopedClient { .. } => None,
        }
    }

    pub fn get_name(&self) -> String {
        match self {
            Self::Node(node) => format!("node/{node}"),
            Self::Client { name, .. } | Self::ScopedClient { name } => name.clone(),
        }
    }
}

/// An HTTP listener passes it with each request. The gateway keeps it until it has the response.
pub type AuthenticationHook = std::sync::Arc<dyn AuthenticationObserver>;

pub trait AuthenticationObserver: Send + Sync {
    /// The gateway calls this once the request's token is verified. Returns false if the request must
    /// be rejected, because the token has its share of the listener's connections.
    fn record_authentication(&self, secret_hash: &[u8; 32]) -> bool;
}
