# listed-17: The archive is not encrypted, and old certificates never expire

Status: open

**Found by** a model that read the manual of 0.5.0.

**How it shows.** Whoever can read the archive can read every payment and balance. `test_reader_of_the_archive_gets_no_memo` finds a memo in its objects, and is the expected failure.
A certificate that a release before 0.5.0 has issued is valid until it is revoked, or until its authority is retired.

**Why the archive has no fix as a default.** A restore must succeed from the archive alone, after every node and the deployment's files are lost. So whatever a restore can read, any reader of the archive can.
Encryption needs a key that is kept elsewhere, whose loss then loses the ledger. That is a new feature, with its own procedures, and was not attempted. Encryption by the bucket or the file system needs nothing from the ledger.

**Old certificates.** Their expiry is signed, so only the verifier could shorten it. Rejecting them at an upgrade would stop every cluster that has followed the upgrade steps.
A deadline some time after the upgrade would work, but was not attempted. [Rotating the authority](../docs/credentials.md#rotate-the-authority) ends all of them at once. No test covers this part.
