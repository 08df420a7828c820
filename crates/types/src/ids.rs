//! Identifier newtypes, and the fixed hash that assigns identifiers to shards.

use std::{fmt, ops, str::FromStr};

use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty), $text:ty, $to_text:expr, $from_text:expr) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&$to_text(self.0), formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = <$text as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse::<$text>().map($from_text).map(Self)
            }
        }
    };
    ($(#[$documentation:meta])* $name:ident(uuid)) => {
        define_id!($(#[$documentation])* $name(u128), Uuid, Uuid::from_u128, |uuid| uuid.as_u128());
    };
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        define_id!(
            $(#[$documentation])* $name($integer), $integer, std::convert::identity, std::convert::identity
        );
    };
}

define_id! {
    /// Chosen by the caller, sparse and never reused. Every `u64` is valid.
    AccountId(u64)
}
define_id! {
    /// Identifies one operation in the cluster forever. Every `u128` is valid, but one in 2^39 is
    /// [reserved](Self::is_settlement) for settlements. No UUID of RFC 9562 is.
    PaymentId(uuid)
}
define_id! {
    /// Distinguishes the certificates and data directories of different clusters.
    ClusterId(uuid)
}
define_id! {
    /// A registered currency or other unit.
    AssetId(u32)
}
define_id! {
    /// The credential that submitted an operation. Never reused.
    ActorId(u32)
}

impl ActorId {
    /// The actor of an operation whose credential is not recorded.
    pub const NONE: Self = Self(0);
}

define_id! {
    /// Block 0 is the empty ledger; the first cut is block 1.
    BlockNumber(u64)
}
define_id! {
    /// One machine of the cluster. Never reused after removal.
    NodeId(u32)
}
define_id! {
    /// An index below the cluster's [`ShardCount`].
    ShardId(u16)
}

impl PaymentId {
    const IMPORT_PREFIX: u128 = 0x8000_8000_0000_0000_0000;

    /// Returns the version 8 UUID `00000000-0000-8AAA-8AAA-AAAAAAAAAASS`, where `A` are the account's
    /// hexadecimal digits and `S` the step's. IDs ascend with the account, so history can prune by range.
    pub const fn from_import_step(account: AccountId, step: u8) -> Self {
        let (high_bits, low_bits) = (account.0 >> 52, account.0 & ((1 << 52) - 1));
        Self(
            Self::IMPORT_PREFIX
                | (high_bits as u128) << 64
                | (low_bits as u128) << 8
                | step as u128,
        )
    }

    #[inline]
    pub fn is_reserved_for_import(self) -> bool {
        const LARGEST: u128 = PaymentId::from_import_step(AccountId(u64::MAX), u8::MAX).0;
        self.0 & !(LARGEST ^ Self::IMPORT_PREFIX) == Self::IMPORT_PREFIX
    }
}

impl ops::Add<u64> for BlockNumber {
    type Output = Self;

    fn add(self, block_count: u64) -> Self {
        Self(self.0.saturating_add(block_count))
    }
}

impl BlockNumber {
    pub fn saturating_sub(self, block_count: u64) -> Self {
        Self(self.0.saturating_sub(block_count))
    }
}

impl ShardId {
    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

/// The number of shards, fixed when a cluster is created. At least 1.
///
/// The shard of an identifier is `(XXH3-64(little-endian bytes) * count) >> 64`. A settlement's ID
/// contains its hash instead. Stored data depends on this function, so it can never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCount(pub u16);

impl ShardCount {
    #[inline]
    pub fn get_account_shard(self, account: AccountId) -> ShardId {
        self.scale_hash(xxh3_64(&account.0.to_le_bytes()))
    }

    #[inline]
    pub fn get_payment_shard(self, id: PaymentId) -> ShardId {
        self.scale_hash(id.compute_routing_hash())
    }

    /// Returns the shard in which a release up to 0.4.0 stored `id`.
    pub fn get_released_payment_shard(self, id: PaymentId) -> ShardId {
        self.scale_hash(id.compute_released_routing_hash())
    }

    pub fn iter_shards(self) -> impl DoubleEndedIterator<Item = ShardId> + Clone {
        (0..self.0).map(ShardId)
    }

    #[inline]
    pub fn to_usize(self) -> usize {
        usize::from(self.0)
    }

    #[inline]
    pub(crate) fn scale_hash(self, hash: u64) -> ShardId {
        ShardId(((u128::from(hash) * u128::from(self.0)) >> 64) as u16)
    }
}
