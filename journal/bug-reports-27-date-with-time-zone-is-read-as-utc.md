# reports-27: A date with a time zone suffix is read as UTC

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** A hold with `"expires_at": "2027-01-13[America/Bogota]"` expires at 00:00 UTC, five hours early. `export balances --from-time` and imports accept that form too.

**Cause.** `Pieces::parse` accepts a time zone annotation, and `parse_epoch_duration` ignores it.

**Fix.** A date with a time zone annotation is invalid. Every interface uses that one parser.

**Test.** `test_date_with_a_time_zone_is_not_read_as_utc`, which fails without the fix.
