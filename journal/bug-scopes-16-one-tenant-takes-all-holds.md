# scopes-16: One tenant's holds make a shard refuse every other tenant's

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** A token with 2,000,000 minor units places as many holds of 1, within 20 s. Other tenants' holds in that shard get `too_many_holds`. Revoking the token releases nothing.

**Cause**, as read. `free_hold_count` is one counter per shard, and nothing bounds a credential's share. The ID selects the shard, so a caller can choose it.

**Proposed fix**, not tried. Bound the open holds per account or per namespace. Both are features. A fixed fraction would lower the documented limit of a ledger with one tenant, a share that depends on the others cannot take back open holds, and a count per namespace is new state in checkpoints, digests and restores.

**Test.** The expected failure `test_one_tenant_cannot_take_every_hold_of_a_shard`.
