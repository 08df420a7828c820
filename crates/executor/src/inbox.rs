//! The messages of one step for one shard.

use std::ops::Range;

use bytes::Bytes;
use mergeledger_protocol::{DecodeError, decode_prefix};
use mergeledger_types::ShardId;
use serde::de::DeserializeOwned;

use crate::priority::ShardOrder;
use crate::table::prefetch_lines;

/// Refers to the non-empty messages in the buffers in which they arrived, so a pair of shards costs
/// no copy and no allocation. The order of insertion never affects an output.
#[derive(Clone, Debug, Default)]
pub struct Inbox {
    buffers: Vec<Bytes>,
    spans: Vec<Span>,
    byte_count: usize,
    /// Exceeds every source in `spans`.
    source_limit: u32,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    source: ShardId,
    buffer_index: u32,
    start: u32,
    length: u32,
}

#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub source: ShardId,
    /// Runs to the end of its buffer, so that most loads can read a whole word.
    pub padded_bytes: &'a [u8],
    pub length: usize,
}

impl Inbox {
    /// Adds the message `buffer[range]`. Only the first non-empty message of each source counts.
    /// Consecutive calls with the same `buffer` share one reference to it.
    #[inline]
    pub fn insert_message(&mut self, source: ShardId, buffer: &Bytes, range: Range<usize>) {
        const MIN_SPAN_CAPACITY: usize = 64;
        if range.is_empty() {
            return;
        }
        assert!(
            range.end <= buffer.len().min(u32::MAX as usize),
            "range must end within buffer and 4 GiB"
        );
        if self.buffers.last().is_none_or(|last| last.as_ptr_range() != buffer.as_ptr_range()) {
            self.buffers.push(buffer.clone());
            self.spans.reserve(MIN_SPAN_CAPACITY);
        }
        let (start, length) = (range.start as u32, range.len() as u32);
        self.spans.push(Span {
            source,
            buffer_index: self.buffers.len() as u32 - 1,
            start,
            length,
        });
        self.byte_count += range.len();
        self.source_limit = self.source_limit.max(u32::from(source.0) + 1);
    }

    /// Puts each source's message of `earlier` before its message of `self`.
    pub fn prepend_messages(&mut self, earlier: &Self) {
        if earlier.spans.is_empty() {
            return;
        }
        earlier.prefetch_messages();
        self.prefetch_messages();
        let [first_spans, second_spans] =
            [earlier, self].map(|it| it.sort_spans(ShardOrder::ASCENDING));
        let (mut first_spans, mut second_spans) = (&first_spans[..], &second_spans[..]);
        let mut bytes = Vec::with_capacity(earlier.byte_count + self.byte_count);
        let mut spans = Vec::with_capacity(first_spans.len().max(second_spans.len()));
        while let Some(source) =
            first_spans.first().into_iter().chain(second_spans.first()).map(|it| it.source).min()
        {
            let start = bytes.len() as u32;
            for (inbox, spans) in [(earlier, &mut first_spans), (self, &mut second_spans)] {
                if let Some((span, later_spans)) = spans.split_first()
                    && span.source == source
                {
                    bytes.extend_from_slice(inbox.get_bytes(span));
                    *spans = later_spans;
                }
            }
            let end = u32::try_from(bytes.len()).expect("an inbox is smaller than 4 GiB");
            spans.push(Span { source, buffer_index: 0, start, length: end - start });
        }
        let source_limit = self.source_limit.max(earlier.source_limit);
        *self = Self { byte_count: bytes.len(), buffers: vec![bytes.into()], spans, source_limit };
    }

    #[inline(always)]
    fn get_bytes(&self, span: &Span) -> &[u8] {
        &self.buffers[span.buffer_index as usize][span.start as usize..][..span.length as usize]
    }

    /// Returns whether a message starts with `marker`.
    pub(crate) fn has_prefix(&self, marker: u8) -> bool {
        self.spans.iter().any(|span| self.get_bytes(span)[0] == marker)
    }

    /// Removes and returns what [`crate::Outbox::attach_prefixes`] has added to the messages.
    pub(crate) fn detach_prefixes(&mut self, marker: u8) -> Result<Self, DecodeError> {
        self.prefetch_messages();
        let (mut prefix_spans, mut remainder_spans) =
            (Vec::with_capacity(self.spans.len()), Vec::new());
        for span in self.sort_spans(ShardOrder::ASCENDING) {
            let (mut input, end) = (self.get_bytes(&span), span.start + span.length);
            if input[0] == marker {
                let (_, length): (u8, u32) = decode_prefix(&mut input)?;
                let start = end - input.len() as u32;
                input = input.get(length as usize..).ok_or(DecodeError::Truncated)?;
                prefix_spans.push(Span { start, length, ..span });
            }
            let length = input.len() as u32;
            remainder_spans.extend((length > 0).then_some(Span {
                start: end - length,
                length,
                ..span
            }));
        }
        prefix_spans.retain(|span| span.length > 0);
        let prefixes = self.select_spans(prefix_spans);
        *self = self.select_spans(remainder_spans);
        Ok(prefixes)
    }

