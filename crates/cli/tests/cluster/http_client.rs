//! An HTTP caller of one node's gateway.

use std::{io::Write, net::TcpStream, time::Duration};

use serde_json::Value;
use ureq::http::{HeaderMap, Request};

use crate::harness::{TIMEOUT, TestCluster};

#[derive(Clone)]
pub struct HttpClient {
    agent: ureq::Agent,
    pub url: String,
    pub token: String,
}

#[derive(Debug)]
pub struct HttpReply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

impl HttpReply {
    #[track_caller]
    pub fn assert_problem(&self, status: u16, code: &str) {
        assert_eq!((self.status, self.body["code"].as_str()), (status, Some(code)), "{self:?}");
        assert_eq!(self.headers["content-type"], "application/problem+json");
    }

    #[track_caller]
    pub fn expect_status(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{self:?}");
        self.body
    }
}

fn create_agent(timeout: Duration) -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_global(Some(timeout)).build().into()
}

impl HttpClient {
    /// Uses the admin token. `node_index` starts at 0.
    pub fn new(cluster: &TestCluster, node_index: usize) -> Self {
        let manifest = cluster.read_manifest();
        Self {
            agent: create_agent(TIMEOUT),
            url: manifest["nodes"][node_index]["http_url"].as_str().unwrap().to_owned(),
            token: manifest["token"].as_str().unwrap().to_owned(),
        }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self.clone() }
    }

    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { agent: create_agent(timeout), ..self.clone() }
    }

    /// Opens a connection and sends `text`, unless the node closes it first.
    pub fn send_bytes(&self, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        stream.write_all(text.as_bytes()).ok();
        stream
    }

    /// Sends only the headers of a POST request.
    pub fn start_upload(&self, path: &str, body_bytes: usize) -> TcpStream {
        self.send_bytes(&format!(
            "POST {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {body_bytes}\r\n\r\n",
            self.token
        ))
    }

    /// `route` is a method and a path, such as `GET /v1/assets`. An empty token is not sent.
    pub fn send_request(&self, route: &str, key: Option<&str>, body: impl ToString) -> HttpReply {
        self.try_send_request(route, key, body).unwrap()
    }

    pub fn try_send_request(
        &self,
        route: &str,
        key: Option<&str>,
        body: impl ToString,
    ) -> anyhow::Result<HttpReply> {
        let (method, path) = route.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        if !self.token.is_empty() {
            request = request.header("Authorization", format!("Bearer {}", self.token));
        }
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let response = match method {
            "GET" => self.agent.run(request.body(()).unwrap()),
            _ => self.agent.run(request.body(body.to_string()).unwrap()),
        };
        let (parts, body) = response?.into_parts();
        let body = serde_json::from_reader(std::io::BufReader::new(body.into_reader()))?;
        Ok(HttpReply { status: parts.status.as_u16(), headers: parts.headers, body })
    }

    pub fn get_path(&self, path: &str) -> HttpReply {
        self.send_request(&format!("GET {path}"), None, "")
    }

    #[track_caller]
    pub fn submit_operations(&self, operations: &[Value]) -> Vec<Value> {
        let body = serde_json::json!({"operations": operations});
        let mut reply = self.send_request("POST /v1/operations", None, body).expect_status(200);
        serde_json::from_value(reply["results"].take()).unwrap()
    }

    #[track_caller]
    pub fn get_balance(&self, account: u64) -> i64 {
        let reply = self.get_path(&format!("/v1/accounts/{account}")).expect_status(200);
        reply["balance"].as_str().unwrap().parse().unwrap()
    }
}
