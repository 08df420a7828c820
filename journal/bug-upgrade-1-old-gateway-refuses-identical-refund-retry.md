# upgrade-1: During an upgrade, an identical retry of a committed refund gets `id_conflict`

Status: fixed

**Found by** the tester `record`, a model acting as a tester. **Promise:** U5, S4.

**How it showed.** An upgraded node committed a refund of 8 legs in descending order, and a gateway of 0.3.0 refused its retry. No release has it: the fix of clients-10 caused it.

**Cause.** That fix stored the hash of the sorted portions if there were more than seven, and 0.3.0 hashes the caller's order.

**Fix.** The stored hash is always that of the caller's order. A repeat of more than seven portions in another order counts as one if it plans exactly the stored legs from the remainders before that settlement.

**Tests.** `refund_of_many_legs_stores_the_hash_of_the_callers_order`. The script passes.

**Cost.** Above seven portions, stating a leg's whole remainder and omitting its amount are the same request.

**Without the fix.** The test fails if the portions are sorted.
