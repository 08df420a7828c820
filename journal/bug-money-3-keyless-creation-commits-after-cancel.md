# money-3: A creation without a key commits after its cancel

Status: fixed

**Found by** the tester `money`, a model acting as a tester. **Promise:** L11, B7.

**How it showed.** A resent creation was pending at a partitioned gateway while its ID was cancelled. It then committed under another ID.

**Cause.** The fix of known-2 moved on to the content's next ID after every `cancelled`.

**Fix.** `cancelled` is final for the content. Comparing the cancel's block with the request's arrival would not do, because a request can also be delayed before it arrives. `asset_not_found` still ends with the asset's registration: the caller has asked for the account and not withdrawn it, and a rerun after `asset create` must work.

**Tests.** `creation_without_a_key_stays_cancelled`. The tester's script fails before the fix and passes now.

**Cost.** After a cancel, the same account needs a key.

**Without the fix.** The test gets 201.
