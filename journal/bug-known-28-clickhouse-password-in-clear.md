# known-28: The indexer sends a password and all payments to a remote ClickHouse over plain HTTP

Status: fixed

**Found by** reading the code. **Promise:** E2.

**How it showed.** The indexer accepted `http://USER:PASSWORD@HOST` for any host. Only the manual advised against it. There is no script.

**Cause.** `Database::new` checked only that the URL had one of the two schemes.

**Fix.** `http://` needs `localhost` or a loopback address, and the error does not quote the URL. The indexer follows no redirect, which could lead to plain HTTP.
The Python client and `bench --http-url` sent their token to any `http://` host too, and an S3 archive its payments. All now have the same rule.

**Tests.** `plain_http_is_limited_to_loopback` in the indexer, and its namesakes in the archive and in Python.

**Cost.** A remote ClickHouse, gateway or S3 server needs `https://`, or a tunnel that starts on the calling machine.

**Without the fix.** All three tests fail. None opens a connection.
