# Clocks

Decisions use block time, and durations a monotonic clock. This entry has the rule for block time, and every other use of a wall clock.

## The reference

Block time follows the voters' median. With one of three voters down and two clocks that disagree, the *reference* decides: the last median, plus the monotonic time since.
It used to be the last cut's time, counted from when a member applied that cut. So every pause lowered it, and each later cut confirmed the lower value ([clocks-12](bug-clocks-12-halts-accumulate-block-time-lag.md)).
A cut also has the leader's own clock if that is within 1 s, so small backward steps of one clock dragged it along.

| Option | Result |
| --- | --- |
| Never lower the reference | Not built. After a corrected jump of all clocks it stays ahead for good, and then sides with any one clock that is ahead. `corrected_jump_of_all_clocks_does_not_let_one_clock_move_block_time_ahead` guards that. |
| The latest value of the last 10 s | Not built. A disk that stays slow delays every applied cut, and a paused leader still takes old samples for current ones. |
| Bound each message's delay | Chosen. |

- Each Raft message has a lower bound on its recipient's monotonic clock, from the recipient's last message. So it gives an interval for the sender's clocks, as wide as the round trip, including any pause.
- A follower moves its reference into the interval of the leader's. A delayed message has a wide interval, and changes nothing.
- The leader counts a sample as the point of its interval that is nearest to the reference. So a sample can be ahead by at most one round trip.
- The median becomes the reference, and the cut's time does not.
- The nearest real clock within 2 s replaces the reference, so that it cannot drift. Of those within 50 ms, the earliest does.

**Limits.** While a voter is down, a clock that runs slow without steps cannot be told from another that runs fast. Block time follows the slower one, because a late time would persist.
After a restart of all voters there is no reference ([reports-3](bug-reports-3-block-time-stops-beside-down-voter.md)).

## Every use of a wall clock

A model searched the crates and the Python, Go and TypeScript libraries for reads of a wall clock or of a file's time, and for durations in block time. Benchmarks and tests are omitted.

| Use | Clock | Finding |
| --- | --- | --- |
| Holds, period limits, cap windows, closed periods, the audit log | Block time | Right |
| The phase of cuts | The leader's | The delay is monotonic, and bounded whatever the clock does. |
| Conversions between blocks and durations, the leader's controllers, admission probes | Block time | They stopped with block time ([clocks-6](bug-clocks-6-stalled-block-time-removes-memory-bounds.md)). Fixed. |
| The age of the archive's verification, and the scrub's schedule | Block time | They outlast the process, so no monotonic clock fits. While block time stalls, the age does not grow, and the scrub runs at its minimum rate (`known_bug_verification_ages_while_block_time_is_ahead_of_the_clocks`). |
| Which ID filters a replica keeps | Block time | It affects only the speed of the ID check. |
| Expiry of credentials | Block time, and a node's | See [clocks-1](bug-clocks-1-slow-gateway-accepts-expired-token.md) and [clocks-2](bug-clocks-2-fast-node-fails-valid-credentials.md). |
| The import's check | The importer's | See [clocks-9](bug-clocks-9-import-check-uses-client-clock.md). |
| Validity of certificates, their warning and metric | Local | TLS precedes any block time. |
| A restore's base block, and the time in its seal | The operator's | No ledger runs then. It may be an hour behind. |
| Names of restore points, and the alert on their age | Block time, or the writer's during a stall | They select no block of a restore. |
| New UUIDv7 IDs | The caller's | It affects only the speed of the ID check. |
| Times of files and objects, ClickHouse's `now()`, an audit request's content | Their owner's | They detect changes, and are compared only with values of the same clock. |
| HTTP `Date` | Local | Informational |
| Go's `time.Now` for retries | Monotonic | Right |
