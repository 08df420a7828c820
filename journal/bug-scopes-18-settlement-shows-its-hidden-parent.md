# scopes-18: A settlement's record has details of its hidden parent

Status: fixed

**Found by** the [seeded test of read ranges](isolation-tests.md), which a model wrote.

**How it showed.** A certificate could read only the fee leg of a capture. Its binary lookups and exports had the hidden parent's `code` and `reference`, although the capture set its own.
Further seeds showed a hidden payee too. Account 12 had paid a hidden account, which captured that money to another. A visible settlement of that capture had this second account in its parent's state.
HTTP answers and the commands print neither.

**Cause.** A record has its parent's state. The filter left both values in it, and kept a leg for a reader of its payer. The payer of a capture's first leg need not be one of that leg's accounts.

**Fix.** The state has the settlement's own `code` and `reference`. A reader of the payer gets such a leg only if the settlement pays it back.

**Cost.** None was measured: only a filtered record takes these steps.

**Tests.** `record_of_a_settlement_has_no_hidden_detail_of_its_parent`, and `scope_isolation`.
