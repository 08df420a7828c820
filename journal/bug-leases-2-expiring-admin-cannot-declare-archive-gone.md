# leases-2: An admin certificate with `--expires-in` cannot end the wait for a head

Status: fixed

**Found by** a model that tested the fix of [scopes-2](bug-scopes-2-expiring-admin-cannot-end-a-halt.md).

**How it shows.** All nodes restart while the archive is gone. With such a certificate, `status`, `archive declare-gone` and `backup recreate` time out.

**Cause.** A node without an update took the certificate's record only from the logs that it had probed. Here a leader exists, so no node probes, and no update is delivered before a head.

**Fix.** A node with the leader's feed takes the record from its committed state. It has no cut, so it checks the expiry only against its own clock, as in [leases-4](bug-leases-4-expired-admin-declares-a-loss.md).
The leader therefore checks the expiry again for `DeclareArchiveGone`, against the voters' time.

**Cost.** That check searches the certificates once per such command. A command that fails it times out.

**Test.** `test_admin_certificate_with_an_expiry_declares_the_archive_gone`, which also tries a revoked certificate, and an expired one beside a slow clock.
