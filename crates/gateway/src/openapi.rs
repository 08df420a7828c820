//! The parts of the OpenAPI document that no derive can generate: the security scheme, the shared
//! error responses, and request bodies that are parsed in several steps.

use std::collections::BTreeMap;

use mergeledger_schema::request::integer_schema::{
    HoldSecondsInput, InitialCeilingInput, InitialFloorInput, SweepAmountInput, U16Input, U64Input,
    U128Input, create_range_pattern,
};
use mergeledger_schema::request::{
    AccountLookupRequest, AccountPatch, AccountSettings, AccountTarget, BurnRequest,
    CaptureRequest, HoldRequest, LegRequest, MintRequest, PaymentLookupRequest, RefundLegRequest,
    RefundRequest, SweepRequest, TransferRequest, VoidRequest,
};
use mergeledger_schema::{MAX_ID_BYTES, OperationType};
use utoipa::openapi::schema::{
    AdditionalProperties, Object, ObjectBuilder, OneOfBuilder, Schema, Type,
};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response, ResponseBuilder};
use utoipa::{IntoResponses, Modify, OpenApi, PartialSchema, ToSchema};

use crate::payments::PAYMENT_TYPES;
use crate::problem::{PROBLEM_MEDIA_TYPE, ProblemResponse};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "mergeledger",
        description = "Account IDs and amounts are decimal strings. Amounts are in minor units. \
                       An operation ID is a UUID or any other string of up to 255 bytes, and is \
                       applied at most once."
    ),
    components(schemas(
        AccountPatch, InitialCeilingInput, InitialFloorInput, LegRequest, ProblemResponse, U16Input,
        HoldSecondsInput, SweepAmountInput, U128Input
    )),
    security(("token" = [])),
    modifiers(&BearerScheme)
)]
struct Document;

/// `paths` has the routes, and the schemas that they name.
pub(crate) fn complete_document(paths: utoipa::openapi::OpenApi) -> serde_json::Value {
    let document = Document::openapi().merge_from(paths);
    let mut document = serde_json::to_value(document).expect("the document serializes");
    exclude_unknown_fields(&mut document);
    add_parameter_patterns(&mut document);
    wrap_refund_legs(&mut document);
    document
}

struct BearerScheme;

impl Modify for BearerScheme {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("token", scheme);
    }
}

/// The derive cannot see that the parser rejects unknown fields, because it uses `serde_ignored` or a
/// visitor.
fn exclude_unknown_fields(document: &mut serde_json::Value) {
    for name in [
        AccountLookupRequest::name(),
        PaymentLookupRequest::name(),
        AccountPatch::name(),
        crate::batch_body::BatchRequest::name(),
        CaptureRequest::name(),
        LegRequest::name(),
        RefundLegRequest::name(),
        RefundRequest::name(),
        VoidRequest::name(),
    ] {
        document["components"]["schemas"][&*name]["additionalProperties"] = false.into();
    }
}

/// openapi-generator's Java client sends an unset array as an empty one, unless it is in an `allOf`.
/// The gateway rejects empty `legs`, because a refund without legs would refund everything.
fn wrap_refund_legs(document: &mut serde_json::Value) {
    let schemas = &mut document["components"]["schemas"];
    let legs = schemas[&*RefundRequest::name()]["properties"]["legs"].clone();
    let wrapper = serde_json::json!({
        "description": legs["description"],
        "allOf": [Ref::from_schema_name("RefundLegList")],
    });
    replace_value(schemas, &legs, &wrapper);
    // openapi-python-client accepts only a reference in the `allOf`.
    schemas["RefundLegList"] = legs;
}

fn replace_value(value: &mut serde_json::Value, old: &serde_json::Value, new: &serde_json::Value) {
    if value == old {
        *value = new.clone();
    } else if let Some(fields) = value.as_object_mut() {
        fields.values_mut().for_each(|field| replace_value(field, old, new));
    } else if let Some(items) = value.as_array_mut() {
        items.iter_mut().for_each(|item| replace_value(item, old, new));
    }
}

/// The derive takes only literal patterns, and exact ones are too long to write.
fn add_parameter_patterns(document: &mut serde_json::Value) {
    let account = create_range_pattern(false, 0, u64::MAX.into());
    for (path, methods) in document["paths"].as_object_mut().expect("paths is an object") {
        let operations = methods.as_object_mut().expect("a path is an object").values_mut();
        let lists = operations.filter_map(|value| value.get_mut("parameters")?.as_array_mut());
        for parameter in lists.flatten() {
            let pattern = match parameter["name"].as_str() {
                Some("id") if path.starts_with("/v1/accounts/") => account.clone(),
                Some("ids") => format!("{account}(,{account})*"),
                Some("reference") => create_range_pattern(false, 1, u128::MAX),
                _ => continue,
            };
            parameter["schema"]["pattern"] = format!("^{pattern}$").into();
        }
    }
}

