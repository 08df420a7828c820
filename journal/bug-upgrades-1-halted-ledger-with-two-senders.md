# upgrades-1: A halted ledger does not resume if two credentials sent its deferred payments

Status: fixed

**Found by** the tester `upgrades`, a model, before the release of 0.6.0.

**How it showed.** Two tokens sent the same captures in one block, and 0.5.0 stopped with 40 of them deferred in a [checkpoint without actors](bug-history-1-checkpoint-drops-deferred-actors.md).
After the upgrade nothing committed, although every log was complete.

**Cause.** The recovery from the log left an ID with several senders to the search, which solves about 15 payments of two credentials.

**Fix.** It takes the actor of the index that the block admitted: the first that is neither skipped nor a cancel. The committed digest still verifies the result.

**Cost.** None.

**Test.** `id_with_several_senders_in_one_block_gets_the_actor_of_its_admitted_index`. It replaces `id_with_two_senders_in_one_block_stays_lost`, which required the bug.
