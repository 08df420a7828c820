# A budget from the leader

[One window per node](one-controller.md) has replaced this design.

It replaced the [per-node budgets and client windows](overload.md). Figures are single runs on 16 one-core VMs with 40M
accounts, in steps of 10 to 15 s. The hosts slowed down during the work: the first release held 4M/s at first, and
3.4M/s later. So only runs on adjacent new ledgers compare, and those are marked.

## Attempts

| Controller | Committed at 4M/s offered | What the trace showed |
| --- | --- | --- |
| A limit per node: highest cost / median service time, median of 3 blocks | 3.96M, then 3.47M | The two values came from different nodes and blocks. The limit rose to four times the capacity. |
| The mean cost of the limited nodes, medians of 5 blocks | 3.10M | An oscillation of 2 s. Feedback is four blocks late, and service time grows faster than cost, because accepting the next block competes for the core. |
| The same, with a time constant of 1.4 s | 3.00M | Clients had moved to a few nodes. Those were at their limit while executors were idle. |
| A damped budget for the cluster, divided by demand in each block | 3.08M (compare) | One node took up to three shares, slowed its row, and lost its callers to the next. 1.06 sends per payment. |
| The same, aiming for a backlog of 700 ms instead of 400 ms | 2.85M (compare) | A longer queue does not help, so the loss was not idle time. |
| **The budget suits the slowest row, and a node takes at most 1.6 shares** | **3.57M** (compare) | 1.016 sends per payment |
| The first release | 3.41M (compare) | |

The last step came from the load model, which ran nine settings on three workloads in a minute. On 16 unequal nodes with
twice the `contended` capacity, either change alone raised 1.00M/s to 1.42M/s. Only the slowest row cut the resends.

Damping made a cold start slow: a simulator seed with 8.7 s blocks timed out, and `bursts` needed 6 s to recover from a
budget that an earlier overload had lowered. The budget now rises at once to a third of the newest block's rate.

With one flush slot 10 ms before the deadline, 150 clients missed cuts: p99 was 528 ms at 2M/s. At 60 ms, 200 clients had 356 ms
(on other VMs).

## 500 clients

With generators that were not saturated, 500 clients held 1.6M/s with cores 41% idle, and collapsed at 2M/s. So the steady cost
of frames was not the limit. After one slow block every client connected to every node (631 connections per node instead of 167),
frames and the tunnel took 67% of each core, and a lower admission limit removed none of them.

| Change | 2M/s offered | 2.5M/s offered |
| --- | --- | --- |
| None | about 0.8M/s committed | 0.79M/s, 16M `unknown` |
| A node with over 1,000 frames per second has its callers skip intervals; they probe rarely and retry in their slots | 1.82M/s from a cold start; 1.96M/s with a p99 of 655 ms after a step of 1M/s | 2.01M/s |
| The same only while blocks are slow, and otherwise from 2,000 frames per second | 1.95M/s after a step of 1M/s; p99 350 to 560 ms for 11 s, then up to 1,737 ms | |

The collapse is gone, and the latency target is still missed. The last row also has other changes, and another hour's hosts.

## A proportional term outside the filter (rejected)

A trace of an overload showed block latency swinging between 100 and 750 ms with a period of 6 s. That is what the latency term
does behind both the four blocks of delay and the filter of 1.4 s. I applied it after the filter, and tried a window of six shares.

| Decided per second at about twice the capacity | Today | Unfiltered term | Six shares | Both |
| --- | --- | --- | --- | --- |
| Model, `peak`, mean of six seeds | 5.09M | 5.16M | 5.11M | 5.04M |
| Model, `contended` | 2.00M | 2.04M | 1.99M | 2.02M |
| VMs, `peak`, single runs of 11 s | 3.23M | 3.19M, 3.10M | | 3.43M |

None is beyond noise. The next trace showed the larger effect: the rows of five nodes fall behind the row of six, clients move to the
latter, and its nodes accept everything while ten others accept nothing. Next: clients should not leave a row that is only as
late as the admission limit allows.

## Timing rules

| Rule | Without it |
| --- | --- |
| `admission_time_constant` | The oscillation above |
| `saturated_block_latency` | Executors idle between blocks; `overload_settles_at_capacity_from_any_limit` |
| `shared_block_latency` | Steady traffic waits behind a greedy credential's blocks; `blocks_stay_short_while_only_one_of_two_credentials_is_limited` |
| `credit_lifetime` | An idle client spends an old, large credit at once; `expired_credit_admits_no_burst` |
| The flush period | The collapse of 500 clients; `flush_period_divides_the_frames_and_loses_no_operation` |
| `control_period` | No scenario isolates it yet |
| `max_serving_lag`, `max_trailing_duration`, `recovering_duration`, `feed_timeout` | Unchanged; see [catch-up](catch-up.md) and [client-failover](client-failover.md) |

The client's probe timers, the bypass timeout and the leader's commit timer are still separate detectors, outside `Timing`.

## A falling limit rejected callers that kept to their credits

`peak_overload_keeps_the_capacity` had a p99 of 654 ms after holds were added. Plain payments got no new round, and only a demand
of several deltas grew, by its count. The steady p99 was 350 to 380 ms in all 8 seeds, so the miss came from the start.

The credential that created the accounts counts as active for `credit_lifetime`. So in the first second, the budget alternated between
0.6 and 1.1 times the capacity. Callers still spent their older credits, the backstop compared their debt with the halved share, and it
rejected 352 batches. An empty block and a burst followed, whose backlog lasted into the measurement.

| Version, 6 seeds | Highest p99 of second 3 | Of second 4, the first that the test measures |
| --- | --- | --- |
| Unchanged | 807 ms | 705 ms |
| The debt is compared with the largest share of the credit lifetime | 487 ms | 394 ms |
| **The same, and a period covers the larger of its credit and the preceding one** | 487 ms | 376 ms |
| Only a credential with demand in the last two periods is active | 370 ms | 364 ms |

The last one was rejected, because a credential with two payments per second would lose `shared_block_latency` between them.
The cost of the fix: after the limit falls, a caller that ignores its credit is rejected up to five periods later. The window's bound is unchanged.

## Open

- **A halt of 10 s** at 2M/s took 39 s to drain, at about 2.6M/s. Not traced.
- **`contended` at twice its capacity**, with account limits sized for the capacity, decides 71% of it on six nodes of the load
  model, with 1.10 sends per payment.
- A gateway is one credential, so a [greedy token](gateway.md) does not select the shared latency.
