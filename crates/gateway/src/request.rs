//! An authenticated request, as a handler gets it. It keeps only the headers that handlers use,
//! because it may wait for a long time.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{Query, Request};
use axum::http::{HeaderMap, HeaderName, Uri};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use utoipa::IntoParams;

use crate::body::{PendingBody, RequestText};
use crate::body_budget::{MemoryPermit, PoolKind};
use crate::content_coding::ContentCoding;
use crate::reads::{ReadConsistency, ReadParameters};
use crate::submission::IdempotencyKey;
use crate::token_cache::Caller;
use crate::{SharedGateway, problem::Problem};

/// Tokio's timers panic on a deadline near the maximum `Instant`.
const MAX_WAIT: Duration = Duration::from_secs(86_400);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it describes the header that `parse_deadline` reads")]
pub(crate) struct WaitHeader {
    /// With `wait=SECONDS`, a request that has only some of its results at that time gets those.
    #[serde(rename = "Prefer")]
    #[param(nullable = false, example = "wait=4")]
    prefer: Option<String>,
}

pub(crate) struct ApiRequest {
    pub gateway: SharedGateway,
    pub caller: Arc<Caller>,
    /// For the response.
    pub coding: ContentCoding,
    /// When the caller prefers the results so far to a longer wait.
    pub deadline: Option<Instant>,
    uri: Uri,
    /// The part of the path that is the parameter `id`.
    id_range: Range<usize>,
    key: Option<Result<IdempotencyKey, Problem>>,
    /// Never locked. It makes the request `Sync`.
    body: Mutex<Option<PendingBody>>,
}

impl ApiRequest {
    pub fn new(
        gateway: SharedGateway,
        caller: Arc<Caller>,
        request: Request,
        id_range: Range<usize>,
    ) -> Self {
        let (head, body) = request.into_parts();
        Self {
            gateway,
            caller,
            coding: ContentCoding::from_request(&head.headers),
            deadline: parse_deadline(&head.headers),
            id_range,
            key: Some(IdempotencyKey::from_headers(&head.headers)),
            body: Mutex::new(Some(PendingBody::new(&head, body))),
            uri: head.uri,
        }
    }

    pub fn decode_path_id(&self) -> Result<Cow<'_, str>, Problem> {
        let text = percent_decode_str(&self.uri.path()[self.id_range.clone()]).decode_utf8();
        text.map_err(|_| Problem::from_invalid_request("Invalid URL: Invalid UTF-8 in `id`"))
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        Ok(Query::try_from_uri(&self.uri)?.0)
    }

    pub async fn read_consistency(&self) -> Result<ReadConsistency, Problem> {
        let ReadParameters { min_block } = self.parse_query()?;
        ReadConsistency::from_min_block(&self.gateway.client, min_block).await
    }

    pub fn take_key(&mut self) -> Result<IdempotencyKey, Problem> {
        self.key.take().expect("a handler takes the key once")
    }

    /// For a write whose body has no meaning. The handler keeps the permit until it has answered.
    pub async fn skip_body(&mut self) -> Result<MemoryPermit, Problem> {
        let body = self.body.get_mut().expect("it is never locked").as_mut();
        body.expect("a handler reads the body once").needs_complete_json = false;
        Ok(self.read_text(PoolKind::Single).await?.memory_permit)
    }

    pub async fn read_text(&mut self, kind: PoolKind) -> Result<RequestText, Problem> {
        let body = self.body.get_mut().expect("it is never locked").take();
        let body = body.expect("a handler reads the body once");
        body.read_text(&self.gateway.tokens, &self.caller, kind).await
    }
}

fn parse_deadline(headers: &HeaderMap) -> Option<Instant> {
    static NAME: HeaderName = HeaderName::from_static("prefer");
    let values = headers.get_all(&NAME).iter().filter_map(|value| value.to_str().ok());
    let wait = parse_wait(values)?;
    Some(Instant::now() + wait.min(MAX_WAIT))
}

/// Reads the preference `wait` of RFC 7240, which may also have a fraction. An invalid value is ignored.
fn parse_wait<'a>(values: impl Iterator<Item = &'a str>) -> Option<Duration> {
    let (_, seconds) = values
        .flat_map(|value| value.split(','))
        .filter_map(|preference| preference.split(';').next()?.split_once('='))
        .find(|(name, _)| name.trim().eq_ignore_ascii_case("wait"))?;
    Duration::try_from_secs_f64(seconds.trim().trim_matches('"').parse().ok()?).ok()
}

pub(crate) fn count_uri_bytes(uri: &Uri) -> usize {
    uri.path_and_query().map_or(0, |path| path.as_str().len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn huge_wait_is_capped() {
        let header = (HeaderName::from_static("prefer"), "wait=9e18".parse().unwrap());
        let deadline = parse_deadline(&HeaderMap::from_iter([header]));
        assert_eq!(deadline, Some(Instant::now() + MAX_WAIT));
    }

    #[test]
    fn wait_is_found_among_other_preferences() {
        let parse_millis = |value| parse_wait([value].into_iter()).map(|it| it.as_millis());
        assert_eq!(parse_millis("wait=4"), Some(4000));
        assert_eq!(parse_millis(r#"respond-async, a=b, Wait = "0.5"; c=d, wait=9"#), Some(500));
        for value in ["", "wait", "wait=", "wait=-1", "wait=NaN", "wait=1e99", "a; wait=1"] {
            assert_eq!(parse_millis(value), None, "{value}");
        }
    }
}
