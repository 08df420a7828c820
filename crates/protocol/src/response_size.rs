//! The size of a [`Response`], from the lengths of its lists. Measuring one costs half of encoding it.

use crate::client::{Answer, Response};

impl Response {
    /// Returns the typical length of the encoding.
    pub fn estimate_encoded_bytes(&self) -> usize {
        let list_bytes = match self {
            Self::Executed { exceptions, .. } => 24 * exceptions.len(),
            Self::Resolved { outcomes } | Self::Replayed { outcomes } => 24 * outcomes.len(),
            Self::Answer { answer, .. } => answer.estimate_encoded_bytes(),
            // These are rare, and have nested lists.
            Self::Config(_) | Self::Status(_) | Self::Restore(_) | Self::AuditLog(_) => {
                crate::encode(self).len()
            }
            Self::ArchiveRead { indices, .. } => 2 * indices.len(),
            Self::LegacyIds(ids) => 24 * ids.len(),
            Self::LegacySettlements(lists) => {
                lists.iter().flatten().map(|it| 256 * (1 + it.settlements.len())).sum()
            }
            Self::Trace(traces) => 64 * traces.len(),
            Self::CurrentBlock(_)
            | Self::Administered
            | Self::CommandOutdated
            | Self::Redirect(_)
            | Self::Pong
            | Self::Rejected(_) => 0,
        };
        list_bytes + 32
    }
}

impl Answer {
    fn estimate_encoded_bytes(&self) -> usize {
        match self {
            Self::Accounts(accounts) => 64 * accounts.len(),
            Self::AccountPage { accounts, .. } => 64 * accounts.len(),
            Self::Payments(payments) | Self::PaymentsWithHolds { payments, .. } => {
                256 * payments.len()
            }
            Self::Settlements(payments) => {
                payments.iter().flatten().map(|it| 256 * (1 + it.settlements.len())).sum()
            }
            Self::ExportedBlocks { blocks, .. } => {
                blocks.iter().map(|block| block.get_memory_bytes()).sum()
            }
            Self::Pinned | Self::Summary(_) | Self::BlockTime(_) | Self::HistoryHash(_) => 0,
        }
    }
}
