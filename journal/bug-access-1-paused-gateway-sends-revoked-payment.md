# access-1: A gateway that is paused during a token fetch sends a revoked token's waiting payment

Status: fixed

**Found by** the tester `access`, a model acting as a tester. **Promises:** E3, E4.

**How it showed.** A gateway was paused with the reply to its `GetConfig` unread. It resumed after `token revoke` had returned, and sent a payment of that token, which committed.

**Cause.** For slow clusters, the fix of [clients-12](bug-clients-12-revoked-token-pays-minutes-later.md) granted at least 750 ms from the processing of the reply, whatever its age.

**Fix.** A lease starts before a request, never at a reply (`gateway/src/token_fetcher.rs`). That is the barrier, so one delayed fetch grants nothing. Only from the second slow fetch in a row is it
the request for the configuration, which follows the barrier.

**Tests.** `one_delayed_fetch_grants_no_lease` and `lease_in_a_slow_cluster_starts_between_the_barrier_and_the_last_request` fail with the old formula.

**Scripts.** `reproduce` fails before the fix, and passes with it.

**Cost.** When a cluster becomes slow, payments wait for one more fetch. A gateway that needs over 1 s to read the configuration from a node sends no payments: no copy that it gets is recent enough.

**Outside the fix.** While fetches keep taking over 0.5 s, the tokens are as recent as the answering node's configuration, and at least as recent as the fetch's barrier. A node that is cut off during that barrier could
thus delay a revocation by the barrier's duration. That was later reproduced and fixed as [feeds-5](bug-feeds-5-partitioned-node-renews-token-lease.md).
