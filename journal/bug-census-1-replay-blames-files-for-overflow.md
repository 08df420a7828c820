# census-1: A replay blames its files for payments that overflow in every order

Status: fixed

**Found by** the tester `census`, a model. **Promise:** K9.

**How it showed.** Two accounts at 2^63-1 paid each other 1 in one block. `backup replay` submitted nothing, and said that the complete feed lacked an operation.

**Cause.** A block nets its payments, but a replay needs a serial order, and no ceiling can be lifted above 2^63-1.

**Fix.** The error names that cause, as K9 requires. Such rows still cannot be replayed: a client cannot make two payments share a block, and a refusal would be final.

**Tests.** `payments_that_overflow_in_every_order_are_reported_as_such` fails without the fix. The tester's script requires a replay, and so still exits with 1.

**Cost.** None.

**In 0.5.0.** `backup replay` is deleted, and [tails](tails.md) replace it.
