# Daily and monthly limits

## Problem

Regulators bound what a wallet pays per day. Callers could only read and then pay: 20 concurrent payments took 80,000 against a limit of 10,000.
Every one of 40M wallets needs such a cap, in at most 110 bytes per account, and a hot account's owner must still do O(shards) work.

## Decisions

These are the decisions for amounts alone. [Holds, refunds and counts](held-amounts.md) later replaced the first, and changed the storage.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a cap merge? | A side's cap is the lowest of its cap per block and its periods' remainders. A grant says which kind it is. Demands do not change. | A third limit in every budget, which every contended block would pay for. Sweeps are exempt without it, because they have their own passes. An exempt payment inside the demands will need it. |
| When is a usage reset? | When a block next names the account. A read resets its copy, so a checkpoint with period limits has its block's time. | A scan at midnight: it stalls one block, and an idle block has no rounds. |
| What do effects carry? | Differences of the stored day and amounts. A follower needs no calendar, and a before-image or a rewind subtracts them. | Gross amounts: a reset cannot be undone from them. |
| What does a new offset do? | Ends the periods that are over at the old offset, and moves the rest to the present date of the new one, unless that is earlier. | Comparing day numbers alone: a later offset resets the usage, and an earlier one revives yesterday's. |
| Where is it stored? | A parallel array of 32 bytes with the daily debit cap, its usage, the day and the offset. Its 8 spare bytes fit a count and its cap. Each other cap has an array of 16 bytes. | One record for all caps: 117 bytes or more for every wallet. |
| How are limits encoded? | Their last field became an enum, whose first variants have the old bytes. Without period limits, bodies, effects and checkpoints are unchanged. | New body variants, with frozen copies of the old types. |
| How does a restore count? | In a second pass over the outcomes. Resets are linear, so each payment goes through its account's later updates alone, in any order. | One pass that keeps the later period: it is wrong once an offset changes or a cap is added after the checkpoint. Keeping all postings takes unbounded memory. |

The rejected options were not built. The record's new flag halves a shard's demands per block to 2^25.

## Cost

`execution_benchmark --accounts 10000000 --shards 30 --threads 2 --period-caps N` on `peak`, five alternating runs on a 32-core machine under other load.
Times are thread CPU time, and vary by a factor of 1.6 with that load. So instructions were counted with callgrind, as the difference between 12 and 2 blocks on
200,000 accounts and 6 shards, over the project's own functions. That needs `--features rustix/use-libc`. Bytes are for 40M accounts, or 10M in the last row.

| Version | Instructions per payment | ns per payment: median (range) | Effects, bytes per payment | Bytes per account |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1,232 | 136 (91 to 147) | 7.5 | 45 |
| The commit before period limits | 1,211 | 107 (98 to 157) | 7.5 | 45 |
| No account has a period cap | 1,229 | 136 (102 to 155) | 7.5 | 45 |
| Every wallet has a daily debit cap, first version | 2,191 | 275 (204 to 299) | 12.1 | 83 |
| The same, with the owner's code inlined for that case | 1,923 | 250 (212 to 267) | 12.1 | 83 |
| Both daily caps | | 311 (300 to 330) | 18.2 | 102 |
| All four caps | | 365 (253 to 383) | 25.2 | 141 |

- Payments without period caps take 1.5% more instructions. The times cannot resolve that.
- `Account` and `Body` are larger. Without caps, a creation took a median of 436 ns instead of 345, and loading a shard's checkpoint 25 ms instead of 18.
- A daily cap adds one cache line per account, which is prefetched with the record. Most of its time is in the commit, which sorts, applies and encodes a second list of changes. That is not optimized.
- A wallet that also has a ceiling, a cap per block or a reference takes the 40 bytes of those too, which was 123 in all. Those fields now have an array each.

## What went wrong

- Adding the cap's kind to every limited grant changed the pinned messages of rules 1 to 3. It is now a variant of its own.
- The patch that sets every limit now named the period limits too. So a rerun of an import by 0.1.0 would have conflicted with its stored last step. A changed wire sample showed it.
- The inlined case first read a used amount without its flag, and so yesterday's. The executor's invariant stopped four property tests. The table was measured before that one-line fix.
- A new offset first moved the usage to an earlier date too. At 00:30, an offset one hour back gave the same date a second allowance 30 minutes later.
  The reference model had the same rule, and two tests relied on it to reach a midnight quickly.
- `import accounts` panicked, because a row had room for 14 columns and needed 15.

## Verification

The executor's reference model resets every account in every block with a date library. The checker uses that library too, and keeps a range for each usage, because a history may
lack a block's time or the order of two updates. Even simulator seeds add caps whose day or month ends within the first 12 s. Their draws come from a separate generator, so odd seeds are unchanged.
Four planted bugs reset a usage too early or too late. When they were added, each failed within the first 110 seeds.
