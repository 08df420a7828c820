//! Callers' keys. Each is a function of its sequence number, so a lookup can name any earlier one
//! without a table of keys.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use uuid::{Builder, Uuid};

use crate::merchants::draw_rank;
use crate::plan::{Plan, RandomStream};
use crate::population::count_merchants;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Uuid(Uuid),
    Order {
        merchant: u64,
        counter: u64,
    },
    /// Displays as 32 characters that are no UUID.
    Text([u8; 15]),
}

/// Exceeds the text of an order with two numbers of 20 digits.
const MAX_TEXT_BYTES: usize = 64;

impl Key {
    /// Passes the key's text to `visit`, without an allocation.
    pub fn visit_text<T>(&self, visit: impl FnOnce(&str) -> T) -> T {
        let mut text = SmallVec::<[u8; MAX_TEXT_BYTES]>::new();
        match *self {
            Self::Uuid(uuid) => {
                return visit(uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer()));
            }
            Self::Order { merchant, counter } => {
                for (prefix, number) in [(b'm', merchant), (b'-', counter)] {
                    text.push(prefix);
                    text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
                }
            }
            Self::Text(bytes) => {
                let mut padded_bytes = [0; 16];
                padded_bytes[1..].copy_from_slice(&bytes);
                text.resize(32, 0);
                Uuid::from_bytes(padded_bytes).simple().encode_lower(&mut text);
                text[..2].copy_from_slice(b"k_");
            }
        }
        visit(str::from_utf8(&text).expect("a key is ASCII"))
    }

    pub fn append_text(&self, output: &mut String) {
        self.visit_text(|text| output.push_str(text));
    }

    pub fn matches_text(&self, other_text: &str) -> bool {
        self.visit_text(|text| text == other_text)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.visit_text(|text| formatter.write_str(text))
    }
}

/// No key has two purposes.
#[derive(Clone, Copy)]
pub enum KeyPurpose {
    Operation,
    Settlement,
    Unused,
}

const PURPOSE_COUNT: u64 = KeyPurpose::Unused as u64 + 1;

pub struct KeySequence {
    plan: Plan,
    /// Distinguishes the purpose and the generator.
    sequence_index: u64,
    key_count: u64,
    /// For each millisecond of the run, `key_count` at its start.
    key_counts_by_millisecond: Vec<u64>,
}

impl KeySequence {
    pub fn new(plan: Plan, generator_index: u64, purpose: KeyPurpose) -> Self {
        let sequence_index = generator_index * PURPOSE_COUNT + purpose as u64;
        Self { plan, sequence_index, key_count: 0, key_counts_by_millisecond: Vec::new() }
    }

    pub fn create_key(&mut self, now: Duration) -> Key {
        let length = self.key_counts_by_millisecond.len().max(now.as_millis() as usize + 1);
        self.key_counts_by_millisecond.resize(length, self.key_count);
        self.key_count += 1;
        self.derive_key(self.key_count - 1)
    }

    /// Chooses uniformly among the keys that were created at or after `min_time`.
    pub fn choose_key(&self, min_time: Duration, random: &mut impl Rng) -> Option<Key> {
        let numbers =
            *self.key_counts_by_millisecond.get(min_time.as_millis() as usize)?..self.key_count;
        (!numbers.is_empty()).then(|| self.derive_key(random.random_range(numbers)))
    }

    fn derive_key(&self, number: u64) -> Key {
        let unique_number =
            number * self.plan.generator_count * PURPOSE_COUNT + self.sequence_index;
        let mut random = self.plan.create_random(RandomStream::Keys, unique_number);
        match random.random_range(0..10) {
            0..5 => Key::Uuid(Builder::from_random_bytes(random.random()).into_uuid()),
            5..7 => Key::Order {
                merchant: draw_rank(count_merchants(&self.plan), &mut random),
                // Exceeds the counters of every earlier run.
                counter: self.plan.start_time.as_nanos() as u64 + unique_number,
            },
            7..9 => Key::Text(random.random()),
            _ => {
                let millisecond =
                    self.key_counts_by_millisecond.partition_point(|&count| count <= number) - 1;
                let unix_millis = self.plan.start_time.as_millis() as u64 + millisecond as u64;
                Key::Uuid(
                    Builder::from_unix_timestamp_millis(unix_millis, &random.random()).into_uuid(),
                )
            }
        }
    }
}
