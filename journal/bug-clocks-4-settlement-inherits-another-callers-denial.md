# clocks-4: A permitted settlement gets another credential's denial

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** Two tokens of one namespace sent the same capture in one block. If the one without a right came first, the merchant got `payment_not_found` for its own hold, in 20 of 20 attempts.

**Cause.** Deduplication executes an ID's first request, and copies its result to the repeats. A denial depends on the actor.

**Fix.** From rules 6 on, the requests of one settlement ID from several actors are each checked against their own scope when the block is staged. The first permitted one executes, and a denied one gets
its own denial, also behind a permitted one. Letting the merchant's request wait a block would not do, because the other token can come first in every block.
A deferred request is never replaced, because its result reaches its callers by ID.

**Cost.** One pass over a block's repeats, and a copy of its settlements' positions.

**Test.** `denied_request_neither_answers_nor_delays_a_permitted_one_with_its_key`.
