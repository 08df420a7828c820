//! The route `/v1/audit-log`.

use axum::Json;
use axum::extract::{Extension, Query, rejection::QueryRejection};
use mergeledger_schema::response::AuditEventResponse;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::authentication::create_denial_problem;
use crate::openapi::LookupProblems;
use crate::{problem::Problem, token_cache::Caller};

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
pub(crate) async fn read_audit_log(
    Extension(caller): Extension<Caller>,
    query: Result<Query<AuditLogParameters>, QueryRejection>,
) -> Result<Json<AuditLogResponse>, Problem> {
    let permission = caller.get_scope().check_all_accounts();
    permission.map_err(|denial| create_denial_problem("the audit log", denial))?;
    let events = AuditEventResponse::read_page(&caller.client, query?.first_index.unwrap_or(0));
    Ok(Json(AuditLogResponse { events: events.await? }))
}
