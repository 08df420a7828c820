# restores-1: The feed of a ledger that was lost during its replay is applied in the wrong order

Status: fixed

## Who found it, and how it showed

The restores tester, a model acting as a tester. The fix of [backup-6](bug-backup-6-replay-applies-discarded-operations.md) caused it; 0.3.0 submitted nothing.
A restored ledger replayed only an unfreeze, and was lost. The next replay advised `--include-discarded`, and then applied the unfreeze after a later freeze.
Its other advice, `--from-block`, dropped confirmed payments. In a variant it applied the start of a suspension without the end, and an overdraft committed.

## Cause

An ID's last row decides its position. That is right only if the later ledger has replayed all earlier rows. A suspension's updates passed for ordinary ones.

## Fix

`ReplayScope::check_rows` gets the earlier rows of each ID, and the suspensions whose derived IDs are in the files. Whatever the options, it fails if a
replayed row would follow a row that it preceded, or if a suspension lacks its end. If the later ledger has no operation of its own, the only advice is
`--to-block`, which loses nothing. Otherwise the error says what each option loses.

Two rows of one ID from ledgers with the same block numbers are an error again, as in 0.3.0, because their order is unknown. So is a `--from-block` after `--to-block`.

Taking an ID's first row was rejected: after a complete replay, the later ledger's order and suspensions are the ones to reproduce.

## Tests and scripts

`rows_of_an_incomplete_replay_do_not_reorder_the_lost_rows` and `saved_suspension_without_its_end_is_not_replayed`.
The script exits with 1 before the fix and with 0 now, also with `--suspension --from-block`. It accepts a refusal, so a stricter copy
followed the advised `--to-block`, and got the lost accounts in both variants.

## Cost

One more pass over the rows. A suspension of 0.3.0 is recognized only by the row for which it was made; see [replays-2](bug-replays-2-cut-feed-leaves-limits-lifted.md).

## Without the fix

Both tests' replays apply their rows.
