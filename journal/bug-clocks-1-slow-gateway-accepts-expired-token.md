# clocks-1: A gateway whose clock is behind serves an expired token

Status: fixed

**Found by** a model that tested 0.5.0.

**How it showed.** A gateway's clock was a day behind. It answered an expired token's reads with 200, and its writes with `unknown`.

**Cause.** Gateways and indexers compared an expiry with their own clock, and the command added `--expires-in` to its own.

| Source of the time | Result |
| --- | --- |
| Block time alone | It stops during a halt, so a gateway that starts then would accept what has expired since. |
| A node's clock | One fast node would make every gateway that asks it reject valid tokens. |
| The sequencer revokes expired credentials | Another kind of entry, and it stops during a halt too. |
| **Block time, or else the earlier of a node's clock and the own one** | Chosen. Any one of the three may be wrong. |

**Fix.** The command [asks all nodes](bug-parents-2-command-on-fast-node-extends-expiry.md). Gateways and indexers use `LedgerClock`, which samples a node's status and advances it with the monotonic clock.

**Cost.** While any token has an expiry, a busy gateway requests one status every 10 s, and its first request waits for one.

**Tests.** `test_token_expires_on_time_beside_slow_clocks` and `test_token_expires_on_time_beside_fast_clocks`.
