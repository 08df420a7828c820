# known-7: Retries before `backup replay` apply a refund twice, or refuse a confirmed payment

Status: fixed

## Who found it, and how it showed

It was a known limit of [the replay](replay-after-restore.md). A restore lost refunds of 10 and 90 of a payment of 100, and the caller retried the second
before the replay. The replay advised deleting the conflicting row, and then applied the refund of 90 again. In a variant, a purchase that was retried before its
funding was refused for good, while its reversal committed.

## Cause

A restored ledger accepted callers at once. A retried settlement takes the first unused index, and a replay submitted the saved index without
reading the payment's other settlements. A read also ends at four unused indices, which a replay of only some rows could leave.

## Fix

- A restored ledger is founded with the [replay lock](bug-known-8-killed-replay-leaves-limits-lifted.md), until a replay succeeds or `backup replay --skip` runs.
  `local start` releases it, because that command returns a ledger that is ready for use.
- In an unlocked ledger, a replay submits nothing if a settlement would repeat a key or exceed its leg. Its advice is another restore.
- The same mistake was in updates: after a retried freeze, a replay applied an earlier unfreeze and succeeded. It now compares the final limits of both orders.
- A replay cancels every fourth unused index below a saved settlement. The encoding of settlements is unchanged.

Moving a saved settlement to a free index was rejected. Its ID would change, and a caller may refund a capture by that ID.

## Tests and scripts

The end of `bootstrap_continues_an_interrupted_restore`, `settlement_that_was_retried_before_the_replay_does_not_apply_twice`,
`update_that_was_retried_before_an_earlier_one_is_reported`, `replay_repeats_no_key_and_exceeds_no_leg` and
`replayed_settlement_is_read_after_any_number_of_unused_indices`. The script exits with 1 on be566a7 and with 0 now, also with `--payment`.

## Cost

A restore by `bootstrap` without a saved feed needs one more command. A replay makes one more lookup for each transfer whose code could be that of a settlement.

## Without the fix

The first test fails without the initial lock. The other four fail without the replay's checks and cancels.
