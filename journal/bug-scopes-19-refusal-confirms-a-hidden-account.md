# scopes-19: The refusal of a capture confirms a guess of a hidden account

Status: fixed

**Found by** the [seeded test of read ranges](isolation-tests.md), which a model wrote.

**How it showed.** A credential captured a hidden leg of another's refund, with a guessed `to`. It got `account_not_permitted` if that leg had paid the guess, and otherwise `exceeds_payment`.
For a hidden capture of its own payment, a right guess got `invalid_payee` instead of `account_not_permitted`. No funds were needed, and nothing was stored.

**Cause.** The permission is checked on the planned legs, so the errors of planning came first.

**Fix.** Under rules 6, both errors become `account_not_permitted` unless the credential may debit the source of every leg of the parent. The same settlements are permitted as before, and a permitted one still gets `exceeds_payment` for its remainder.
Digests cover these reasons, so blocks of earlier rules keep theirs.

**Not hidden.** The payer of a payment can confirm a guessed key of its hidden capture, by `account_not_permitted` instead of `payment_not_found`. The payment's remainder already shows that a capture exists.

**Cost.** A scoped credential that tries to refund a refund to somebody else gets 403 instead of 422.

**Tests.** `refusal_of_a_capture_does_not_depend_on_the_account_of_a_hidden_leg`, and `scope_isolation`.
