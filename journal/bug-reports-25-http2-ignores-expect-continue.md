# reports-25: Over HTTP/2, `Expect: 100-continue` gets no reply until the body's timeout

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A caller sends a payment's body only after status 100. It gets 408 after 30 s. HTTP/1.1 works.

**Cause**, as read. The HTTP/2 server never sends 100, and the handler waits for the body.

**Proposed fix**, not tried. Send 100 when the handler first polls the body.

**Test.** The expected failure `test_expect_continue_is_answered_over_http_2`.
