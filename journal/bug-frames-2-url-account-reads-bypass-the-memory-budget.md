# frames-2: Account reads by URL take gigabytes beyond the budget for reads

Status: fixed

**Found by** the tester `frames`, which is a model.

**How it showed.** A read-only token kept 4,000 `GET /v1/accounts?ids=` with 2,500 IDs each open. The gateway grew to 2 GiB, and another token's payment took 2.8 s.

**Cause.** The route was charged only the length of its URL, 11 KB, while its pending call and answer held about 500 KB. The lookups by `POST` were charged per ID.

**Fix.** It reserves 1 KiB per ID too, before it waits or reads.

**Cost.** One token has at most 91 such reads of 2,500 IDs in progress. A further one gets 429.

**Test.** `test_waiting_account_reads_by_url_are_charged_per_id`.
