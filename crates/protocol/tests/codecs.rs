//! Round trips, fixed samples and malformed input for every wire decoder.

use mergeledger_protocol::batch::{
    BatchSummary, MAX_BATCH_OPERATION_COUNT, MAX_FORMAT_1_OPERATION_COUNT, decode_batch,
    decode_batches, decode_stored_batches, encode_batches,
};
use mergeledger_protocol::body::{decode_body, encode_body, skip_body};
use mergeledger_protocol::client::{RequestFrame, ResponseFrame};
use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::flow::compute_batch_cost;
use mergeledger_protocol::packed::{PackedColumn, encode_packed};
use mergeledger_protocol::peer::PeerFrame;
use mergeledger_protocol::{DecodeError, decode, encode};
use mergeledger_types::{
    AccountId, ActorId, AssetId, Body, Expiry, Hold, HoldState, HoldStatus, Leg, LegPortion,
    Limits, Operation, OperationTable, ParentLeg, ParentState, PaymentId, Settlement,
    SettlementAction, SupplyChange,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn create_leg(from: u64, to: u64, amount: u64, asset: u32) -> Leg {
    Leg { from: AccountId(from), to: AccountId(to), amount, asset: AssetId(asset) }
}

/// Often empty, and sometimes too long.
const MEMO: &str = "(.{0,100})?";

fn generate_operations() -> impl Strategy<Value = OperationTable> {
    let account = || prop_oneof![0..4u64, generate_field()];
    let leg = (account(), account(), generate_field(), any::<u32>())
        .prop_map(|(from, to, amount, asset)| create_leg(from, to, amount, asset));
    let body = prop_oneof![
        4 => leg.clone().prop_map(Body::from),
        1 => (vec(leg.clone(), 0..19), 0..2u16, prop_oneof![Just(0), any::<u128>()], MEMO)
            .prop_map(|(legs, code, reference, memo)| Body::Transfer {
                legs: legs.into(), code, reference, memo: memo.into(),
            }),
        1 => (leg.clone(), MEMO).prop_map(|(Leg { to, amount, asset, .. }, memo)| {
            let memo = memo.into();
            Body::Mint(SupplyChange { account: to, amount, asset, code: 1, reference: 2, memo })
        }),
        1 => leg.clone().prop_map(|Leg { to, asset, .. }| {
            Body::CreateAccount { account: to, asset, limits: Limits::default(), reference: 0 }
        }),
        1 => Just(Body::Cancel),
        2 => generate_wallet_body(),
    ];
    let generate_table = |body: BoxedStrategy<Body>| {
        let create_operation = |(id, body)| Operation { id: PaymentId(id), body };
        let operations = vec((any::<u128>(), body).prop_map(create_operation), 0..40);
        (operations, prop_oneof![Just(vec![]), vec(generate_field(), 1..40)]).prop_map(
            |(operations, actors)| {
                let mut table = OperationTable::from_iter(operations);
                table.set_actors(0, actors.iter().take(table.len()).map(|&it| ActorId(it as u32)));
                table
            },
        )
    };
    prop_oneof![generate_table(body.boxed()), generate_table(leg.prop_map(Body::from).boxed())]
}

fn encode_table(operations: &OperationTable) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_batches(operations, &mut bytes);
    bytes
}

fn decode_table(bytes: &[u8]) -> Result<OperationTable, DecodeError> {
    let mut operations = OperationTable::default();
    decode_stored_batches(bytes, &mut operations).map(|()| operations)
}

/// Covers every field width.
fn generate_field() -> impl Strategy<Value = u64> + Clone {
    (any::<u64>(), 0..=64u32).prop_map(|(value, shift)| value.unbounded_shr(shift))
}

