//! The hashes of rows, and the checksum of a block. Stores keep checksums, so these must not change.

use mergeledger_protocol::index::{Entry, EntryKind, ReferenceRow};
use mergeledger_types::{BlockNumber, Lineage, MAX_MEMO_BYTES};

/// The wrapping sums of one block's row hashes in `entries`, `payment_references` and `blocks`.
pub type TableHashes = [u64; 3];

/// Takes the place of the rows' hashes in the checksum of a block that the ledger has lost.
pub(crate) const LOST_BLOCK_HASHES: TableHashes = [u64::MAX; 3];

/// Equals ClickHouse's `intHash64`, so that the server can hash its rows.
const fn hash_integer(mut value: u64) -> u64 {
    value ^= 0x4cf2_d2ba_ae6d_a887;
    value = (value ^ value >> 33).wrapping_mul(0xff51_afd7_ed55_8ccd);
    value = (value ^ value >> 33).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
    value ^ value >> 33
}

fn hash_fields<const FIELD_COUNT: usize>(fields: [u64; FIELD_COUNT]) -> u64 {
    fields.into_iter().fold(0, |hash, field| hash_integer(hash ^ field))
}

pub(crate) fn hash_reference(row: &ReferenceRow) -> u64 {
    let ReferenceRow { reference, position, timestamp_micros, payment_id } = *row;
    hash_fields([
        position.block.0,
        position.index.into(),
        timestamp_micros,
        // ClickHouse reads each half of a big-endian string as a little-endian integer.
        ((payment_id.0 >> 64) as u64).swap_bytes(),
        (payment_id.0 as u64).swap_bytes(),
        ((reference >> 64) as u64).swap_bytes(),
        (reference as u64).swap_bytes(),
    ])
}

pub(crate) fn hash_entry(entry: &Entry) -> u64 {
    let Entry { reference, position, timestamp_micros, payment_id, .. } = *entry;
    let hash = hash_fields([
        hash_reference(&ReferenceRow { reference, position, timestamp_micros, payment_id }),
        entry.account.0,
        entry.leg_index.into(),
        entry.amount.cast_unsigned(),
        entry.asset.0.into(),
        entry.counterparty.is_none().into(),
        entry.counterparty.map_or(0, |account| account.0),
        entry.code.into(),
    ]);
    if entry.kind == EntryKind::Plain && entry.memo.is_empty() && entry.settled_payment_id.is_none()
    {
        return hash;
    }
    let mut bytes = [0; MAX_MEMO_BYTES];
    bytes.iter_mut().zip(entry.memo.bytes()).for_each(|(byte, value)| *byte = value);
    let parent = entry.settled_payment_id.map_or(0, |id| id.0);
    let hash = hash_fields([
        hash,
        entry.kind as u64,
        entry.settled_payment_id.is_none().into(),
        ((parent >> 64) as u64).swap_bytes(),
        (parent as u64).swap_bytes(),
        entry.memo.len() as u64,
    ]);
    bytes
        .as_chunks()
        .0
        .iter()
        .fold(hash, |hash, &word| hash_integer(hash ^ u64::from_le_bytes(word)))
}

pub(crate) fn hash_block(block: BlockNumber, timestamp_micros: u64, lineage: Lineage) -> u64 {
    hash_fields([block.0, timestamp_micros, lineage.0])
}

/// `previous_block` is the preceding non-empty block, or block 0. It reveals the loss of a whole block.
pub fn compute_checksum(previous_block: BlockNumber, hashes: TableHashes) -> u64 {
    hash_fields([previous_block.0, hashes[0], hashes[1], hashes[2]])
}

/// Returns `hash_entry`, `hash_reference` and `hash_block` as ClickHouse expressions.
pub(crate) fn format_hash_expressions() -> [String; 3] {
    let format_hash = |fields: &[&str]| {
        let add_field = |hash, field| format!("intHash64(bitXor({hash}, toUInt64({field})))");
        fields.iter().fold("0".to_owned(), add_field)
    };
    let format_word =
        |column, offset| format!("reinterpretAsUInt64(substring({column}, {offset}, 8))");
    let reference_hash = format_hash(&[
        "block",
        "row_index",
        "timestamp_micros",
        &format_word("payment_id", 1),
        &format_word("payment_id", 9),
        &format_word("reference", 1),
        &format_word("reference", 9),
    ]);
    let entry_hash = format_hash(&[
        &reference_hash,
        "account",
        "leg_index",
        "amount",
        "asset",
        "isNull(counterparty)",
        "ifNull(counterparty, 0)",
        "code",
    ]);
    let words = Vec::from_iter((1..MAX_MEMO_BYTES).step_by(8).map(|it| format_word("memo", it)));
    let parent_words =
        [1, 9].map(|it| format!("ifNull({}, 0)", format_word("settled_payment_id", it)));
    let fields = [
        &entry_hash,
        "kind",
        "isNull(settled_payment_id)",
        &parent_words[0],
        &parent_words[1],
        "length(memo)",
    ];
    let fields = fields.into_iter().chain(words.iter().map(String::as_str));
    let full_hash = format_hash(&Vec::from_iter(fields));
    let is_plain = "kind = 0 AND empty(memo) AND isNull(settled_payment_id)";
    let entry_hash = format!("if({is_plain}, {entry_hash}, {full_hash})");
    [entry_hash, reference_hash, format_hash(&["block", "timestamp_micros", "lineage"])]
}
