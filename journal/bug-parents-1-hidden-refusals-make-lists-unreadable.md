# parents-1: Hidden refusals make a token's list take quadratic time

Status: fixed

**Found by** the tester `parents` of 0.6.0, which is a model. The fix of scopes-8 introduced it, so no release has it.

**How it showed.** With 200,000 refused captures that a token may not read, its list of the hold took 10 to 14 s. Beside five such reads, another token's empty list got 429.

**Cause.** A node knew only the gateway's scope, so the gateway fetched the hidden rows 256 at a time, and kept its memory reservation meanwhile. For each of those queries, the node decoded all the parent's records in the cursor's block.

**Fix.** `ReadSettlements` carries the caller's scope, and the node skips the hidden rows in one pass, as it does for a certificate. The scope of a certificate with read ranges takes precedence, so the field cannot widen it.

**Cost.** A query still decodes each hidden row that it skips. All tokens still share the gateway's budget for lists, in order of arrival. A share per token was not tried.

**Test.** `test_list_costs_little_after_many_hidden_refusals`.
