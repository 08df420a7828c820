# stress-1: One node's restart stops the commits of the two healthy nodes

Status: fixed

**Found by** the tester `stress`, a model acting as a tester. **Promise:** F1, F2, F17.

**How it shows.** A node restarts under load, on links with limited bandwidth: its catch-up stops the commits of the healthy nodes.

**Cause.** The restarted node kept 8 MiB of blocks requested, and asked the other sibling after 1 s while the first answer was still queued. The copies filled both
siblings' queues, entries missed their timeouts, and the loop of [stress-5](bug-stress-5-burst-leaves-permanent-congestion.md) sustained the congestion.

**Fix.** It uses the link backlog of that fix.

- Blocks and snapshot chunks are loaded only while the link's window has room, oldest request first. One answer at a time may exceed it, so entries cannot starve a catch-up.
- A repeated request for entries, blocks or a chunk is ignored while its answer is queued.
- A request that times out goes to the same sibling again, up to eight times, while that sibling delivers answers for other shards.

**Cost.** A sibling that serves other shards but silently ignores one delays that shard by up to 9 s instead of 1 s.

**Test.** `restarted_node_catches_up_with_the_spare_bandwidth`. Without the backlog reports, the node has not recovered after 40 s.

**Script.** be566a7 committed 14% of the offered rate, and no node was ready. The fix committed 99%, and the node served 20 s after its restart.
