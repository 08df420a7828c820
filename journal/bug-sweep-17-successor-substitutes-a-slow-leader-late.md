# sweep-17: A slow leader's successor substitutes it only after 2 s

Status: open

**Found by** the simulator, run by a model.

**How it shows.** In the seeds 6078665 and 6078974, the leader becomes about 310 times slower, and transfers the leadership after half a second. Its successor changes the substitutes 2 s later.
One call takes 2.35 s against a limit of 2.02 s, and 2.45 s against 2.4 s. Both seeds also fail at `069100bb`.

**Cause.** Not traced beyond that. No fix was tried.

**Test.** None. It showed in two of 34,000 seeds, so a test would depend on its seed.
