# Import confirmation

## Problem

A truncated file paid one of a payment's two legs, and the complete file then got `id_conflict` ([known-10](bug-known-10-import-reason-spelling-truncation.md)).
An import also applied a file whose refusals it had just predicted, which used up those IDs. And it refused many CSV files without a final line break, which RFC 4180 allows (reports-16).

## Options

The rejected ones were not built, unless they name a commit.

| Option | Result |
| --- | --- |
| A trailer row with the count and the total | Few programs write one, and a spreadsheet's user would have to type it. |
| A named batch with a hash of the rows | Finds edited IDs too, but a corrected invalid row would need a new name. |
| **A total from outside the file, as an option or at a prompt** | Chosen |
| Accept every last row once the total matches | Pays account 2 for `23`, for good. |
| Accept a last value that is as wide as the others of its column | A guess: it takes the floor `-20` for `-200` after a row with `0`. |
| Accept it only where the total or the column's set of values excludes a longer one, or at the prompt | Built in `ad0a6e0c`. It stores no wrong value, but refuses ordinary scripted files that end in a `floor` or a `reference`. |
| **Also accept, with a warning, a value whose truncation neither misdirects money nor loosens a limit** | Chosen |

**What remains.** A file that is truncated within exactly its last value has the right total. It can store the reference 50 for `502`, or the floor -20 for `-200`. A zero-padded positive floor that is cut to `0` becomes looser.

The check runs again after the prompt, because the ledger may have changed while it waited. A run without any new ID reports the stored outcomes, refusals included, since it applies nothing.

## Cost

Every scripted import that moves money needs one more option. An interactive import reads its file three times instead of twice.

## Tests

`crates/cli/tests/cluster/import_checks/confirmation.rs` answers the prompt on a pseudo-terminal, and imports every prefix of four files with the total of the whole.
