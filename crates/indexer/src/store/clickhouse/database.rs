//! Statements to one ClickHouse database, over HTTP.

use std::time::{Duration, Instant};

use mergeledger_types::is_loopback_host;
use parking_lot::Mutex;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};
use ureq::unversioned::transport::DefaultConnector;
use ureq::{Agent, AsSendBody, SendBody};

use super::columns::format_columns;
use super::native::encode_insert;
use super::resolver::SharedResolver;
use super::row::Row;
use crate::store::{StoreError, TABLE_NAMES};

/// Above the rows of `block_sizes` that an audit reads at once.
const MAX_REPLY_BYTES: u64 = 128 << 20;
/// A long query may take this many times as long as the slowest one before it.
const LONG_TIMEOUT_FACTOR: u32 = 4;
const MAX_LONG_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

pub(super) struct Database {
    /// Needs no escaping.
    pub name: String,
    agent: Agent,
    url: String,
    timeout: Duration,
    long_durations: Mutex<LongQueryDurations>,
}

#[derive(Default)]
struct LongQueryDurations {
    slowest_success: Duration,
    /// The last query that failed, with its longest attempt, until it succeeds.
    failure: Option<(String, Duration)>,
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
        let config = config.max_idle_age(Duration::from_secs(1));
        Ok(Self {
            agent: Agent::with_parts(config.build(), DefaultConnector::default(), SharedResolver),
            url: url.to_owned(),
            name: name.to_owned(),
            timeout,
            long_durations: Mutex::default(),
        })
    }

    /// `source` starts with the name of a table.
    pub fn qualify_table(&self, source: &str) -> String {
        format!("`{}`.{source}", self.name)
    }

    /// Selects the non-empty, active parts of `TABLE_NAMES`.
    pub fn format_parts_source(&self) -> String {
        let (name, tables) = (&self.name, TABLE_NAMES.join("', '"));
        format!(
            "system.parts WHERE active AND rows > 0 AND database = '{name}' AND table IN ('{tables}')"
        )
    }

    pub fn send_statement(&self, statement: impl AsSendBody) -> Result<Vec<u8>, StoreError> {
        self.send_with_timeout(statement, self.timeout)
    }

    fn send_with_timeout(
        &self,
        statement: impl AsSendBody,
        timeout: Duration,
    ) -> Result<Vec<u8>, StoreError> {
        let convert_error = |error: ureq::Error| StoreError::ClickHouse(error.to_string());
        // Without this setting, a late error follows the status 200 and a part of the rows.
        let request = self.agent.post(&self.url).query("wait_end_of_query", "1");
        let request = request.config().timeout_global(Some(timeout)).build();
        let mut response = request.send(statement).map_err(convert_error)?;
        let body = response
            .body_mut()
            .with_config()
            .limit(MAX_REPLY_BYTES)
            .read_to_vec()
            .map_err(convert_error)?;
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

    /// Returns each row as text, with tabs between its values.
    pub fn read_lines(&self, sql: &str) -> Result<Vec<String>, StoreError> {
        let body = self.send_statement(format!("{sql} FORMAT TabSeparated"))?;
        Ok(String::from_utf8_lossy(&body).lines().map(str::to_owned).collect())
    }

    pub fn run_query<T: Row>(&self, sql: &str) -> Result<Vec<T>, StoreError> {
        self.run_query_with_timeout(sql, self.timeout)
    }

    /// For a query whose duration grows with the store. A lost reply looks like a slow query, so the
    /// timeout starts as that of any statement, and grows with the durations of earlier attempts.
    pub fn run_long_query<T: Row>(&self, sql: &str) -> Result<Vec<T>, StoreError> {
        let mut durations = self.long_durations.lock();
        let failure = durations.failure.take_if(|(failed_sql, _)| failed_sql == sql);
        let longest = durations.slowest_success.max(failure.unwrap_or_default().1);
        let timeout = (longest * LONG_TIMEOUT_FACTOR).clamp(self.timeout, MAX_LONG_TIMEOUT);
        let start_time = Instant::now();
        let result = self.run_query_with_timeout(sql, timeout);
        let duration = start_time.elapsed();
        match result {
            Ok(_) => durations.slowest_success = durations.slowest_success.max(duration),
            Err(_) => durations.failure = Some((sql.to_owned(), longest.max(duration))),
        }
        result
    }

    fn run_query_with_timeout<T: Row>(
        &self,
        sql: &str,
        timeout: Duration,
    ) -> Result<Vec<T>, StoreError> {
        let body = self.send_with_timeout(format!("{sql} FORMAT RowBinary"), timeout)?;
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
        columns: &str,
        source: &str,
        limit: usize,
    ) -> Result<Vec<T>, StoreError> {
        let mut row_limit = limit;
        loop {
            let mut rows = self.select_rows(columns, &format!("{source} LIMIT {row_limit}"))?;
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
    fn long_query_without_a_reply_times_out_and_gets_a_longer_retry() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let timeout = Duration::from_millis(50);
        let database = Database::new(&url, "index", timeout).unwrap();
        for min_duration in [timeout / 2, timeout * 2] {
            let start_time = Instant::now();
            let error = database.run_long_query::<u64>("SELECT 1").unwrap_err();
            assert!(error.to_string().contains("timeout"), "{error}");
            assert!((min_duration..Duration::from_secs(120)).contains(&start_time.elapsed()));
        }
    }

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
