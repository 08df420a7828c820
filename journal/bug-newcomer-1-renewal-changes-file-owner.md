# newcomer-1: `certificate renew` makes a service's file unreadable

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** Root renews a profile that a service's user owns. The command succeeds, and the file then belongs to root, with mode 0600. The service keeps its old certificate, and fails when that expires. For node files, that would halt the ledger.

**Cause.** `replace_file` renames a new file over the path, and keeps neither owner, group nor mode.

**Fix.** `replace_file` gives the temporary file the old one's owner, group, mode and ACL before the rename. If it may not set an owner or a group that decides who can read the file, it fails.
A renewal prepares all files before it renames any, so such a failure changes none. `bootstrap` and the export's cursor use the same function. `Profile::save` keeps only the owner, because it promises mode 0600.

**Cost.** A user who is neither root nor the owner can no longer replace another's private file.

**Tests.** `test_renewal_keeps_the_owner_of_a_profile` and `test_renewal_keeps_the_acl_of_a_profile`.
