# edges-6: While one node is down, moves in another row stop all commits until the last has switched

Status: fixed

**Found by** the tester `edges`, a model acting as a tester. **Promise:** F1, F12.

**How it showed.** With node 3 stopped, `node add --row 0` paused commits for 4 s with 60 shards, and for 16 s with 240. be566a7 has it too.

**Cause.** Without a spare replica, a switched destination holds the watermark until it has the later blocks. The next destination then counted as caught up at once, because the watermark stood still. So some shard was always freshly switched.

**Fix.** After a switch, further ones wait until the watermark has risen, for at most 2 s.

**Rejected.** Waiting without a bound: a shard whose source has a full disk can need its switch to regain a majority, and the watermark waits for that shard.

**Tests.** `switches_wait_for_a_stalled_watermark_but_not_for_good`. The script passes.

**Cost.** A switch can wait one block longer.

**Without the fix.** The test fails with 8 switches.
