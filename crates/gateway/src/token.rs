//! Bearer tokens. The cluster stores only the BLAKE3 hash of a token, so the configuration, which
//! every client can read, reveals no secret.

use mergeledger_client::TokenRecord;
use mergeledger_types::Role;
use rand::distr::{Alphanumeric, SampleString};

/// Lets secret scanners recognize a leaked token.
const TOKEN_PREFIX: &str = "mlt_";

/// 43 alphanumeric characters hold 256 bits.
const RANDOM_CHARACTER_COUNT: usize = 43;

/// Returns a new secret, and the record that makes the cluster accept it.
pub fn generate_token(name: impl Into<String>, role: Role) -> (String, TokenRecord) {
    let mut secret = TOKEN_PREFIX.to_owned();
    Alphanumeric.append_string(&mut rand::rng(), &mut secret, RANDOM_CHARACTER_COUNT);
    let record =
        TokenRecord { name: name.into(), role, secret_hash: hash_secret(&secret), scope: None };
    (secret, record)
}

pub(crate) fn hash_secret(secret: &str) -> [u8; 32] {
    blake3::hash(secret.as_bytes()).into()
}
