# newcomer-1: `certificate renew` makes a service's file unreadable

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Root renews a profile that a service's user owns. The command succeeds, and the file then belongs to root, with mode 0600. The service keeps its old certificate, and fails when that expires. For node files, that would halt the ledger.

**Cause**, as read. `replace_file` renames a new file over the path, and keeps neither owner, group nor mode.

**Proposed fix**, not tried. Give the new file the old one's owner, group and mode.

**Test.** The expected failure `test_renewal_keeps_the_owner_of_a_profile`.
