//! The columnar encoding of operations, used from the client to the log. Batches can be concatenated.
//!
//! | Part | Encoding |
//! | --- | --- |
//! | format marker | a zero byte |
//! | the operation count, plus [`ACTORS_FLAG`] if any operation has an actor | a [varint](crate::varint) |
//! | with that flag, the actors | a [packed column](crate::packed), so one value if they are equal |
//! | IDs, split like a UUIDv7 into 48, 16 and 64 bits | three |
//! | each operation's [`Shape`] | one |
//! | codes, and the halves of references, of the transfers that have either | three |
//! | the legs of all transfers | see `legs.rs` |
//! | in order, the memos of transfers and the bodies of other operations | see [`crate::body`] |
//!
//! A batch of disk format 2 is one without actors and memos.

use mergeledger_types::{
    ActorId, BodyView, CallerData, Leg, MAX_LEG_COUNT, OperationTable, PaymentId,
};

use crate::body::{decode_body_into, decode_memo, encode_body, encode_memo, has_compact_form};
use crate::flow::LEG_COST;
use crate::legs::{decode_legs, encode_legs};
use crate::packed::{PackedColumn, encode_packed};
use crate::varint::{decode_varint, push_varint};
use crate::{DecodeError, batch_v1};

/// A decoder rejects a batch with more operations, so that a short input cannot expand without bound.
pub const MAX_BATCH_OPERATION_COUNT: usize = 1 << 14;

/// Bounds the operations of an entry of disk format 1, where 18 bytes can hold a full batch. Such an
/// entry ended with the batch that reached 1 MiB.
pub const MAX_FORMAT_1_OPERATION_COUNT: usize = 1 << 21;

/// A batch of disk format 1 starts with its operation count, which is never 0.
const FORMAT_MARKER: u8 = 0;

const ACTORS_FLAG: u64 = 2 * MAX_BATCH_OPERATION_COUNT as u64;

/// Twice a transfer's leg count, plus 1 if it has a code or a reference, plus 64 if it has a memo.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Shape(u8);

impl Shape {
    /// The operation has an encoded body. That is possible for a transfer too.
    const OTHER: Self = Self(0);
    const PLAIN: Self = Self::new(1, false, false);
    const MEMO_FLAG: u8 = 1 << 6;

    const fn new(leg_count: usize, has_metadata: bool, has_memo: bool) -> Self {
        Self((leg_count as u8) << 1 | has_metadata as u8 | (has_memo as u8 * Self::MEMO_FLAG))
    }

    fn get_leg_count(self) -> usize {
        usize::from((self.0 & !Self::MEMO_FLAG) >> 1)
    }

    fn has_memo(self) -> bool {
        self.0 & Self::MEMO_FLAG != 0
    }

    fn has_metadata(self) -> bool {
        self.0 & 1 != 0
    }
}

/// Appends `operations` as one batch, or as several if they exceed [`MAX_BATCH_OPERATION_COUNT`].
pub fn encode_batches(operations: &OperationTable, output: &mut Vec<u8>) {
    for start in (0..operations.len()).step_by(MAX_BATCH_OPERATION_COUNT) {
        let end = operations.len().min(start + MAX_BATCH_OPERATION_COUNT);
        encode_batch(operations, start..end, output);
    }
}

/// Appends the operations at `indices` as one batch, so they must be at most [`MAX_BATCH_OPERATION_COUNT`].
pub fn encode_batch(
    operations: &OperationTable,
    indices: impl ExactSizeIterator<Item = usize> + Clone,
    output: &mut Vec<u8>,
) {
    assert!(indices.len() <= MAX_BATCH_OPERATION_COUNT, "{} operations in a batch", indices.len());
    let table_rows = operations.get_rows();
    let rows = indices.clone().map(|index| &table_rows[index]);
    let (mut legs, mut metadata, mut bodies) = (Vec::with_capacity(rows.len()), vec![], vec![]);
    let split_row = |row| match operations.get_body(row) {
        BodyView::Plain(leg) => {
            legs.push(leg);
            Shape::PLAIN
        }
        BodyView::Transfer { legs: transfer_legs, data }
            if has_compact_form(transfer_legs, data) =>
        {
            let CallerData { code, reference, memo } = data;
            let has_metadata = (code, reference) != (0, 0);
            legs.extend_from_slice(transfer_legs);
            metadata.extend(has_metadata.then_some((code, reference)));
            encode_memo(memo, &mut bodies);
            Shape::new(transfer_legs.len(), has_metadata, !memo.is_empty())
        }
        body => {
            encode_body(body, &mut bodies);
            Shape::OTHER
        }
    };
    let shapes = rows.clone().map(split_row).collect();
    let actors = indices.map(|index| operations.get_actor(index));
    let actors = operations.may_have_actors().then_some(actors);
    let ids = rows.map(|row| row.id);
    BodyColumns { shapes, metadata, legs, bodies }.encode_batch(ids, actors, output);
}