fn generate_wallet_body() -> impl Strategy<Value = Body> {
    let fields = (prop::array::uniform::<_, 12>(generate_field()), any::<[bool; 14]>());
    (fields, 0..5_u8, [0..4_usize, 0..4, 0..4], MEMO).prop_map(
        |((values, flags), kind, counts, memo)| {
            let join_values =
                |index: usize| u128::from(values[index]) << 64 | u128::from(values[index + 1]);
            let leg = create_leg(values[0], values[1], values[2], values[3] as u32);
            let (Leg { from, to, amount, asset }, memo) = (leg, memo.into());
            let (code, reference) = (values[4] as u16, join_values(5));
            let leg_index = flags[0].then_some(values[7] as u16);
            let portion = LegPortion { leg_index, amount: flags[1].then_some(values[8]) };
            let action = match kind {
                0 => SettlementAction::Capture {
                    portion,
                    to: flags[2].then_some(to),
                    release_remainder: flags[3],
                    extra_legs: vec![leg; counts[0]].into(),
                },
                1 => SettlementAction::Void,
                2 => SettlementAction::Refund(vec![portion; counts[0]]),
                3 => SettlementAction::Expire,
                _ => {
                    let expiry = match flags[4] {
                        true => Expiry::AtMillis(values[7]),
                        false => Expiry::AfterSeconds(values[7] as u32),
                    };
                    let to = flags[5].then_some(to);
                    return Body::Hold(Hold {
                        from,
                        to,
                        amount,
                        asset,
                        expiry,
                        code,
                        reference,
                        memo,
                    });
                }
            };
            let statuses =
                [HoldStatus::Open, HoldStatus::Captured, HoldStatus::Voided, HoldStatus::Expired];
            let parent_leg = ParentLeg {
                source: to,
                payer: from,
                asset,
                remainder: values[9],
                is_refund: flags[6],
            };
            let state = ParentState {
                legs: vec![parent_leg; counts[1]].into(),
                hold: flags[7].then_some(HoldState {
                    to: flags[8].then_some(from),
                    placed_at_micros: values[10],
                    expires_at_micros: values[11],
                    status: statuses[counts[2]],
                }),
                code: !code,
                reference: join_values(8),
                settlement_count: values[10] as u32,
            };
            Body::Settlement(Box::new(Settlement {
                code: flags[9].then_some(code),
                reference: flags[10].then_some(reference),
                memo,
                parent_state: flags[11].then_some(state),
                legacy: (flags[12] && flags[13]).then(Box::default),
                ..Settlement::new(PaymentId(join_values(0)), PaymentId(join_values(2)), action)
            }))
        },
    )
}

fn check_body_round_trip(body: Body) -> Result<(), TestCaseError> {
    let mut bytes = Vec::new();
    encode_body(&body, &mut bytes);
    let body_bytes = bytes.len();
    encode_body(&body, &mut bytes);
    let mut input = bytes.as_slice();
    skip_body(&mut input)?;
    prop_assert_eq!(decode_body(&mut input)?, body);
    prop_assert!(input.is_empty());
    // The time is quadratic in `body_bytes`. Every generated body is below the first bound.
    let is_tested = |&length: &usize| length < 2000 || length % 97 == 0 || body_bytes - length < 50;
    for length in (0..body_bytes).filter(is_tested) {
        prop_assert!(decode_body(&mut &bytes[..length]).is_err());
        prop_assert!(skip_body(&mut &bytes[..length]).is_err());
    }
    Ok(())
}

#[test]
fn settlement_above_64_kib_round_trips() {
    let action = SettlementAction::Refund(vec![LegPortion::default(); 40_000]);
    let settlement = Settlement::new(PaymentId(1), PaymentId(2), action);
    check_body_round_trip(settlement.into_operation().body).unwrap();
}

