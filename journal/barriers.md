# Barriers without a log entry

## Problem

A read without `min_block` waits for a *barrier*, which shows that the sequencer's leader still leads. A barrier was a log entry, so it cost an fsync on
every voter, and a slow disk delayed reads and the renewal of tokens. [At 2,000 reads per second](read-path.md), the nodes used 0.4 to 0.5 cores more than when idle.

## Options

| Option | Verdict |
| --- | --- |
| A lease of the leader | Not built. It needs no message, but a wrong clock or a paused VM would give a stale read. A transfer of the leadership and a recovery do not wait for a lease either. |
| **Heartbeats that a majority answers (Raft's ReadIndex, from raft-rs)** | Chosen. |
| Counting the requesting voter as the second acknowledgement | Not built. It saves four of six messages, but only with three voters, and only for a requester that is one. |

## Why a lost disk does not matter

The earlier objection was that an acknowledgement from memory proves less than one from disk. But an entry that changes nothing needs no durability.
Its commit only showed that a majority of *members* was still in the leader's term, and a heartbeat's response shows the same.

- A member [exists only in one process](voter-recovery.md). A voter that restarts, with any disk, never answers for its former member.
- A recovery fences a majority before the new generation commits anything, and a fenced member answers nothing.

So one member of any answering majority had neither voted for a later leader nor been fenced when the request arrived.
`a_voter_that_lost_its_disk_does_not_confirm_a_deposed_leader` scripts the case.

## Lost heartbeats

A member that gets entries gets no periodic heartbeat, so a lost one would never be repeated under early cuts. The commit of the first entry
that is proposed after the barrier's start therefore ends it too.

## Result

`scripts/benchmark-http.sh --rows rare-read,rare-read-with-min-block`: 2,000 single reads per second. Three alternating runs of 4 s on six reserved cores of a busy machine, without LTO.

| Version | Node cores above idle | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Log entries | 0.22, 0.18, 0.20 | 5.5, 4.9, 5.1 | 13, 11, 12 |
| Heartbeats | 0.19, 0.22, 0.23 | 5.2, 5.4, 5.1 | 26, 16, 17 |
| With `min_block`, which needs no barrier | 0.05 to 0.07 | 3.1 to 3.3 | 7 to 22 |

**I expected the fsync to be the cost, and on this disk it is not.** Both versions send six messages per barrier, and each wakes a network thread and an event loop for a full poll.
The targets of 0.15 cores and 5 ms are missed, and the p99 is no better within this noise. What remains of the gain is that a slow disk delays no read, and that reads no longer grow the sequencer's log.
