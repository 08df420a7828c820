# What was checked before the release of 0.6.0, and what was not?

Every tester, reviewer and developer below is a model. [The README](../README.md#known-issues) lists what is open.

| Check | Commit | Result |
| --- | --- | --- |
| [Clients' records against the promises](release-check-promises.md), in 12 variants: faults, twice the capacity, ranges and revocations, the libraries, power losses, upgrades, and restores that replace the cluster | `7a21cb80` | 3.1M submissions, and no violation |
| [Upgrades](release-check-upgrades.md) of loaded clusters of all five releases: stopped, killed, and with a node missing | `7a21cb80` | 49 of 49 cases keep every outcome |
| [Twenty machines with an archive](full-size-with-archive.md) | `069100bb` | No violation, at 400,000 writes/s |
| [14 fuzz targets](fuzzing.md), five minutes each | `fc8a9ffe` | No failure |
| [The manual](manual-errors.md), and the examples of 0.5.0 | `56dc89b3` | The known errors are corrected. The examples for ClickHouse, systemd and installation from git were not run for it. |
| [Weakened and intermittent tests](weakened-tests.md) | `93e48351` | Some are restored. flaky-1, weak-2, weak-3 and parts of five other rows remain. |
| Leads about losses, wrong answers and security: [clients](release-check-clients.md), [operators](release-check-upgrades.md#leads) | `069100bb` | Tried on real processes. Leads 7, 8, 9 and 19, and Python's long keys, showed a loss or a wrong answer. |

After `7a21cb80`, the only change of the product is the second fix of [last-2](bug-last-2-old-ids-fill-the-spelling-limit.md), in the import's check.

## Seeds

The aim was 100,000 new seeds each of the plain and wallet runs, and 50,000 with `--archive-loss`. **About a third of that ran on the final node code,** on the idle cores of a busy machine.

| Code | Plain | Wallet | Archive loss | Failures |
| --- | ---: | ---: | ---: | --- |
| `069100bb` with the fixes of sweep-12 and -13, from seed 5,000,000 | 18,000 | 18,000 | 9,000 | [sweep-14](bug-sweep-14-halted-replica-drops-fetched-entries.md), a long halt, now fixed |
| `93e48351`, from seed 6,000,000 | 34,000 | 32,000 | 16,000 | Three false alarms ([sweep-15](bug-sweep-15-checkpoint-check-of-a-miscomputed-block.md) twice, and [sweep-16](bug-sweep-16-upgrade-just-after-a-change-of-voters.md)), and two late calls ([sweep-17](bug-sweep-17-successor-substitutes-a-slow-leader-late.md)) |

No run had a safety violation, but a failed run ends before its history is checked. Random runs revoke no credential.

## CI

The full CI did not pass twice in a row. A run at `93e48351`, beside other work, had two failures: a race in a test's helper, now fixed, and `test_memory_is_constant_under_overload_once_the_caches_are_full`, which is unchanged ([memory-1](bug-memory-1-resident-memory-exceeds-its-bounds.md)).
A run at `fc8a9ffe` failed [one test whose trigger was probably at its threshold](replaced-tests.md#the-slow-cluster-that-was-not-slow).

## Testing has not converged

| Testers | Finds | Caused by the fixes under test, or left by them |
| --- | ---: | ---: |
| Of `069100bb`: `final`, `connect` and `release` | 10 | |
| Of the next fixes: [`reread`](release-check-archive-fixes.md), [`respell`](release-check-import-fixes.md) and [`ended`](release-check-revocations.md) | 8 | 8 |
| Of their fixes: [`copies`](release-check-last-fixes.md) | 4 | 3 |
| Of those: [`last`](release-check-last-fixes.md) | 4 | 4 |

The fixes of the last four had a review, which found one more double payment, and no tester. The fix of that one was only read.

Twelve of these 16 later finds are in two places: the import's recognition of a respelled `id`, and settlements of 0.3.0 or 0.4.0 that were imported into 0.5.0. Both infer from incomplete records whether a payment is a repeat, and each fix has moved the boundary.
Expect more there.

The scripts that reproduce the bugs of 0.5.0 were not rerun as a whole on this code; [their last runs](reproduction-runs.md) are older.