proptest! {
    #[test]
    fn wallet_body_round_trips_and_rejects_truncation(body in generate_wallet_body()) {
        check_body_round_trip(body)?;
    }

    #[test]
    fn changed_wallet_body_is_skipped_and_decoded_to_the_same_offset(
        body in generate_wallet_body(),
        (offset, value) in any::<(prop::sample::Index, u8)>(),
    ) {
        let mut bytes = Vec::new();
        encode_body(&body, &mut bytes);
        *offset.get_mut(&mut bytes) = value;
        bytes.extend([0; 40]);
        let (mut skipped, mut decoded) = (bytes.as_slice(), bytes.as_slice());
        let skip_result = skip_body(&mut skipped);
        if decode_body(&mut decoded).is_ok() {
            prop_assert_eq!((skip_result, skipped), (Ok(()), decoded));
        }
    }

    #[test]
    fn transfer_body_round_trips_and_rejects_truncation(
        legs in vec(prop::array::uniform(generate_field()), 0..19),
        [code, low, high] in prop::array::uniform(generate_field()),
    ) {
        let legs = legs.into_iter().map(|[from, to, amount, asset]| create_leg(from, to, amount, asset as u32));
        let reference = u128::from(high) << 64 | u128::from(low);
        let body = Body::Transfer { legs: legs.collect(), code: code as u16, reference, memo: Default::default() };
        check_body_round_trip(body)?;
    }

    #[test]
    fn arbitrary_body_is_skipped_and_decoded_to_the_same_offset(
        bytes in vec(prop_oneof![4 => 0..6u8, 1 => any::<u8>()], 0..80),
    ) {
        let (mut skipped, mut decoded) = (bytes.as_slice(), bytes.as_slice());
        let skip_result = skip_body(&mut skipped);
        if decode_body(&mut decoded).is_ok() {
            prop_assert_eq!((skip_result, skipped), (Ok(()), decoded));
        }
    }

    #[test]
    fn column_round_trips(base: u64, shift in 0..64u32, offsets in vec(any::<u64>(), 0..50)) {
        let values: Vec<_> = offsets.iter().map(|offset| base.wrapping_add(offset >> shift)).collect();
        let mut bytes = Vec::new();
        encode_column(values.iter().copied(), &mut bytes);
        let mut input = bytes.as_slice();
        let column = Column::decode(&mut input, values.len())?;
        prop_assert!(input.is_empty());
        prop_assert_eq!((0..values.len()).map(|index| column.get_value(index)).collect::<Vec<_>>(), values);
    }

    #[test]
    fn packed_column_round_trips(base: u64, shift in 0..=64u32, offsets in vec(any::<u64>(), 0..50)) {
        let values = Vec::from_iter(offsets.iter().map(|offset| base.wrapping_add(offset.unbounded_shr(shift))));
        let mut bytes = Vec::new();
        encode_packed(values.iter().copied(), &mut bytes);
        let mut input = bytes.as_slice();
        let column = PackedColumn::decode(&mut input, values.len())?;
        prop_assert!(input.is_empty());
        prop_assert_eq!(Vec::from_iter((0..values.len()).map(|index| column.get_value(index))), values);
    }

    /// A node validates a batch alone, and executes it inside an entry.
    #[test]
    fn valid_batch_decodes_equally_before_any_bytes(
        operations in generate_operations(), suffix in vec(any::<u8>(), 1..64),
    ) {
        let original = encode_table(&operations);
        for index in 0..original.len().min(512) {
            let mut bytes = original.clone();
            bytes[original.len() - 1 - index] ^= suffix[index % suffix.len()];
            let (mut expected, mut actual) = Default::default();
            let mut input = bytes.as_slice();
            if decode_batch(&mut input, &mut expected).is_ok() && input.is_empty() {
                let entry = [&bytes[..], &suffix].concat();
                let mut input = entry.as_slice();
                decode_batch(&mut input, &mut actual)?;
                prop_assert_eq!((actual, input), (expected, &suffix[..]));
            }
        }
    }

    #[test]
    fn summary_has_the_cost_and_the_first_actor_of_a_batch(operations in generate_operations()) {
        prop_assume!(!operations.is_empty());
        let bytes = encode_table(&operations);
        let summary = BatchSummary::decode(&bytes).unwrap();
        prop_assert_eq!(summary.actor, operations.get_actor(0));
        if operations.get_rows().iter().all(|row| operations.get_body(row).validate_operation(row.id).is_ok()) {
            prop_assert_eq!(summary.compute_cost(bytes.len()), compute_batch_cost(&operations, bytes.len()));
        }
    }

    #[test]
    fn concatenated_batches_round_trip(first in generate_operations(), second in generate_operations()) {
        let bytes = [encode_table(&first), encode_table(&second)].concat();
        let mut expected = first;
        (0..second.len()).for_each(|index| expected.push_from(&second, index));
        prop_assert_eq!(decode_table(&bytes)?, expected);
    }

    #[test]
    fn truncated_batch_is_an_error(operations in generate_operations(), index: prop::sample::Index) {
        let bytes = encode_table(&operations);
        prop_assume!(bytes.len() > 1);
        prop_assert!(decode_table(&bytes[..1 + index.index(bytes.len() - 1)]).is_err());
    }

    #[test]
    fn corrupt_batch_decodes_consistently_or_fails(
        operations in generate_operations(), index: prop::sample::Index, byte: u8,
    ) {
        let mut bytes = encode_table(&operations);
        prop_assume!(!bytes.is_empty());
        *index.get_mut(&mut bytes) = byte;
        if let Ok(decoded) = decode_table(&bytes) {
            prop_assert_eq!(decode_table(&encode_table(&decoded))?, decoded);
        }
    }

    /// Small bytes are valid tags and lengths, so they reach deep into the decoders.
    #[test]
    fn arbitrary_frame_decodes_consistently_or_fails(bytes in vec(prop_oneof![4 => 0..6u8, 1 => any::<u8>()], 0..48)) {
        if let Ok(frame) = decode::<PeerFrame>(&bytes) {
            prop_assert_eq!(decode::<PeerFrame>(&encode(&frame))?, frame);
        }
        if let Ok(frame) = decode::<RequestFrame>(&bytes) {
            prop_assert_eq!(decode::<RequestFrame>(&encode(&frame))?, frame);
        }
        if let Ok(frame) = decode::<ResponseFrame>(&bytes) {
            prop_assert_eq!(decode::<ResponseFrame>(&encode(&frame))?, frame);
        }
    }
}

