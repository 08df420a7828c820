# clients-10: A repeated refund with an equal `legs` mapping is reported as refused

Status: fixed

## Who found it, and how it showed

The clients tester, a model acting as a tester. A committed refund of two legs was repeated with the legs in the other order, and got `id_conflict`.

## Cause

The stored hash covers the portions in the caller's order.

## Fix

A repeat tries every order of up to 7 portions, so the hashes that any release has stored match. More portions are
[compared by their effect](bug-upgrade-1-old-gateway-refuses-identical-refund-retry.md). Sorting always was rejected: during an upgrade, an earlier gateway would refuse an identical repeat.

## Tests and scripts

`repeat_may_list_its_legs_in_another_order`. The script exits with 1 on be566a7, and with 0 now.

## Cost

Up to 5,040 hashes, only if the legs match and the first hash does not.

## Without the fix

The test fails with `KeyConflict`.
