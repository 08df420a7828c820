# reports-8: `http_proxy` receives a loopback archive unencrypted

Status: fixed

**How it showed.** With `http_proxy` set, every request for an `http://` endpoint on loopback went to the proxy, with its history and signature.

**Cause.** reqwest reads the proxy variables, and has no exception for loopback.

**Fix.** A client that may use plain HTTP has no proxy, and follows no redirect. HTTPS endpoints keep their proxy.
The other HTTP clients needed no change: the ClickHouse client turns proxies off, the Python client's pool reads no variables, and `bench` opens its own sockets.

**Tests.** `plain_http_uses_no_proxy_and_follows_no_redirect`, `test_proxy_variables_are_ignored`, and `test_plain_http_of_the_archive_and_of_bench_goes_to_no_proxy`, which fails on 0.4.0.

**Cost.** None.
