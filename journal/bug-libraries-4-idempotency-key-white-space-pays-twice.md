# libraries-4: A key with outer white space pays twice if the HTTP version changes

Status: fixed

**Found by** a model that tested 0.5.0 with Go and nginx.

**How it showed.** `Idempotency-Key: order-1 ` with a trailing space paid once over HTTP/2, and again over HTTP/1.

**Cause.** HTTP/1 strips the space. The HTTP/2 path made it part of the key.

**Fix.** Such a header gets 400, with both remedies. Trimming would be friendlier, but 0.5.0 has stored keys with their spaces, so an identical repeat would pay again.
A key that 0.5.0 stored with a space is still another key than its repeat over HTTP/1, whose space never reaches the gateway.

**Test.** `key_with_outer_white_space_is_rejected_unless_it_is_quoted`.
