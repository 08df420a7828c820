//! Who is calling, and what they may do.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Each role includes the permissions of the roles before it.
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

/// The identity in a verified certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Principal {
    /// A node also acts as a client with the admin role, for its HTTP gateway.
    Node(NodeId),
    Client {
        name: String,
        role: Role,
    },
}
