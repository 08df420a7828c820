# scopes-17: Refusals reveal the balance of an unreadable account

Status: open for funded payments, for which no order of refusals is a fix

**Found by** a model that tested 0.5.0.

**How it showed.** A token without funds or read access sent transfers of 2^63 - 1 minus a guess. They were `ceiling_exceeded` if the payee's balance was above the guess, and otherwise `insufficient_funds`. Eight batches gave an exact balance, and no money moved.
The room under a ceiling or a period cap leaked in the same way.

**Cause.** A refusal named the failing key of the lowest account, so a payee's limit could precede the payer's lack of funds.

**Fix.** Under rules 6, a refusal names a failing debit first. Next is a payee that refuses every amount: one that is missing, frozen, or of another asset. A payee's limit is last.
So a probe needs the funds, and a second leg to a missing or frozen account makes every probe get the same refusal. Blocks of earlier rules keep their order.

| Option, compared by reasoning | Problem |
| --- | --- |
| Filter the reason in the reply | The caller can also read the record, and every reason that replaces it would be false. |
| The new order only for credentials with ranges | The import's check and the history checker would need each operation's scope. |

**What a funded payment still shows.** Its outcome says whether the amount fitted the payee's limits. A caller that knows a second payee at its limit learns that without paying, for amounts up to its own funds.

**Why no order closes that.** The API promises that a refusal names an account that refuses the payment, with that account's reason. Take two unreadable payees A and B, and a funded payment with a leg to each.
If only A refuses, the answer is A, and if only B refuses, it is B. If both refuse, any rule, also a random one or one that knows the scope, answers one of them at least sometimes: say A.
Then a caller that knows an amount which B refuses tells "both refuse" from "only B refuses", and so learns whether its other amount fits A. A single-leg refusal gives it such an amount for free.

| Remaining option, compared by reasoning | Problem |
| --- | --- |
| Omit `account` for an unreadable payee | The reason still differs if the two payees have different kinds of limit. |
| Omit it, and give all such payments one new reason | It closes the leak. But a scoped checkout with a fee leg would no longer get the documented `ceiling_exceeded` or `period_cap_exceeded`, so programs for 0.5.0 would break. The refused payee's own feed would also have to lose the refusal. |

`--credit-accounts` bounds the accounts that a credential can probe.

**Cost.** None was measured: only a refused payment computes the rank. A payment that fails at both ends can get another reason than from 0.5.0.

**Tests.** `test_refusal_does_not_depend_on_a_hidden_balance`, and `refusal_names_a_debit_first_and_a_limit_of_a_payee_last`. The expected failure is `test_refusal_by_two_payees_does_not_depend_on_a_hidden_balance`.
