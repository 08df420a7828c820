# reports-28: Two full HTTP/2 connections exceeded the buffer limit, and one was closed

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** Two connections each kept 10,000 reads open, with a window of 64 KiB and a round trip of 100 ms. One was closed, and 12,000 of 30,000 requests failed.

**Cause**, as read. Each unsent reply was charged 8 KiB besides its 600 bytes, so 15,000 streams reached the limit of 128 MiB.

**Fix.** The gateway's own HTTP/2 server charges 1 KiB per stream. More connections with such replies can still reach the limit; that was not run.

**Test.** `test_full_connections_with_small_windows_are_not_evicted`, which fails on 0.5.0.
