# heads-6: With long blocks, a cluster that was paused during a restore commits after its seal

Status: fixed. Found by the tester `heads`, a model.

**How it showed.** With `block_interval = "10s"`, all nodes were paused just after a cut, for the 10.6 s of a restore. Two followers resumed, and their archive requests hung. Both ledgers spent the same 100 units.

**Cause.** The fix of [seals-12](bug-seals-12-resumed-cluster-commits-after-its-seal.md) let a new leader infer a standstill from the last cut's time, less one block interval. So it missed pauses of up to 15 s.

**Fix.** Every node measures the gaps between the leader's pushes with its monotonic clock. After a gap of 5 s, and after its start, it would lead only with a new head, until a barrier or a cut confirms a later time.

**Rejected.** Only the age of the last push: a resumed follower reads old pushes, and the resumed leader can push once more before it fails. A gap that only a head clears: a follower that was paused alone would halt the ledger in a later archive outage.

**Cost.** A member requests a barrier after its start and after each gap. If it becomes the leader before the answer, during an archive outage, the ledger waits for the archive.

**Tests.** `new_leader_detects_a_pause_with_the_longest_block_interval`, and for the second rejected design `paused_or_restarted_followers_lead_in_an_archive_outage`.
