# relays-2: One token's unread replies blocked the large lookups of all others

Status: fixed

**Found by** the tester `relays` of 0.6.0, a model.

**How it showed.** A token left 22 lookups of 10,000 accounts unread. Another token's 40 lookups all got 429.

**Cause.** Pages took a token's share of the memory for replies, but lists did not.

**Fix.** Lists take it too.

**Test.** `unread_lists_of_one_token_leave_memory_for_another`.
