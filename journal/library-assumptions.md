# What the code assumes of its libraries and the kernel

## Problem

The simulator runs the real raft-rs, but its own disk and no TLS. A wrong belief about Linux or rustls is
built into the simulator too, so no seed can find it. Each assumption below was read against its source:
the crates as locked in `Cargo.lock`, `fsync(2)`, the `O_DIRECT` notes of `open(2)`, and EnterpriseDB's
note "Lost async page write (Linux) and fsync() errors".

Six did not hold, and are marked **fixed**. None was in the use of raft-rs.

## raft-rs 0.7.0

Each row was checked by reading. The random faults of the sequencer's tests and of the simulator run this
code under loss, duplication, reordering, restarts and full disks.

| The library | Source | Why it holds here |
| --- | --- | --- |
| Needs terms and votes on disk before they are sent | `Ready::persisted_messages` | Only against a restart, and [no member restarts](voter-recovery.md). Only `MsgAppendResponse` waits for the disk. |
| Panics if a follower has lost entries | `RaftLog::commit_to` | A restarted process is a new member with a new ID. |
| Checks neither the cluster nor the recipient | `RawNode::step` | The envelope names the generation, the member and its boot nonce. |
| Allows no call between `ready` and its advance | `RawNode::commit_ready` | `take_ready` calls `advance_append_async` before it returns. |
| Counts the leader's own entries only once persisted | `Raft::on_persist_entries` | `on_persist_ready` follows the write's ticket, in order. |
| Can mark an entry persisted that was replaced and restored during a write | `RaftLog::maybe_persist` | Acknowledgements wait for their own ticket, and a campaign for all tickets. |
| Asserts that a new leader's log is persisted | `Raft::become_leader`, `RawNode::ready` | `can_campaign` also holds back `MsgTimeoutNow`. A candidate that appends is a follower again. |
| Panics if `applied` passes `persisted` | `RaftLog::applied_to` | The state runs ahead, but the library is told the minimum. |
| Lets a learner campaign | `Raft::hup` | `can_campaign` requires `promotable`. |
| Turns a second membership change into an empty entry | `Raft::step_leader` | `can_change_membership`. |
| Keeps a removed leader leading, and then panics | `Raft::post_conf_change` | The leader transfers first. One that inherits its own removal steps down in the same `poll`, before any write completes. |
| Panics on an empty proposal, and drops one during a transfer | `Raft::step_leader` | The leader proposes only a non-empty list, under `get_leading_term`. |
| Panics on a snapshot at index 0, and ignores one that omits the recipient | `prepare_send_snapshot`, `Raft::restore` | A generation starts at index 1 or later; snapshots are built on demand. |
| Waits forever for a lost snapshot | `Progress::is_paused` | `poll_followers` reports a failure after two election timeouts. |
| Can move `next_idx` below `matched` on a stale rejection | `Progress::maybe_decr_to` | It costs time only: the next response raises it again, and a needless snapshot ends by that timeout. |
| Draws its election timeout from the system | `reset_randomized_election_timeout` | Only `tick` reads it, which is never called. |
| Has lease reads and ReadIndex | `Raft::step_leader` | Neither is used; a read barrier is a log entry. |

## rustls 0.23.49, webpki 0.103.17, rcgen 0.14.12, tokio-rustls 0.26.6

| Assumption | Source | Result |
| --- | --- | --- |
| Only the cluster's authority is trusted, by signature and not by name | `WebPkiClientVerifier`, one root | Holds: `certificate_of_another_authority_with_the_same_name_is_rejected`. |
| A finished handshake means that both sides accepted | TLS 1.3 | Only for the acceptor. The dialler learns at its first read, which all callers do; same test. |
| A client certificate cannot serve | `verify_cert.rs`: a key usage is required only if any is present | Holds, because every certificate lists its usages: `client_certificate_cannot_act_as_node`. |
| The server name identifies a node | | It is the same for all. Both diallers compare the URI name with the node that they expect. |
| ALPN rejects another version | `server/hs.rs` | Only if the client offers any protocol. `create_connection` rejects the rest. |
| A key that does not match its certificate fails at start | `with_single_cert` | Holds: `key_of_another_certificate_is_rejected`. |
| Certificates do not expire | rcgen's `certificate.rs` | They are valid from 1975 to 4096, so a machine whose clock has reset to 1970 cannot connect. |
| A connection can last forever | `common_state.rs` | Holds: TLS 1.3 keys are renewed before 2^24 records. |
| A written frame is sent | tokio-rustls's crate documentation | Only after a flush, which `write_frames` does. |
| Revocation applies to every request | Ours, not rustls's | A starting node knew only the revocations in its node file, and accepted `declare-lost`. Fixed: probe responses carry the revocations of each voter's log, and a node without a leader waits for a majority of them. Checking its own disk would not do: a non-voter or an emptied voter has no log, and a client reaches only the replicas of one shard, which need not be voters. Status and the node file's configuration are still checked against the node file alone. |

## Files

| Assumption | Source | Result |
| --- | --- | --- |
| `fdatasync` covers a file's new length | `fsync(2)` | Holds. Nothing uses `fallocate`; the log reuses written files. |
| A direct write still needs a sync | `fsync(2)`: the device's cache | Every writer syncs. |
| A new name needs a sync of its directory | `fsync(2)` | Held in the data directory. **Fixed** for the data directory's own name, if it already existed. |
| The same, for the files of `init` and `node add` | `fsync(2)` | **Fixed.** A power loss could remove `authority.toml` after `init` had returned. |
| An export's cursor never passes its output | `fsync(2)` | **Fixed.** Neither was synced, so after a power loss a resumed feed could skip payments. `strace` now shows the output's sync, the cursor's sync, the rename and the directory's sync. |
| A failed sync must not be retried | EnterpriseDB | Holds: the node stops, also for `ENOSPC`. |
| After that stop, a sync at start makes the log durable | EnterpriseDB | **Fixed** for buffered files. The unwritten pages stay cached as clean, so the next process read and trusted them. A failed sync now drops them. Not tested against a failing device. |
| A file system without direct I/O rejects the flag | `open(2)` | Holds. The format tests pass on ramfs, which rejects it. |
| One that accepts the flag accepts 4 KiB alignment | `open(2)`: the logical block size | **Fixed.** `EINVAL` stopped the node; the file now becomes buffered, for writes and for the scrub's reads. Tested with ranges that ext4 rejects. |
| A file system reports its free space | | ramfs reports 0, so the node says that it waits for 512 MiB, and never serves. |
| A newer format is found before anything is written | Ours | **Fixed** for history, which was checked only after the sequencer had written. See [formats](../docs/formats.md). |

On tmpfs, three nodes committed 79,180 payments with no violation, were all killed, and passed an audit
after their restart. The power-loss fixes have no test that cuts power.

Checking every history file's version at start was rejected: it takes one read per file, before the node
can vote. Only each shard's newest files are checked.
