# Independent check of sweeps, period caps and committed digests

A model that wrote none of them tested them on real processes.

## Bugs

| Case | Result |
| --- | --- |
| A foreign log and an emptied sibling, at the upgrade from 0.4.0 | [The wrong chain wins](bug-independent-1-copy-breaks-tie-after-upgrade.md). |
| Foreign index runs or segments on one node | [An old mint commits twice](bug-independent-2-foreign-history-pays-twice.md). |
| Refunds under period caps | [They use the caps](bug-independent-3-refunds-use-period-caps.md). |

## What held

- About 40,000 sweeps in cycles, with extreme floors, `keep` and `max_amount`, and with transfers, freezes and limit updates in their blocks.
- Ten blocks of up to 40,000 sweeps between shared sources and nearly full destinations. None was short.
- 10,067 repeats, and all balances and usage, after a restart with an emptied node, and after a restore onto 7 shards.
- Memos in lookups, statements and `id_conflict`. A sweep's refund is rejected.
- safety-1's script. A foreign checkpoint or log, also beside an emptied sibling. A foreign log at the upgrade, beside intact or lagging siblings.

## Documented limits that showed

- A constructed chain of 60 sweeps reaches 32 passes, and its amounts match the balances. This ran only in the executor.
- Moving an offset back across midnight lets one local date use its daily cap twice.
- CSV escapes are ambiguous: a line break and the text `\n` export equally.
