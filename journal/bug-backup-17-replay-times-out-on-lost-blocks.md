# backup-17: `backup replay` times out if the feed has a row of a block that is declared lost

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. The replay of a whole feed into a ledger with a declared loss failed after 30 s with a timeout.

## Cause

The replay looked up every saved ID, and an ID of a lost block gets no answer.

## Fix

The restore records its declared losses. The replay counts their rows as stored, without a lookup.

## Tests and scripts

The replay in `archive_with_the_only_copy_is_started_again_after_a_declaration`. The script exits with 1 on be566a7. It exits with 0 now, and its replay succeeds.

## Cost

None. A lost settlement of a payment in such a block still fails the plan, because its payment cannot be read.

## Without the fix

The test's replay times out.
