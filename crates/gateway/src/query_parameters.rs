//! Rejects the query parameters that a route does not have. Ignoring one, such as `at_block`, would
//! answer another question than the caller asked.

use std::collections::HashMap;

use axum::extract::{MatchedPath, Request};
use axum::http::Method;
use mergeledger_schema::FieldError;
use serde_json::Value;

use crate::problem::Problem;

/// The parameter names of each path and method.
pub(crate) struct QueryParameters(HashMap<String, Vec<(String, Vec<String>)>>);

impl QueryParameters {
    pub fn from_openapi(document: &Value) -> Self {
        let mut names_by_route = HashMap::<_, Vec<_>>::new();
        for (path, operations) in document["paths"].as_object().into_iter().flatten() {
            for (method, operation) in operations.as_object().into_iter().flatten() {
                let parameters = operation["parameters"].as_array().into_iter().flatten();
                let names = parameters
                    .filter(|parameter| parameter["in"] == "query")
                    .filter_map(|parameter| parameter["name"].as_str().map(str::to_owned));
                let methods = names_by_route.entry(path.clone()).or_default();
                methods.push((method.to_uppercase(), names.collect()));
            }
        }
        Self(names_by_route)
    }

    pub fn check_request(&self, request: &Request) -> Result<(), Problem> {
        let Some(query) = request.uri().query() else { return Ok(()) };
        let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
        let path = request.extensions().get::<MatchedPath>().expect("the request is routed");
        let mut methods = self.0.get(path.as_str()).into_iter().flatten();
        let Some((_, names)) = methods.find(|(name, _)| name == method.as_str()) else {
            return Ok(());
        };
        for (name, _) in form_urlencoded::parse(query.as_bytes()) {
            if !names.iter().any(|known_name| *known_name == name) {
                let message = format!("unknown query parameter; this route takes {names:?}");
                return Err(FieldError::new(name, message).into());
            }
        }
        Ok(())
    }
}
