//! One HTTP connection, which moves to the next URL when its server fails.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use mergeledger_client::{ClientOptions, Credentials};
use mergeledger_transport::{TlsConnector, create_https_connector};
use mergeledger_types::is_loopback_host;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};

use crate::BenchError;
use crate::arguments::HttpOptions;

/// Applies after a failed connection, and to a response without `Retry-After`.
pub const DEFAULT_RETRY_DELAY: Duration = Duration::from_millis(20);

type Sender = SendRequest<Full<Bytes>>;
pub type ConnectionError = Box<dyn Error + Send + Sync>;

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

#[derive(Clone, Copy)]
pub enum Protocol {
    Http1,
    Http2,
}

pub struct HttpTargets {
    urls: Vec<Uri>,
    pub(super) authorization: HeaderValue,
    tls: TlsConnector,
}

impl HttpTargets {
    /// HTTPS servers need a certificate from the authority of `credentials`.
    pub fn new(options: &HttpOptions, credentials: &Credentials) -> Result<Self, BenchError> {
        let is_exposed = |url: &&Uri| {
            url.scheme_str() != Some("https") && !url.host().is_some_and(is_loopback_host)
        };
        if let Some(url) = options.http_url.iter().find(is_exposed) {
            return Err(BenchError::Usage(format!(
                "--http-url {url} is not on loopback, so it needs https:// to protect the token"
            )));
        }
        let token = options.token.as_deref().unwrap_or_default().trim();
        let authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| BenchError::Usage("--token contains a control character".to_owned()))?;
        let tls = create_https_connector(credentials)
            .map_err(|error| BenchError::Http(error.to_string()))?;
        Ok(Self { urls: options.http_url.clone(), authorization, tls })
    }

    /// Any `url_index` is valid: the URLs repeat.
    pub(super) fn get_url(&self, url_index: usize) -> &Uri {
        &self.urls[url_index % self.urls.len()]
    }

    pub(super) async fn connect_stream(
        &self,
        url_index: usize,
        protocol: Protocol,
    ) -> Result<Box<dyn ByteStream>, ConnectionError> {
        let url = self.get_url(url_index);
        let is_https = url.scheme_str() == Some("https");
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_u16().unwrap_or(if is_https { 443 } else { 80 });
        let stream = TcpStream::connect((host, port)).await?;
        stream.set_nodelay(true)?;
        if !is_https {
            return Ok(Box::new(stream));
        }
        let name = match protocol {
            Protocol::Http1 => "http/1.1",
            Protocol::Http2 => "h2",
        };
        let tls = self.tls.with_alpn(vec![name.into()]);
        Ok(Box::new(tls.connect(host.to_owned().try_into()?, stream).await?))
    }
}

pub enum Attempt {
    Succeeded(Bytes),
    RetryAfter(Duration),
}

pub struct HttpConnection {
    targets: Arc<HttpTargets>,
    url_index: usize,
    sender: Option<Sender>,
}

impl HttpConnection {
    pub async fn open(targets: Arc<HttpTargets>, url_index: usize) -> Result<Self, BenchError> {
        let connection = Self { targets, url_index, sender: None };
        let result = timeout(ClientOptions::default().timeout, connection.connect_sender()).await;
        let sender = result.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            BenchError::Http(format!("cannot connect to {}: {error}", connection.get_url()))
        })?;
        Ok(Self { sender: Some(sender), ..connection })
    }

    /// Sends a POST, or a GET if `body` is empty. Calls `on_send` unless it cannot connect.
    pub async fn send_request(
        &mut self,
        path: &str,
        body: Bytes,
        deadline: Instant,
        on_send: impl FnOnce(),
    ) -> Result<Attempt, BenchError> {
        let exchange = self.exchange_messages(path, body, on_send);
        let Ok(Ok(response)) = timeout_at(deadline, exchange).await else {
            self.url_index += 1;
            return Ok(Attempt::RetryAfter(DEFAULT_RETRY_DELAY));
        };
        let status = response.status();
        if status == StatusCode::OK {
            Ok(Attempt::Succeeded(response.into_body()))
        } else if let Some(delay) = find_retry_delay(&response) {
            Ok(Attempt::RetryAfter(delay))
        } else {
            let body = String::from_utf8_lossy(response.body());
            Err(BenchError::Http(format!("{} returned {status}: {body}", self.get_url())))
        }
    }

    /// Closes the connection if it fails or is cancelled.
    async fn exchange_messages(
        &mut self,
        path: &str,
        body: Bytes,
        on_send: impl FnOnce(),
    ) -> Result<Response<Bytes>, ConnectionError> {
        let mut sender = match self.sender.take() {
            Some(sender) if !sender.is_closed() => sender,
            _ => self.connect_sender().await?,
        };
        let request = Request::builder()
            .method(if body.is_empty() { Method::GET } else { Method::POST })
            .uri(path)
            .header(HOST, self.get_url().authority().map_or("", |authority| authority.as_str()))
            .header(AUTHORIZATION, &self.targets.authorization)
            .header(CONTENT_TYPE, "application/json")
            .body(Full::new(body))?;
        sender.ready().await?;
        on_send();
        let (parts, body) = sender.send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        self.sender = Some(sender);
        Ok(Response::from_parts(parts, body))
    }

    async fn connect_sender(&self) -> Result<Sender, ConnectionError> {
        let stream = self.targets.connect_stream(self.url_index, Protocol::Http1).await?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    fn get_url(&self) -> &Uri {
        self.targets.get_url(self.url_index)
    }
}

/// Returns `None` if the status of `response` is final.
pub fn find_retry_delay(response: &Response<Bytes>) -> Option<Duration> {
    let status = response.status();
    let is_transient = status.is_server_error()
        || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS);
    is_transient.then(|| {
        let header = response.headers().get(RETRY_AFTER);
        let seconds = header.and_then(|value| value.to_str().ok()?.parse().ok());
        seconds.map_or(DEFAULT_RETRY_DELAY, Duration::from_secs)
    })
}
