# The watermark commits each shard's digest

## Problem

The watermark certified a block number, but not its content. Replicas inferred the correct chain from votes, whose validity depended on who had copied from whom.
A copy could confirm its wrong source ([safety-1](bug-safety-1-copy-confirms-diverged-replica.md)), a follower voted for effects that one replica had computed
([known-4](bug-known-4-follower-votes-unchecked.md)), and a wrong node ran on once its siblings had lost their votes ([runner-2](bug-runner-2-outvoted-node-keeps-running.md)).

## Decision

A report has the digest of each durable block above the watermark, and the watermark needs a majority of equal ones. The cut that raises it stores one digest per shard.
That replaces the follower's votes, the logged votes, four kinds of message, the `disputes` file, and the leader's rules for a node that follows although it is needed.

### How to verify a copy

The options were compared by reading. Only the last was built.

| Option | Problem |
| --- | --- |
| Apply, compare, and reopen after a mismatch | History must not be flushed before the comparison. A gap can be 4 GiB, and a full history backlog stops the catch-up. |
| Apply and flush, and delete the shard after a mismatch | Destroys the replica's own intact data just when one sibling is known to be wrong. |
| Serve blocks only after a match | Two logs with different corrupt records could no longer complete each other. |
| **Log the gap, and follow its hash chain backwards from the committed digest** | Fetching the first gap no longer overlaps with applying it, and the gap must fit into the log. |

With the last option no wrong block reaches the ledger, so a proven block that does not apply shows that the replica's own data is wrong.
A snapshot has no such chain. It is served only after a match, and its receiver recomputes the accounts' checksums.
So the digest has two parts of 8 bytes: the chain of effects, which a log record states, and the state in memory. The format of effects is unchanged, so both parts work for released data.

### Mistakes

- **Flushing only matched blocks stopped repairs.** Three replicas with different unreadable segments never wrote the blocks that they had received. Before its first match a replica executes nothing, so it may flush.
- **Substituting a briefly silent node beside a dead one halted a scenario.** The node got no rounds, and its links did not let it subscribe. One executor used to hide that. Now no substitution leaves less than a majority.
- **A foreign log can hold entries of future epochs**, which would hide new entries with the same IDs. Dropping them made its blocks incomplete, so correct copies could have replaced them above a foreign history. The node now exits.
- **A wrong copy stopped a correct node** (seed 951). It was logged while the task that finished the same block still ran, so history had the block, and the copy counted as applied. The verdict now waits for that task.
- **The simulator's divergence only rewrote digests in frames**, so no wrong result could ever reach a client. Nodes now really change amounts and references, and get the disks of a second simulated cluster.

## Cost

With one failure nothing waits. With one replica down and another slow or behind, payments wait for the second execution. In 0.4.0 these scenarios required commit gaps of at most 0.5 s.
The load model gave the following for the 10 s after the failure, in one run each:

| The other replica | Longest commit gap | p99 | Committed | p99 is normal again after |
| --- | --- | --- | --- | --- |
| Resumed 2 s earlier, after 10 s | 1.2 s | 1.4 s | 1.40 of 1.4M/s | at most 12 s |
| Resumed 1 s earlier, after 20 s | 4.5 s | 4.7 s | 1.18 of 1.4M/s | 18 s |
| Resumed 1 s earlier, after 45 s | over 10 s | | none | 40 s |
| Is 12 times slower | 3.0 s | 7.7 s | 109k of 300k/s | a repair |
| Is 4 times slower, at 86% of capacity | 5.4 s | 9.9 s | 245k of 2.4M/s | a repair |

Five rows keep their pace through two such faults.

A cut that raises the watermark grows by 16 bytes per shard, also on an idle ledger, and a report by 16 bytes per replica and block. An executed block's log record loses its vote of about 22 bytes.
Each balance change has one more addition. With all other changes of 0.5.0 through `6e3b58c7`, `peak` took 1.39 to 1.60 CPU-s per million, against 1.36 to 1.57 in 0.4.0. Catch-up time was not measured.

## Limits

- Until the watermark first rises after an upgrade from 0.4.0 or earlier, no digest is committed. A replica that must copy [polls all its siblings](bug-independent-1-copy-breaks-tie-after-upgrade.md) instead.
- Digests do not cover stored history. A machine that lies about it can mislead an ID check, a lookup, a repair or the history of a snapshot.
- A node that restarts between a wrong snapshot and its comparison exits, instead of asking another sibling.
- Wrong messages spread within a row, so its correct nodes may exit too.

## The design in 0.5.0

the watermark, copy effects; above it, execute.** A replica opens its checkpoint, applies effects
from its own log or a sibling's, *matches* the committed digest, and executes from the watermark on. If no sibling's log reaches
back far enough, it first copies a sibling's checkpoint and history. Before that, it compares its last 1,024 non-empty blocks, or 8 MiB, with
that sibling's, and exits if they differ.

- **Digests.** Until it has matched, a replica neither executes, votes, answers, writes a checkpoint nor serves a snapshot.
  It serves a repair only while the ledger is halted. It then compares every watermark that it reaches. Two executors that differ hold the watermark, until the third executes the block.
  A new, restored or upgraded ledger has no digest until its watermark first rises. A replica that must copy before then takes the digest from its siblings: a majority has it, or all have answered and none differs.
- **Copies.** Copied effects are logged, and applied only once their hash chain leads to a committed digest. After wrong effects or a wrong snapshot, the replica discards them and asks another sibling.
  If its own data is wrong, the node exits, and refuses to start on that directory. Digests do not cover stored history: a machine that lies about it is outside the fault model.
- **Account checksums.** Every two accounts have a checksum in memory, which reads, scans
  and checkpoints verify. A mismatch ends the process. Their sum is in the digest, which makes a snapshot verifiable.
