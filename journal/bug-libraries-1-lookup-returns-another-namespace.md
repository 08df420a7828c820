# libraries-1: A lookup returns another caller's payment

Status: fixed

**Found by** the tester `libraries`, a model, in 0.5.0.

**How it showed.** In a namespace, Python's `get_payment("order-1")` returned the committed `order-1` of a `global` credential, although the caller had never used that ID.

**Cause.** The gateway took a UUID that the namespace lacked for a ledger-wide ID, and Python sent each text as its UUID. Equal `derive_id` values had the same effect in every library, and in `payment get`.

**Fix.** A lookup resolves each ID once, without reading the ledger: `ledger:UUID` is ledger-wide, and so is a UUID of a namespace or a settlement. Any other is the caller's own. A hold's state is read under the same ledger-wide ID. Python sends the caller's text, in requests of at most 1 MB.

**Not enough.** With only Python changed, as the report suggested, the test failed for all four libraries at the `derive_id` value.

**Rust.** `read_settlements` and `read_states` kept the fallback at first, on the guess that an import's check needed it. It did not: the import submits without one.
The [seeded test of namespaces](isolation-tests.md) failed on it at step 91. They now map IDs like a submission. `read_settlement_page` and `read_ledger_states` take ledger-wide IDs.

**Tests.** `test_lookup_of_an_unused_id_does_not_find_another_namespace` in the conformance suite, and `scopes::lookups_and_cancels_do_not_confuse_own_and_ledger_wide_ids` in the `cluster` test.

**Cost.** A credential with a namespace must spell an operation of `global` as `ledger:UUID` in lookups too. A lookup of a missing UUID saves one query.
