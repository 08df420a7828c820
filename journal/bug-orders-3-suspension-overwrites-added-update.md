# orders-3: The end of a suspension overwrites an update that a repeat has added

Status: fixed

**Found by** the tester `orders`, a model. **Promise:** K9.

**How it showed.** A replay was killed in a suspension. Its repeat had a further file with an earlier ceiling, and ended with the ceiling from before that update.

**Cause.** The lock's hash covered only payments.

**Fix.** It also covers the updates, except those of suspensions.

**Tests.** `repeat_during_a_suspension_cannot_add_an_update` fails without the fix. The tester's script passes, in one run.

**Cost.** None.
