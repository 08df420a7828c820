# Exporting stored blocks

## Problem

For the feed, a node decoded each page into a table and encoded that table as a batch. Under `national` that was about a sixth of the `historyquery` threads' samples.

## Options

| Option | Verdict |
| --- | --- |
| Send the pages | Not built. Every client would need the decoder of the disk format, and the wire format would change with it. |
| **Copy each body from its page into the batch** | Chosen. A batch could always carry any body in the encoding that pages use, so clients are unchanged. |

IDs, plain transfers and actual legs are still converted. A transfer with several legs is a little larger on the wire, because its legs are in no packed column.
Exports with a scope or a list of accounts, the hash of `audit`, and blocks with a reserved ID take the earlier path.
