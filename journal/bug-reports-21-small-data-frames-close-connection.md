# reports-21: A burst of small payments closed its HTTP/2 connection

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A caller started 5,000 payments on one connection, and ended each with an empty DATA frame. All failed with `GOAWAY` and `too_many_data_frames`.

**Cause**, as read. The crate `h2` charged each small unread DATA frame against half of the connection's window of 1 MiB.

**Fix.** The gateway's own HTTP/2 server replaced that crate.

**Test.** `test_payments_that_end_with_an_empty_data_frame_are_answered`, which fails on 0.5.0.
