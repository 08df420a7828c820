//! Statements to one ClickHouse database, over HTTP.

use std::time::Duration;

use mergeledger_types::is_loopback_host;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, AsSendBody, SendBody};

use super::columns::format_columns;
use super::native::encode_insert;
use super::row::Row;
use crate::store::StoreError;

pub(super) struct Database {
    /// Needs no escaping.
    pub name: String,
    agent: Agent,
    url: String,
}

impl Database {
    pub fn new(url: &str, name: &str, timeout: Duration) -> Result<Self, StoreError> {
        if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            let message = format!("database {name:?} must consist of letters, digits and _");
            return Err(StoreError::ClickHouse(message));
        }
        check_url(url).map_err(StoreError::ClickHouse)?;
        // This fails only if the process already has a provider.
        #[expect(deprecated, reason = "ring builds with a C compiler alone")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build();
        let config =
            Agent::config_builder().tls_config(tls).http_status_as_error(false).proxy(None);
        // A redirect could lead to plain HTTP.
        let config = config.max_redirects(0);
        // The server closes an idle connection after 3 s.
        let config = config.max_idle_age(Duration::from_secs(1)).timeout_global(Some(timeout));
        Ok(Self { agent: config.build().into(), url: url.to_owned(), name: name.to_owned() })
    }

    /// `source` starts with the name of a table.
    pub fn qualify_table(&self, source: &str) -> String {
        format!("`{}`.{source}", self.name)
    }

    pub fn send_statement(&self, statement: impl AsSendBody) -> Result<Vec<u8>, StoreError> {
        let convert_error = |error: ureq::Error| StoreError::ClickHouse(error.to_string());
        // Without this setting, a late error follows the status 200 and a part of the rows.
        let request = self.agent.post(&self.url).query("wait_end_of_query", "1");
        let mut response = request.send(statement).map_err(convert_error)?;
        let body = response.body_mut().read_to_vec().map_err(convert_error)?;
        if !response.status().is_success() {
            let text = String::from_utf8_lossy(&body);
            let message = text.lines().next().unwrap_or_default();
            return Err(StoreError::ClickHouse(format!("status {}: {message}", response.status())));
        }
        Ok(body)
    }

    pub fn select_rows<T: Row>(&self, columns: &str, source: &str) -> Result<Vec<T>, StoreError> {
        self.run_query(&format!("SELECT {columns} FROM {}", self.qualify_table(source)))
    }

    pub fn run_query<T: Row>(&self, sql: &str) -> Result<Vec<T>, StoreError> {
        let body = self.send_statement(format!("{sql} FORMAT RowBinary"))?;
        let (mut input, mut rows) = (&body[..], Vec::new());
        while !input.is_empty() {
            let create_error = || StoreError::ClickHouse(format!("incomplete row from {sql}"));
            rows.push(T::decode_row(&mut input).ok_or_else(create_error)?);
        }
        Ok(rows)
    }

    /// `source` is ordered by its key. With `DISTINCT` or `LIMIT BY`, the server would sort all rows.
    pub fn select_distinct_rows<T: Row + PartialEq>(
        &self,
        source: &str,
        limit: usize,
    ) -> Result<Vec<T>, StoreError> {
        let mut row_limit = limit;
        loop {
            let mut rows = self.select_rows("*", &format!("{source} LIMIT {row_limit}"))?;
            let has_all_rows = rows.len() < row_limit;
            rows.dedup();
            if has_all_rows || rows.len() >= limit {
                rows.truncate(limit);
                return Ok(rows);
            }
            row_limit *= 2;
        }
    }

    /// Returns 0 if no row matches.
    pub fn select_aggregate(&self, aggregate: &str, source: &str) -> Result<u64, StoreError> {
        Ok(self.select_rows(aggregate, source)?.pop().unwrap_or(0))
    }

    pub fn insert_rows(
        &self,
        table: &str,
        rows: impl IntoIterator<Item: Row, IntoIter: ExactSizeIterator>,
    ) -> Result<(), StoreError> {
        let rows = rows.into_iter();
        if rows.len() == 0 {
            return Ok(());
        }
        let mut body = encode_insert(&self.qualify_table(table), &format_columns(table), rows);
        self.send_statement(SendBody::from_reader(&mut body)).map(drop)
    }
}

/// The error does not quote `url`, which may have a password.
fn check_url(url: &str) -> Result<(), String> {
    let uri: Uri = url.parse().map_err(|error| format!("the URL is invalid: {error}"))?;
    match uri.scheme_str() {
        Some("https") => Ok(()),
        Some("http") if uri.host().is_some_and(is_loopback_host) => Ok(()),
        Some("http") => {
            Err("the URL's host is not localhost or a loopback address, so http:// would \
             send the password and all payments in clear; use https://, or a tunnel on this machine"
                .to_owned())
        }
        _ => Err("the URL must start with http:// or https://".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_limited_to_loopback() {
        // This opens no connection.
        let find_error = |url: &str| Database::new(url, "index", Duration::ZERO).err();
        for host in ["127.0.0.1:8123", "127.1.2.3", "localhost:8123", "[::1]:8123"] {
            assert!(find_error(&format!("http://user:secret@{host}")).is_none(), "{host}");
        }
        for host in ["192.0.2.1", "[2001:db8::1]", "127.0.0.1.invalid", "localhost@index.invalid"] {
            assert!(find_error(&format!("https://user:secret@{host}")).is_none(), "{host}");
            let message = find_error(&format!("http://user:secret@{host}")).unwrap().to_string();
            assert!(message.contains("use https://") && !message.contains("secret"), "{message}");
        }
    }
}
