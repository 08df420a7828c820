# reports-24: The HTTP/2 window makes large Go batches end as `unknown`

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** The Go library submits 1M transfers over HTTPS, with a round trip of 100 ms. On 0.5.0, over 90% were `unknown` after 32 s, and with the new HTTP/2 server 45% in one run. HTTP/1.1 takes 3 s. Nothing is paid twice.

**Cause**, as read. All uploads of a connection share a window of 1 MiB. The library starts all batches together, so few end within the attempt's timeout, and the others restart from their first byte.

**Proposed fix**, not tried. Raise the windows, and let the library bound its bytes in flight.

**Test.** The expected failure `test_large_go_batch_commits_over_a_long_round_trip`. Its round trip is 1 s, so that the window alone rules out a pass.