type Responses = BTreeMap<String, RefOr<Response>>;

fn describe_problems(specific_problems: &[(u16, &str)]) -> Responses {
    const COMMON_PROBLEMS: [(u16, &str); 5] = [
        (400, "The request is invalid; nothing is stored"),
        (401, "The token is missing, unknown or revoked"),
        (413, "The request exceeds a limit"),
        (429, "The gateway is overloaded; resend the request unchanged"),
        (503, "The cluster did not answer in time; resend the request unchanged"),
    ];
    let describe_problem = |&(status, description): &(u16, &str)| {
        let content = Content::new(Some(create_reference::<ProblemResponse>()));
        let response = ResponseBuilder::new().description(description);
        (status.to_string(), response.content(PROBLEM_MEDIA_TYPE, content).into())
    };
    COMMON_PROBLEMS.iter().chain(specific_problems).map(describe_problem).collect()
}

pub(crate) struct WriteProblems;

impl IntoResponses for WriteProblems {
    fn responses() -> Responses {
        describe_problems(&[
            (403, "The operation is outside the token's scope; nothing is submitted"),
            (408, "The body did not arrive in time"),
            (415, "The body is compressed"),
            (422, "The ledger refused the operation, finally"),
        ])
    }
}

pub(crate) struct LookupProblems;

impl IntoResponses for LookupProblems {
    fn responses() -> Responses {
        describe_problems(&[(404, "Not found"), (422, "`min_block` is far ahead of the ledger")])
    }
}

pub(crate) struct BatchLookupProblems;

impl IntoResponses for BatchLookupProblems {
    fn responses() -> Responses {
        describe_problems(&[
            (408, "The body did not arrive in time"),
            (410, "The read needs blocks that are declared lost"),
            (415, "The body is compressed"),
            (422, "`min_block` is far ahead of the ledger"),
        ])
    }
}

pub(crate) struct SettlementProblems;

impl IntoResponses for SettlementProblems {
    fn responses() -> Responses {
        let mut responses = WriteProblems::responses();
        responses.extend(describe_problems(&[
            (404, "The payment has no outcome yet"),
            (422, "The payment does not allow the settlement, or the ledger refused it"),
        ]));
        responses
    }
}

pub(crate) struct SettlementListProblems;

impl IntoResponses for SettlementListProblems {
    fn responses() -> Responses {
        describe_problems(&[
            (404, "The payment has no outcome yet"),
            (409, "The cursor is of another ledger"),
            (
                422,
                "It is not a committed hold or transfer, `min_block` is far ahead of the ledger, or the list needs a `limit`",
            ),
        ])
    }
}

const PAGING_PROBLEMS: [(u16, &str); 4] = [
    (409, "The cursor is of another ledger or partitioning"),
    (410, "The read needs blocks that are declared lost"),
    (422, "A block is far ahead of the ledger, or a balance's period has not ended"),
    (429, "Too many pages are in progress; retry"),
];

pub(crate) struct FeedProblems;

impl IntoResponses for FeedProblems {
    fn responses() -> Responses {
        describe_problems(&PAGING_PROBLEMS)
    }
}

pub(crate) struct IndexProblems;

impl IntoResponses for IndexProblems {
    fn responses() -> Responses {
        let problems = [(404, "The account does not exist"), (501, "The cluster has no indexer")];
        describe_problems(&[&PAGING_PROBLEMS[..], &problems].concat())
    }
}

fn create_reference<T: ToSchema>() -> Ref {
    Ref::from_schema_name(T::name())
}

fn get_fields<T: PartialSchema>() -> Object {
    match T::schema() {
        RefOr::T(Schema::Object(object)) => object,
        _ => unreachable!("the schema of a struct is an object"),
    }
}

/// Returns one object with the fields of all `parts` and no others. `allOf` cannot exclude unknown
/// fields, and client generators handle it poorly.
fn merge_fields(title: &str, parts: impl IntoIterator<Item = Object>) -> Object {
    let closed = Some(AdditionalProperties::FreeForm(false));
    let mut merged = ObjectBuilder::new().title(Some(title)).additional_properties(closed).build();
    for part in parts {
        merged.properties.extend(part.properties);
        merged.required.extend(part.required);
        merged.description = part.description.or(merged.description);
    }
    merged
}

