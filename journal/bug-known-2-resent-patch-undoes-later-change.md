# known-2: A `PATCH` that is resent after 503 undoes a later change

Status: fixed

**Found by** reading the code: the API documented the exception, and `d115b1d` had fixed it for freezes only. **Promises:** L10, H7.

**How it showed.** A `PATCH` to the floor -1000 and a creation, both without `Idempotency-Key`, got 503 and committed. After a change to the floor 0, the resent `PATCH` restored -1000, and the resent creation got `account_exists`.

**Cause.** Each request without a key got a new ID.

**Fix.** Every `PATCH` needs the key, because nothing else distinguishes a resent change from a deliberate return to an earlier value. That includes a freeze, which could undo a later unfreeze.

An account is created only once, so a creation stays valid without a key, and its ID derives from its content. A refusal is final for an ID, so the gateway moves to the content's next ID
if the first was cancelled, had a conflict, or was refused for an asset that has since been registered.

**Tests.** `resent_patch_does_not_undo_a_later_change`, which replaces the test for freezes and keeps its cases, and `resent_creation_without_a_key_reports_its_commit`.
The script expects 503 for a `PATCH` without a key, so it is obsolete. Its replacement sends a key only if the gateway demands one. It fails on be566a7 and passes now.

**Cost.** Programs must add the header to each `PATCH`. Two callers that create the same account with the same values and no key both get its commit, where the second used to get `account_exists`.
Derived IDs are not time-ordered, so their duplicate check costs as much as that of a text key.

**Without the fix.** Both tests fail on be566a7.
