# clocks-5: Repeating a settlement key reveals the amount of a hidden payment

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A token in `global` that could read neither account repeated another caller's capture, void or refund, with its key and an empty body. It got the amount, the settlement's ID and the block. With another body, `id_conflict` showed that the key existed.

**Cause.** A settlement's accounts are checked when it is planned, and a stored ID was answered before that.

**Fix.** The filter of [scopes-13](bug-scopes-13-cancel-reveals-hidden-outcome.md) checks the scope against the stored parent state. A caller that may neither read nor make the stored settlement gets the refusal that an unused key would get.
The keys of releases 0.3.0 and 0.4.0 get the same check, which has no test of its own. A repeat within one block had it since [clocks-4](bug-clocks-4-settlement-inherits-another-callers-denial.md).

**Cost.** One copy of the record for each such repeat.

**Tests.** `test_repeated_settlement_key_reveals_no_hidden_amount`, and `forbidden_settlement_gets_the_same_refusal_before_and_after_its_key_is_used`.
