# libraries-11: Behind HAProxy with HTTP/2, an aborted refund of 4 refunds all 100

Status: fixed

**Found by** a model that tested 0.5.0 behind HAProxy 2.6.

**How it showed.** A caller streamed its body without a length, and left after the headers. HAProxy ended the stream normally. The ledger refunded, or captured, the whole payment.

**Cause.** An empty body counted as `{}`, which means the whole remainder.

**Fix.** A body without a declared length must be complete JSON, and otherwise gets 408. That covers every route, and other truncations, which had got 400.
An HTTP/2 request that ends with its headers has no declared length either, because a proxy may merge the end of an aborted upload into them.

**Cost.** Such a body is parsed twice. Over HTTP/2, `curl -X POST` without a body now needs `-d '{}'`.

**Tests.** `upload_without_a_length_refunds_nothing_unless_its_json_is_complete` and `test_http2_stream_that_a_proxy_ends_early_refunds_nothing`.
