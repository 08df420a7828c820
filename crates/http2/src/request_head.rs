//! Builds a request from its fields, and rejects a malformed one (RFC 9113, section 8).

use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Version, header};

use crate::hpack::{Field, FieldName};

#[derive(Default)]
pub struct HeadBuilder {
    method: Option<Method>,
    path: Option<PathAndQuery>,
    has_scheme: bool,
    has_authority: bool,
    headers: HeaderMap,
    content_length: Option<u64>,
    byte_count: usize,
    is_malformed: bool,
}

pub enum HeadError {
    Malformed,
    TooLarge,
}

impl HeadBuilder {
    /// For a block whose `byte_count` exceeds the limit.
    pub fn from_skipped_bytes(byte_count: usize) -> Self {
        Self { byte_count, ..Self::default() }
    }

    /// Beyond `max_bytes`, a field costs neither memory nor time.
    pub fn add_field(&mut self, field: &Field, max_bytes: usize) {
        self.byte_count += field.get_size();
        if self.byte_count <= max_bytes && !self.is_malformed {
            self.is_malformed = self.store_field(field).is_none();
        }
    }

    pub fn has_method(&self) -> bool {
        self.method.is_some()
    }

    pub fn is_valid_trailer(&self) -> bool {
        let has_pseudo_header =
            self.has_method() || self.path.is_some() || self.has_scheme || self.has_authority;
        !self.is_malformed && !has_pseudo_header
    }

    /// Also returns the declared length of the body. The URI has only the path and the query.
    pub fn build_head(self, max_bytes: usize) -> Result<(Parts, Option<u64>), HeadError> {
        if self.byte_count > max_bytes {
            return Err(HeadError::TooLarge);
        }
        let (Some(method), Some(path), true, false) =
            (self.method, self.path, self.has_scheme, self.is_malformed)
        else {
            return Err(HeadError::Malformed);
        };
        let (mut head, ()) = Request::new(()).into_parts();
        (head.method, head.uri) = (method, path.into());
        (head.version, head.headers) = (Version::HTTP_2, self.headers);
        Ok((head, self.content_length))
    }

    fn store_field(&mut self, Field { name, value, .. }: &Field) -> Option<()> {
        let is_repeated = match name {
            FieldName::Regular(name) => {
                return self
                    .store_header(name, HeaderValue::from_maybe_shared(value.clone()).ok()?);
            }
            FieldName::Invalid => return None,
            // Pseudo-headers precede all others.
            _ if !self.headers.is_empty() => return None,
            FieldName::Method => self.method.replace(Method::from_bytes(value).ok()?).is_some(),
            FieldName::Path if value.is_empty() => return None,
            FieldName::Path => {
                self.path.replace(PathAndQuery::from_maybe_shared(value.clone()).ok()?).is_some()
            }
            FieldName::Scheme => std::mem::replace(&mut self.has_scheme, true),
            FieldName::Authority => std::mem::replace(&mut self.has_authority, true),
        };
        (!is_repeated).then_some(())
    }

    fn store_header(&mut self, name: &HeaderName, value: HeaderValue) -> Option<()> {
        if is_connection_header(name) || name == header::TE && value != "trailers" {
            return None;
        }
        if name == header::CONTENT_LENGTH {
            let length = value.to_str().ok().filter(|it| !it.starts_with('+'))?.parse().ok()?;
            if self.content_length.replace(length).is_some_and(|previous| previous != length) {
                return None;
            }
        }
        self.headers.try_append(name, value).ok().map(drop)
    }
}

/// These belong to HTTP/1.
pub fn is_connection_header(name: &HeaderName) -> bool {
    matches!(
        name.as_str(),
        "connection" | "keep-alive" | "proxy-connection" | "transfer-encoding" | "upgrade"
    )
}
