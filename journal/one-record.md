# One record

## Problem

An outcome said only "committed", so every consumer computed an operation's movements from its request. That was written five times,
and four copies took an unknown body for one that moves nothing. A sweep's request has no amount, so a restore would have omitted it silently.
History also had no place for a memo or a credential, and the digest covered only the IDs of a block's operations.

## Decision

A record is the request, the refusal or the *actual legs*, and the *actor*. `iter_postings` has no wildcard arm, and clippy denies one there.
The restore, its supply check, the indexer, the import's planner and exports use it. The checker, `bench` and the reference model keep their own copies.

| Choice | Rejected | Why |
| --- | --- | --- |
| Each encoding is a superset of disk format 2: a flag in a batch's count, a page's count and a transfer's tag, and one more postcard variant for any new body | New formats beside frozen readers | One replica may have encoded a block under 0.4.0 while its sibling does so after the upgrade. Their digests and archive objects must be equal. A new kind of operation needs no further change. |
| `memo` is a field of each payment | A body that wraps another | The field changed one line in about 70 files. With a wrapper, every pattern for a transfer would have missed those with a memo. |
| `Outcome::Committed` has an optional amount | A third variant | The same: `matches!(outcome, Committed { .. })` would have missed sweeps. |
| Actors are a column beside the rows, which stays empty without them | 24 spare bits of `OperationRow` | The ID is never reused, so it gets 32 bits. The row stays at 48 bytes. |

[Nodes record the actor](credentials.md) per batch. A block without memos, actors and sweeps has exactly its earlier bytes.
A memo adds its length and one byte. A page with actors adds about 7 bytes per 128 operations, and per operation the bits of the actors' range.

## The digest

Blocks of rules 5 hash each operation's body and actor, and say so in the first byte of their effects. Earlier blocks keep the checksum
of IDs, because a sibling may have logged their effects under an earlier release.

## Cost

`execution_benchmark --workload peak --accounts 2000000 --threads 1 --blocks 16`, in CPU time per payment, against about 100 ns at `29d8d292`.
The machine was busy, and separate runs of one binary ranged from 77 to 125 ns. So the binaries ran at the same time on one core, 15 times per series.

| Executor | Median ratio | Range |
| --- | --- | --- |
| The record, with a checksum of five multiplications per plain payment (two series) | 1.018, 1.048 | 0.93 to 1.21 |
| With period limits and sweeps too | 1.053 | 0.95 to 1.29 |
| The same with three multiplications, which is the present code | 1.031 | 0.88 to 1.12 |

The two series of the first row differ by 3 points, so that is the precision. The cost of a whole node was not measured.

## What failed

The first version took the supply from postings alone. An account that opens with balance 0 has none, but released effects list its asset with
a change of 0. The pinned hashes of 0.2.0's effects caught that. It would have split the replicas of a block that was cut before an upgrade.

## The design in 0.5.0

History stores an operation's request, its refusal or the *actual legs* that the request does not state, and its *actor*. Only the request counts for
`id_conflict`. `iter_postings` in `types` alone defines what a record does to balances, for restores, the indexer, imports and exports.
From rules version 5 on, a block's digest covers its whole operations.

Actors are an append-only list in the sequencer's state, and their scopes never change. A node checks all that a request states. The executor checks a
settlement's actual legs, which any later configuration can therefore replay ([why](credentials.md)).
