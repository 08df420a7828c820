# Payment IDs in files, and export cursors

The options below were compared by reasoning, not by measurement.

## IDs that look equal

`400, 401, "inv 1", 500, XTS` paid again after `400,401,"inv 1",500,XTS`: after a space, quotes are data.

| Option | Result |
| --- | --- |
| Normalize before hashing | A file that 0.1.0 imported gets other stored IDs, so its rerun pays twice. |
| Normalize, and look up the raw spelling first | Covers an unchanged file, but the ID then depends on the ledger's state, and differs from that of HTTP. |
| Keep the hash, and reject all spellings but the plain one | Chosen. The error gives the stored UUID, under which a paid row replays. |

Requiring NFKC would reject ordinary Thai (U+0E33) and `Nº`. `7` cannot be recognized as a rewritten `007`,
and rejecting leading zeros would reject common invoice numbers, so the two remain different IDs.

## A cursor and a pipe

With one crash of the consumer, `export payments --cursor C | consumer` delivered 9 of 126 rows.

| Option | Result |
| --- | --- |
| Advance once the pipe is empty, or at the end | A buffered reader empties the pipe before it saves a row. |
| Acknowledgements from the reader | A new protocol for what `--from-block` already does. |
| Require a file that can be synced | Chosen. |

The lineage and the filter are in the cursor itself. A second file would keep the old format, but be left
behind when a cursor is copied to another host, which is when the lineage is most likely to differ.

## The cursor in 0.5.0

The cursor's first line is the block. Its second line has the ledger's lineage, the `--account` filter and the partition.
Resuming with another of these, or with a `--from-block` that skips blocks, is an error.

A resumed feed repeats nothing. After SIGKILL, a failed write or a power loss, the output may end with rows of blocks after the
cursor. The resumed feed removes a partial last row from the file that it appends to, and skips the rows that the file already has. For
that, the cursor's third line has the file's length at its block. If the export cannot read a file of another length, it stops.
In an append-only file (`chattr +a`), it cannot remove a partial or lost row, and stops; clear the attribute for one run.
If you resume into another file, drop the old file's rows after that block.
