# reports-26: A stopping gateway truncates replies on a slow link

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A gateway gets SIGTERM while it sends the results of 10,000 transfers at 1 Mbit/s. It exits after 2 s, and the caller gets half of the reply and a reset. The transfers have committed. 0.4.0 sent the whole reply.

**Cause**, as read. The server closes a connection 1 s after the TLS layer has copied the last bytes, not when the caller has them. The caller's next `WINDOW_UPDATE` then causes a reset, which discards the kernel's send buffer. This was read in 0.5.0. The new HTTP/2 server also waits 1 s, as `CLOSE_TIMEOUT`.

**Proposed fix**, not tried. Flush, shut down the write side, and read until the caller closes, within the drain's timeout.

**Test.** The expected failure `test_stopping_gateway_completes_a_reply_on_a_slow_link`. It covers HTTP/2. A first version polled `/readyz`, which postpones the shutdown by 7 s, and so nearly hid the bug. On 0.5.0, HTTP/1.1 lost the end of the reply too.
