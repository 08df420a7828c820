# clocks-3: The audit log takes its times from the leader's clock alone

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Only the leader's clock was 400 days ahead while a token was revoked. The block had the correct time, but the permanent audit record is dated 400 days later.

**Cause.** The leader dates a command with `context.unix_micros`, whereas cuts use `MemberClocks::estimate_unix_micros`.

**Fix.** The leader dates a command by the voters' estimate, as it does a cut.

**Test.** `test_audit_log_ignores_a_wrong_clock_of_the_leader`, which fails without the fix.
