# throttle-3: Elections still raise the admission limit

Status: fixed

**Found by** the tester `throttle`, a model. **Promise:** F17.

**How it showed.** Latency spikes cause leadership transfers and a client backlog: in one run of three, the limit rose over fivefold.

**Cause.** [overload-1](bug-overload-1-elections-raise-admission-limit.md) covered a backlog at the election. If one began later in the term, its node got 1.6 even shares of the inherited limit, and the next leader inherited that.

**Fix.** Until a leader's measurement has changed the capacity, a larger share does not exceed the inherited limit, or 1.6 initial limits. Short blocks still raise the limit.

**Tests.** `elections_do_not_raise_the_limit_if_a_backlog_follows_each` in `sequencer/src/admission.rs`.

**Cost.** None is known.

**Without the fix.** The test fails with a limit of 16.8M instead of 1.6M.
