# backup-10: `backup verify --profile` succeeds with another ledger's backup

Status: fixed

## Who found it, and how it showed

The backup tester, a model acting as a tester. All objects of a restored cluster were lost, and `backup verify` succeeded with those of its origin.

## Cause

The command took the archive's URL from the cluster, but not the lineage.

## Fix

Without `--archive` and `--lineage`, it verifies the cluster's lineage.

## Tests and scripts

`verification_does_not_accept_the_backup_of_the_origin`. The script exits with 1 on be566a7, and with 0 now.

## Cost

None.

## Without the fix

The test's `backup verify` succeeds with the origin's lineage.
