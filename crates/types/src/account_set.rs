//! Ranges of account IDs.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::AccountId;

pub const MAX_ACCOUNT_RANGE_COUNT: usize = 64;

/// Inclusive ranges, which are sorted, and neither overlap nor touch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>")]
pub struct AccountSet(Vec<(u64, u64)>);

impl AccountSet {
    pub fn create_full_set() -> Self {
        Self(vec![(0, u64::MAX)])
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        matches!(self.0[..], [(0, u64::MAX)])
    }

    #[inline]
    pub fn contains(&self, AccountId(id): AccountId) -> bool {
        let index = self.0.partition_point(|&(_, last)| last < id);
        self.0.get(index).is_some_and(|&(first, _)| first <= id)
    }
}

impl TryFrom<Vec<(u64, u64)>> for AccountSet {
    type Error = String;

    fn try_from(mut ranges: Vec<(u64, u64)>) -> Result<Self, String> {
        if let Some((first, last)) = ranges.iter().find(|(first, last)| first > last) {
            return Err(format!("the range {first}-{last} ends before its start"));
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_joined = next.0 <= previous.1.saturating_add(1);
            if is_joined {
                previous.1 = previous.1.max(next.1);
            }
            is_joined
        });
        match ranges.len() {
            ..=MAX_ACCOUNT_RANGE_COUNT => Ok(Self(ranges)),
            count => Err(format!("expected at most {MAX_ACCOUNT_RANGE_COUNT} ranges, got {count}")),
        }
    }
}

impl FromStr for AccountSet {
    type Err = String;

    /// Parses `all`, `none`, or IDs and ranges as in `7,100-199`.
    fn from_str(text: &str) -> Result<Self, String> {
        let parse_range = |item: &str| {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            let bounds = first.trim().parse().ok().zip(last.trim().parse().ok());
            bounds.ok_or_else(|| {
                format!(
                    "expected all, none, or account IDs and ranges as in 7,100-199, got {item:?}"
                )
            })
        };
        match text {
            "all" => Ok(Self::create_full_set()),
            "none" => Ok(Self(Vec::new())),
            _ => text.split(',').map(parse_range).collect::<Result<Vec<_>, _>>()?.try_into(),
        }
    }
}

impl fmt::Display for AccountSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_range = |&(first, last): &(u64, u64)| match first == last {
            true => first.to_string(),
            false => format!("{first}-{last}"),
        };
        match self.0[..] {
            [] => formatter.pad("none"),
            _ if self.is_full() => formatter.pad("all"),
            _ => formatter.pad(&Vec::from_iter(self.0.iter().map(format_range)).join(",")),
        }
    }
}
