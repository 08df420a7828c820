# final-1: A denied refund of the namespace's own capture says that the capture has no outcome

Status: fixed

**Found by** the tester `final` of 0.6.0, a model, in three of its first four recorded runs. 0.5.0 has it too.

**How it showed.** A token with ranges refunded a capture of its own namespace, none of whose accounts it may debit or read. A lookup gave it `committed`, but the refund got `payment_not_found` instead of `account_not_permitted`. A caller that waits for the parent's outcome and repeats never ends.

**Cause.** `Scope::is_party` tests the namespace of the parent's ID. A settlement's ID has none: only its key has.

**Fix.** The accepting replica has the parent's whole record, so it tests the key, and refuses with the real reason. That refusal precedes the entry, so no digest or format changes. No cost is known.

The execution still says `payment_not_found` for a capture that commits after that replica's search, because a `ParentState` lacks the key. The refund then raced its parent, and its repeat gets the real reason.

**Test.** `test_denied_refund_of_a_capture_is_not_found_only_for_another_namespace` fails without the fix. The tester's script passes.
