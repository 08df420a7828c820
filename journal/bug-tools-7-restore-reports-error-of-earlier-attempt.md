# tools-7: A repeated restore fails with the error of an earlier attempt

Status: fixed

## Who found it, and how it showed

The tester of the operator's tools, a model acting as a tester. `bootstrap` was interrupted while an object was missing. After the object was put back, its repeat reported it as missing.

## Cause

A node gave the error of its last attempt to the next request, whatever its plan and its time.

## Fix

A node gives the error only to an equal request. `bootstrap` ignores an error in a node's first response, so the node starts again.

## Tests and scripts

`repeated_restore_does_not_fail_with_the_error_of_an_earlier_attempt`. The script exits with 1 on be566a7, and with 0 now.

## Cost

None.

## Without the fix

The test's repeat reports the object as missing.
