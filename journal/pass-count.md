# Passes per block, and the grant order of the second

## Problem

A payment that is neither committed nor refused after a block's last pass waits a whole block, and after
four waits it is refused as `contended`. The model ([merge-rule.md](merge-rule.md)) suggested that this is
rare outside a corner case. On the executor it was not: with two passes, `contended` deferred 44% of
its payments, and 1.7% twice or more, which alone puts p99 above 500 ms.

All figures are from `examples/execution_benchmark` in `crates/executor`: 120 shards, amounts log-uniform
over 17 octaves, one seed, 100 blocks unless stated. Counts are deterministic. Times were taken on a
loaded machine and are only indicative. `--passes` exists up to commit `e72dacc`.

```
--workload contended --accounts 8000000 --payments 3333 --blocks 100 --threads 3 --passes N
--workload capped-mesh --accounts 400 --payments 200 --blocks 100 --threads 1 --cap-ratio R --passes N
```

`capped-mesh` is the known weakness: 24,000 payments per block of 1 to 4 legs among 30 accounts, all capped
on both sides at R times their demand.

## More passes in the plain order

Every pass grants by age, then rotated shard. Commit `b7cc422` has this rule.

| Passes | `contended`: deferred | twice or more | `contended` refusals in 42M | Message bytes per payment |
| --- | --- | --- | --- | --- |
| 1 | 56.3% | 20.6% | 2,604 | 51.3 |
| 2 | 44.3% | 1.7% | 0 (11 in a run of 60 blocks) | 57.5 |
| 3 | 32.4% | 0 | 0 | 61.0 |
| 4 | 18.8% | 0 | 0 | 54.5 |
| 8 | 3.7% | 0 | 0 | 43.1 |

| Passes | `capped-mesh` 0.9: deferred / twice or more / `contended` in 2.4M | 0.7 | 0.5 |
| --- | --- | --- | --- |
| 1 | 91% / 73% / 0 | 94% / 87% / 194,147 | 94% / 88% / 527,278 |
| 2 | 82% / 8.8% / 0 | 89% / 78% / 6,395 | 89% / 79% / 223,138 |
| 3 | 53% / 0.05% / 0 | 84% / 65% / 0 | 86% / 73% / 60,763 |
| 4 | 24% / 0 / 0 | 77% / 26% / 0 | 80% / 62% / 849 |
| 8 | 2.9% / 0 / 0 | 14% / 0 / 0 | 44% / 1.4% / 0 |

The weakness grows with the block: at the model's 1,200 payments per block, two passes gave no
`contended` refusal at any ratio.

## A better order for the second pass

The first guess was that payments with several short grants strand allowance, so those with one should go
first. That helped little. The larger cause is the partial grant at the cutoff: the shard cannot fit its
next large payment and releases perhaps 30,000 units, after all later shards were granted nothing. Most
amounts are below that, so most excluded payments can be neither committed nor refused. The deferred ones
then take the next block's allowance first, and a standing queue forms.

So small payments should go first: they cost little allowance, and what remains is too little for the large
ones, which are rightly refused. Each variant below splits the second pass's demands into tiers that are
granted in order within an age. Two passes; 30 blocks of `contended` on 2M accounts, 50 of `capped-mesh`.

| Tier of a payment | `contended`: deferred | Mesh 0.9: deferred | Mesh 0.5: twice or more / `contended` in 1.2M |
| --- | --- | --- | --- |
| None | 39.1% | 75.1% | 77% / 97,445 |
| One short grant, or several | 28.2% | 55.1% | 75% / 61,097 |
| Amount, in powers of 4 | 5.9% | 16.5% | 66% / 0 |
| Amount, in powers of 16 | 6.3% | 18.2% | 70% / 9,437 |
| One or several short grants, then amount in powers of 4 | 4.1% | 14.0% | 56% / 0 |
| Share of the residual, 16 powers of 2 | 5.5% | 3.3% | 5.4% / 0 |
| Share of the residual, 16 powers of 4 | 5.1% | 4.4% | 7.6% / 0 |
| **Share of the residual, 8 powers of 4** | 5.1% | 4.4% | 7.4% / 0 |
| Share of the residual, 4 powers of 4 | 12.5% | 4.8% | 44% / 0 |
| Share of the residual, 4 powers of 16 | 4.5% | 6.1% | 54% / 0 |

The share of the residual wins because it needs no scale for amounts, and because it ranks a payment by its
tightest account. The shard has the residual from the first pass, so it costs no message.

## Passes with tiers

| Passes | `contended`: deferred / twice or more | Message bytes | ns per payment | Mesh 0.9: deferred / twice or more | 0.7 | 0.5 |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 5.5% / 0 | 34.0 | 1,011 | 4.4% / 0 | 17% / 0 | 76% / 21% |
| **3** | 0.68% / 0 | 27.1 | 758 | 0.45% / 0 | 3.0% / 0 | 4.8% / 0 |
| 4 | 0.09% / 0 | 26.1 | 743 | 0.09% / 0 | 0.69% / 0 | 1.4% / 0 |

No run had a `contended` refusal. Under `contended`, two passes with tiers do about as well as six to eight without.

## Decision

Three passes, with eight tiers in the second and third. The first pass is unchanged, so a block that needs only one is
too, and older payments still go first in all. The costs:

- When allowance runs out, a later pass prefers small payments to earlier large ones. Every refusal
  is still justified by the block's unused allowance. Refusals under `contended` fall from 5.2% to 2.7% (two passes).
- A shard may send up to eight demands per account and age in a later pass, not one.

The third pass adds four rounds to a contended block. On a real cluster a round of small messages takes
2 to 5 ms, and a deferral 200 ms, so the pass pays for itself by bringing deferrals under 1%, where they
stop setting p99. A fourth pass would add as many rounds and save 2% of the CPU time.
