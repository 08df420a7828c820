# Restarting sequencer voters

## Problem

A voter cannot tell that its disk was rolled back, and an emptied disk looks like a first start. Raft
assumes neither happens. A voter that forgot an entry can elect a leader that lacks it, and raft-rs
panics on the first heartbeat to such a follower. The sequencer must still survive a power loss of every
machine with a minority of disks empty, old or corrupt.

## Options

| Option | Result |
| --- | --- |
| Resume under the old Raft ID | Kept as the planted bug `restarted_voter_votes_at_once`. 408 of 1,000 seeds fail: 348 with the raft-rs panic, 9 with a fork, 17 with an old state or a stale read, 34 otherwise. |
| After a total restart, recover from any majority | Loses a cut that only the rolled-back voter and an absent one had. `a_majority_does_not_recover_without_the_only_intact_copy` scripts the case. |
| Remove the old ID, then add the new one | Not built. It passes through 2 or 4 voters, and with 2, losing one blocks recovery. |
| Fence with Raft terms and resume the old group | Not built. Terms and votes would need an fsync, and that is exactly what a rollback undoes. |
| **A member lives in one process; recovery starts a new group** | Chosen. |

## Design

A Raft member is bound to a boot nonce and exists only in memory. Terms and votes are therefore never
written, and an election needs no fsync. The log on disk serves only recovery.

**With a quorum**, a restarted voter gets a new ID, joins as a learner, and replaces its old ID through
joint consensus. The number of voters stays odd, and no row ever has a majority. The same steps replace
a voter that has been down, or has had a full disk, for 10 s.

**Without a quorum**, recovery is one round of Paxos that starts a new *generation* of the group:

1. Nodes without a leader probe the voters. Probes change nothing, so a pause or a partition that heals
   ends in an ordinary election.
2. When every voter of the newest log has answered or been declared lost, and a majority has an intact
   log, the first voter fences them with a ballot. Each leaves its group and returns its final state.
3. The coordinator takes the most recent state, by generation, term and index, as the initial snapshot
   of a new group on the same nodes. Nothing is published until a majority has persisted it.

An attempt can be abandoned halfway while the old group elects a leader. The fenced voters must not
rejoin while the attempt might still complete. So the leader first commits a *ballot floor* at their
ballot. Any voter with that entry makes the attempt fail.

**Founding** is the same protocol with the genesis as the log. Each node writes a marker with the
cluster's lineage before it stores ledger data, and founding requires every node of the genesis to
answer that it has none. The price is that a new cluster waits for all of its nodes. Markers also carry
a log position: recovery refuses a log that is behind any marker, and a node stops if a generation
starts behind what it has followed.

## Measurements

Simulated time, with 0.5 ms links and 0.5 to 2 ms writes.

| Event | Time |
| --- | --- |
| Power loss of 1 to 16 nodes, until the watermark advances everywhere | 198 ms, one block |
| Restart of a voter, until it votes again | under 50 ms |

Rejoining first took 400 ms: one block to learn the leader from its next push, and one for the next
append, which the promotion waited for. A rolling restart that waited only for cuts lost the quorum in
that window. Now the leader answers a probe with its identity, promotes on the snapshot's
acknowledgement, and `waiting_for` is set until the vote is back.

## What failed

- A voter with a full disk blocked recovery, because its promise never became durable. Durability only
  has to make later ballots higher, for which a majority suffices. A stalled voter now promises from memory.
- That change broke founding in 4 of 8,000 seeds. A founder that never wrote the genesis later counted
  as emptied, and with one really emptied voter made a majority. Founding needs every promise on disk.
- An interrupted founding resumed as an ordinary recovery, with the same effect (1 of 40,000 seeds).
- An emptied voter knows only the nodes of its node file. When all of those had been removed and every
  machine lost power, it answered the other voters' probes but never probed them, while they waited for it
  to coordinate (seed 2819). A node now returns the probe of any node that it does not know, at most once
  per round. The probe uses the connection that the other node dialled, and the answer has the voters'
  addresses. Choosing another coordinator was rejected: the emptied voter is a valid one, and nodes that
  disagree on the coordinator abort each other's attempts.
