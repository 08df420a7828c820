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

## What the import accepts

The total cannot show a truncation within the file's last value. Without a final line break, a last `reference`, `code`, `memo`, cap, `floor` of at most 0 or
`ceiling` of at least 0 is applied as it stands, with a warning that quotes it. If it was truncated, the stored value is shorter, or the limit stricter.

| Read like the clean file | An error that names the line and the cause |
| --- | --- |
| UTF-8, with or without a byte-order mark; UTF-16 with one | Other encodings, in a column that is used |
| Comma, semicolon, tab or `\|`; LF, CRLF or CR | More fields than the header has |
| Rows that end in a delimiter that the header lacks, if most do or the last column is required | Such rows, if each may instead have a split number, as in `7,XTS,1,000,` |
| Title rows (lines above the header that cannot be data, and have fewer numbers than a row), blank rows, repeated headers, empty unnamed columns | No header, no rows, data above the header, or a second header with other columns |
| Columns in any order, named `Opening Balance` or `opening_balance` | An unknown column, unless named by `--ignore-column` |
| Quotes, and spaces around a field | `12.50`, `1.000`, `1,000`, `1E+15` |
| A last row without a line break, if it ends in an ignored column, a closing quote, the amount or opening balance, a kind, a boolean, or an asset that is no prefix of another; or in a value [listed above](../docs/cli.md#import) | Any other such CSV row, unless you confirm its last values at the prompt: the account 2 may be a truncated 23 |
| Line breaks inside quotes | An unclosed quote |
| A short row that lacks only unnamed columns and can have no split number, or whose last value is an asset code with no ignored column after it | Any other row with fewer fields than the header, because a middle field may be missing |
| Asset codes in any case, if only one asset matches | An `id` that repeats, other than as the next leg; two legs of a payment with the same `from` and `to` |
| Payment IDs in any script | A payment `id` that is listed below |

A row has at most 64 KiB. A payment `id` is invalid if it looks like another ID, or if a program has probably altered it:

| Cause | Examples |
| --- | --- |
| A leading quote | `1, 2, "inv 1"`, where the space makes the quotes part of the field; `'007` |
| Whitespace or invisible characters | Two spaces; a no-break space; U+200B; a control character; in JSON, a leading or trailing space |
| Look-alike characters | An en dash; a curly quote; fullwidth digits; decomposed accents; a Cyrillic letter in `pay` |
| A wrong encoding | U+FFFD; `zoÃ«` |
| A spreadsheet's output | `1E+15`; `1001.0`; `1,001`; `#N/A`; `NULL` |

Version 0.1.0, or another interface, may have paid such an ID. Its error message gives its UUID. If
`payment get` finds that UUID, write the UUID as the `id`: any other spelling pays again.

IDs that differ visibly are different payments, such as `INV-1` and `inv-1`, or `007` and `7`. A spreadsheet
drops leading zeros and rounds after 15 digits, unless the column is formatted as text. The import stops before it applies anything if a new ID
was paid, with the same content, under a spelling that the file lacks: a number with other leading zeros, or ASCII letters in lower case, in upper case or capitalized.
With over 8,192 new numeric IDs, or 262,144 payments, it looks up only the widths that an evenly spread sample of them finds in the ledger.
A file with numeric IDs can need 2 million such lookups, and each can [read the archive](../docs/archive.md#what-reads-the-archive) like a new random ID.
If nodes have deleted history, an archive outage can therefore fail the check. Repeat the import after the outage. An ID with a prefix needs at most 3 lookups.

The check holds 8 bytes per account or 16 per payment; all other memory is bounded. A large file also needs a temporary
file in `$TMPDIR` or `/var/tmp`, which grows with the rows and with the accounts that they change. On one busy 32-core
machine with 3 nodes, 40M accounts take 10 s to check, 96 s to import with 900 MB, and 9 s to export.
