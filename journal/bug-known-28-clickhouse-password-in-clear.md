# known-28: The indexer sends a password and all payments to a remote ClickHouse over plain HTTP

Status: fixed

**Found by** reading the code. **Promise:** E2.

**How it showed.** The indexer accepted `http://USER:PASSWORD@HOST` for any host. Only the manual advised against it. There is no script.

**Cause.** `Database::new` checked only that the URL had one of the two schemes.

**Fix.** `http://` needs `localhost` or a loopback address, and the error does not quote the URL. The indexer follows no redirect, which could lead to plain HTTP.
The Python client and `bench --http-url` sent their token to any `http://` host too, and now have the same rule.

**Tests.** `plain_http_is_limited_to_loopback` in the indexer, and its namesake in Python.

**Cost.** A remote ClickHouse needs `https://`, or a tunnel that starts on the machine of the indexer.

**Related.** An archive's S3 `endpoint` still accepts `http://` for any host. S3 signs requests and sends no password, but the objects have payments. The manual shows only `https://`. A running ledger stores that location,
so a refusal would stop its archive at the upgrade.
