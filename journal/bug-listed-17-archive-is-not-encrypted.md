# listed-17: The archive is not encrypted, and old certificates never expire

Status: open

**Found by** a model that read the manual of 0.5.0.

**How it shows.** Whoever can read the archive can read every payment and balance. `test_reader_of_the_archive_gets_no_memo` finds a memo in its objects, and is the expected failure.
A certificate that a release before 0.5.0 has issued is valid until it is revoked, or until its authority is retired.

**Why the archive has no fix as a default.** A restore must succeed from the archive alone, after every node and the deployment's files are lost. So whatever a restore can read, any reader of the archive can.
Encryption needs a key that is kept elsewhere, whose loss then loses the ledger. That is a new feature, with its own procedures, and was not attempted. Encryption by the bucket or the file system needs nothing from the ledger.

**Why old certificates have no automatic fix.** Their expiry, in 4096, is signed, so only a verifier could shorten it. Take two runs of an upgraded cluster whose operator does nothing further.
In one, a certificate has leaked. In the other, a gateway or a node still uses it. The verifier sees the same bytes, so any time at which it ends the first also stops the second, although
the release that issued the certificate stated no end. Only an operator's statement that all copies in use are replaced tells the runs apart. That statement exists:
[`authority retire`](../docs/credentials.md#rotate-the-authority) ends all old certificates at once.

| Option, compared by reasoning | Why it stops a cluster by surprise |
| --- | --- |
| A fixed date, or two years after the upgrade | `status` and the alert cannot see the profiles of callers, whose owners have never had to renew. A fixed date also stops every later upgrade at once. |
| Reject them once the node's own certificate is renewed | `certificate renew` does not reach profiles that are kept elsewhere, and files are copied one by one. |
| Reject one once its name has connected with a renewed certificate | Several machines can share a profile. It also ends no certificate that is never renewed. |

None was built. The expected failure is `known_bug_certificate_of_an_earlier_release_expires`.
