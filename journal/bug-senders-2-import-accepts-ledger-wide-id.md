# senders-2: The lookup of an imported `ledger:UUID` returns another caller's payment

Status: fixed

**Found by** the tester `senders`, a model, as a regression of the fix of scopes-12. **Promises:** R5, CR8.

**How it showed.** A namespace imported a payout with the `id` `ledger:UUID`. It was refused, but its lookup returned the committed payment with that UUID.
Also, a credential of `global` that cancelled `ledger:UUID` got `cancelled` for a committed payment.

**Cause.** Lookups resolve the prefix, but the import did not reject it as an own ID. In `global`, the prefix has no meaning, so the cancel used an unrelated ID.

**Fix.** Such a row is invalid in a namespace, unless its `id` is a settlement's key, which no lookup resolves. A cancel of such a text gets 403 in `global` too.

**Cost.** To resume such a row of 0.5.0, or to cancel an own operation of `global` with such a text, use the UUID that the error names.

**Tests.** `ledger_wide_id_is_invalid_as_the_id_of_a_namespaces_row` and `lookups_and_cancels_do_not_confuse_own_and_ledger_wide_ids`.
