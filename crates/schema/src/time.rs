//! Block times, which are microseconds since the Unix epoch, as RFC 3339 text.

use jiff::{SignedDuration, Timestamp, civil::Time, fmt::temporal::Pieces, tz::Offset};

use crate::quote_text;

pub fn format_timestamp(timestamp_micros: u64) -> String {
    let micros = i64::try_from(timestamp_micros).unwrap_or(i64::MAX);
    format!("{:.6}", Timestamp::from_microsecond(micros).unwrap_or(Timestamp::MAX))
}

/// Parses a time with an offset, or a date as its start in UTC. It rounds up to a block time, so a
/// block is earlier than the result exactly if it is earlier than `text`.
pub fn parse_timestamp(text: &str) -> Result<u64, String> {
    let duration = parse_epoch_duration(text).ok_or_else(|| {
        let is_unescaped = parse_epoch_duration(&text.replace(' ', "+")).is_some();
        let advice = if is_unescaped { "; in a URL, write + as %2B" } else { "" };
        format!(
            "{} is not a time like 2027-01-31T08:00:00Z or 2027-01-31{advice}",
            quote_text(text)
        )
    })?;
    Ok(u128::try_from(duration.as_nanos()).unwrap_or(0).div_ceil(1000) as u64)
}

/// The range of `Timestamp` ends before 9999-12-31, which commonly stands for an open end.
fn parse_epoch_duration(text: &str) -> Option<SignedDuration> {
    let pieces = Pieces::parse(text).ok()?;
    let (time, offset) = match pieces.time() {
        Some(time) => (time, pieces.to_numeric_offset()?),
        // As in `2027-01-13[America/Bogota]`, which is not midnight in UTC.
        None if pieces.time_zone_annotation().is_some() => return None,
        None => (Time::midnight(), Offset::UTC),
    };
    let epoch = offset.to_datetime(Timestamp::UNIX_EPOCH);
    Some(pieces.date().to_datetime(time).duration_since(epoch))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_day_of_year_9999_is_a_time() {
        assert_eq!(parse_timestamp("9999-12-31"), Ok(253_402_214_400_000_000));
        assert_eq!(parse_timestamp("9999-12-31T23:59:59-01:00"), Ok(253_402_304_399_000_000));
    }

    #[test]
    fn times_need_an_offset_and_round_up() {
        for (text, expected) in [
            ("2027-01-31", "2027-01-31T00:00:00.000000Z"),
            ("2027-01-31T08:00:00+02:00", "2027-01-31T06:00:00.000000Z"),
            ("2027-01-31T08:00:00.0000001Z", "2027-01-31T08:00:00.000001Z"),
            ("1960-01-01", "1970-01-01T00:00:00.000000Z"),
        ] {
            assert_eq!(format_timestamp(parse_timestamp(text).unwrap()), expected);
        }
        for text in ["2027-01-31T08:00:00", "2027-01-31[Asia/Tokyo]", "2027-02-30", "yesterday", ""]
        {
            assert!(parse_timestamp(text).is_err(), "{text:?} was accepted");
        }
    }
}
