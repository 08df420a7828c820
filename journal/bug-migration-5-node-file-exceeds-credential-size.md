# migration-5: `node add` writes a node file that the systemd unit cannot load

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** After 3,700 tokens were created, the file has 1.07 MB. The unit's `LoadCredential` takes at most 1 MiB. Revoked tokens count too. It was not run under systemd.

**Cause**, as read. `create_genesis` clears the tokens, but keeps the audit log, with one actor and one event per token.

**Proposed fix**, not tried. Clear the audit log there too.

**Test.** The expected failure `test_size_of_an_added_node_file_does_not_depend_on_the_audit_log`.
