# scopes-17: Refusals reveal the balance of an unreadable account

Status: partly fixed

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

**Cost.** None was measured: only a refused payment computes the rank. A payment that fails at both ends can get another reason than from 0.5.0.

**Tests.** `test_refusal_does_not_depend_on_a_hidden_balance`, and `refusal_names_a_debit_first_and_a_limit_of_a_payee_last`.
