//! The URL of an archive. It never contains a secret, so it can be logged.

use std::path::{Component, PathBuf};
use std::{fmt, io, str::FromStr};

use serde::{Deserialize, Serialize};
use url::Url;

use crate::ArchiveError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ArchiveUrl {
    text: String,
    pub(crate) location: Location,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    Directory(PathBuf),
    S3(S3Location),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct S3Location {
    pub bucket: String,
    pub prefix: object_store::path::Path,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// Allows the machine's or the container's role, instead of keys in the environment.
    pub uses_instance_credentials: bool,
}

impl ArchiveUrl {
    /// Ignores differences in spelling, such as a trailing slash.
    pub fn has_same_location(&self, other: &Self) -> bool {
        self.location == other.location
    }

    /// Like `from_str`, but also accepts a path that is relative to the working directory.
    pub fn parse_argument(text: &str) -> Result<Self, ArchiveError> {
        let has_scheme = Url::parse(text) != Err(url::ParseError::RelativeUrlWithoutBase);
        if has_scheme || text.contains("://") {
            return text.parse();
        }
        let create_error =
            |error| ArchiveError::Configuration(format!("invalid archive path {text:?}: {error}"));
        resolve_path(text).map_err(create_error)?.to_string_lossy().parse()
    }
}

/// Returns a path that does not depend on the working directory, or on its continued existence.
fn resolve_path(text: &str) -> io::Result<PathBuf> {
    if text.starts_with('~') {
        return Err(io::Error::other("the shell did not expand ~; write the absolute path"));
    }
    let mut path = PathBuf::new();
    for component in std::path::absolute(text)?.components() {
        if component != Component::ParentDir {
            path.push(component);
            continue;
        }
        if path.is_symlink() {
            path = path.canonicalize()?;
        }
        path.pop();
    }
    Ok(path)
}

impl FromStr for ArchiveUrl {
    type Err = ArchiveError;

    fn from_str(text: &str) -> Result<Self, ArchiveError> {
        let location = parse_location(text).map_err(ArchiveError::Configuration)?;
        let text = match (&location, text.split_once('?')) {
            (Location::S3(bucket), Some((path, _))) => format!("{path}?{}", bucket.format_query()),
            _ => text.to_owned(),
        };
        Ok(Self { text, location })
    }
}

impl S3Location {
    fn format_query(&self) -> String {
        let parameters = [
            self.endpoint.as_ref().map(|endpoint| format!("endpoint={endpoint}")),
            self.region.as_ref().map(|region| format!("region={region}")),
            self.uses_instance_credentials.then(|| "credentials=instance".to_owned()),
        ];
        Vec::from_iter(parameters.into_iter().flatten()).join("&")
    }
}

/// Drops a user name and a password. No request sends them, and node files may already have them.
pub(crate) fn parse_endpoint(text: &str) -> Result<String, String> {
    let url = Url::parse(text).map_err(|error| format!("invalid endpoint: {error}"))?;
    // A slash in a password moves the rest of it into the path.
    if !url.has_host() || url.query().or(url.fragment()).is_some() || url.path().contains('@') {
        return Err("invalid endpoint: expected http(s)://HOST:PORT".to_owned());
    }
    let address = url[url::Position::BeforeHost..].trim_end_matches('/');
    Ok(format!("{}://{address}", url.scheme()))
}

/// An error quotes `text` only in part, because a mistaken URL may contain a secret.
fn parse_location(text: &str) -> Result<Location, String> {
    const EXPECTED: &str = "archive must be an absolute path, file:///PATH or s3://BUCKET/PREFIX";
    if text.starts_with('/') {
        return Ok(Location::Directory(text.into()));
    }
    let url = Url::parse(text).map_err(|error| format!("{EXPECTED}: {error}"))?;
    match url.scheme() {
        _ if url.fragment().is_some() => Err(format!("{EXPECTED}; write # as %23")),
        // The parser would take `file:PATH` for an absolute path, and would drop a query.
        "file" => (url.to_file_path().ok())
            .filter(|_| text.contains(":/") && url.query().is_none())
            .map(Location::Directory)
            .ok_or_else(|| EXPECTED.to_owned()),
        "s3" => parse_s3_location(&url).map(Location::S3),
        scheme => Err(format!("{EXPECTED}, got the scheme {scheme:?}")),
    }
}

fn parse_s3_location(url: &Url) -> Result<S3Location, String> {
    if !url.username().is_empty() || url.password().is_some() || url.port().is_some() {
        return Err("an s3:// URL has no credentials or port; set AWS_ACCESS_KEY_ID and \
                    AWS_SECRET_ACCESS_KEY, and append ?endpoint=URL for another server"
            .to_owned());
    }
    let mut location = S3Location {
        bucket: url.host_str().ok_or("an s3:// URL needs a bucket")?.to_owned(),
        prefix: object_store::path::Path::from_url_path(url.path())
            .map_err(|error| format!("invalid prefix: {error}"))?,
        ..S3Location::default()
    };
    for (key, value) in url.query_pairs() {
        match (&*key, &*value) {
            ("endpoint", _) if value.starts_with("http://") || value.starts_with("https://") => {
                location.endpoint = Some(parse_endpoint(&value)?);
            }
            ("region", _) => location.region = Some(value.into_owned()),
            ("credentials", "instance") => location.uses_instance_credentials = true,
            _ => {
                return Err(format!(
                    "invalid parameter {key:?}; an s3:// URL accepts endpoint=http(s)://HOST:PORT, \
                     region=NAME and credentials=instance"
                ));
            }
        }
    }
    Ok(location)
}

impl fmt::Display for ArchiveUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl TryFrom<String> for ArchiveUrl {
    type Error = ArchiveError;

    fn try_from(text: String) -> Result<Self, ArchiveError> {
        text.parse()
    }
}

impl From<ArchiveUrl> for String {
    fn from(url: ArchiveUrl) -> Self {
        url.text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_directories_and_buckets() {
        for text in ["/var/my archive", "file:///var/my%20archive"] {
            assert_eq!(parse_location(text), Ok(Location::Directory("/var/my archive".into())));
        }
        let expected = S3Location {
            bucket: "ledger".to_owned(),
            prefix: "a/b".into(),
            endpoint: Some("http://127.0.0.1:9000".to_owned()),
            region: Some("x".to_owned()),
            uses_instance_credentials: false,
        };
        let text = "s3://ledger/a/b/?endpoint=http://127.0.0.1:9000&region=x";
        assert_eq!(parse_location(text), Ok(Location::S3(expected)));
    }

    #[test]
    fn invalid_url_names_cause_without_secret() {
        for (text, expected) in [
            ("archive", "absolute path"),
            ("gs://bucket", "the scheme \"gs\""),
            ("file:backups", "file:///PATH"),
            ("file:///backups?hidden", "file:///PATH"),
            ("s3:/bucket", "needs a bucket"),
            ("s3://bucket?endpoint=http://user:12/hidden@host", "invalid endpoint"),
            ("s3://bucket?endpoint=http://user:12#hidden@host", "write # as %23"),
            ("s3://", "needs a bucket"),
            ("s3://key:hidden@bucket", "no credentials"),
            ("s3://bucket?secret_key=hidden", "invalid parameter \"secret_key\""),
            ("s3://bucket?endpoint=localhost:9000", "invalid parameter \"endpoint\""),
        ] {
            let message = parse_location(text).unwrap_err();
            assert!(message.contains(expected) && !message.contains("hidden"), "{text}: {message}");
        }
    }
}
