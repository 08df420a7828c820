# production-2: A rolling restart at 60% of the capacity delays payments by seconds

Status: partly fixed

**Found by** a model that tested 0.4.0 under load.

**How it showed.** Three one-core nodes are restarted in turn, each once `status` is `healthy`. The worst p99 was 2 to 7 s, and 5.9 s on 0.5.0. No payment became `unknown`.
With [one window per node](one-controller.md), it was still 2.4 and 4.6 s, with gaps of 1.2 s.

**Cause.** `status` is `healthy` while the restarted node still follows. The next stop then left one executor, and the follower resumed only when the leader substituted the stopped node.
That node reported again after 0.4 s, so it never counted as silent, and it counted as slow only 1 s later. The watermark stood for 1.4 s, and the next restart came before that backlog had drained.

**Fix.** A stopping node reports at once that it will write no more, as one with a full disk does. The leader's next cut substitutes it, and so returns a follower that the majority needs.

**Test.** `stopping_node_is_substituted_within_two_cuts`, which fails without the fix. The tester's script passed twice, with a worst p99 of 0.95 and 1.5 s, and gaps of 0.66 and 0.48 s.
That build also had the [limit on transfers](catch-up.md#sources-that-yield-to-their-own-blocks), whose share of the gain was not separated.

**Cost.** A restart that takes under a second now also makes the node follow for 2 s. A node that is killed beside a follower still causes the gap.