fn create_sample_operations() -> OperationTable {
    OperationTable::from_iter([
        Operation { id: PaymentId(1), body: create_leg(7, 8, 5, 1).into() },
        Operation { id: PaymentId(2), body: Body::Cancel },
        Operation { id: PaymentId(3), body: create_leg(7, 9, 300, 1).into() },
    ])
}

#[test]
fn batch_format_is_stable() {
    let expected: [&[u8]; 12] = [
        &[0, 7],             // marker, operations
        &[1, 0, 1, 0],       // high and middle parts of the IDs
        &[3, 2, 0b10_0100],  // low parts
        &[1, 2, 0b10_0010],  // shapes
        &[7],                // number of listed accounts
        &[3, 0],             // assets
        &[5, 1, 0b01],       // flags
        &[15, 2, 0b10_0100], // listed accounts
        &[1, 0],             // references
        &[11],               // first amount
        &[0xB2, 4],          // second amount
        &[0, 5],             // body of the cancel
    ];
    assert_eq!(encode_table(&create_sample_operations()), expected.concat());
}

#[test]
fn concatenated_batches_have_a_total_bound() {
    // A batch of disk format 1 whose six columns are constant.
    let counts = encode(&(MAX_BATCH_OPERATION_COUNT, MAX_BATCH_OPERATION_COUNT));
    let bytes = [counts, vec![0; 12]].concat().repeat(200);
    let mut operations = OperationTable::default();
    assert!(decode_batches(&bytes, &mut operations).is_err());
    assert!(operations.is_empty());
    assert!(decode_stored_batches(&bytes, &mut operations).is_err());
    assert_eq!(operations.len(), MAX_FORMAT_1_OPERATION_COUNT + MAX_BATCH_OPERATION_COUNT);
}

