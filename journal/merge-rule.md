# The merge rule

## Problem

Payments execute on the shard of their ID, so up to 120 shards debit one hot account in the same
block. Three things must hold together:

- No limit is broken. 50,000 one-unit debits on 30,000 units commit at most 30,000.
- No payment is refused while allowance that covers it stays unused. They commit exactly 30,000, also
  when 90% of them execute on one shard.
- The account's owner does work in proportion to shards, not to payments.

## Prior art

We read the abstract of O'Neil's paper and his encyclopedia entry, and secondary descriptions of the
bounded counter (links below), not the full papers.

**Escrow** (O'Neil, "The Escrow Transactional Method", ACM TODS 11(4), 1986). Increments and
decrements of an aggregate commute, so transactions need not lock it. The database guarantees each
update when it is requested, and the transaction may still abort. That guarantee is in effect the first
phase of a two-phase commit, which is what a multi-leg payment needs. But every transaction makes its
own request to the one place that holds the field, so that place handles every payment.

**The bounded counter** (Balegas et al., 2015). The distance to the bound is split into rights, which
each replica spends without coordination and may transfer to another. It is safe and needs no
round trip while local rights last. A replica without rights must refuse or wait for a transfer, although
rights may be unused elsewhere, and its state has an entry per pair of replicas.

| Option | Safe | No needless refusal | Owner's work per block |
| --- | --- | --- | --- |
| Sum the deltas without a check | no: commits 50,000 | yes | shards |
| Execute on the account's shard, or escrow per payment | yes | yes | payments |
| Split rights in advance | yes | no: with equal shares and 90% of the debits on one of 120 shards, about 5,250 commit | transfers of rights |
| **Escrow per shard, after demand is known** | yes | yes | shards |

The table is by reasoning; only the last row was built.

## Decision

Blocks make a third way possible: all demand is known before any is granted. A shard makes one escrow
request per account for all its payments, and the grant is its rights for that block alone. The rounds
are demand, grant, release and residual (`crates/executor/src/lib.rs`). A payment is refused only
against the residual, which is what the whole pass left unused.

Debits and credits have separate allowances against the snapshot. So no grant depends on another
payment's commit, and a credit is spendable from the next block.

## Variants

These figures come from the executable model that preceded the implementation (120 shards). They were
not measured on the executor.

| Variant | Result in the model |
| --- | --- |
| One pass, no age limit | A merchant at 1.1x its credit cap with 5% double-spending payers: a backlog of 41,776 after 300 blocks and growing, against 31 with two passes. One unfunded maximum payment per block delays 49% of a merchant's valid payments, against 0%. |
| Demands split by size class | Fixes huge payments, but not payments that fail at their other account. |
| Defer a payment that this block's credits would cover | A payer that spends 1.1x its refill makes 100% of its payments wait, against 0.5%, for the same committed value. |
| Rotate shard priority by block number | One shard loses for 63 consecutive blocks, against 16 with a hash of the number. |
| Two passes, multi-leg payments among accounts capped on both sides | With caps at 0.9, 0.7 and 0.5 times demand, 0%, 5% and 32% wait two blocks or more. Hot-to-hot legs on 30 accounts gave 278 `contended` refusals in 36,000 payments. |

The last row is the rule's weakness. [pass-count.md](pass-count.md) measures it on the executor, and
adds size tiers to the second pass.

## What the implementation simplified

- **A full grant needs no residual.** Its release returns at least each excluded delta to the account,
  so those deltas always fit. Residuals go only to short grants, and the three later rounds carry 0.13
  bytes per payment under `peak`.
- **A release is the unused part of a grant**, not the excluded total. A grant fits in 64 bits, so
  demands can saturate at 64 bits and no message carries a 128-bit number. The first design missed that
  one payment's 16 legs can exceed an allowance of exactly 2^64 - 1; such a delta is compared in 128 bits.
- **The owner does not sort.** It decodes the messages in priority order, so each demand takes from what
  the earlier ones left, in one walk.

## Evidence

`crates/executor/tests/executor` compares every outcome and balance of random ledgers with a
single-machine reference, and checks limits, supply and justified refusals from the outcomes alone.

| Case, 120 shards | Result |
| --- | --- |
| 50,000 one-unit debits on a balance or a cap of 30,000, spread evenly or with 90% on 20 shards or on one | 30,000 commits and 20,000 refusals, in one pass |
| Entries that a hot account causes per block, at 10,000 and at 100,000 payments | 120 and 120 while funded; 532 and 300 in the block in which it runs dry; 480 and 480 when empty |

In general an account causes at most four entries per shard, side, age and tier in a pass.

## Sources

- <https://rd.springer.com/referenceworkentry/10.1007/978-1-4614-8265-9_150>
- <https://scilit.net/publications/dfb9490ba5a1cc3b286f61aeab80adcd>
- <https://www.bartoszsypytkowski.com/state-based-crdts-bounded-counter/>
- <https://tractat-us.github.io/kuilt/guide/crdt-bounded-counter.html>

## The design in 0.5.0

A payment becomes one delta per (account, side, asset). Its net amount counts towards the floor or the
ceiling, and its gross amount towards the cap. A block has one to four passes of two rounds, and ends
with a demand round that has only releases ([why](netting.md)).

| Round | Direction | Content |
| --- | --- | --- |
| Demand | shard to owner | Per key, rank and kind, the total, the smallest delta and the number of deltas. In the first pass, account creations and updates, which apply first. Later, only for *limited* accounts, and the releases of refused and deferred payments ([why](renewals.md)). |
| Grant | owner to shard | Only the grants that fall short of their demand, each with the limit's unused allowance. An account with such a grant in the first pass is limited, and each shard that demands it is told. |

The owner grants by age, then size tier (small payments first, from the second pass on;
[why](pass-count.md)), then by shard, in an order that a hash of the block number rotates and that alternates between nodes. In the
first pass, a shard with traffic in both directions first gets a proportional reserve.

The shard commits what fits its grants plus the credits that it has committed itself. It refuses a
payment that exceeds an unused allowance, and demands the others again. Every shard's credits are
spendable in the next pass. What the last pass leaves undecided is deferred to the next block, and
refused as `contended` at age 4.

Each side has four limits: the floor or ceiling, the cap per block, the lower remainder of its [daily and monthly caps](../docs/period-limits.md), and its daily count.
A demand's *kind* decides which apply ([why](held-amounts.md)): a refund draws on no period limit, and a hold frees no room under the ceiling. A capture or void
of held funds draws on none. A captured amount is reserved like any other, and each shard sends the payer one sum of released funds. What they free is usable from the next block.
The owner resets a usage by the block's time when a block next names the account, and effects carry its differences ([why](period-limits.md)).

This is [rules version](../docs/formats.md#versions) 4, which has the outcomes of 2 and 3. A block that was cut under version 1 always executes under
it, in `executor/src/version1/`.

A block is *idle* if its cut and the four before it are empty, so that nothing can be deferred. Every shard executes it
without sending or awaiting a round ([why](idle-blocks.md)).
