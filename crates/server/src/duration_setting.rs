//! A validated duration of node files, topologies and command lines.

use std::{str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

/// A running node reports only a few times per second, so a shorter timeout could expire for it.
const MIN_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DurationSetting(Duration);

impl FromStr for DurationSetting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match humantime::parse_duration(text) {
            Ok(duration) if duration >= MIN_DURATION => Ok(Self(duration)),
            _ => Err(format!(
                "the value must be a duration of at least {MIN_DURATION:?}, such as \
                 \"5m\", got {text:?}"
            )),
        }
    }
}

impl TryFrom<String> for DurationSetting {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<DurationSetting> for String {
    fn from(setting: DurationSetting) -> Self {
        humantime::format_duration(setting.0).to_string()
    }
}

impl From<DurationSetting> for Duration {
    fn from(setting: DurationSetting) -> Self {
        setting.0
    }
}
