//! The IDs of settlements. Stored data depends on them, so they can never change.
//!
//! | Bits, from the most significant | Content |
//! | --- | --- |
//! | 48 | The *family*: the routing hash of the first payment in the chain of parents, rounded |
//! | 39 | [`MARKER`] |
//! | 1 | Set in an expiry |
//! | 40 | A hash of the parent and the key, never 0 |
//!
//! Such an ID is routed by its family, so it is in its parent's shard for every shard count.
//! Unrelated payments can have the same family, and a caller can choose one, because XXH3 is
//! invertible. History stores these IDs, so another derivation would make a retry a new settlement.
//! The ID check of a node gives a settlement another hash if this one is occupied.

use xxhash_rust::xxh3::xxh3_64;

use crate::PaymentId;

const HASH_MASK: u128 = (1 << 40) - 1;
const EXPIRY_FLAG: u128 = 1 << 40;
/// Has the version 15, so no UUID of RFC 9562 contains it.
const MARKER: u128 = 0xF5E7_715E_7600_0000_0000;
const MARKER_MASK: u128 = 0xFFFF_FFFF_FE00_0000_0000;
/// The bits of a routing hash that a family lacks.
const ROUNDING_MASK: u64 = 0xFFFF;

impl PaymentId {
    #[inline(always)]
    pub fn is_settlement(self) -> bool {
        self.0 & MARKER_MASK == MARKER
    }

    /// Returns the ID under which the settlement of this payment with `key` is submitted. It is also
    /// the stored ID, unless another parent or key has taken it first.
    pub fn derive_settlement_id(self, key: Self) -> Self {
        let hash = xxh3_64([self.0.to_le_bytes(), key.0.to_le_bytes()].as_flattened());
        self.derive_member_id(hash)
    }

    /// Returns the settlement ID in this payment's family that has the low 40 bits of `hash`.
    pub fn derive_member_id(self, hash: u64) -> Self {
        Self(self.derive_family_id().0 | (u128::from(hash) & HASH_MASK).max(1))
    }

    /// Returns the ID of the expiry of this hold. No key has it, but another hold's expiry may,
    /// because nothing can refuse an expiry. See [`crate::RecordView::find_expired_hold`].
    pub fn derive_expiry_id(self) -> Self {
        Self(self.derive_settlement_id(Self(0)).0 | EXPIRY_FLAG)
    }

    /// Returns the ID that stands for the family of this payment's settlements. No operation has it.
    pub fn derive_family_id(self) -> Self {
        if self.is_settlement() {
            return self.to_lookup_id();
        }
        Self(u128::from(round_routing_hash(self.compute_routing_hash())) << 64 | MARKER)
    }

    /// Returns the ID that selects the page of history for this one: its family's for a settlement, and
    /// otherwise itself.
    #[inline(always)]
    pub fn to_lookup_id(self) -> Self {
        if self.is_settlement() { Self(self.0 & !(EXPIRY_FLAG | HASH_MASK)) } else { self }
    }

    #[inline(always)]
    pub(crate) fn compute_routing_hash(self) -> u64 {
        if self.is_settlement() {
            return (self.0 >> 64) as u64 & !ROUNDING_MASK;
        }
        self.compute_released_routing_hash()
    }

    /// Releases up to 0.4.0 routed every ID by this, also one that has a settlement's form.
    #[inline(always)]
    pub(crate) fn compute_released_routing_hash(self) -> u64 {
        xxh3_64(&self.0.to_le_bytes())
    }
}

/// Returns a hash without the bits of [`ROUNDING_MASK`] that has the shard of `hash` for every count.
///
/// Shards begin at fractions of 2^64 whose denominator is a count, and those are over 2^32 apart. So
/// if one is between `hash` and its rounded-down value, none is between it and its rounded-up one.
fn round_routing_hash(hash: u64) -> u64 {
    let rounded_down = hash & !ROUNDING_MASK;
    let scale_hash = |hash: u64, count: u64| (u128::from(hash) * u128::from(count)) >> 64;
    let separates_hashes = |count| scale_hash(hash, count) != scale_hash(rounded_down, count);
    // By Legendre's theorem, so close a fraction is a convergent of the continued fraction of `hash`.
    let (mut dividend, mut divisor) = (1_u128 << 64, u128::from(hash));
    let (mut previous_count, mut count) = (0, 1);
    while divisor > 0 {
        (previous_count, count) = (count, dividend / divisor * count + previous_count);
        (dividend, divisor) = (divisor, dividend % divisor);
        if count > u16::MAX.into() {
            break;
        } else if separates_hashes(count as u64) {
            return rounded_down + ROUNDING_MASK + 1;
        }
    }
    rounded_down
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardCount;

    fn assert_same_shards(hash: u64) {
        let rounded = round_routing_hash(hash);
        assert_eq!(rounded & ROUNDING_MASK, 0);
        for count in (1..=u16::MAX).map(ShardCount) {
            assert_eq!(count.scale_hash(rounded), count.scale_hash(hash), "{hash:#x}, {count:?}");
        }
    }

    #[test]
    fn rounding_keeps_the_shard_next_to_a_boundary() {
        let fractions = [(1, 2), (1, 3), (5, 48), (1, 65_535), (65_534, 65_535), (17_711, 46_368)];
        for (numerator, denominator) in fractions {
            let boundary = ((numerator as u128) << 64).div_ceil(denominator) as u64;
            for offset in [-70_000, -65_535, -1, 0, 1, 2, 30_000, 65_535, 70_000] {
                assert_same_shards(boundary.strict_add_signed(offset));
            }
        }
        [0, 1, u64::MAX].into_iter().for_each(assert_same_shards);
    }

    #[test]
    fn descendants_are_in_the_shard_of_their_payment_for_every_count() {
        for payment in (0..20).map(PaymentId) {
            let capture = payment.derive_settlement_id(PaymentId(1));
            let ids =
                [capture, capture.derive_settlement_id(PaymentId(1)), payment.derive_expiry_id()];
            assert!(ids.iter().all(|id| id.to_lookup_id() == payment.derive_family_id()));
            for count in (1..=u16::MAX).map(ShardCount) {
                let shard = count.get_payment_shard(payment);
                assert!(ids.iter().all(|&id| count.get_payment_shard(id) == shard), "{count:?}");
            }
        }
    }
}
