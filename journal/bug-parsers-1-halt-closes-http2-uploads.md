# parsers-1: A halt made a gateway close HTTP/2 connections with complete uploads

Status: partly fixed

**Found by** the tester `parsers` of 0.6.0, a model. No release had it.

**How it showed.** During a halt of 10 s, 15 connections each sent a batch of 12 MiB. Five were closed without a response.

**Cause**, as read. A request that waited for the tokens was charged at most 1 MiB of its body, but the receive window had grown to 16 MiB. The unread bodies then passed the connection table's 128 MiB.

**Fix.** Over HTTP/2, the charge covers the whole window, so the excess gets 429.

**What remains.** Bodies without `Content-Length`, or other buffers beside the waiting ones, can still pass that limit.

**Test.** `waiting_uploads_are_rejected_before_their_connections_are_evicted`. The tester's script was not run again.

**Expected failure.** `test_uploads_without_a_length_keep_their_connections_during_a_halt`. With `Content-Length`, the same uploads kept their connections in one run. Charging a whole window for an unknown length would reject all but a few small streamed requests during any wait for the tokens.
