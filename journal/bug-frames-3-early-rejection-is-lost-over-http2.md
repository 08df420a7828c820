# frames-3: Over HTTP/2, curl loses a rejection that precedes the body

Status: fixed

**Found by** a model that compared the gateway's answers with those of 0.5.0.

**How it showed.** curl 7.88 exited with 92, and printed no reply, for a wrong route or an invalid key.

**Cause.** Those paths dropped the body, so a reset followed the reply. RFC 9113 permits that, but this curl then discards the reply.

**Fix.** Every body that a handler leaves unread is drained. The 429 of a connection with too many requests still resets its stream, because draining is the work that it sheds.

**Test.** `test_http2_rejection_before_the_body_does_not_reset_the_upload`.
