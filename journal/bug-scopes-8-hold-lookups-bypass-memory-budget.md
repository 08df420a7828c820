# scopes-8: Lookups of a hold with many captures take gigabytes outside every budget

Status: fixed

**Found by** the tester `scopes` of 0.5.0, which is a model.

**How it showed.** 2,000 concurrent lookups of a hold with 1,000 captures took over 1 GiB on each node, for replies of 400 bytes. Lists took 2.5 GiB.

**Cause.** The only query for a hold's state also returned all its settlements, and counted as two keys. The gateway charged a list only after encoding it.

**Fix.** The query has a range, which is empty for a state. A node charges it as its limit, and the client reads a long list in pages of at most 1,024.
The gateway reserves memory for 32 rows before it reads a list, and reads it again with 1,200 and 10,000 if it is longer. One reservation of 10,000 rows would allow only four lists at a time.

**Cost.** Refusals have no bound, so `GET /v1/payments/{id}/settlements` answers 422 `list_too_long` above 10,000 rows. It takes `limit` and `cursor`, so that no party can make a list unreadable.

**Tests.** `test_long_list_is_refused_or_paged_and_does_not_enlarge_other_reads`, `test_concurrent_lists_stay_within_the_budget`.
