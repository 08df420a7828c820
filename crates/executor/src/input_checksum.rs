//! The checksum that binds a block's effects, and so its digest, to the block's operations.

use mergeledger_protocol::body::encode_body;
use mergeledger_types::{
    Body, BodyView, CallerData, Expiry, Hold, Leg, LegPortion, OperationRow, OperationTable,
    Settlement, SettlementAction,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::effects::EffectsFormat;
use crate::hash::{chain_words, mix_words};

/// Depends on the order of `operations`. In the current format, it covers their bodies and actors.
pub fn compute_input_checksum(operations: &OperationTable, format: EffectsFormat) -> u64 {
    let (rows, mut buffer) = (operations.get_rows(), Vec::new());
    let hash_id = |row: &OperationRow| mix_words(row.id.0 as u64, (row.id.0 >> 64) as u64);
    let hash_operation = |(index, row)| {
        let seed = hash_id(row) ^ u64::from(operations.get_actor(index).0) << 32;
        hash_body(seed, operations.get_body(row), &mut buffer)
    };
    let add_hash = |checksum: u64, hash| checksum.rotate_left(1).wrapping_add(hash);
    match format {
        EffectsFormat::Released => rows.iter().map(hash_id).fold(rows.len() as u64, add_hash),
        EffectsFormat::Current => {
            rows.iter().enumerate().map(hash_operation).fold(rows.len() as u64, add_hash)
        }
    }
}

#[inline(always)]
fn hash_body(seed: u64, body: BodyView, buffer: &mut Vec<u8>) -> u64 {
    match body {
        BodyView::Plain(leg) => hash_leg(seed, &leg),
        BodyView::Transfer { legs, data } => {
            legs.iter().fold(hash_caller_data(seed, data), hash_leg)
        }
        BodyView::Other(Body::Hold(hold)) => hash_hold(seed, hold),
        BodyView::Other(body) => {
            if let Body::Settlement(settlement) = body
                && let Some(hash) = hash_capture(seed, settlement)
            {
                return hash;
            }
            buffer.clear();
            encode_body(body, buffer);
            xxh3_64_with_seed(buffer, seed)
        }
    }
}

#[inline(always)]
fn hash_caller_data(seed: u64, CallerData { code, reference, memo }: CallerData) -> u64 {
    let hash = chain_words(seed, [code.into(), reference as u64, (reference >> 64) as u64]);
    if memo.is_empty() { hash } else { xxh3_64_with_seed(memo.as_bytes(), hash) }
}

#[inline(always)]
fn hash_hold(
    seed: u64,
    &Hold { from, to, amount, asset, expiry, code, reference, ref memo }: &Hold,
) -> u64 {
    let (expiry, is_absolute) = match expiry {
        Expiry::AfterSeconds(seconds) => (seconds.into(), false),
        Expiry::AtMillis(millis) => (millis, true),
    };
    let flags = u64::from(to.is_some()) | u64::from(is_absolute) << 1;
    let hash = chain_words(seed, [1, flags, expiry]);
    let leg = Leg { from, to: to.unwrap_or_default(), amount, asset };
    hash_leg(hash_caller_data(hash, CallerData { code, reference, memo }), &leg)
}

/// Returns `None` unless `settlement` is a capture without a state from its writer.
#[inline(always)]
fn hash_capture(seed: u64, settlement: &Settlement) -> Option<u64> {
    let &Settlement {
        parent,
        key,
        ref action,
        code,
        reference,
        ref memo,
        parent_state: None,
        legacy: None,
    } = settlement
    else {
        return None;
    };
    let &SettlementAction::Capture {
        portion: LegPortion { leg_index, amount },
        to,
        release_remainder,
        ref extra_legs,
    } = action
    else {
        return None;
    };
    let flags = [
        code.is_some(),
        reference.is_some(),
        leg_index.is_some(),
        amount.is_some(),
        to.is_some(),
        release_remainder,
    ];
    let words = [
        2,
        flags
            .into_iter()
            .fold(leg_index.unwrap_or(0).into(), |bits, flag| bits << 1 | u64::from(flag)),
        amount.unwrap_or(0),
        to.unwrap_or_default().0,
        parent.0 as u64,
        (parent.0 >> 64) as u64,
        key.0 as u64,
        (key.0 >> 64) as u64,
    ];
    let data = CallerData { code: code.unwrap_or(0), reference: reference.unwrap_or(0), memo };
    let hash = hash_caller_data(chain_words(seed, words), data);
    Some(extra_legs.iter().fold(hash, hash_leg))
}

#[inline(always)]
fn hash_leg(seed: u64, &Leg { from, to, amount, asset }: &Leg) -> u64 {
    // `seed` is also a term of its own, because one value of a word makes `mix_words` return 0.
    let accounts = mix_words(from.0 ^ seed, to.0);
    seed.wrapping_add(accounts)
        .wrapping_add(mix_words(amount ^ seed.rotate_left(32), asset.0.into()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use mergeledger_types::{AccountId, AssetId, Operation, PaymentId};

    use super::*;

    #[test]
    fn checksum_covers_every_field_of_a_hold_and_of_a_capture() {
        let (account, high_bit) = (Some(AccountId(0)), 1 << 127);
        let hold = Hold::new(AccountId(1), 2, AssetId(3), Expiry::AfterSeconds(4));
        let holds = [
            hold.clone(),
            Hold { from: AccountId(5), ..hold.clone() },
            Hold { to: account, ..hold.clone() },
            Hold { to: Some(AccountId(5)), ..hold.clone() },
            Hold { amount: 5, ..hold.clone() },
            Hold { asset: AssetId(5), ..hold.clone() },
            Hold { expiry: Expiry::AfterSeconds(5), ..hold.clone() },
            Hold { expiry: Expiry::AtMillis(4), ..hold.clone() },
            Hold { code: 1, ..hold.clone() },
            Hold { reference: 1, ..hold.clone() },
            Hold { reference: high_bit, ..hold.clone() },
            Hold { memo: "a".into(), ..hold },
        ];
        let create_capture = |leg_index, amount, to, release_remainder, legs: &[Leg]| {
            let (portion, extra_legs) = (LegPortion { leg_index, amount }, legs.into());
            let action = SettlementAction::Capture { portion, to, release_remainder, extra_legs };
            Settlement::new(PaymentId(0), PaymentId(0), action)
        };
        let capture = create_capture(None, None, None, false, &[]);
        let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 3, asset: AssetId(4) };
        let captures = [
            capture.clone(),
            create_capture(Some(0), None, None, false, &[]),
            create_capture(Some(1), None, None, false, &[]),
            create_capture(None, Some(0), None, false, &[]),
            create_capture(None, Some(1), None, false, &[]),
            create_capture(None, None, account, false, &[]),
            create_capture(None, None, Some(AccountId(1)), false, &[]),
            create_capture(None, None, None, true, &[]),
            create_capture(None, None, None, false, &[leg]),
            create_capture(None, None, None, false, &[Leg { amount: 4, ..leg }]),
            Settlement { parent: PaymentId(1), ..capture.clone() },
            Settlement { parent: PaymentId(high_bit), ..capture.clone() },
            Settlement { key: PaymentId(1), ..capture.clone() },
            Settlement { key: PaymentId(high_bit), ..capture.clone() },
            Settlement { code: Some(0), ..capture.clone() },
            Settlement { code: Some(1), ..capture.clone() },
            Settlement { reference: Some(0), ..capture.clone() },
            Settlement { reference: Some(high_bit), ..capture.clone() },
            Settlement { memo: "a".into(), ..capture.clone() },
            Settlement { legacy: Some(Box::default()), ..capture },
        ];
        let bodies =
            holds.map(Body::Hold).into_iter().chain(captures.map(|it| Body::Settlement(it.into())));
        let checksums = Vec::from_iter(bodies.map(|body| {
            let operations = OperationTable::from_iter([Operation { id: PaymentId(1), body }]);
            compute_input_checksum(&operations, EffectsFormat::Current)
        }));
        assert_eq!(BTreeSet::from_iter(&checksums).len(), checksums.len());
    }
}
