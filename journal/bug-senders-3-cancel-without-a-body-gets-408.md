# senders-3: Over HTTP/2, a cancel without a body gets 408

Status: fixed. No release had it.

**Found by** a model that attacked the fix of [libraries-11](bug-libraries-11-aborted-partial-refund-refunds-everything.md).

**Cause.** That fix demanded complete JSON on every route. A cancel reads its body only for the memory permit.

**Fix.** A cancel skips the check.

**Test.** `cancel_needs_neither_a_body_nor_its_length`.