- Seed 91347 had the same cause: a stale log on a former voter made the emptied voter wait for another
  coordinator, which waited for it.
- In a large cluster, the emptied voter may know its peers, but not as voters, and it tried one further node
  per round. With 300 nodes whose founding voters had been removed, recovery had not ended after 200 s. A
  node without a log now also returns the probes of nodes that it takes for non-voters: 0.29 s. Founding 999
  nodes takes 2.06 s either way. A voter whose rolled-back log names none of the current voters still relies
  on the one probe per round.

## What the tests detect

51,000 seeds of the random simulation pass. Each line below removes one safeguard. The count is of failing seeds in 1,000.

| Removed | Random faults | Scripted test |
| --- | --- | --- |
| Acknowledging only after fsync | 258 | not run |
| Compare-and-set of registrations | 37 | not run |
| Waiting for every voter | 1 | fails |
| Waiting for the barrier's commit | 0 | fails |
| Raising the ballot floor | 0 | fails |
| A fenced voter's refusal to join below its promise | 0 | fails |

The last safeguard has a unit test. It matters only when a node that was declared lost is
in fact running, and two messages race.

## Founding needs an operator

Three nodes that all started on empty directories founded a second ledger, and no rule on the nodes can tell that from
a first start. `bootstrap` now gives each process a permit in memory, and founding needs one from every first node. A permit
with an expiry on one node was considered. Requiring all of them needs no timer, because emptying a disk needs a restart.

The lineage is in every frame, not only in the handshake: a node learns it after its connections exist. A node of another
lineage is ignored rather than told to stop, since either side could be the true ledger.

The marker file is written once per process, so its position did not show that the last 32 KiB of a log were gone. Statuses
now carry the newest stored block. Loss of only the final record, for a block that was answered but stored nowhere yet,
still looks like a torn write. Treating every torn write as corruption would halt a cluster after a power loss and one lost
machine, which is inside the promise, to catch a case that is outside it.

## A clean restart while another voter is down

| Option | Result |
| --- | --- |
| A "stopped cleanly" flag on disk | Unsafe: an old copy of the disk has the flag too. |
| Trust the survivor if it led | Unsafe: the other two may have elected a leader, and one of them forgotten it. |
| Send the final log position to all voters | Unsafe: two partitioned voters can each recover with the restarted one, before and after a rollback. |
| **Send it to one voter, for one ballot** | Chosen. Each voter then counts in at most one such recovery. |

Only the position travels, not the log. If the restarted disk is behind it, the recovery waits as before.
The recipient is [the first voter that answers a probe](bug-voters-2-handover-goes-to-stale-leader.md).

## The design in 0.5.0

- **Sequencer voters** are suspect after every restart too, and rejoin under a new Raft ID. A node without
  a leader learns the revoked certificates from a majority of their logs before it accepts a loss declaration.
  A voter that stops cleanly hands its log position to the first other voter that answers it, which can vouch for it in one recovery.
  A voter whose log is full, or has hung for 10 s, answers no Raft request. The first voter that has the answers of the others coordinates a recovery.
  Each recovery starts a *generation*, and the state lists the generations that it descends from. Neither a recovery nor a node
  accepts a log that omits what a node has followed ([why](bug-operator-8-one-wrong-directory-halts-ledger-permanently.md)).

## A further restart

[one intact row](../docs/backup.md#back-up-stopped-nodes) can still supply. Recovery also refuses a sequencer
log that ends before a block that any reachable node has stored. For that, it waits up to 5 s for a node that does not vote.

With one of three voters down, or two of five, a further voter's restart has these results. A voter with a full or hung disk, or without a link to the leader, counts as down.

| The restart | The ledger |
| --- | --- |
| SIGTERM, while the remaining voters run and are connected to it | Resumes by itself when the node is back. |
| SIGKILL, a crash or a power loss | Waits for the absent voters, or for `declare-lost`. |
| SIGTERM, but another voter also restarts first, or the node returns with an old or empty disk | Waits likewise. |
| SIGTERM, but the recovery is interrupted, such as by a second stop | Waits likewise. |
