# reports-25: Over HTTP/2, `Expect: 100-continue` gets no reply until the body's timeout

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A caller sends a payment's body only after status 100. It gets 408 after 30 s. HTTP/1.1 works.

**Cause.** The HTTP/2 server never sent 100, and the handler waited for the body.

**Fix.** It sends 100 once the handler waits for the body. So a request that is rejected by its headers gets no 100, and uploads nothing. It costs one header lookup per incomplete body.

**Test.** `test_expect_continue_is_answered_over_http_2`, and `status_100_is_sent_once_the_handler_waits_for_the_body`.