/// Returns the name and the fields, other than those of its envelope, of each form of an operation.
fn list_forms(operation_type: OperationType) -> Vec<(&'static str, Vec<Object>)> {
    let target = get_fields::<AccountTarget>();
    match operation_type {
        OperationType::Transfer => {
            let (mut common, leg) = (get_fields::<TransferRequest>(), get_fields::<LegRequest>());
            common.properties.retain(|name, _| !leg.properties.contains_key(name));
            let legs = common.properties.remove("legs").expect("a transfer has the field legs");
            let legs = ObjectBuilder::new().property("legs", legs).required("legs").build();
            vec![("Transfer", vec![common.clone(), legs]), ("SingleTransfer", vec![common, leg])]
        }
        OperationType::Mint => vec![("Mint", vec![get_fields::<MintRequest>()])],
        OperationType::Burn => vec![("Burn", vec![get_fields::<BurnRequest>()])],
        OperationType::Sweep => vec![("Sweep", vec![get_fields::<SweepRequest>()])],
        OperationType::Hold => {
            let forms = [
                ("Hold", "expires_in_seconds", "expires_at"),
                ("HoldUntil", "expires_at", "expires_in_seconds"),
            ];
            let create_form = |(name, required, excluded): (_, &str, &str)| {
                let mut fields = get_fields::<HoldRequest>();
                fields.properties.remove(excluded);
                fields.required.push(required.to_owned());
                (name, vec![fields])
            };
            forms.map(create_form).into()
        }
        OperationType::Capture => vec![("Capture", vec![get_fields::<CaptureRequest>()])],
        OperationType::Refund => vec![("Refund", vec![get_fields::<RefundRequest>()])],
        OperationType::Void => vec![("Void", vec![get_fields::<VoidRequest>()])],
        OperationType::Expiry => vec![],
        OperationType::CreateAccount => {
            vec![("CreateAccount", vec![target, get_fields::<AccountSettings>()])]
        }
        OperationType::UpdateAccount => {
            vec![("UpdateAccount", vec![target, get_fields::<AccountPatch>()])]
        }
        OperationType::Cancel => vec![("Cancel", vec![])],
    }
}

fn describe_operations(
    title_suffix: &str,
    operation_types: &[OperationType],
    list_required_fields: impl Fn(OperationType) -> &'static [&'static str],
) -> RefOr<Schema> {
    let create_string = || ObjectBuilder::new().schema_type(Type::String);
    let mut variants = OneOfBuilder::new();
    for &operation_type in operation_types {
        let create_id = || create_string().min_length(Some(1)).max_length(Some(MAX_ID_BYTES));
        let envelope = match operation_type.get_parent_field() {
            None => ObjectBuilder::new().property("id", create_id()),
            Some(parent) => ObjectBuilder::new()
                .property("key", create_id())
                .property(parent, create_id())
                .required(parent),
        };
        let envelope =
            envelope.property("type", create_string().enum_values(Some([operation_type.as_str()])));
        let required_fields = list_required_fields(operation_type).iter().copied();
        let envelope = required_fields.fold(envelope, ObjectBuilder::required).build();
        for (name, mut parts) in list_forms(operation_type) {
            parts.push(envelope.clone());
            variants = variants.item(merge_fields(&format!("{name}{title_suffix}"), parts));
        }
    }
    variants.into()
}

pub(crate) struct OperationRequest;

impl ToSchema for OperationRequest {}

impl PartialSchema for OperationRequest {
    fn schema() -> RefOr<Schema> {
        use OperationType::*;
        let operation_types = [
            Transfer,
            Mint,
            Burn,
            Sweep,
            Hold,
            Capture,
            Void,
            Refund,
            CreateAccount,
            UpdateAccount,
            Cancel,
        ];
        describe_operations("Operation", &operation_types, |operation_type| {
            if operation_type.get_parent_field().is_some() {
                &["key", "type"]
            } else {
                &["id", "type"]
            }
        })
    }
}

pub(crate) struct PaymentRequest;

impl ToSchema for PaymentRequest {}

impl PartialSchema for PaymentRequest {
    fn schema() -> RefOr<Schema> {
        describe_operations("Payment", &PAYMENT_TYPES, |operation_type| {
            if operation_type == OperationType::Transfer { &[] } else { &["type"] }
        })
    }
}

pub(crate) struct NewAccountRequest;

impl ToSchema for NewAccountRequest {}

impl PartialSchema for NewAccountRequest {
    fn schema() -> RefOr<Schema> {
        let id = ObjectBuilder::new().property("id", create_reference::<U64Input>());
        let parts = [id.required("id").build(), get_fields::<AccountSettings>()];
        merge_fields("NewAccountRequest", parts).into()
    }
}
