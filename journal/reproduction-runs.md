# The testers' scripts on the fixed code

The tester `runner`, a model, listed 166 scripts, variants and replacements for the bugs of 0.3.0. On be566a7, 159 showed their bug. The others are known-14 and six variants.
Three obsolete scripts, and six whose trigger no longer arrives, have replacements, which the tester `versions`, a model, reviewed.

At `40712f4`, the 161 current entries ran beside the CI, at a load average of up to 200 on 32 cores. Those of losses and halts ran three times. All passed but these:

| Entry | Passed | Remark |
| --- | --- | --- |
| known-16 | 0 of 3 | Open |
| known-19 | 1 of 3 | Open |
| The replacement of replication-1 | 2 of 3 | [runner-1](bug-runner-1-follower-lowers-admission-limit.md) |
| The replacement of operator-5 | 1 of 3 | [runner-2](bug-runner-2-outvoted-node-keeps-running.md) |
| known-14 | 0 of 3 | The three runs shared one disk, and had gaps of 4.6 to 6.5 s. One at a time, at a raised priority, `63500c7` had 0.8, 1.2 and 0.7 s. |
| known-15 | 0 of 3 | The node was still copying snapshots after 60 s. At a raised priority, `63500c7` passed three of three. |
| known-18 | 2 of 3 | One run committed 69% of the offered rate, against a limit of 70%. At a raised priority, beside the CI, `63500c7` had 57%, 109% and 94%. |
