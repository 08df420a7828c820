//! Explains why the body of a batch is invalid as a whole.
//!
//! serde's own errors quote a whole key or string, in up to six times its size. These visitors do not.

use std::fmt;

use mergeledger_schema::quote_text;
use serde::Deserialize;
use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::limits::MAX_BATCH_OPERATION_COUNT;
use crate::openapi::OperationRequest;
use crate::problem::Problem;

#[derive(ToSchema)]
pub(crate) struct BatchRequest<'a> {
    /// Unordered: await an account's creation or funding before using it.
    #[schema(value_type = Vec<OperationRequest>, max_items = 100_000)]
    pub operations: Vec<&'a RawValue>,
}

pub(crate) fn check_request(json: &str) -> Result<(), Problem> {
    let request: BatchRequest = serde_json::from_str(json).map_err(create_syntax_problem)?;
    if request.operations.len() > MAX_BATCH_OPERATION_COUNT {
        return Err(Problem::from_exceeded_limit(MAX_BATCH_OPERATION_COUNT, "operations"));
    }
    Ok(())
}

pub(crate) fn create_syntax_problem(error: impl fmt::Display) -> Problem {
    Problem::from_invalid_request(format!(r#"expected {{"operations": [...]}}: {error}"#))
}

fn create_string_error<E: Error>(text: &str) -> E {
    E::custom(format!("unexpected string {}", quote_text(text)))
}

impl<'de> Deserialize<'de> for BatchRequest<'de> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(RequestVisitor)
    }
}

struct RequestVisitor;

impl<'de> Visitor<'de> for RequestVisitor {
    type Value = BatchRequest<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        Err(create_string_error(text))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
        let mut operations = None;
        while let Some(OperationsKey) = input.next_key()? {
            if operations.replace(input.next_value::<OperationList>()?.0).is_some() {
                return Err(Error::duplicate_field("operations"));
            }
        }
        Ok(BatchRequest {
            operations: operations.ok_or_else(|| Error::missing_field("operations"))?,
        })
    }
}

struct OperationsKey;

impl<'de> Deserialize<'de> for OperationsKey {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_str(Self)
    }
}

impl Visitor<'_> for OperationsKey {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the field operations")
    }

    fn visit_str<E: Error>(self, key: &str) -> Result<Self, E> {
        match key {
            "operations" => Ok(self),
            _ => Err(E::custom(format!("unknown field {}", quote_text(key)))),
        }
    }
}

/// Keeps one element more than the limit, so that `[1,1,...]` cannot allocate 8 times its length.
struct OperationList<'a>(Vec<&'a RawValue>);

impl<'de> Deserialize<'de> for OperationList<'de> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for OperationList<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of operations")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self, E> {
        Err(create_string_error(text))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut input: A) -> Result<Self, A::Error> {
        while self.0.len() <= MAX_BATCH_OPERATION_COUNT {
            match input.next_element()? {
                Some(element) => self.0.push(element),
                None => return Ok(self),
            }
        }
        while input.next_element::<IgnoredAny>()?.is_some() {}
        Ok(self)
    }
}
