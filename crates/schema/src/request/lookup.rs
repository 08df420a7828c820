//! Reads of many accounts or payments in one request.

use mergeledger_types::AccountId;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa::openapi::schema::{Array, ArrayBuilder, ObjectBuilder, Type};

use super::integer_schema::U64Input;
use super::json::parse_object;
use crate::{Decimal, FieldError, OperationId};

#[derive(Deserialize, ToSchema)]
pub struct AccountLookupRequest {
    #[schema(value_type = Vec<U64Input>, max_items = 10_000)]
    ids: Vec<Decimal<u64>>,
    /// The answer reflects this block or a later one. The default is the current block.
    #[schema(value_type = Option<U64Input>)]
    min_block: Option<Decimal<u64>>,
}

#[derive(Deserialize, ToSchema)]
pub struct PaymentLookupRequest {
    #[schema(schema_with = describe_operation_ids)]
    ids: Vec<String>,
    /// The answer reflects this block or a later one. The default is the current block.
    #[schema(value_type = Option<U64Input>)]
    min_block: Option<Decimal<u64>>,
}

fn describe_operation_ids() -> Array {
    let id = ObjectBuilder::new().schema_type(Type::String).min_length(Some(1));
    ArrayBuilder::new()
        .description(Some("Each is a UUID, or any other string of 1 to 255 bytes."))
        .items(id.max_length(Some(255)))
        .max_items(Some(10_000))
        .build()
}

pub struct Lookup<Id> {
    pub ids: Vec<Id>,
    pub min_block: Option<u64>,
}

pub fn parse_account_lookup(json: &str) -> Result<Lookup<AccountId>, FieldError> {
    let AccountLookupRequest { ids, min_block } = parse_object(json, &[])?;
    let ids = ids.into_iter().map(|id| AccountId(id.0)).collect();
    Ok(Lookup { ids, min_block: min_block.map(|block| block.0) })
}

/// The IDs are not yet validated, so that the caller can first bound their count.
pub fn parse_payment_lookup(json: &str) -> Result<Lookup<String>, FieldError> {
    let PaymentLookupRequest { ids, min_block } = parse_object(json, &[])?;
    Ok(Lookup { ids, min_block: min_block.map(|block| block.0) })
}

impl Lookup<String> {
    pub fn parse_ids(&self) -> Result<Vec<OperationId>, FieldError> {
        let parse_id = |(index, text): (usize, &String)| {
            text.parse()
                .map_err(|message: String| FieldError::new(format!("ids[{index}]"), message))
        };
        self.ids.iter().enumerate().map(parse_id).collect()
    }
}
