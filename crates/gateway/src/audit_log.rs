//! The route `/v1/audit-log`.

use axum::Json;
use mergeledger_schema::response::AuditEventResponse;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::authentication::create_denial_problem;
use crate::openapi::LookupProblems;
use crate::problem::Problem;
use crate::request::ApiRequest;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct AuditLogParameters {
    /// The `index` of the first event. The default is 0.
    first_index: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AuditLogResponse {
    /// Up to 1,000, oldest first. Empty only at the end of the log.
    events: Vec<AuditEventResponse>,
}

/// List the changes of credentials, assets and membership
///
/// It needs a token that may read all accounts.
#[utoipa::path(
    get,
    path = "/v1/audit-log",
    tag = "operations",
    params(AuditLogParameters),
    responses((status = OK, description = "One page", body = AuditLogResponse), LookupProblems)
)]
pub(crate) async fn read_audit_log(request: ApiRequest) -> Result<Json<AuditLogResponse>, Problem> {
    let caller = &request.caller;
    let permission = caller.get_scope().check_all_accounts();
    permission.map_err(|denial| create_denial_problem("the audit log", denial))?;
    let AuditLogParameters { first_index } = request.parse_query()?;
    let events = AuditEventResponse::read_page(&caller.client, first_index.unwrap_or(0));
    Ok(Json(AuditLogResponse { events: events.await? }))
}
