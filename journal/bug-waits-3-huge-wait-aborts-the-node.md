# waits-3: A huge `Prefer: wait` aborts the node

Status: fixed

**Found by** the tester `waits`, a model, in fd292b3b. No release has it.

**How it showed.** A batch with `wait=9223372036854754304`, sent in one particular millisecond of the host's uptime, aborted the process with `overflow when adding duration to instant`.

**Cause.** `parse_deadline` accepted any representable `Instant`. Tokio adds 999,999 ns to a timer's deadline without a check.

**Fix.** The wait is capped at one day. The only other duration of a caller that reaches a gateway's timer is the feed's `wait`, which has a range check.

**Cost.** None.

**Test.** `request::tests::huge_wait_is_capped`. The tester's script no longer aborts the node.
