# scopes-13: A cancel returns the outcomes that read ranges hide

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A token in `global` with read ranges cancelled IDs of other callers, whose lookups were 404. It got a sweep's amount, and a refusal's reason and account.

**Cause.** Lookups passed `Scope::filter_record`, but the result of a repeated ID was the stored outcome.

**Fix.** The writer's ID check and the executor get a repeat's result from one `RepeatFilter`, which applies that filter to another actor's record.
For a hidden record, a cancel learns only the block, and whether the operation has committed. Any refusal is then `cancelled`.

A target in the cancel's own block, or a deferred one, has no record to filter yet. The block skips such a cancel, and its writer checks it again.
Filtering the replies instead would have needed the record in each sibling's decisions.

**Cost.** Such a cancel takes one more block. It concerns only credentials in `global` that may not read all accounts. Blocks of earlier rules keep their results.

**Tests.** `test_cancel_reveals_no_hidden_outcome`, and `cancel_gets_only_the_details_that_its_scope_may_read`.

**A regression of the fix,** found by the expected failure of tenants-1. A settlement whose ID collided with another payment's was checked against that payment, and got `account_not_permitted`. It gets `id_conflict` again.
