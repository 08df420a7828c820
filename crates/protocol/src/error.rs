//! The error of every decoder.

use std::fmt::Debug;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("input ends inside a value")]
    Truncated,
    /// An inconsistency that no single value causes.
    #[error("malformed input: {0}")]
    Malformed(&'static str),
    #[error("malformed input: {0}")]
    InvalidValue(Box<str>),
    #[error("malformed input: {0}")]
    Postcard(#[from] postcard::Error),
    #[error("malformed input: {0}")]
    MessagePack(Box<str>),
}

impl DecodeError {
    /// `expected` is a value, a range, or a list of either.
    #[inline(always)]
    pub fn from_value(name: &'static str, actual: impl Debug, expected: impl Debug) -> Self {
        Self::InvalidValue(describe_value(name, actual, expected))
    }
}

/// Takes its arguments by value, so that a decoding loop can keep them in registers.
#[cold]
#[inline(never)]
fn describe_value(name: &str, actual: impl Debug, expected: impl Debug) -> Box<str> {
    format!("{name} is {actual:?}, expected {expected:?}").into()
}

#[cfg(test)]
mod tests {
    use crate::column::Column;

    #[test]
    fn error_names_the_value_and_its_limit() {
        let error = Column::decode(&mut &[0, 9][..], 1).err().unwrap();
        assert_eq!(
            error.to_string(),
            "malformed input: column width in bytes is 9, expected 0..=8"
        );
    }
}
