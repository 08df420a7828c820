# reports-26: A stopping gateway truncates replies on a slow link

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A gateway gets SIGTERM while it sends the results of 10,000 transfers at 1 Mbit/s. It exits after 2 s, and the caller gets half of the reply and a reset. The transfers have committed. 0.4.0 sent the whole reply.

**Cause.** The server closed a connection once the kernel had copied the last bytes, not when the caller had them. The caller's next `WINDOW_UPDATE` then caused a reset, which discards the kernel's send buffer.

**Fix.** A stopping gateway shuts down the write side of a finished connection, of either protocol, and discards its input until the caller closes it. It stops waiting after 10 s without an acknowledgement, or 0.5 s after the last one if the caller has every byte. `SIOCOUTQ` tells these apart.

Waiting only for the caller's close would let an idle connection delay the stop again (wallet-3). A ping after the last reply cannot tell an idle caller from a slow link.

**Cost.** An idle connection delays the stop by a further 0.6 s, and one to a vanished caller by 10 s. The request needs one `unsafe` call.

**Test.** `test_stopping_gateway_completes_a_reply_on_a_slow_link`, and `peer_that_sends_after_a_pause_gets_every_byte`. A first version polled `/readyz`, which postpones the shutdown by 7 s, and so nearly hid the bug.
