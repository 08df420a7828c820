# rules-3, rules-4, rules-5: After an upgrade with one node down, blocks have the old rules

Status: fixed

**Found by** the tester `rules`, a model. **Promises:** B7, F1, F2, PL1, PL3, PL5.

**How it showed.** Six nodes of 0.4.0 were upgraded to 0.5.0, and the non-voter stayed down.

| Bug | Request | Result |
| --- | --- | --- |
| rules-3 | A daily count limit, and 30 debits that exceed the balance | All replicas of the shard exited with `a renewal exceeds its reservation`, at every start. |
| rules-4 | A count limit of 10, and 1,000 debits | All committed, and the usage was 6. |
| rules-5 | A batch with a refund | The refund and the transfers of its shard stayed `unknown`. |

**Cause.** The leader raised the rules version only once every node had reported support for it, which was left over from rolling upgrades. Nodes accepted count limits meanwhile.
Rules before version 5 count each demand as 1. A partial release and a renewal of one demand then took 2. Holds and settlements were rejected with their whole batch.

**Fix.** The peer protocol already excludes older nodes. So a leader proposes its newest rules before its first cut, and reports no longer name a version.
Holds and settlements still wait until the deferred operations of 0.4.0 are decided, which takes five blocks. Its uncut entries need no wait: each restart raises the epoch, which closes their streams.

Blocks that 0.5.0 cut under rules 1 to 4 execute with its inexact counts, which now saturate at 0 and at the limit. Saturation acts only where 0.5.0 stopped, so the outcomes that it sent before that step remain.

**Wrong guesses.**
- The faster executor, which came after 0.5.0, counted exactly under all rules. That ended the halt, but would have refused 990 of the payments that rules-4 had confirmed, if their block was above the watermark.
- Saturation at 0 was not enough. In 1 of 400 random ledgers a count then rose above its limit.

**Tests.** A comparison ran 400 random ledgers with count limits per rules version on the executor of 0.5.0 and on this one. All 13,520 blocks that 0.5.0 finished have equal results and effects, and the 587 that stopped it finish.
`blocks_with_count_limits_have_the_released_effects` and `blocks_with_count_limits_that_stop_the_release_finish` keep 64 of those ledgers.
`first_payment_after_an_upgrade_has_the_latest_rules_while_a_node_stays_down` and `rules_rise_while_a_node_stays_down_under_the_load_of_an_older_client` cover the leader.
The simulator's upgrades are now full stops after which a minority stays down. With the former wait as a planted bug, they find rules-3 (`rules_that_wait_for_every_node_let_a_count_limit_stop_a_shard`).

**Cost.** New rules always need a full stop. The count of a day on which rules-4 struck stays too low until midnight.
