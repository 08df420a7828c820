# lead-7: A ledger of 0.3.0 that was stopped within `backup replay` keeps its lifted limits

Status: open. No fix is possible.

**Found by** a model that read the code, and shown on real processes by the tester `release` of 0.6.0, a model.

**How it shows.** `backup replay` of 0.3.0 lifted an account's limits, replayed outcomes, and put the limits back. If it was killed in between, an upgrade or a restore keeps a floor of -2^63, without a warning. A ledger of 0.4.0 recorded its replay, and is refused.

**Why no fix exists.** 0.3.0 lifted limits with ordinary updates, and recorded no replay. Its history equals that of an operator who has set the same limits on purpose, which an upgrade must keep. The upgrade steps therefore ask for a check of the limits.

**Test.** None. No assertion can hold for both ledgers.
