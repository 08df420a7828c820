# known-8: A killed `backup replay` leaves floors and ceilings lifted

Status: fixed

## Who found it, and how it showed

It was a known limit of `crates/backup/src/replay/`. A replay was killed while it had lifted the limits of five accounts. A transfer of 1,000,000
then committed from an account with the floor -5. The repeated replay failed on that balance, so all five stayed without limits.

## Cause

A suspension consists of ordinary updates, and nothing excluded other callers meanwhile.

## Fix

The configuration can hold a *replay lock*. A replay takes it before its first submission, and releases it after its last.

- A writer appends only the batches of the holder (`Request::SubmitReplay`). It rejects others after their ID check, so repeats still get their outcomes.
- A new holder raises every shard's epoch, so no entry that was appended before it can be cut. The replay then waits out the deferrals, and plans again.
- A later run takes the lock over, which excludes the earlier one.
- While limits may be suspended, the lock has a hash of the rows. Other files, or `--skip`, cannot release it, because they would not find the suspensions.

The same lock covers the debit cap of 0.

The configuration also keeps the blocks during which the lock had a hash, as *suspension periods*. Restore points copy them, and a restored ledger inherits those up to its block.
If that block is within a period, the new lock gets the period's hash, so neither `--skip` nor `local start` opens it. A first version stored only the hash at the time of the
newest restore point. It missed a block within a finished replay, and it kept `--skip` from unlocking a block before an unfinished one.

| Rejected option | Reason |
| --- | --- |
| Find an order, and lift nothing | A credit above a ceiling that commits with its offsetting debit has no serial order. |
| Lift a floor only by the missing amount | A caller can spend that amount. |
| Admit only the role `admin` | Gateways and commands have it too. |
| A field of `ClusterConfig` | Peers encode it by position. The lock is a certificate record whose name no command accepts. |

## Tests and scripts

`interrupted_suspension_is_ended_by_the_next_run`, and the simulator's scenarios in `replay_lock.rs`. `block_within_a_finished_replay_is_restored_with_its_lock` and
`block_before_an_unfinished_replay_is_restored_without_its_lock` both fail with the first version. The script exits with 1 on be566a7, and with 0 now.

## Cost

Callers get `unknown` for new IDs during a replay, and after a killed one until it is repeated. A replay of an unlocked ledger, or a resumed one, plans
twice and waits five blocks. The client protocol has one more request and one more command. A replay needs rules version 4.
Each replay that suspends limits adds about 60 bytes to the configuration for good, and at most 10,000 may.

## What remains

Refusals that depended on the other payments of their block still need `--cancel-refusals`, and memory still grows with the rows. Both are stated
limits, and neither gives a wrong result. A replay that 0.3.0 ran has no period, and a suspension's IDs can be recognized only with the replayed rows.

## Without the fix

If writers ignore the lock, the overdraft of `interrupted_suspension_is_ended_by_the_next_run` commits, and `only_the_current_holder_submits_new_ids` fails.
