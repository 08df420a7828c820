# tokens-1: A loss declaration outlives its outage, and a later recovery omits the replacement

Status: fixed

**Found by** the tester `tokens`, a model, while it tested the fix of leaders-5, which made it more likely. **Promises:** B2, F2, E4.

**How it showed.** One of five voters was declared lost and replaced, while another held the declaration and was partitioned. In a second outage, one voter returned empty and one with an old disk.
Recovery did not wait for the replacement, which alone had a confirmed mint and a revocation. Both were lost, in three of three runs.

**Cause.** A node dropped its declarations only when it followed a leader again, or after an hour.

**Fix.** A declaration records the end of the newest log. It ends when any status shows a later committed position. A node reports its declarations only while it has current statuses
of a majority of the voters with logs, or of all voters that it has not declared lost.

**Tests.** `declaration_of_an_isolated_node_ends_with_its_outage` fails without the fix. A first version isolated the node only after it had heard the new leader, and passed without it.
With the tester's script, recovery now waits for the replacement.

**Cost.** A declaration has no effect while its node reaches too few voters, and an old majority can end it early. The operator then repeats the command.

**Limit,** from reading the code. A restarted node may report an earlier committed position than it had seen. If the outage ended without a recovery, a declaration can then still last its hour.
