//! The version of the rules by which a block executes.

use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

/// A payment that is undecided after this many deferrals is refused as `contended`.
pub const MAX_DEFERRAL_COUNT: u8 = 4;

/// Fixes a block's messages, outcomes and effects. A release cuts every block under its newest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RulesVersion(pub u16);

impl RulesVersion {
    pub const FIRST: Self = Self(1);
    /// Nets a payment's legs, lets a block spend its own credits, and has two rounds per pass.
    pub const NETTING: Self = Self(2);
    /// Has the outcomes of [`Self::NETTING`]. While it is active, every node accepts the messages
    /// and sequencer entries of peer protocol 3.
    pub const PROTOCOL_3: Self = Self(3);
    /// Has the outcomes of [`Self::NETTING`]. While it is active, every node accepts the messages
    /// and sequencer entries of peer protocol 4.
    pub const PROTOCOL_4: Self = Self(4);
    /// Adds sweeps and period limits.
    pub const WALLET: Self = Self(5);
    /// The rules of release 0.6.0.
    pub const PROTOCOL_6: Self = Self(6);
    pub const LATEST: Self = Self::PROTOCOL_6;

    /// Returns the rounds of one pass. The first two are demand and grant.
    pub const fn get_pass_round_count(self) -> u8 {
        if self.0 == Self::FIRST.0 { 4 } else { 2 }
    }
}

// The leader activates `LATEST` without asking the nodes, so the handshake must exclude those that lack it.
const _: () = assert!(*crate::PROTOCOL_VERSIONS.peer.start() >= RulesVersion::LATEST.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesActivation {
    pub version: RulesVersion,
    pub first_block: BlockNumber,
}