struct BodyColumns {
    shapes: Vec<Shape>,
    /// Each is a code and a reference.
    metadata: Vec<(u16, u128)>,
    legs: Vec<Leg>,
    bodies: Vec<u8>,
}

impl BodyColumns {
    #[inline(always)]
    fn encode_batch(
        &self,
        ids: impl ExactSizeIterator<Item = PaymentId> + Clone,
        actors: Option<impl ExactSizeIterator<Item = ActorId> + Clone>,
        output: &mut Vec<u8>,
    ) {
        let Self { shapes, metadata, legs, bodies } = self;
        output.reserve(16 * (ids.len() + metadata.len()) + 12 * legs.len() + bodies.len() + 64);
        output.push(FORMAT_MARKER);
        match actors.filter(|actors| actors.clone().any(|actor| actor != ActorId::NONE)) {
            Some(actors) => {
                push_varint(ids.len() as u64 | ACTORS_FLAG, output);
                encode_packed(actors.map(|actor| actor.0.into()), output);
            }
            None => push_varint(ids.len() as u64, output),
        }
        encode_packed(ids.clone().map(|id| (id.0 >> 80) as u64), output);
        encode_packed(ids.clone().map(|id| u64::from((id.0 >> 64) as u16)), output);
        encode_packed(ids.map(|id| id.0 as u64), output);
        encode_packed(shapes.iter().map(|shape| shape.0.into()), output);
        encode_packed(metadata.iter().map(|&(code, _)| code.into()), output);
        encode_packed(metadata.iter().map(|&(_, reference)| (reference >> 64) as u64), output);
        encode_packed(metadata.iter().map(|&(_, reference)| reference as u64), output);
        encode_legs(legs, output);
        output.extend_from_slice(bodies);
    }
}

/// Builds batches from plain transfers and from bodies that are encoded already.
pub struct BatchBuilder {
    ids: Vec<PaymentId>,
    actors: Vec<ActorId>,
    columns: BodyColumns,
    /// The batches that are full.
    output: Vec<u8>,
}

impl BatchBuilder {
    pub fn with_capacity(operation_count: usize, body_bytes: usize) -> Self {
        let count = operation_count.min(MAX_BATCH_OPERATION_COUNT);
        let columns = BodyColumns {
            shapes: Vec::with_capacity(count),
            metadata: Vec::new(),
            legs: Vec::with_capacity(count),
            bodies: Vec::with_capacity(body_bytes),
        };
        let (ids, actors) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { ids, actors, columns, output: Vec::new() }
    }

    #[inline]
    pub fn push_plain_transfer(&mut self, id: PaymentId, actor: ActorId, leg: Leg) {
        self.push_row(id, actor, Shape::PLAIN);
        self.columns.legs.push(leg);
    }

    /// `body` must be the output of one [`encode_body`].
    #[inline]
    pub fn push_encoded_body(&mut self, id: PaymentId, actor: ActorId, body: &[u8]) {
        self.push_row(id, actor, Shape::OTHER);
        self.columns.bodies.extend_from_slice(body);
    }

    pub fn into_batches(mut self) -> Vec<u8> {
        if !self.ids.is_empty() {
            self.finish_batch();
        }
        self.output
    }

    #[inline(always)]
    fn push_row(&mut self, id: PaymentId, actor: ActorId, shape: Shape) {
        if self.ids.len() == MAX_BATCH_OPERATION_COUNT {
            self.finish_batch();
        }
        self.ids.push(id);
        self.actors.push(actor);
        self.columns.shapes.push(shape);
    }

