# relays-5: Cancelled lookups took a gateway to several times its memory budget for reads

Status: fixed

**Found by** the tester `relays` of 0.6.0, a model.

**How it showed.** 20 callers looked up 10,000 balances over HTTP/2, cancelled after 20 ms, and retried at once. The gateway took 873 to 1,253 MiB, with a budget of 256 MiB.

**Cause.** A reset stream frees its permits at once, but the client searched for abandoned reads only every 250 ms. It held about 200 lookups while the budget counted 20.

**Fix.** The client also searches whenever reads of 65,536 keys have started. In alternate runs on a busy machine, the peak was 1,412 and 1,050 MiB before, and 218 and 206 MiB after.

**Cost.** One pass over the pending calls and queries per 65,536 keys. It was not measured.

**Requests without keys.** An abandoned barrier, page or status stayed in the client until its answer or timeout. The same search now ends it. Nobody had reproduced a growth of memory from that.

**Tests.** `new_lookups_free_the_capacity_of_abandoned_ones` and `abandoned_read_without_keys_ends_before_its_timeout`.
