# Closed periods

## Problem

On 9 January, a statement of January printed a closing balance, with exit code 0. One `at_time`, 1.5 s ahead, gave 8,750 and later 8,751.

## Options

The rejected ones were not built.

| Option | Result |
| --- | --- |
| Compare the end with the caller's clock | Block time is the voters' median, so a fast clock closes a period early. |
| Compare it with the index's last block | The index and history have the times of non-empty blocks only, so an idle ledger would close nothing. |
| **Compare it with the time of a committed cut, and wait for the index to reach that block** | Chosen. Block time never decreases, so no later block belongs to the period. |

A node's status has that time. The newest block always precedes the present, so a read waits up to two blocks, and a period that ends now works.

## Cost

One more barrier and one status request per balance by time. The error takes two block intervals.