    /// `spans` must refer to the buffers of `self`.
    fn select_spans(&self, spans: Vec<Span>) -> Self {
        let byte_count = spans.iter().map(|span| span.length as usize).sum();
        Self { buffers: self.buffers.clone(), spans, byte_count, source_limit: self.source_limit }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn get_source_limit(&self) -> u32 {
        self.source_limit
    }

    /// The buffers were filled a while ago, and are read out of order.
    fn prefetch_messages(&self) {
        self.spans.iter().for_each(|span| prefetch_lines(self.get_bytes(span)));
    }

    fn sort_spans(&self, order: ShardOrder) -> Vec<Span> {
        order.sort_items(&self.spans, self.source_limit, |span| span.source)
    }

    pub(crate) fn iter_messages(&self, order: ShardOrder) -> impl Iterator<Item = Message<'_>> {
        let get_message = |Span { source, buffer_index, start, length }| Message {
            source,
            padded_bytes: &self.buffers[buffer_index as usize][start as usize..],
            length: length as usize,
        };
        self.prefetch_messages();
        self.sort_spans(order).into_iter().map(get_message)
    }

    /// Calls `visit` with the source and the content of each postcard record, by ascending source.
    pub(crate) fn visit_records<R: DeserializeOwned>(
        &self,
        visit: impl FnMut(ShardId, R) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        self.visit_records_in_order(ShardOrder::ASCENDING, visit)
    }

    pub(crate) fn visit_records_in_order<R: DeserializeOwned>(
        &self,
        order: ShardOrder,
        mut visit: impl FnMut(ShardId, R) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        for Message { source, padded_bytes, length } in self.iter_messages(order) {
            let mut input = &padded_bytes[..length];
            while !input.is_empty() {
                visit(source, decode_prefix(&mut input)?)?;
            }
        }
        Ok(())
    }
}

/// Takes the message of each source in order, from shard 0 on.
impl<M: AsRef<[u8]>> FromIterator<M> for Inbox {
    fn from_iter<I: IntoIterator<Item = M>>(messages: I) -> Self {
        let (mut bytes, mut offsets) = (Vec::new(), vec![0]);
        for message in messages {
            bytes.extend_from_slice(message.as_ref());
            offsets.push(bytes.len());
        }
        let (mut inbox, buffer) = (Self::default(), Bytes::from(bytes));
        for (source, ends) in (0..=u16::MAX).zip(offsets.windows(2)) {
            inbox.insert_message(ShardId(source), &buffer, ends[0]..ends[1]);
        }
        inbox
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{BlockNumber, ShardCount};

    use super::*;
    use crate::priority::ShardSequence;

    #[test]
    fn earlier_messages_precede_those_of_the_same_source() {
        let mut inbox = Inbox::from_iter(["b", "", "d", ""]);
        inbox.prepend_messages(&Inbox::from_iter(["a", "c", "", "", "e"]));
        let messages = inbox.iter_messages(ShardOrder::ASCENDING);
        let actual =
            Vec::from_iter(messages.map(|it| (it.source.0, &it.padded_bytes[..it.length])));
        assert_eq!(actual, [(0, &b"ab"[..]), (1, b"c"), (2, b"d"), (4, b"e")]);
    }

    #[test]
    fn messages_are_in_rotated_order_without_empty_or_repeated_ones() {
        let mut inbox = Inbox::default();
        for (source, message) in [(7, "g"), (1, "aa"), (5, ""), (9, "i"), (1, "x"), (3, "c")] {
            inbox.insert_message(ShardId(source), &message.into(), 0..message.len());
        }
        let create_order =
            |block| ShardOrder::new(ShardCount(10), BlockNumber(block), ShardSequence::Consecutive);
        let order = (0..).map(create_order).find(|order| order.first_shard == ShardId(4)).unwrap();
        let actual: Vec<_> = (inbox.iter_messages(order))
            .map(|message| (message.source.0, &message.padded_bytes[..message.length]))
            .collect();
        assert_eq!(actual, [(7, &b"g"[..]), (9, b"i"), (1, b"aa"), (3, b"c")]);
    }
}
