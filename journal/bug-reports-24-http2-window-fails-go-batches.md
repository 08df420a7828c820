# reports-24: The HTTP/2 window makes large Go batches end as `unknown`

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** The Go library submits 1M transfers over HTTPS, with a round trip of 100 ms. On 0.5.0, over 90% were `unknown` after 32 s, and with the new HTTP/2 server 45% in one run. HTTP/1.1 takes 3 s. Nothing is paid twice.

**Cause.** All uploads of a connection shared a window of 1 MiB. The library starts all batches together, so few ended within the attempt's timeout, and the others restarted from their first byte.

**Fix.** The window is 16 MiB, so TCP's own window limits an upload. With a first choice of 64 MiB, the reproduction took 3.6 and 3.9 s, against 2.8 and 2.9 s over HTTP/1.1, whose batches each have a TCP window.
So the Go library sends a body above 256 KiB over HTTP/1.1, and now takes 2.7 and 3.0 s.

**Cost.** A connection can hold that many bytes while its handlers wait, as for a token. Above 1 MiB they count towards the server's limit on buffers, which closes the connection with the oldest one.
With 64 MiB, eight uploading connections could have reached that limit during an election.

**Not changed.** The library still starts all batches together. A link that cannot carry them within the attempt's timeout causes the same resends, over either protocol.

**Test.** `test_large_go_batch_commits_over_a_long_round_trip` passes with either change. `test_large_upload_over_http_2_arrives_over_a_long_round_trip` needs the first, and `TestOnlyLargeBodyHasItsOwnConnection` the second. The charge has `large_backlog_of_body_bytes_is_charged`.
