# history-2: A lookup reports one hold with the remainder and state of another

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A namespace placed a hold under the UUID of a `global` hold, and looked it up meanwhile. The answer had the amount 100 of one, and the remainder 7,000 of the other.

**Cause**, as read. The lookup fell back to the ledger-wide ID. `read_states` then mapped that ID into the namespace, at a newer block.

**Fix.** That of [libraries-1](bug-libraries-1-lookup-returns-another-namespace.md): a lookup resolves each ID once, and reads the state under the same ledger-wide ID.

**Test.** `scopes::lookups_and_cancels_do_not_confuse_own_and_ledger_wide_ids` checks that the fallback is gone. No test repeats the race.
