# The testers' scripts on the fixed code

The tester `runner`, a model, listed 166 scripts, variants and replacements for the bugs of 0.3.0. On be566a7, 159 showed their bug. The others are known-14 and six variants.
The scripts of known-2, losses-4 and operator-9 assume what their fixes removed. They, and six whose trigger no longer arrives, have replacements, which the tester `versions`, a model, reviewed.

The scripts of losses and of halts ran three times, and the others once. All ran at `f24ba01`, and all but those of halts again at `303741f`, which differs only in `backup replay`.
They shared 32 cores with other work, at a load average of up to 160. Of the 161 current entries, all passed but these:

| Entry | Passed | Remark |
| --- | --- | --- |
| known-16 | 0 of 3 | Open |
| known-19 | 2 of 3 | Open |
| known-14 | 1 of 3 | The runs shared one disk, and had gaps of 4.6, 6.4 and 1.0 s. One at a time, at a raised priority, `63500c7` had 0.8, 1.2 and 0.7 s. |
| known-15 | 0 of 3 | At a raised priority, `63500c7` passed three of three. |
| The replacement of leads-1 | 4 of 6 | Its verdict was wrong, as follows. |

known-18 passed three of three, but its test once committed 66% of the load against a limit of 70%, on busy cores. So did two of six earlier runs of the script, with 57% and 69%.
In three runs of the CI on busy cores, the tests of 12 saturated nodes and of constant memory each exceeded their memory bound twice. In the latter, memory rose by 13% and 16%, and then stayed there.

## The verdict on leads-1

The replacement called a deletion early if the follower had not *applied* the last confirmed block. A move waits for blocks that are logged and synced without a gap. No mint was lost in either failing run.

A second version erased both other replicas. The reviewer `verdict`, a model, found it too weak, because a kill keeps the page cache. It traced the follower's fsyncs instead, and parsed its log as of the move's end.
With that as the verdict, `303741f` passes six of six runs: the log was synced through 7 blocks after the last confirmed one, also in two runs that the first verdict would have failed.
be566a7 had synced block 29 of 74; two further runs of it failed in their setup. The executor's disk is not checked.

## Other checks of the final code

| Check | Result |
| --- | --- |
| Records of clients' requests, by the tester `orders`, a model | At `f85c3cf`: 20 runs, 423,947 requests and 460 faults. At `303741f`: 5 runs, 123,753 requests and 116 faults. No violation. They omit failover times, capacity, divergence, upgrades and most operator commands. |
| Loaded upgrades of be13440, e72dacc and be566a7, the last also after SIGKILL of all nodes | All four keep every outcome. |
| The examples in the manual of be566a7 | 51 pass, and 17 cannot run on one machine or only install. Of 74 compared outputs, two differ as the upgrade steps say. |
| Simulator seeds, at `f24ba01` | Of 200,000, and 100,000 with `--archive-loss`, three exceed a latency limit: [sweep-3](bug-sweep-3-new-digests-postpone-the-resend.md) and [sweep-4](bug-sweep-4-slow-leader-beside-a-follower.md). None loses data or answers wrongly. |
