# clients-14: A refund key answers `committed` to another amount whose request hash collides

Status: fixed

## Who found it, and how it showed

The clients tester, a model acting as a tester. After a refund of 24,074, one of 27,599 with the same key was answered as its repeat.

## Cause

A repeat was recognized only by 32 bits of the request's hash.

## Fix

Each amount, leg index and payee that the request states must also equal the stored legs. The encoding is unchanged.

## Tests and scripts

`key_rejects_another_amount_with_the_same_request_hash`. The script exits with 1 on be566a7, and with 0 now.

## Cost

None.

## Without the fix

The test gets the first refund as the second's result.
