# clocks-10: One wrong clock and a past S3 outage end the backup

Status: fixed

**Found by** the tester `clocks`, a model, on 0.5.0.

**How it showed.** S3 rejected only the leader, whose clock was 20 minutes ahead. After an outage of 35 s, the other nodes uploaded history and tails again, but a restore lacked everything since the outage.

**Cause.** Tails leave blocks older than 30 s to the history objects. A restore reads those only through a restore point, and only the leader wrote points.

**Fix.** A leader without the archive hands over to a voter that has it. That does not help if no voter has it, or if only the points fail. So every other node also lists the points every 10 s,
and writes one if the newest lacks what was archived at its previous listing. Tails without a limit on their backlog were rejected, because they would upload a long outage twice, and the newest blocks last.

**Cost.** One listing per node and 10 s.

**Test.** `follower_writes_an_overdue_point_that_joins_history_and_tails`.
