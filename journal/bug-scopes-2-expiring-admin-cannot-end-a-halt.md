# scopes-2: An admin certificate with `--expires-in` cannot end a halt

Status: fixed

**Found by** a model that tested 0.5.0.

**How it shows.** All nodes crash, and one voter is lost. With such a certificate, `status` and `node declare-lost` time out. If the initial admin certificate is revoked, no command ends the halt.

**Cause.** Any option beyond a role puts the certificate's scope only in the cluster's record. A starting node has only its node file, and answers `Unavailable`.

**Fix.** A voter's probe response has the records of its log's valid admin certificates with a scope. A node that is not registered takes the record from the newest probed log, and returns it in its configuration.
Such a node serves no ledger data. It accepts a loss declaration only with the revocations of a majority of the logs, as before, and neither a restore nor a founding permit from such a certificate.

The expiry of the last admin certificate was a second lockout, because `certificate issue` needs one. `certificate issue --use-authority` authenticates with `authority.toml`, whose holder can sign any certificate anyway.

| Rejected | Why |
| --- | --- |
| Refuse to revoke the last admin certificate without an expiry | It forbids a sound policy, and does not help a ledger that has already revoked it. |
| Use `authority.toml` whenever the profile is rejected | A revoked profile would appear to work. |

**Cost.** One record per such certificate in each probe response. Like any admin certificate, a revoked one gets the status of a node whose logs all lack the revocation ([known-27](bug-known-27-starting-node-gives-status-to-revoked-certificate.md)).

**Tests.** `test_admin_certificate_with_an_expiry_ends_a_halt` and `authority_issues_a_successor_of_an_expired_admin_certificate`.
