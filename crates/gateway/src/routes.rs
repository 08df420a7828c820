//! Finds a request's handler. The OpenAPI document defines each route's path, method and parameters.

use std::ops::Range;
use std::sync::LazyLock;

use axum::body::Bytes;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures_util::future::{BoxFuture, FutureExt};
use mergeledger_schema::FieldError;
use serde_json::Value;
use utoipa::OpenApi;

use crate::problem::Problem;
use crate::request::ApiRequest;
use crate::{
    accounts, audit_log, batch, feed, lookups, openapi, payments, settlements, statements,
};

const DOCUMENT_PATH: &str = "/openapi.json";
/// It is also the path of the payment with the ID `lookup`.
const PAYMENT_LOOKUP_PATH: &str = "/v1/payments/lookup";

type Handler = fn(ApiRequest) -> BoxFuture<'static, Response>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RouteKind {
    Write,
    Read,
    /// A read of the feed or of the index.
    Page,
}

macro_rules! define_handlers {
    ($($kind:ident: $($module:ident::$name:ident),+;)+) => {
        #[derive(OpenApi)]
        #[openapi(paths($($($module::$name),+),+))]
        struct Paths;

        /// By operation ID.
        const HANDLERS: &[(&str, RouteKind, Handler)] = &[$($(
            (stringify!($name), RouteKind::$kind, |request| {
                $module::$name(request).map(IntoResponse::into_response).boxed()
            })
        ),+),+];
    };
}

define_handlers! {
    Write: batch::submit_operations, payments::create_payment, payments::cancel_payment,
        settlements::refund_payment, settlements::capture_payment, settlements::void_hold,
        accounts::create_account, accounts::update_account;
    Read: payments::get_payment, lookups::look_up_payments, settlements::list_settlements,
        accounts::list_accounts, accounts::get_account, lookups::look_up_accounts,
        lookups::look_up_balances, accounts::list_assets, audit_log::read_audit_log;
    Page: feed::read_feed, statements::find_payments, statements::list_entries,
        statements::get_past_balance;
}

static TABLE: LazyLock<RouteTable> = LazyLock::new(RouteTable::new);

struct RouteTable {
    /// Each path's routes, by method.
    paths: matchit::Router<Vec<Route>>,
    document: Bytes,
}

pub(crate) struct Route {
    method: Method,
    pub kind: RouteKind,
    pub handler: Handler,
    parameter_names: Vec<String>,
}

impl RouteTable {
    fn new() -> Self {
        let document = openapi::complete_document(Paths::openapi());
        let get_object = |value: &Value| value.as_object().expect("it is an object").clone();
        let mut paths = matchit::Router::new();
        for (path, operations) in get_object(&document["paths"]) {
            let mut operations = get_object(&operations);
            if path == PAYMENT_LOOKUP_PATH {
                operations
                    .insert("get".into(), document["paths"]["/v1/payments/{id}"]["get"].clone());
            }
            let routes = operations.iter().map(|(method, operation)| Route::new(method, operation));
            paths.insert(path, routes.collect()).expect("the paths are distinct");
        }
        Self { paths, document: document.to_string().into() }
    }
}

impl Route {
    fn new(method: &str, operation: &Value) -> Self {
        let handler = HANDLERS.iter().find(|handler| operation["operationId"] == handler.0);
        let &(_, kind, handler) = handler.expect("each operation has a handler");
        let parameter_names = (operation["parameters"].as_array().into_iter().flatten())
            .filter(|parameter| parameter["in"] == "query")
            .filter_map(|parameter| parameter["name"].as_str().map(str::to_owned))
            .collect();
        let method = method.to_uppercase().parse().expect("the document has valid methods");
        Self { method, kind, handler, parameter_names }
    }

    /// Ignoring an unknown parameter, such as `at_block`, would answer another question than the
    /// caller asked.
    pub fn check_query(&self, uri: &Uri) -> Result<(), Problem> {
        let names = &self.parameter_names;
        for (name, _) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
            if !names.iter().any(|known_name| *known_name == name) {
                let message = format!("unknown query parameter; this route takes {names:?}");
                return Err(FieldError::new(name, message).into());
            }
        }
        Ok(())
    }
}

/// Also returns the range of the parameter `id` in `path`. The error is the response to a request
/// that needs no token. The listener omits the body of a response to `HEAD`.
pub(crate) fn find_route(
    method: &Method,
    path: &str,
) -> Result<(&'static Route, Range<usize>), Box<Response>> {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    let Ok(matchit::Match { value: routes, params }) = TABLE.paths.at(path) else {
        return Err(Box::new(match path {
            DOCUMENT_PATH if method == Method::GET => {
                ([(header::CONTENT_TYPE, "application/json")], TABLE.document.clone())
                    .into_response()
            }
            DOCUMENT_PATH => create_method_problem([&Method::GET].into_iter()),
            _ => Problem::new(
                StatusCode::NOT_FOUND,
                "route_not_found",
                "/openapi.json lists the routes",
            )
            .into_response(),
        }));
    };
    let Some(route) = routes.iter().find(|route| route.method == method) else {
        return Err(Box::new(create_method_problem(routes.iter().map(|route| &route.method))));
    };
    let id = params.get("id").or(path.rsplit('/').next()).expect("a path has a segment");
    let start = id.as_ptr().addr() - path.as_ptr().addr();
    Ok((route, start..start + id.len()))
}

fn create_method_problem<'a>(methods: impl Iterator<Item = &'a Method>) -> Response {
    let names =
        methods.map(|method| if method == Method::GET { "GET,HEAD" } else { method.as_str() });
    let names = HeaderValue::try_from(Vec::from_iter(names).join(",")).expect("methods are ASCII");
    let detail = "the header Allow lists the methods of this path";
    let problem = Problem::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail);
    ([(header::ALLOW, names)], problem).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_id_in_any_segment() {
        for (method, path, expected_id) in [
            (Method::HEAD, "/v1/accounts/7", "7"),
            (Method::POST, "/v1/payments/a%20b/refunds", "a%20b"),
            (Method::GET, PAYMENT_LOOKUP_PATH, "lookup"),
        ] {
            assert_eq!(&path[find_route(&method, path).unwrap().1], expected_id);
        }
    }

    #[test]
    fn other_method_gets_the_allowed_ones() {
        let response = find_route(&Method::PUT, "/v1/accounts/7").err().unwrap();
        assert_eq!(response.status(), StatusCode::METHOD_NOT_ALLOWED);
        assert_eq!(response.headers()[header::ALLOW], "GET,HEAD,PATCH");
    }
}
