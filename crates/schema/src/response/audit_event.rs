//! One event of the audit log.

use mergeledger_client::{Client, ClientError};
use serde::Serialize;
use utoipa::ToSchema;

use crate::format_timestamp;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AuditEventResponse {
    /// From 0, without gaps.
    pub index: u64,
    /// In RFC 3339.
    pub timestamp: String,
    /// The first block after the change.
    pub block: u64,
    /// The name of the certificate that requested the change.
    pub actor: String,
    /// Such as `create_token`.
    pub change: String,
    /// The name or ID of what was changed.
    pub subject: String,
    pub details: String,
}

impl AuditEventResponse {
    /// Like [`Client::read_audit_log`].
    pub async fn read_page(client: &Client, first_index: u64) -> Result<Vec<Self>, ClientError> {
        let events = client.read_audit_log(first_index).await?.into_iter();
        let rows = events.zip(first_index..).map(|(event, index)| Self {
            index,
            timestamp: format_timestamp(event.timestamp_micros),
            block: event.first_block.0,
            actor: event.actor,
            change: event.change,
            subject: event.subject,
            details: event.details,
        });
        Ok(rows.collect())
    }
}
