//! Parses a JSON object in one pass, and fails at the first unknown field.
//!
//! It accepts a subset of what `parse_object` accepts, with the same result, and explains no error.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, forward_to_deserialize_any};
use serde_json::value::RawValue;

/// `T` does not see the top-level fields that `other_fields` names. Their values go to the same
/// indices of `other_values`, which must be `None`.
pub(super) fn parse_strictly<'a, T: Deserialize<'a>>(
    json: &'a str,
    other_fields: &[&str],
    other_values: &mut [Option<&'a RawValue>],
) -> Option<T> {
    assert!(other_values.len() >= other_fields.len(), "other_values is shorter than other_fields");
    let mut input = serde_json::Deserializer::from_str(json);
    let visitor = ObjectVisitor { other_fields, other_values, value: PhantomData };
    let value = input.deserialize_map(visitor).ok()?;
    input.end().ok().map(|()| value)
}

fn create_error<E: Error>() -> E {
    E::custom("unknown or repeated field")
}

struct ObjectVisitor<'de, 'a, T> {
    other_fields: &'a [&'a str],
    other_values: &'a mut [Option<&'de RawValue>],
    value: PhantomData<T>,
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<'de, '_, T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, input: A) -> Result<T, A::Error> {
        let Self { other_fields, other_values, .. } = self;
        T::deserialize(MapAccessDeserializer::new(ObjectFields {
            input,
            other_fields,
            other_values,
        }))
    }
}

struct ObjectFields<'de, 'a, A> {
    input: A,
    other_fields: &'a [&'a str],
    other_values: &'a mut [Option<&'de RawValue>],
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for ObjectFields<'de, '_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        while let Some(key) = self.input.next_key()? {
            let Some(index) = self.other_fields.iter().position(|&name| name == key) else {
                return seed.deserialize(BorrowedStrDeserializer::new(key)).map(Some);
            };
            if self.other_values[index].replace(self.input.next_value()?).is_some() {
                return Err(create_error());
            }
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.input.next_value_seed(Strict(seed))
    }
}

/// Wraps each of serde's roles, so that no value at any depth can be ignored.
struct Strict<T>(T);

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Strict<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Strict(input))
    }
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Strict<D> {
    type Error = D::Error;

    /// The requests' own visitors accept only scalars here.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        Err(create_error())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_option(Strict(visitor))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_seq(Strict(visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.0.deserialize_map(Strict(visitor))
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct
        newtype_struct tuple tuple_struct map enum identifier
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Strict<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(formatter)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.0.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, input: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(Strict(input))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, input: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Strict(input))
    }

    fn visit_map<A: MapAccess<'de>>(self, input: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(Strict(input))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Strict<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Strict(seed))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Strict<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Strict(seed))
    }
}
