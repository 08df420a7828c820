# seals-12: A resumed cluster confirms payments after its seal if the archive is slow

Status: fixed. Found by the tester `seals`, a model.

**How it showed.** All nodes were paused during a restore, and resumed while each S3 request took 0.6 s. They confirmed up to 8 of 9 payments from money that the successor had spent.

**Cause.** An attempt that was 800 ms old permitted cuts, also the first one after a pause.

**Fix.** After a [standstill](heads-and-seals.md) of 5 s, the leader cuts only once it has written a head.

**Rejected.** Waiting for the attempt's end is not enough, because it fails at once on a leader without the mount. Timing only the leader's own attempts misses a leader that is elected after the pause.

**Cost.** A cluster that stands still for 5 s during an archive outage waits for the archive or for `archive declare-gone`, like a restarted one.

**Tests.** `resumed_cluster_commits_nothing_before_it_has_read_its_seal` and `resumed_cluster_waits_until_the_archive_returns_or_is_declared_gone`.
