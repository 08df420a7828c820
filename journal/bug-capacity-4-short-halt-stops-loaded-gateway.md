# capacity-4: After a halt of 2 s, a half-loaded gateway does not recover under load

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A six-core gateway of 0.5.0 answers 48,000 requests/s, and all nodes pause for 2 s. From 8 to 20 s later, it answered 6 to 53% of that rate. At 15,000 requests/s, it recovers. With the new HTTP/2 server, it recovered in two runs of two, while 0.5.0 failed on the same machine. Higher rates were not tried.

**Cause**, as read. After the token lease expires, each request queues for `fetch_lock`, which passes one waiter per wake-up. While one waits, the renewal's `try_lock_owned` fails, so the lease expires again. That lock remains, so the bug stays open: the faster server may only have raised its threshold.

**Proposed fix**, not tried. Fetch from one task, and wake all waiters through a `watch` channel.

**Test.** None. The trigger is a request rate above the lock's handover rate, which depends on the machine.
