//! The checksum that binds a block's effects, and so its digest, to the block's operations.

use mergeledger_protocol::body::encode_body;
use mergeledger_types::{BodyView, CallerData, Leg, OperationRow, OperationTable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::effects::EffectsFormat;
use crate::hash::{chain_word, mix_words};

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
        BodyView::Transfer { legs, data: CallerData { code, reference, memo } } => {
            let hash = chain_word(chain_word(seed, code.into()), reference as u64);
            let hash = legs.iter().fold(chain_word(hash, (reference >> 64) as u64), hash_leg);
            if memo.is_empty() { hash } else { xxh3_64_with_seed(memo.as_bytes(), hash) }
        }
        BodyView::Other(body) => {
            buffer.clear();
            encode_body(body, buffer);
            xxh3_64_with_seed(buffer, seed)
        }
    }
}

#[inline(always)]
fn hash_leg(seed: u64, &Leg { from, to, amount, asset }: &Leg) -> u64 {
    // `seed` is also a term of its own, because one value of a word makes `mix_words` return 0.
    let accounts = mix_words(from.0 ^ seed, to.0);
    seed.wrapping_add(accounts)
        .wrapping_add(mix_words(amount ^ seed.rotate_left(32), asset.0.into()))
}