#[test]
fn batch_takes_at_least_one_byte_per_operation() {
    let leg = Leg { from: AccountId(0), to: AccountId(0), amount: 0, asset: AssetId(0) };
    for body in [leg.into(), Body::Cancel] {
        let operations = std::iter::repeat_n(Operation { id: PaymentId(0), body }, 10_000);
        assert!(encode_table(&operations.collect()).len() >= 10_000);
    }
}

#[test]
fn batch_of_disk_format_1_decodes_only_as_a_stored_batch() {
    let parts: [&[u8]; 9] = [
        &[3, 2],              // operations, plain transfers
        &[0, 0],              // high halves of the IDs
        &[1, 1, 0, 1, 2],     // low halves
        &[1, 0],              // assets
        &[5, 2, 0, 0, 39, 1], // amounts
        &[7, 0],              // from
        &[8, 1, 0, 1],        // to
        &[1, 0],              // indices of the other operations
        &[0, 5],              // body of the cancel
    ];
    let (bytes, operations) = (parts.concat(), create_sample_operations());
    assert_eq!(decode_table(&bytes).as_ref(), Ok(&operations));
    assert!(decode_batch(&mut &bytes[..], &mut OperationTable::default()).is_err());
    let expected = operations.iter_operations().chain(operations.iter_operations()).collect();
    assert_eq!(decode_table(&[bytes, encode_table(&operations)].concat()), Ok(expected));
}

#[test]
fn repeated_account_takes_about_one_byte() {
    let get_account = |index: u64| index.wrapping_mul(0xD6E8_FEB8_6659_FD93);
    let create_operation = |index: u64| Operation {
        id: PaymentId(0),
        body: create_leg(get_account(index % 7), get_account(index % 50), 1, 1).into(),
    };
    let byte_count = encode_table(&(0..1000).map(create_operation).collect()).len();
    assert!(byte_count < 4000, "1000 legs take {byte_count} bytes");
}

#[test]
fn transfer_body_format_is_stable() {
    let legs = vec![create_leg(7, 256, 5, 0)].into();
    let mut bytes = Vec::new();
    encode_body(
        &Body::Transfer { legs, code: 9, reference: 3 << 64, memo: Default::default() },
        &mut bytes,
    );
    assert_eq!(bytes, [&[1][..], &[0x01, 0x01, 9, 3], &[0x21, 0x01, 7, 0, 1, 5]].concat());
}

#[test]
fn long_table_is_split_into_batches() {
    let create_operation =
        |id| Operation { id: PaymentId(id as u128), body: create_leg(1, 2, 3, 4).into() };
    let operations: OperationTable =
        (0..2 * MAX_BATCH_OPERATION_COUNT + 1).map(create_operation).collect();
    assert_eq!(decode_table(&encode_table(&operations)), Ok(operations));
}

#[test]
fn huge_counts_are_refused_without_allocation() {
    assert!(decode_table(&encode(&(u64::MAX, 0u64))).is_err());
    assert!(decode_table(&[0, 0, 255, 255, 255, 255, 255, 255, 255, 255]).is_err());
    assert!(decode::<PeerFrame>(&encode(&u64::MAX)).is_err());
    assert!(decode::<RequestFrame>(&encode(&u64::MAX)).is_err());
}

#[test]
fn status_decodes_with_unknown_and_missing_fields() {
    use mergeledger_protocol::{extensible, status::NodeStatus};

    #[derive(serde::Serialize)]
    struct OtherStatus {
        future_field: Vec<(u128, &'static str)>,
        account_count: u64,
    }
    let other = OtherStatus { future_field: vec![(u128::MAX, "text")], account_count: 7 };
    let expected = NodeStatus { account_count: 7, ..NodeStatus::default() };
    assert_eq!(extensible::decode(&extensible::encode(&other)), Ok(expected));
}
