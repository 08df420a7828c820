# One wire protocol, and state encoded by name

**Problem.** 0.4.0 accepted wire versions 2 to 4, and encoded the sequencer's state, entries and messages by position. So no struct could gain a field, and new ones were hidden:
the replay lock in certificate names that start with NUL, a capability as 2^34 s added to a timestamp, the ancestry in a Raft message's `context`,
a sequence number in an undefined protobuf field, and "no indexer" as the address `none`. Recovery and `node add` decided on the text of error messages.

**Decision.** 0.5.0 accepts only version 5, which costs one full stop. Each hidden value is now a field, and recovery has the enum `RecoveryBlocker`.

## What is encoded by name

| Attempt | Result |
| --- | --- |
| Everything but the per-shard lists | With 999 nodes that all ask for the current block, the leader cut 15 blocks in 4 s, against the test's bound of 16. |
| Reports by position, with one part by name | 17 blocks. But the scenarios with slow links got worse; see below. |
| Also Raft envelopes and pushes by position (chosen) | Entries, snapshots and routes inside them are still encoded by name. |

Seeds 0 to 5 of three load scenarios:

| Encoding | Congestion of rounds ends | Congestion of entries ends | Decided share of the capacity at twice that load |
| --- | --- | --- | --- |
| 0.4.0 | 3 of 6 | 5 of 6 | 1.00 to 1.05 |
| Only reports by position (5d8d2f64) | 0 of 6 | 5 of 6 | 0.85 to 1.04 |
| Chosen, with routes still by position | 2 of 6 | 5 of 6 | 0.89 to 1.05 |

The first two scenarios divide the bandwidth by 4, so a control byte weighs four times as much as on real links. In the third, the names cost a few microseconds per frame.
That they move the throughput by 15% in single seeds shows how sensitive the admission controllers are. Six seeds do not separate the last row from the first.

## Released files

`sequencer/src/released` has frozen copies of the stored types. It decodes one, and encodes it by name, which gives the current type with defaults for newer fields.
The reader of format 1 had used current types for nested values, so a new field in any of them would have broken it.

Entries cannot be converted one by one without state. Whether `SetReplayLock` raised every epoch depends on the lock's holder, and later cuts assert those epochs.
So the converter tracks the lock while the log is replayed.

**A locked ledger.** Refusing in each node's sequencer was not enough. Only voters store the lock, so all other nodes would have rewritten their directories, which 0.4.0 then refuses.
In a cluster with many more nodes than voters, neither release could have started. So those nodes of a restored ledger first wait until any node accepts protocol 5.
A former voter's log can end inside a replay that has finished since. It is discarded, as on a node that never voted.

A voter that missed the whole lock, or a node on an empty directory, released the waiting nodes. [0.6.0 waits for a majority of the voters](bug-migration-8-locked-ledger-starts-with-no-release.md).

## Fixtures

The chain that made 0.1.0 defer payments deferred none in later releases, which grant in the order of the shards' reversed bits. With that order, each fixture has 20.
One fixture of 0.2.0 failed with phantom outcomes, because `bench` had been killed before it recorded its last replies. The script now kills it 1 s after the nodes.
