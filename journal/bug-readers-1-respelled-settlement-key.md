# readers-1: An import pays a refund or a capture again under a respelled `id`

Status: fixed

**Found by** the tester `readers`, a model. **Promise:** I3, I17.

**How it showed.** A refund with the `id` `000417` was imported, and again as `417`. The merchant refunded twice, with exit code 0.

**Cause.** The search for other spellings skipped settlements, because their ID is not the hash of the `id` alone.

**Fix.** The row derives the ID for each spelling: for a settlement, from its parent and the respelled key. The stored request is compared without its key.
That needs ledger-wide keys and parents, so the import now maps them into the namespace before its check, as the submission does. No stored ID changes.
The mapping also fixes readers-3, in which a namespace could neither import the settlements of its own payments nor resume.

**Cost.** A new settlement row needs as many lookups as a transfer.

**Test.** `respelled_key_is_not_applied_again`, with and without a namespace.
