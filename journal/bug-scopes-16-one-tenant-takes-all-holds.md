# scopes-16: One tenant's holds make a shard refuse every other tenant's

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A token with 2,000,000 minor units places as many holds of 1, within 20 s. Other tenants' holds in that shard get `too_many_holds`. Revoking the token releases nothing.

**Cause**, as read. `free_hold_count` is one counter per shard, and nothing bounds a credential's share. The ID selects the shard, so a caller can choose it.

**Why it stays open.** No fix was built. The manual promises that a shard takes `max_open_holds_per_shard` holds, and no more. Until a second tenant's hold arrives, the first tenant's requests are those of a ledger with one tenant,
so all must commit. The second hold must then be refused, exceed the limit, or end another hold early. Each breaks a promise, so a fix has to change one.

| Option, compared by reasoning | Result |
| --- | --- |
| A namespace or an account takes at most a fraction of the free room | It lowers the documented limit of a ledger with one tenant. |
| A few holds per namespace or account beyond the limit | Memory is no longer bounded by the setting, and a tenant with more holds than that is still refused. |
| Reserve a share for each namespace that has a credential | It lowers the limit of existing ledgers, and misses tenants of `global` and later ones. |
| A quota in a credential's scope | The right design, and a feature: a new field, and an actor in each open hold, its checkpoint and its restore. |

**Test.** The expected failure `test_one_tenant_cannot_take_every_hold_of_a_shard`.
