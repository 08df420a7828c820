# migration-5: `node add` writes a node file that the systemd unit cannot load

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** After 3,700 tokens were created, the file has 1.07 MB. The unit's `LoadCredential` takes at most 1 MiB. Revoked tokens count too. It was not run under systemd.

**Cause.** `create_genesis` clears the tokens, but keeps the audit log, with one actor and one event per token.

**Fix.** The file also omits the audit log and the certificates' records. It keeps the names of revoked certificates, which a starting node must reject.
The supplied unit [no longer uses `LoadCredential`](bug-listed-20-systemd-unit-misses-renewals.md), so it has no size limit.

**Cost.** None measured.

**Test.** `test_size_of_an_added_node_file_does_not_depend_on_the_audit_log`.
