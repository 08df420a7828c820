# scopes-2: An admin certificate with `--expires-in` cannot end a halt

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** All nodes crash, and one voter is lost. With such a certificate, `status` and `node declare-lost` time out. If the initial admin certificate is revoked, no command ends the halt.

**Cause**, as read. Any option beyond a role puts the certificate's scope only in the cluster's record. A starting node has only its node file, and answers `Unavailable`.

**Proposed fix**, not tried. Let the voters' probe responses carry the certificates' records, or refuse to revoke the last admin certificate without a scope.

**Test.** The expected failure `test_admin_certificate_with_an_expiry_ends_a_halt`.
