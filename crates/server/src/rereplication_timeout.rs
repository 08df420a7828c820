//! The validated `rereplication_timeout` of node files, topologies and command lines.

use std::{str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

/// A running node reports only a few times per second, so a shorter timeout could expire for it.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// The time without a report after which a node's replicas are re-created on other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct RereplicationTimeout(Duration);

impl FromStr for RereplicationTimeout {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match humantime::parse_duration(text) {
            Ok(timeout) if timeout >= MIN_TIMEOUT => Ok(Self(timeout)),
            _ => Err(format!(
                "rereplication_timeout must be a duration of at least {MIN_TIMEOUT:?}, such as \
                 \"5m\", got {text:?}"
            )),
        }
    }
}

impl TryFrom<String> for RereplicationTimeout {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<RereplicationTimeout> for String {
    fn from(timeout: RereplicationTimeout) -> Self {
        humantime::format_duration(timeout.0).to_string()
    }
}

impl From<RereplicationTimeout> for Duration {
    fn from(timeout: RereplicationTimeout) -> Self {
        timeout.0
    }
}
