//! What a block decided for one writer's entries. It is a pure function of the block's cut, so the
//! writer can reply from any replica's copy.

use bytes::Bytes;
use mergeledger_types::{BlockNumber, Outcome, PaymentId};
use serde::{Deserialize, Serialize};

use crate::client::OperationResult;
use crate::peer::EntryId;
use crate::{DecodeError, decode_prefix, encode_into};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    pub block: BlockNumber,
    pub stage: DecisionStage,
    pub entries: Vec<EntryDecisions>,
    /// The IDs of any writer that an earlier block deferred, and that this one has decided.
    pub resolved: Vec<(PaymentId, Outcome)>,
}

/// A later stage repeats the decisions of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DecisionStage {
    /// Before this step. The block may still decide an operation that is `Deferred`.
    Step(u8),
    Finished,
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct EntryDecisions {
    pub id: EntryId,
    /// Every other operation committed in the block.
    pub exceptions: EncodedExceptions,
    /// The operations that the finished block did not take, sorted. The writer appends them again. They
    /// are all if the entry's ID check was too old, and otherwise settlements whose key was contested.
    pub skipped_indices: Vec<u32>,
}

/// Results by ascending index in an entry, each after its distance from the previous index. The task
/// that decides them encodes them, and the event loop decodes only a copy on which two replicas agree.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct EncodedExceptions(Bytes);

impl PartialEq for EntryDecisions {
    fn eq(&self, Self { id, exceptions, skipped_indices }: &Self) -> bool {
        self.id == *id
            && self.exceptions == *exceptions
            && are_lists_equal(&self.skipped_indices, skipped_indices)
    }
}

impl PartialEq for EncodedExceptions {
    fn eq(&self, other: &Self) -> bool {
        are_lists_equal(&self.0, &other.0)
    }
}

/// Most lists are empty, and `memcmp` takes a microcode assist for their dangling pointers.
fn are_lists_equal<T: PartialEq>(left: &[T], right: &[T]) -> bool {
    left.len() == right.len() && (left.is_empty() || left == right)
}

impl EncodedExceptions {
    /// The entry starts at `first_index` of the sorted `exceptions`.
    pub fn encode(exceptions: &[(u32, OperationResult)], first_index: u32) -> Self {
        let (mut bytes, mut next_index) = (Vec::with_capacity(8 * exceptions.len()), first_index);
        for (index, result) in exceptions {
            encode_into(&(index - next_index, result), &mut bytes);
            next_index = index + 1;
        }
        Self(if bytes.is_empty() { Bytes::new() } else { bytes.into() })
    }

    pub fn decode(&self) -> Result<Vec<(u32, OperationResult)>, DecodeError> {
        let mut exceptions = Vec::with_capacity(self.0.len() / 4);
        let (mut input, mut next_index) = (&self.0[..], 0u32);
        while !input.is_empty() {
            let (distance, result): (u32, _) = decode_prefix(&mut input)?;
            next_index = (next_index.checked_add(distance).and_then(|index| index.checked_add(1)))
                .ok_or(DecodeError::Malformed("an exception's index exceeds 32 bits"))?;
            exceptions.push((next_index - 1, result));
        }
        Ok(exceptions)
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indices_are_relative_to_the_entry() {
        let (first, second) = (OperationResult::Deferred, OperationResult::CommittedAmount(300));
        let encoded = EncodedExceptions::encode(&[(7, first), (1000, second)], 7);
        assert_eq!(encoded.decode(), Ok(vec![(0, first), (993, second)]));
        assert_eq!(encoded, EncodedExceptions::encode(&[(0, first), (993, second)], 0));
    }

    #[test]
    fn truncated_result_and_excessive_index_are_errors() {
        let excessive = crate::encode(&(u32::MAX, OperationResult::Deferred));
        for bytes in [vec![0], excessive] {
            assert!(EncodedExceptions(bytes.into()).decode().is_err());
        }
    }
}