    fn finish_batch(&mut self) {
        let Self { ids, actors, columns, output } = self;
        columns.encode_batch(ids.iter().copied(), Some(actors.iter().copied()), output);
        ids.clear();
        actors.clear();
        columns.shapes.clear();
        columns.legs.clear();
        columns.bodies.clear();
    }
}

/// What admission needs to know about a batch. Reading it decodes no operation, and validates none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchSummary {
    /// Of the first operation.
    pub actor: ActorId,
    /// The [`OperationTable::get_max_leg_count`] of a valid batch.
    pub leg_count: usize,
}

impl BatchSummary {
    pub fn decode(mut batch: &[u8]) -> Result<Self, DecodeError> {
        let (operation_count, actors) = decode_header(&mut batch)?;
        let [_, _, _, shapes] = decode_columns(&mut batch, operation_count)?;
        let counts = ShapeCounts::new(&shapes, operation_count)?;
        let actor = actors.iter_values().next().map_or(ActorId::NONE, |it| ActorId(it as u32));
        Ok(Self { actor, leg_count: counts.leg_count + counts.other_count })
    }

    /// Equals [`compute_batch_cost`](crate::flow::compute_batch_cost) of a valid batch of `byte_count` bytes.
    pub fn compute_cost(self, byte_count: usize) -> u64 {
        byte_count as u64 + LEG_COST * self.leg_count as u64
    }
}

/// Returns a copy of one valid `batch` in which every operation has `actor`.
pub fn replace_batch_actor(batch: &[u8], actor: ActorId) -> Result<Vec<u8>, DecodeError> {
    let mut input = batch;
    let (operation_count, _) = decode_header(&mut input)?;
    let mut output = Vec::with_capacity(input.len() + 16);
    output.push(FORMAT_MARKER);
    push_varint(operation_count as u64 | ACTORS_FLAG, &mut output);
    // The bytes of a constant column do not depend on its length.
    encode_packed(std::iter::once(actor.0.into()), &mut output);
    output.extend_from_slice(input);
    Ok(output)
}

/// Appends the operations of all batches in `input`, without validating them. Each leg and each other
/// operation takes at least one byte, so the memory is proportional to `input`.
pub fn decode_batches(input: &[u8], operations: &mut OperationTable) -> Result<(), DecodeError> {
    decode_batches_with(input, operations, |_, _| {})
}

/// Like [`decode_batches`]. After each batch, calls `handle_progress` with the number of unread bytes.
#[inline]
pub fn decode_batches_with(
    mut input: &[u8],
    operations: &mut OperationTable,
    mut handle_progress: impl FnMut(&mut OperationTable, usize),
) -> Result<(), DecodeError> {
    while !input.is_empty() {
        decode_batch(&mut input, operations)?;
        handle_progress(operations, input.len());
    }
    Ok(())
}

/// Like [`decode_batches`], for an entry without a checked block, which may be of disk format 1.
pub fn decode_stored_batches(
    mut input: &[u8],
    operations: &mut OperationTable,
) -> Result<(), DecodeError> {
    let initial_count = operations.len();
    while let Some(&first_byte) = input.first() {
        match first_byte {
            FORMAT_MARKER => decode_batch(&mut input, operations)?,
            _ => batch_v1::decode_batch(&mut input, operations)?,
        }
        let (count, range) = (operations.len() - initial_count, 0..=MAX_FORMAT_1_OPERATION_COUNT);
        if !range.contains(&count) {
            return Err(DecodeError::from_value("entry operation count", count, range));
        }
    }
    Ok(())
}

/// Appends the operations of one batch to `operations`, and advances `input` past it.
pub fn decode_batch(input: &mut &[u8], operations: &mut OperationTable) -> Result<(), DecodeError> {
    let ((operation_count, actors), first_index) = (decode_header(input)?, operations.len());
    decode_operations(input, operation_count, operations)?;
    operations.set_actors(first_index, actors.iter_values().map(|value| ActorId(value as u32)));
    Ok(())
}

