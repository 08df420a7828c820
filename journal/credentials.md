# Scopes, actors and namespaces

## Problem

A role covered all accounts and all IDs. A merchant's `pay` token moved 500,000,000 out of the treasury, read the whole feed, and cancelled a payroll's ID in advance.
Nothing recorded which token did it. Opening a wallet with a ceiling needed `admin`, which can mint.

## Decisions

| Choice | Rejected | Why |
| --- | --- | --- |
| An actor is a dense number in an append-only list of the sequencer | A hash of the name | A packed column costs the bits of its range. Two hashes in one page would cost 4 bytes per payment. |
| A gateway names the token in the batch's actor column. For a certificate, the node rewrites the header. | A field in `Submit` | The column existed, and a constant one takes 2 or 3 bytes per batch. |
| Actors are registered only under rules 5 | At each node's registration | Voters replay an earlier release's entries from different snapshots, and would number them differently. |
| A scoped certificate says only `scoped`, and has no right without its record | Its role, narrowed by a record | A node with only its node file, or a restored cluster, would grant the whole role. |
| The executor checks a settlement's legs, with the actors as a block input | The writer's parent search | A reply can precede the writer's verified block, so a capture right after its hold would be `payment_not_found`. A scope never changes, so any later configuration replays the block. |
| A bound hold's creator is an owner of the payer in the hold's namespace | The hold's actor | A rotation would lock the creator out, and each open hold would need 4 more bytes. |
| Every settlement of a bound hold needs its payee or its creator | Only voids | A refund of a hold is a release, and so is a capture of 1 with `release_remainder`. |
| A negative floor needs `mint` | `set_limits` alone | An overdraft creates spendable funds. |
| The client maps IDs, and a node compares 20 bits | A keyed hash in the node | The ID selects the shard, so the client needs it before it sends. A feed's ID also shows whose it is. |
| The form of an ID decides whose parent it is | Trying the own namespace, and then the ledger-wide ID | That was built first, and paid twice: a caller refunded another's payment, used its UUID for an own one, and resent the refund. A key such as `order-1` also reached another's payment. |
| A lookup falls back only for a UUID | For any key | Another's `order-1` that pays the caller would look like the caller's own commit. |
| Gateways filter their tokens' reads, with the nodes' code | A token in each query | Tokens share the gateway's feed cache and its read batches. |

A ledger-wide ID has 60 bits beside its millisecond. At 2M payments/s in one namespace, that expects one collision in 18 years, which is `id_conflict` unless the bodies are equal.
IDs that differ only in their low 60 bits never collide.

## Cost

`national` with 100,000 accounts at 10,000 writes/s for 12 s, on three local nodes of a development build. The three variants ran at the same time on an overloaded machine.

| Certificate | CPU seconds of the nodes, in three runs |
| --- | --- |
| Not recorded, so without an actor | 11.31, 11.58, 11.11 |
| With an actor | 10.82, 11.76, 10.79 |
| With an actor and ranges | 11.32, 11.54, 11.14 |

The differences are within the noise of about 4%. Costs per block dominate at this rate, so it does not bound the cost at the target's rate. Stored bytes were not measured.
By the format, a page needs at most 1 byte per operation while its actors' numbers differ by less than 256.

## Renewal and rotation

| Choice | Rejected | Why |
| --- | --- | --- |
| An endpoint compares its file's inode and time at each new connection | A signal, or a watcher task | One mechanism covers nodes, gateways, indexers and Rust clients. It does not cover systemd's `LoadCredential`, which copies the file. |
| A reader verifies its remote's certificate again every 5 s | Only the handshake | A connection of a leaked authority would outlive its retirement. |
| Three steps, each checked by a handshake with every node | A cross-signed authority | It is no shorter, because the old root must still be removed everywhere. |
| A renewal verifies the old certificate at its own expiry time | Trusting the file | A caller could hand in a self-made profile with the role `admin`. |

Tests on real processes found two lockouts, which `crates/cli/tests/cluster/rotation.rs` now covers:

- `authority retire` succeeded although the only admin profile, outside the deployment, had the old authority's certificate. `certificate renew` then rejected it, and `certificate issue` needs an admin profile.
  Each step now requires an admin profile, and renews it.
- An endpoint was first built from the credentials in memory, and only then followed their file. A node's gateway connects at its first request, so it answered 503 until a restart
  if the certificate from the node's start had expired. It now uses the renewed file.

## Known weakness

A caller can occupy the ID of another's future settlement ([tenants-1](bug-tenants-1-caller-occupies-a-foreign-settlement-id.md)).