/// Returns the operation count and the actors.
fn decode_header<'a>(input: &mut &'a [u8]) -> Result<(usize, PackedColumn<'a>), DecodeError> {
    *input = (input.strip_prefix(&[FORMAT_MARKER]))
        .ok_or(DecodeError::Malformed("batch does not start with the format marker 0"))?;
    let header = decode_varint(input)?;
    let operation_count = (header & !ACTORS_FLAG) as usize;
    if operation_count > MAX_BATCH_OPERATION_COUNT {
        return Err(DecodeError::from_value(
            "batch operation count",
            operation_count,
            0..=MAX_BATCH_OPERATION_COUNT,
        ));
    }
    let actor_count = if header & ACTORS_FLAG == 0 { 0 } else { operation_count };
    Ok((operation_count, PackedColumn::decode(input, actor_count)?))
}

fn decode_operations(
    input: &mut &[u8],
    operation_count: usize,
    operations: &mut OperationTable,
) -> Result<(), DecodeError> {
    let [id_high, id_middle, id_low, shapes] = decode_columns(input, operation_count)?;
    let counts = ShapeCounts::new(&shapes, operation_count)?;
    let [codes, reference_high, reference_low] = decode_columns(input, counts.metadata_count)?;
    let legs = decode_legs(input, counts.leg_count)?;
    let get_id = |index| {
        let high = id_high.get_value(index) << 16 | id_middle.get_value(index);
        PaymentId(u128::from(high) << 64 | u128::from(id_low.get_value(index)))
    };

    if counts.plain_count == operation_count {
        let transfers = legs.iter().enumerate().map(|(index, &leg)| (get_id(index), leg));
        operations.extend_plain_transfers(transfers);
        return Ok(());
    }
    operations.reserve_rows(operation_count);
    operations.reserve_legs(counts.leg_count - counts.plain_count);
    let mut metadata = (0..counts.metadata_count).map(|index| {
        let high = u128::from(reference_high.get_value(index)) << 64;
        (codes.get_value(index) as u16, high | u128::from(reference_low.get_value(index)))
    });
    let mut unread_legs = &legs[..];
    for (index, shape) in shapes.iter_values().enumerate() {
        let (id, shape) = (get_id(index), Shape(shape as u8));
        if shape == Shape::OTHER {
            decode_body_into(input, id, operations)?;
            continue;
        }
        let legs;
        (legs, unread_legs) = unread_legs.split_at(shape.get_leg_count());
        let metadata = if shape.has_metadata() { metadata.next() } else { None };
        let (code, reference) = metadata.unwrap_or_default();
        let memo = if shape.has_memo() { decode_memo(input)? } else { "" };
        let data = CallerData { code, reference, memo };
        operations.push_body(id, BodyView::Transfer { legs, data });
    }
    Ok(())
}

#[inline(always)]
fn decode_columns<'a, const N: usize>(
    input: &mut &'a [u8],
    value_count: usize,
) -> Result<[PackedColumn<'a>; N], DecodeError> {
    let mut columns = [PackedColumn::default(); N];
    for column in &mut columns {
        *column = PackedColumn::decode(input, value_count)?;
    }
    Ok(columns)
}

#[derive(Default)]
struct ShapeCounts {
    plain_count: usize,
    leg_count: usize,
    metadata_count: usize,
    other_count: usize,
}

impl ShapeCounts {
    fn new(shapes: &PackedColumn, operation_count: usize) -> Result<Self, DecodeError> {
        if shapes.get_constant() == Some(Shape::PLAIN.0.into()) {
            let (plain_count, leg_count) = (operation_count, operation_count);
            return Ok(Self { plain_count, leg_count, ..Self::default() });
        }
        let mut counts = Self::default();
        for value in shapes.iter_values() {
            let shape = Shape(value as u8);
            let is_transfer = (1..=MAX_LEG_COUNT).contains(&shape.get_leg_count());
            if value > u8::MAX.into() || !(is_transfer || shape == Shape::OTHER) {
                let expected = format!("0, or that of 1 to {MAX_LEG_COUNT} legs");
                return Err(DecodeError::from_value("operation shape", value, expected));
            }
            counts.plain_count += usize::from(shape == Shape::PLAIN);
            counts.other_count += usize::from(shape == Shape::OTHER);
            counts.leg_count += shape.get_leg_count();
            counts.metadata_count += usize::from(shape.has_metadata());
        }
        Ok(counts)
    }
}
